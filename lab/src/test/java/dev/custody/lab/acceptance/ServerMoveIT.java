package dev.custody.lab.acceptance;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.cli.Main;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.harness.Operator;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.local.ClusterOptions;
import dev.custody.model.HandoverStatus.Phase;
import dev.custody.model.ServerLogs;
import dev.custody.model.ServerStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The libvirt hook, and the commands that move servers and read their logs. */
class ServerMoveIT {
    private static final byte[] DATA = {1};

    @RegisterExtension
    final TestCluster cluster = new TestCluster(new ClusterOptions(4, ClusterOptions.DEFAULT.link(), Map.of()));

    @Test
    void hookHandsOverAndDrainMovesManagedServers() throws Exception {
        Path file = cluster.writeGroupFile("""
                groups: [{name: orders, active_region: north, servers: [
                  {name: db, disks: [{name: data, size: 1MiB}]},
                  {name: app, driver: order-entry, hosts: {north: north-4}, disks: [{name: app, size: 1MiB}]}]}]
                """);
        cluster.runCustody("group", "apply", "-f", file.toString()).assertSuccess();

        checkHook();
        checkDrain();
        checkNewDriver();
        checkRemovalAndMove();
    }

    private void checkRemovalAndMove() throws Exception {
        Path remaining = cluster.writeGroupFile(
                "groups: [{name: orders, servers: [{name: other, disks: [{name: other, size: 1MiB}]}]}]");
        JsonNode removal = cluster.runCustodyJson(
                        "group", "apply", "-f", remaining.toString(), "--remove-disks", "--yes")
                .requiredAt("/results/0");
        assertThat(removal.findValuesAsText("kind")).containsExactly("remove_disk", "remove_disk", "stop_server");
        assertThat(cluster.getLocalCluster().listManagedServers(NORTH))
                .noneMatch(process -> process.groupName().equals("orders"));

        Path moved = cluster.writeGroupFile(
                "groups: [{name: moved, active_region: north, servers: [{name: db, disks: [{name: data, size: 1MiB, from: 'backup:%s/data'}]}]}]"
                        .formatted(removal.required("backup_id").asText()));
        cluster.runCustody("group", "apply", "-f", moved.toString()).assertSuccess();
        try (NbdClient disk = cluster.connectExport(NORTH, "moved/data")) {
            assertThat(disk.read(0, DATA.length)).isEqualTo(DATA);
        }
    }

    private void checkHook() throws Exception {
        try (NbdClient source = connectGateway(0)) {
            runHook("north-2", "migrate");
            connectGateway(1).close();
            runHook("north-2", "stopped");
            assertThat(readServer(0).handover().phase()).isEqualTo(Phase.CANCELLED);
            checkCancellationFencesAttachedTarget(source);
            // The next target shares the source's node.
            runHook("north-1", "migrate");
            try (NbdClient target = connectGateway(0)) {
                // The hook of the failed target runs late.
                runHook("north-2", "stopped");
                source.write(0, DATA);
                source.close();
                runHook("north-1", "stopped");

                assertThat(readServer(0).handover().phase()).isEqualTo(Phase.COMPLETED);
                target.write(0, DATA);
                checkCompletionFencesAttachedSource(target);
            }
        }
    }

    private void checkCancellationFencesAttachedTarget(NbdClient source) throws Exception {
        runHook("north-2", "migrate");
        try (NbdClient target = connectGateway(1)) {
            cluster.runCustody("attachment", "handover", "--region", NORTH, "--cancel", "orders/db")
                    .assertSuccess();

            assertThatIOException().isThrownBy(() -> target.write(0, DATA));
            source.write(0, DATA);
        }
    }

    private void checkCompletionFencesAttachedSource(NbdClient source) throws Exception {
        runHook("north-3", "migrate");
        try (NbdClient target = connectGateway(2)) {
            source.write(0, DATA);

            cluster.runCustody("attachment", "handover", "--region", NORTH, "--complete", "orders/db")
                    .assertSuccess();

            assertThatIOException().isThrownBy(() -> source.write(0, DATA));
            target.write(0, DATA);
        }
    }

