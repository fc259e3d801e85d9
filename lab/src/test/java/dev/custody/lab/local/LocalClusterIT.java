package dev.custody.lab.local;

import static dev.custody.lab.acceptance.Payloads.createPayload;
import static dev.custody.lab.local.LocalCluster.NORTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.api.model.GroupSelection;
import dev.custody.cli.ExitCode;
import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.harness.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class LocalClusterIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    @Test
    void controlsTheLinkAndSingleNodes() throws IOException {
        assertThat(Files.getPosixFilePermissions(
                        cluster.getLocalCluster().getLayout().getTokenFile()))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        cluster.createGroup("orders", NORTH, "1GiB", "data");
        assertMirroringCrossesTheLink();
        assertNodeCommandsSignalTheirProcess();
    }

    @Test
    void stopsEveryProcessAndRestartsWithTheSameDataAndSettings() throws IOException {
        cluster.createGroup("orders", NORTH, "1GiB", "data");
        byte[] data = writeRandomData();
        cluster.runCustody("local", "link", "set", "--rtt=20ms").assertSuccess();
        List<DetachedProcess> processes = listClusterProcesses();
        processes.add(startManagedServer());
        cluster.runCustody("local", "node", "pause", "south-2").assertSuccess();

        JsonNode stoppedState = cluster.runCustodyJson("local", "down");
        for (DetachedProcess process : processes) {
            assertThat(process.isAlive()).as("%s is alive", process).isFalse();
        }
        assertThat(stoppedState.findValues("pid")).hasSize(6).allMatch(JsonNode::isNull);
        assertPortsStayReserved();
        assertFailedStartLeavesNoProcess();

        JsonNode restartedState = cluster.runCustodyJson("local", "up", "--link-rate=1gbit");
        assertThat(restartedState.findValues("nbd_url")).isEqualTo(stoppedState.findValues("nbd_url"));
        assertThat(cluster.connectLink().getStatus().rttMillis()).isEqualTo(20);
        assertThat(cluster.connectLink().getStatus().rateBitsPerSecond()).isEqualTo(1_000_000_000);
        try (NbdClient disk = cluster.connectExport(NORTH, "orders/data")) {
            assertThat(disk.read(0, data.length)).isEqualTo(data);
        }
        assertNodesLearnOnlyOfFasterLink();
    }

    private void assertPortsStayReserved() throws IOException {
        int firstPort = cluster.getLocalCluster().readState().linkControlUrl().getPort();
        for (int attempt = 0; attempt < 1_000; attempt++) {
            try (PortBlock block = PortBlock.reserveBlock()) {
                assertThat(block.allocatePort()).isNotEqualTo(firstPort);
            }
        }
    }

    private void assertNodesLearnOnlyOfFasterLink() throws IOException {
        assertThat(readNodeLinkBytesPerSecond()).isEqualTo(125_000_000);
        cluster.runCustody("local", "link", "set", "--link-rate=2gbit").assertSuccess();
        cluster.runCustody("local", "link", "set", "--link-rate=100mbit").assertSuccess();
        await().atMost(TIMEOUT).until(() -> readNodeLinkBytesPerSecond() == 250_000_000);
    }

    private long readNodeLinkBytesPerSecond() throws IOException {
        return cluster.getLocalCluster()
                .createClient()
                .getRegion(NORTH)
                .queryGroups(GroupSelection.ALL)
                .linkBytesPerSecond();
    }

    private void assertMirroringCrossesTheLink() throws IOException {
        long bytesAtCut = getNorthToSouthBytes("cut");
        byte[] data = writeRandomData();
        await().atMost(TIMEOUT)
                .until(() -> cluster.getGroupStatus("orders")
                        .required("protection")
                        .asText()
                        .equals("peer_unreachable"));
        assertThat(getNorthToSouthBytes("stats")).isEqualTo(bytesAtCut);

        cluster.runCustody("local", "link", "heal").assertSuccess();
        cluster.runCustody("group", "wait", "orders", "--for=mirrored").assertSuccess();
        assertThat(getNorthToSouthBytes("stats")).isGreaterThan(bytesAtCut + data.length);
    }

    private void assertNodeCommandsSignalTheirProcess() throws IOException {
        List<DetachedProcess> processes = listClusterProcesses();
        DetachedProcess process = getNode("south-1").findProcess();
        cluster.runCustody("local", "node", "pause", "south-1").assertSuccess();
        assertThat(process.isPaused()).isTrue();
        cluster.runCustody("local", "node", "resume", "south-1").assertSuccess();
        assertThat(process.isPaused()).isFalse();
        cluster.runCustody("local", "node", "kill", "link").assertExitCode(ExitCode.ERROR);
        cluster.runCustody("local", "up", "--nodes=4").assertExitCode(ExitCode.ERROR);

        cluster.runCustody("local", "node", "kill", "south-1").assertSuccess();
        assertThat(process.isAlive()).isFalse();
        assertThat(getNode("south-1").pid()).isNull();
        cluster.runCustody("local", "node", "start", "south-1").assertSuccess();
        cluster.runCustody("local", "up").assertSuccess();

        DetachedProcess newProcess = getNode("south-1").findProcess();
        assertThat(newProcess.isAlive()).isTrue();
        processes.set(processes.indexOf(process), newProcess);
        assertThat(listClusterProcesses()).isEqualTo(processes);
    }

    private void assertFailedStartLeavesNoProcess() throws IOException {
        int port = getNode("north-2").nbdUrl().getPort();
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            assertThat(cluster.runCustody("local", "up")
                            .assertExitCode(ExitCode.ERROR)
                            .stderr())
                    .contains("north-2 has exited", Integer.toString(port));
        }
        assertThat(listClusterProcesses()).containsOnlyNulls();
    }

    private DetachedProcess startManagedServer() throws IOException {
        Path groupFile = cluster.writeGroupFile("""
                groups:
                  - name: shop
                    active_region: north
                    servers: [{name: web, driver: order-entry, disks: [{name: orders, size: 1GiB}]}]
                """);
        cluster.runCustody("group", "apply", "-f", groupFile.toString()).assertSuccess();
        var servers = await().atMost(TIMEOUT)
                .until(() -> cluster.getLocalCluster().listManagedServers(NORTH), found -> !found.isEmpty());
        return DetachedProcess.findProcess(servers.getFirst().pid());
    }

    private byte[] writeRandomData() throws IOException {
        byte[] data = createPayload(1, 1 << 20);
        try (NbdClient disk = cluster.connectExport(NORTH, "orders/data")) {
            disk.write(0, data);
        }
        return data;
    }

    private long getNorthToSouthBytes(String linkCommand) throws IOException {
        return cluster.runCustodyJson("local", "link", linkCommand)
                .required("north_to_south_bytes")
                .asLong();
    }

    private LocalNode getNode(String nodeName) {
        return cluster.getLocalCluster().readState().getNode(nodeName);
    }

    private List<DetachedProcess> listClusterProcesses() {
        ClusterState state = cluster.getLocalCluster().readState();
        List<DetachedProcess> processes = new ArrayList<>();
        processes.add(state.linkProcess());
        state.nodes().forEach(node -> processes.add(node.findProcess()));
        return processes;
    }
}
