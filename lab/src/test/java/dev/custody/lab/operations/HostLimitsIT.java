package dev.custody.lab.operations;

import static dev.custody.lab.harness.Operator.awaitCondition;
import static dev.custody.lab.local.LocalCluster.NORTH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.cli.nbd.NbdClient;
import dev.custody.control.ensemble.ZooKeeperMember;
import dev.custody.lab.harness.SharedCluster;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.local.ClusterOptions;
import dev.custody.lab.local.JavaCommands;
import dev.custody.lab.local.LocalCluster;
import dev.custody.node.NodeConfiguration;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Nodes on a hardened host: without a usable temporary directory, and with few file descriptors. */
class HostLimitsIT {
    private static final int DESCRIPTOR_LIMIT = 4096;
    private static final int CONNECT_TIMEOUT_MILLIS = 2500;

    /** No file can be created in this directory, which has the effect of a {@code noexec} mount. */
    private static final TestCluster CLUSTER = new TestCluster(ClusterOptions.DEFAULT
            .withNodeJvmOptions(List.of("-Djava.io.tmpdir=/proc", "-Dio.netty.native.workdir=/proc"))
            .withTls(true));

    @RegisterExtension
    static final SharedCluster SHARED_CLUSTER = new SharedCluster(CLUSTER);

    @Test
    void mirrorsCompressibleWriteWithoutTemporaryDirectory() throws IOException {
        mirrorWrite("compressible");
    }

    @Test
    void keepsDescriptorsForStorageWhileIdleConnectionsFillEveryPort() throws Exception {
        LocalCluster cluster = CLUSTER.getLocalCluster();
        Path configurationFile = cluster.getLayout().getConfigurationFile("north-1");
        cluster.killNodes(List.of("north-1"));
        List<String> command = new ArrayList<>(List.of("prlimit", "--nofile=" + DESCRIPTOR_LIMIT));
        command.addAll(JavaCommands.buildCliCommand("node", "run", "--config", configurationFile.toString()));
        Process node = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        cluster.getLayout().getLogFile("north-1").toFile()))
                .start();
        List<Socket> sockets = new CopyOnWriteArrayList<>();
        try (var probes = new NodeProbes(cluster)) {
            probes.waitUntilRestartIsSafe(cluster.listNodes(NORTH).getFirst());

            openIdleConnections(NodeConfiguration.load(configurationFile), sockets);

            try (Stream<Path> descriptors = Files.list(Path.of("/proc/%d/fd".formatted(node.pid())))) {
                assertThat(descriptors.count()).isLessThan(DESCRIPTOR_LIMIT * 9 / 16);
            }
            mirrorWrite("crowded");
            assertThat(node.isAlive()).isTrue();
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
            node.destroyForcibly().waitFor();
            cluster.startNode("north-1");
        }
    }

    private static void openIdleConnections(NodeConfiguration node, List<Socket> sockets) {
        ZooKeeperMember member = node.zookeeperMembers().getFirst();
        List<Integer> ports = List.of(
                node.nbdPort(),
                node.apiPort(),
                node.nodePort(),
                node.linkPort(),
                member.clientPort(),
                member.quorumPort(),
                member.electionPort(),
                member.recoveryPort());
        try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
            ports.forEach(port -> executor.execute(() -> {
                try {
                    for (int index = 0;
                            index < (port == node.nbdPort() || port == member.clientPort() ? 2500 : 600);
                            index++) {
                        var socket = new Socket();
                        sockets.add(socket);
                        socket.connect(
                                new InetSocketAddress(InetAddress.getLoopbackAddress(), port), CONNECT_TIMEOUT_MILLIS);
                    }
                } catch (IOException _) {
                    // The port has stopped accepting, or is the quorum port of a follower.
                }
            }));
        }
        assertThat(sockets).hasSizeGreaterThan(DESCRIPTOR_LIMIT * 3 / 4);
    }

    private static void mirrorWrite(String groupName) throws IOException {
        CLUSTER.createGroup(groupName, NORTH, "1GiB", "data");
        byte[] data = "order ".repeat(1 << 16).getBytes(StandardCharsets.US_ASCII);
        try (NbdClient disk = CLUSTER.connectExport(NORTH, groupName + "/data")) {
            disk.write(0, data);
            assertThat(disk.read(0, data.length)).isEqualTo(data);
        }
        awaitCondition("the standby holds the write")
                .until(() ->
                        CLUSTER.getGroupStatus(groupName).path("age_seconds").asDouble(-1) == 0);
    }
}
