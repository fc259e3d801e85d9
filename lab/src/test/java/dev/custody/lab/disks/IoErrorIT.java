package dev.custody.lab.disks;

import static dev.custody.lab.acceptance.Payloads.MIB;
import static dev.custody.lab.harness.Operator.awaitCondition;
import static dev.custody.lab.local.LocalCluster.NORTH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.cli.client.ApiException;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.harness.Operator;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.local.JavaCommands;
import dev.custody.lab.local.LocalNode;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.net.ConnectException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs a region's nodes with a preloaded library that makes chosen system calls fail. */
class IoErrorIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    private final Map<String, Process> processes = new HashMap<>();

    private Path library;

    @BeforeEach
    void restartNorthWithLibrary() throws Exception {
        Path source = cluster.getWorkingDirectory().resolve("io_errors.c");
        library = source.resolveSibling("io_errors.so");
        try (InputStream resource = IoErrorIT.class.getResourceAsStream("io_errors.c")) {
            Files.copy(resource, source);
        }
        cluster.runProgram("gcc", "-shared", "-fPIC", "-o", library.toString(), source.toString())
                .assertSuccess();
        List<LocalNode> nodes = cluster.getLocalCluster().listNodes(NORTH);
        cluster.getLocalCluster().killNodes(nodes.stream().map(LocalNode::name).toList());
        for (LocalNode node : nodes) {
            startNode(node);
        }
        awaitCondition("north is ready")
                .ignoreException(ApiException.class)
                .until(() -> cluster.getLocalCluster()
                                .createClient()
                                .getRegion(NORTH)
                                .listNodes()
                                .nodes()
                                .size()
                        == nodes.size());
    }

    @AfterEach
    void killNodes() {
        processes.values().forEach(process -> process.destroyForcibly().onExit().join());
    }

    @Test
    void repairsUnreadableSectorAndHaltsOnFailedSync() throws Exception {
        TestGroup group = TestGroup.createGroup(cluster, "orders");
        group.appendData(9 * MIB);

        LocalNode primary = group.getPrimary();
        StoredByte.awaitBlock(primary, "base", group.getBlock(0));
        Path trigger = Files.createFile(getTriggerDirectory(primary).resolve("fail-base-read"));
        group.assertDiskContent();
        assertThat(trigger).as("the unreadable sector has been written again").doesNotExist();
        assertThat(processes.values()).allMatch(Process::isAlive);

        failSyncDuringWrites(group, group.getPrimary());
        failSyncDuringWrites(group, group.getFollower());
    }

    private void failSyncDuringWrites(TestGroup group, LocalNode node) throws Exception {
        LocalNode gateway = cluster.getLocalCluster().listNodes(NORTH).stream()
                .filter(other -> !other.name().equals(node.name()))
                .findFirst()
                .orElseThrow();
        try (NbdClient disk = NbdClient.connect(gateway.nbdUrl(), group.getExportName())) {
            Files.createFile(getTriggerDirectory(node).resolve("fail-log-sync"));
            group.appendData(disk, 3 * MIB);
        }

        Process process = processes.get(node.name());
        assertThat(process.waitFor(Operator.TIMEOUT))
                .as("%s halts", node.name())
                .isTrue();
        assertThat(process.exitValue()).isEqualTo(1);
        assertThat(getLogFile(node)).content().contains("cannot sync");
        awaitCondition("the replica is out of service")
                .ignoreException(ApiException.class)
                .until(() -> !group.queryView().inSyncReplicas().contains(node.name()));

        startNode(node);
        group.awaitInSyncReplicas();
        awaitCondition("the node serves NBD")
                .ignoreException(ConnectException.class)
                .untilAsserted(group::assertDiskContent);
    }

    private void startNode(LocalNode node) throws IOException {
        Path configurationFile = cluster.getLocalCluster().getLayout().getConfigurationFile(node.name());
        ProcessBuilder builder = new ProcessBuilder(
                        JavaCommands.buildCliCommand("node", "run", "--config", configurationFile.toString()))
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(getLogFile(node).toFile()));
        builder.environment().put("LD_PRELOAD", library.toString());
        builder.environment()
                .put(
                        "IO_ERROR_DIRECTORY",
                        Files.createDirectories(getTriggerDirectory(node)).toString());
        processes.put(node.name(), builder.start());
    }

    private Path getTriggerDirectory(LocalNode node) {
        return cluster.getWorkingDirectory().resolve(node.name());
    }

    private Path getLogFile(LocalNode node) {
        return cluster.getLocalCluster().getLayout().getLogFile(node.name());
    }
}