    private void checkDrain() throws IOException {
        cluster.runCustody("node", "drain", "north-4", "--servers", "--dry-run").assertSuccess();
        assertThat(readServer(1).host()).isEqualTo("north-4");

        cluster.runCustody("node", "drain", "north-4", "--servers", "--yes").assertSuccess();

        assertThat(cluster.runCustodyJson("server", "list", "--host", "north-1").findValuesAsText("name"))
                .containsExactly("app");
        assertThat(cluster.getLocalCluster().listManagedServers(NORTH))
                .isNotEmpty()
                .allMatch(process -> process.workingDirectory().toString().contains("north-1"));
    }

    private void checkNewDriver() throws IOException {
        for (String nodeName : List.of("north-1", "south-1")) {
            Path file = cluster.getLocalCluster().getLayout().getConfigurationFile(nodeName);
            Files.writeString(
                    file,
                    Files.readString(file)
                            .replace(
                                    "drivers:\n",
                                    "drivers:\n  counter: {type: process, command: [sh, -c, 'seq 10000; exec sleep 600']}\n"));
        }
        Path groupFile = cluster.writeGroupFile("""
                groups: [{name: billing, active_region: north, servers: [
                  {name: app, driver: counter, hosts: {north: north-1, south: south-1}, disks: [{name: data, size: 1MiB}]}]}]
                """);

        Operator.awaitCondition("the nodes have reread their drivers")
                .untilAsserted(() -> cluster.runCustody("group", "apply", "-f", groupFile.toString())
                        .assertSuccess());

        assertThat(cluster.runCustodyJson("server", "logs", "billing/app")
                        .required("output")
                        .asText())
                .hasSize(ServerLogs.MAX_TAIL_BYTES)
                .endsWith("9999\n10000\n");
    }

    private void runHook(String nodeName, String operation) throws Exception {
        Path launcher = Files.writeString(
                cluster.getWorkingDirectory().resolve("custody"),
                "#!/bin/sh%nexec '%s/bin/java' -cp '%s' %s \"$@\"%n"
                        .formatted(
                                System.getProperty("java.home"),
                                System.getProperty("java.class.path"),
                                Main.class.getName()));
        Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
        Path settings = Files.writeString(
                cluster.getWorkingDirectory().resolve("hook.conf"),
                "CUSTODY_COMMAND='%s'%nCUSTODY_CONFIG='%s'%nCUSTODY_REGION=north%nCUSTODY_NODE=%s%n"
                        .formatted(
                                launcher,
                                cluster.getLocalCluster().getLayout().getClientConfigurationFile(),
                                nodeName));
        cluster.runProgram(
                        "bash",
                        "-c",
                        "CUSTODY_HOOK_SETTINGS=$0 bash \"$1\" guest \"$2\" - - <<<\"$3\"",
                        settings.toString(),
                        Path.of("../packaging/share/libvirt/custody-hook.sh")
                                .toAbsolutePath()
                                .toString(),
                        operation,
                        "<domain><metadata><c:server xmlns:c='urn:custody'>\n  orders/db\n</c:server></metadata></domain>")
                .assertSuccess();
    }

    private NbdClient connectGateway(int nodeIndex) throws IOException {
        return NbdClient.connect(getRegion().chooseGateway(nodeIndex), "orders/data@1", Duration.ofMinutes(1));
    }

    private ServerStatus readServer(int serverIndex) {
        return Operator.awaitCondition("the group answers")
                .until(() -> getRegion().listServers("orders").servers(), servers -> !servers.isEmpty())
                .get(serverIndex);
    }

    private ApiClient getRegion() {
        return cluster.getLocalCluster().createClient().getRegion(NORTH);
    }
}
