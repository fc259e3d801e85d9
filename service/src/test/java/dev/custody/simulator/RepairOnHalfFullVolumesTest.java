package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.custody.group.rpc.GroupRequest;
import dev.custody.storage.StorageOptions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** North's volumes hold one copy of the group, and have space for only half of a second. */
final class RepairOnHalfFullVolumesTest {
    private static final int DISK_BYTES = 4 << 20;

    private final PairFixture pair = new PairFixture(1, DISK_BYTES);
    private final ModelDisk disk = new ModelDisk(pair.north, PairFixture.GROUP_NAME, null, new byte[DISK_BYTES]);
    private List<SimulatedNode> followers;
    private long capacityBytes;

    @BeforeEach
    void limitVolumes() {
        disk.writeDenseRange(0, DISK_BYTES);
        awaitCheckpoint();
        followers = pair.listFollowers(pair.north);
        followers.forEach(SimulatedNode::saveDisk);
        disk.writeDenseRange(0, BLOCK_BYTES);
        disk.close();
        awaitCheckpoint();
        capacityBytes = pair.findPrimary(pair.north).getVolume().getAllocatedBytes()
                + StorageOptions.SMALL.reservedBytes()
                + DISK_BYTES / 2;
        pair.north.region().listNodes().forEach(node -> node.getVolume().setCapacityBytes(capacityBytes));
        pair.scheduler.runFor(Duration.ofSeconds(1));
    }

    @Test
    void servesReadsAfterRebuildOfOneReplica() {
        rebuildReplicas(followers.subList(0, 1));

        assertServesReads();
    }

    @Test
    @ExpectedToFail(
            value = "no old copy is discarded to make space while the primary does not serve",
            withExceptions = AssertionError.class)
    void servesReadsAfterRebuildOfTwoReplicas() {
        rebuildReplicas(followers);

        assertServesReads();
    }

    @Test
    void servesReadsAfterRestartWithTwoRolledBackDisksThatHaveSpace() {
        restartWithRolledBackFollowers(2 * capacityBytes);

        assertServesReads();
    }

    @Test
    @ExpectedToFail(
            value = "no old copy is discarded to make space while the primary does not serve",
            withExceptions = AssertionError.class)
    void servesReadsAfterRestartWithTwoRolledBackDisks() {
        restartWithRolledBackFollowers(capacityBytes);

        assertServesReads();
    }

    private void awaitCheckpoint() {
        pair.awaitMirrored();
        pair.scheduler.runFor(Duration.ofMinutes(2));
    }

    private void rebuildReplicas(List<SimulatedNode> nodes) {
        List<String> nodeNames = nodes.stream().map(SimulatedNode::getName).toList();
        pair.north.tryCall(PairFixture.GROUP_NAME, new GroupRequest.RebuildReplicas(nodeNames, false));
    }

    private void restartWithRolledBackFollowers(long followerCapacityBytes) {
        pair.north.region().listNodes().forEach(SimulatedNode::crash);
        for (SimulatedNode follower : followers) {
            follower.rollBackDisk();
            follower.getVolume().setCapacityBytes(followerCapacityBytes);
        }
        pair.north.region().listNodes().forEach(SimulatedNode::start);
    }

    private void assertServesReads() {
        pair.scheduler.runFor(Duration.ofSeconds(30));
        assertThatCode(() -> new ModelDisk(pair.north, PairFixture.GROUP_NAME, null, disk.copyContent())
                        .checkRange(0, 2 * BLOCK_BYTES))
                .doesNotThrowAnyException();
    }
}
