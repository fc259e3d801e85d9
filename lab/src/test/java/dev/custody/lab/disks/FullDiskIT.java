package dev.custody.lab.disks;

import static dev.custody.lab.acceptance.Payloads.MIB;
import static dev.custody.lab.harness.Operator.awaitCondition;
import static dev.custody.lab.harness.SmallVolumes.RESERVED_BYTES;
import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.cli.client.ApiException;
import dev.custody.cli.nbd.NbdException;
import dev.custody.lab.harness.SmallVolumes;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.local.LocalNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Gives each node a small file system of its own, and fills it. It is skipped where mounting is not permitted. */
class FullDiskIT {

    @Order(1)
    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    @Order(2)
    @RegisterExtension
    final SmallVolumes volumes = new SmallVolumes(cluster);

    @BeforeEach
    void moveNodesToSmallVolumes() throws Exception {
        volumes.moveNodes();
    }

    @Test
    void refusesWritesWithoutLossAndResumesOnceSpaceIsFreed() throws Exception {
        TestGroup north = TestGroup.createGroup(cluster, "orders");
        north.appendData(4 * MIB);
        north.getOperator().waitFor("mirrored");
        TestGroup south = north.copyToPeerRegion();
        north.getOperator().splitGroup(SOUTH);
        north.appendData(4 * MIB);

        fillByWriting(south, List.of(south.getPrimary(), south.getFollower()));

        refuseWritesWithoutInodes(south);

        String backupId = resyncAfterRefusal(north);
        continueWithoutFullPrimaries(south, north);
        pauseMirrorWhileStandbyIsFull(south);

        // A replica that left the in-sync set while its volume was full needs free space to rejoin.
        north.awaitInSyncReplicas();
        fillCompletely(north, backupId, 3);
        removeFollower(north, south);
        fillCompletely(north, backupId, 2);
        north.awaitInSyncReplicas();
        south.appendData(MIB);
        south.getOperator().waitFor("mirrored");
        cluster.runCustody("group", "verify", "orders").assertSuccess();
        assertThat(listAllNodes())
                .allSatisfy(
                        node -> assertThat(cluster.getLocalCluster().getLayout().getLogFile(node.name()))
                                .content()
                                .doesNotContain("halting the node"));
    }

    private void fillByWriting(TestGroup group, List<LocalNode> nodes) throws Exception {
        for (LocalNode node : nodes) {
            volumes.leaveFreeBytes(node, RESERVED_BYTES + 16 * MIB);
        }
        int initialBytes = group.countWrittenBytes();

        NbdException refusal = assertThrows(NbdException.class, () -> group.appendData(32 * MIB));

        assertThat(refusal.getErrorCode()).isEqualTo(NbdException.ENOSPC);
        assertThat(group.countWrittenBytes()).isGreaterThan(initialBytes);
        group.assertDiskContent();
        for (LocalNode node : nodes) {
            volumes.freeSpace(node);
        }
        awaitCondition("writing resumes")
                .ignoreException(NbdException.class)
                .untilAsserted(() -> group.appendData(MIB));
        group.appendData(4 * MIB);
    }

    private void refuseWritesWithoutInodes(TestGroup group) throws Exception {
        group.awaitInSyncReplicas();
        Map<LocalNode, Long> previousLimits = new HashMap<>();
        for (LocalNode node : cluster.getLocalCluster().listNodes(SOUTH)) {
            previousLimits.put(node, volumes.exhaustInodes(node));
        }

        NbdException refusal = assertThrows(NbdException.class, () -> group.appendData(32 * MIB));

        assertThat(refusal.getErrorCode()).isEqualTo(NbdException.ENOSPC);
        group.assertDiskContent();
        for (Map.Entry<LocalNode, Long> limit : previousLimits.entrySet()) {
            volumes.setInodeLimit(limit.getKey(), limit.getValue());
        }
        awaitCondition("writing resumes")
                .ignoreException(NbdException.class)
                .untilAsserted(() -> group.appendData(MIB));
    }

