package dev.custody.lab.acceptance;

import static dev.custody.lab.acceptance.RecordingWriter.RANGE_BYTES;
import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.REGIONS;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.harness.Operator;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.local.LocalCluster;
import dev.custody.lab.local.LocalNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Sends SIGKILL to every node of both regions while clients write, first while mirroring and then during a split. */
class CrashRecoveryIT {
    private static final List<String> GROUP_NAMES = List.of("group-a", "group-b", "group-c", "group-d");

    /** Each has one writer, because a disk takes writes from one connection at a time. */
    private static final List<String> DISK_NAMES = List.of("data-1", "data-2", "data-3");

    private static final int MIN_WRITE_COUNT = 200;

    private record Client(
            String region,
            String groupName,
            String diskName,
            RecordingWriter writer,
            CompletableFuture<IOException> end) {}

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    private long nextSeed;

    @Test
    void losesNoAcknowledgedWrite() throws IOException {
        for (String groupName : GROUP_NAMES) {
            cluster.createGroup(groupName, NORTH, "1GiB", DISK_NAMES.toArray(String[]::new));
        }
        List<Client> clients = crashUnderLoad(List.of(NORTH));
        assertWrites(clients, NORTH, NORTH, UnaryOperator.identity());
        GROUP_NAMES.forEach(groupName -> getOperator(groupName).waitFor("mirrored"));
        GROUP_NAMES.forEach(groupName -> getOperator(groupName).activateStandby(SOUTH));
        assertWrites(clients, NORTH, SOUTH, UnaryOperator.identity());

        clients = crashUnderLoad(REGIONS);
        assertWrites(clients, NORTH, NORTH, UnaryOperator.identity());
        assertWrites(clients, SOUTH, SOUTH, UnaryOperator.identity());

        Map<String, String> backupIds = new HashMap<>();
        for (String groupName : GROUP_NAMES) {
            backupIds.put(groupName, getOperator(groupName).resyncGroup(NORTH));
        }
        restartAllNodes();
        assertWrites(clients, NORTH, NORTH, groupName -> "backup:" + backupIds.get(groupName));
        GROUP_NAMES.forEach(groupName -> getOperator(groupName).activateStandby(NORTH));
        assertWrites(clients, SOUTH, NORTH, UnaryOperator.identity());
    }

    private List<Client> crashUnderLoad(List<String> activeRegions) throws IOException {
        List<Client> clients = new ArrayList<>();
        for (String region : activeRegions) {
            for (String groupName : GROUP_NAMES) {
                for (String diskName : DISK_NAMES) {
                    clients.add(startClient(region, groupName, diskName));
                }
            }
        }
        Operator.awaitCondition("every client has written")
                .until(() -> clients.stream()
                        .allMatch(client -> client.writer().getAcknowledgedCount() >= MIN_WRITE_COUNT
                                || client.end().isDone()));
        assertThat(clients).allSatisfy(client -> assertThat(client.end()).isNotDone());
        restartAllNodes();
        clients.forEach(client -> client.end().join());
        System.out.printf(
                "killed all nodes after %d acknowledged writes in %s%n",
                clients.stream()
                        .mapToInt(client -> client.writer().getAcknowledgedCount())
                        .sum(),
                activeRegions);
        return clients;
    }

    /** The groups use different gateways, so that some writes are forwarded. */
    private Client startClient(String region, String groupName, String diskName) throws IOException {
        long rangeOffset = (long) DISK_NAMES.indexOf(diskName) * RANGE_BYTES;
        List<LocalNode> nodes = cluster.getLocalCluster().listNodes(region);
        LocalNode gateway = nodes.get(GROUP_NAMES.indexOf(groupName) % nodes.size());
        // After the takeover, south cannot tell a client without an epoch from one of north's.
        String epochSuffix = region.equals(SOUTH) ? "@2" : "";
        NbdClient disk = NbdClient.connect(gateway.nbdUrl(), groupName + "/" + diskName + epochSuffix);
        var writer = new RecordingWriter(rangeOffset, disk.read(rangeOffset, RANGE_BYTES), nextSeed++);
        var end = CompletableFuture.supplyAsync(() -> writer.writeUntilFailure(disk), Thread::startVirtualThread);
        return new Client(region, groupName, diskName, writer, end);
    }

    private void restartAllNodes() throws IOException {
        LocalCluster localCluster = cluster.getLocalCluster();
        localCluster.killNodes(
                localCluster.readState().nodes().stream().map(LocalNode::name).toList());
        localCluster.startAllProcesses();
    }

    /** Reads, in {@code readRegion}, the writes that {@code writeRegion} acknowledged. */
    private void assertWrites(
            List<Client> clients, String writeRegion, String readRegion, UnaryOperator<String> exportPrefixOfGroup)
            throws IOException {
        for (Client client : clients) {
            if (client.region().equals(writeRegion)) {
                String exportName = exportPrefixOfGroup.apply(client.groupName()) + "/" + client.diskName();
                try (NbdClient disk = cluster.connectExport(readRegion, exportName)) {
                    client.writer().assertContent(disk, exportName + " in " + readRegion);
                }
            }
        }
    }

    private Operator getOperator(String groupName) {
        return new Operator(cluster, groupName);
    }
}