    /** Only the followers lack the space for the survivor's changes. */
    private String resyncAfterRefusal(TestGroup loser) throws Exception {
        List<LocalNode> followers = listFollowers(loser);
        for (LocalNode follower : followers) {
            volumes.leaveFreeBytes(follower, RESERVED_BYTES + 4 * MIB);
        }
        // After an earlier heal, the peer branch could already hold the survivor's changes.
        cluster.connectLink().healLink();
        awaitCondition("the primary knows the followers' space and the survivor's changes")
                .until(() -> cluster.runCustody("resync", "orders", "--stand-down", NORTH, "--dry-run", "--json")
                        .stdout()
                        .contains("insufficient_space"));

        JsonNode result = cluster.runCustody("resync", "orders", "--stand-down", NORTH, "--yes", "--json")
                .parseJson()
                .requiredAt("/results/0");

        assertThat(result.required("reason").asText()).isEqualTo("insufficient_space");
        assertThat(loser.getOperator().getState(NORTH)).isEqualTo("active");
        loser.assertDiskContent();
        for (LocalNode follower : followers) {
            volumes.freeSpace(follower);
        }
        return loser.getOperator().resyncGroup(NORTH);
    }

    private void continueWithoutFullPrimaries(TestGroup active, TestGroup standby) throws Exception {
        List<LocalNode> nodes = List.of(active.getPrimary(), standby.getPrimary());
        for (LocalNode node : nodes) {
            volumes.leaveFreeBytes(node, RESERVED_BYTES / 2);
        }

        active.appendData(8 * MIB);

        active.getOperator().waitFor("mirrored");
        for (LocalNode node : nodes) {
            volumes.freeSpace(node);
        }
        active.awaitInSyncReplicas();
        standby.awaitInSyncReplicas();
    }

    private List<LocalNode> listFollowers(TestGroup group) {
        LocalNode primary = group.getPrimary();
        return cluster.getLocalCluster().listNodes(primary.region()).stream()
                .filter(node -> !node.name().equals(primary.name()))
                .toList();
    }

    private void pauseMirrorWhileStandbyIsFull(TestGroup active) throws Exception {
        List<LocalNode> standbyNodes = cluster.getLocalCluster().listNodes(NORTH);
        // A store that is short of space frees up to 40 MiB of its own log and bulk files, which can admit one round.
        boolean isMirrored = true;
        for (int round = 0; round < 2 && isMirrored; round++) {
            for (LocalNode node : standbyNodes) {
                volumes.leaveFreeBytes(node, RESERVED_BYTES + 4 * MIB);
            }
            active.appendData(24 * MIB);
            isMirrored = cluster.runCustody("group", "wait", "orders", "--for", "mirrored", "--timeout", "10s")
                            .exitCode()
                    == 0;
        }

        assertThat(isMirrored).isFalse();
        assertThat(cluster.getGroupStatus("orders").required("lag_seconds").asDouble())
                .isPositive();
        for (LocalNode node : standbyNodes) {
            volumes.freeSpace(node);
        }
        active.getOperator().waitFor("mirrored");
    }

    private void removeFollower(TestGroup standby, TestGroup active) throws Exception {
        String followerName = standby.getFollower().name();
        cluster.getLocalCluster().killNodes(List.of(followerName));
        active.appendData(MIB);
        active.getOperator().waitFor("mirrored");
        awaitCondition("the follower is out of sync")
                .ignoreException(ApiException.class)
                .until(() -> !standby.queryView().inSyncReplicas().contains(followerName));
    }

    /** Another program takes every free byte of every node in the region, which then restarts. */
    private void fillCompletely(TestGroup standby, String backupId, int inSyncCount) throws Exception {
        List<LocalNode> nodes = cluster.getLocalCluster().listNodes(NORTH);
        cluster.getLocalCluster().killNodes(nodes.stream().map(LocalNode::name).toList());
        for (LocalNode node : nodes) {
            volumes.leaveFreeBytes(node, 0);
        }
        cluster.getLocalCluster().startAllProcesses();

        awaitCondition("the group is served by inSyncCount=" + inSyncCount + " replicas")
                .ignoreException(ApiException.class)
                .until(
                        standby::queryView,
                        view -> view.status() != null && view.inSyncReplicas().size() >= inSyncCount);
        standby.assertBackupContent(backupId);
        for (LocalNode node : nodes) {
            volumes.freeSpace(node);
        }
    }

    private List<LocalNode> listAllNodes() {
        return cluster.getLocalCluster().readState().nodes();
    }
}
