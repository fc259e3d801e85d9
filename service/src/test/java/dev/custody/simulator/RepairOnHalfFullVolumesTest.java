package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.RepairProgress;
import dev.custody.storage.StorageOptions;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
    void servesReadsAfterRebuildOfTwoReplicas() {
        assertThat(rebuildReplicas(followers).sourceNodes()).hasSize(1);

        assertServesReads();
        pair.scheduler.runFor(Duration.ofMinutes(2));
        assertThat(pair.north.region().isFullyReplicated()).isTrue();
    }

    @Test
    void servesReadsAfterRebuildOfThePrimaryAndAFollower() {
        List<SimulatedNode> nodes = List.of(pair.findPrimary(pair.north), followers.getFirst());
        assertThat(rebuildReplicas(nodes).sourceNodes()).hasSize(1);

        assertServesReads();
    }

    @Test
    void repairsThePrimaryBeforeDiscardingACopy() {
        flipLastBlockOfPrimary();
        rebuildReplicas(followers);

        assertServesReads();
        assertLastBlockIsIntact();
    }

    @Test
    void resumesImagesThatHaveUsedMostOfTheAvailableSpace() {
        followers.forEach(node -> node.getVolume().setCapacityBytes(capacityBytes + DISK_BYTES));
        pair.scheduler.runFor(Duration.ofSeconds(1));
        flipLastBlockOfPrimary();
        rebuildReplicas(followers);

        // The images stop at the damaged block, and are retried after 5 s. No copy is discarded before 20 s.
        pair.scheduler.runFor(Duration.ofSeconds(18));

        assertThat(pair.north.region().isFullyReplicated()).isTrue();
        assertLastBlockIsIntact();
    }

    @Test
    void refusesRebuildOfTwoReplicasOnFullVolumes() {
        followers.forEach(node -> node.getVolume().setCapacityBytes(capacityBytes - DISK_BYTES));
        pair.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(rebuildReplicas(followers)).isEqualTo(new GroupReply.RebuildSources(List.of(), true));

        assertServesReads();
        assertThat(pair.north.region().isFullyReplicated()).isTrue();
    }

    @Test
    void refusesRebuildOfOneReplicaThatDoesNotFitWhileAnotherIsDown() {
        followers.getLast().crash();
        pair.scheduler.runFor(Duration.ofSeconds(10));

        assertThat(rebuildReplicas(followers.subList(0, 1)).lacksSpace()).isTrue();

        assertServesReads();
    }

    @Test
    void listsRepairsOfAGroupThatWaitsForItsSecondCopy() {
        restartWithRolledBackFollowers(capacityBytes - DISK_BYTES);
        pair.scheduler.runFor(Duration.ofMinutes(1));

        assertThat(pair.north
                        .awaitReply(PairFixture.GROUP_NAME, new GroupRequest.ListRepairs())
                        .repairs())
                .extracting(RepairProgress::phase)
                .containsExactly(RepairProgress.Phase.WAITING_FOR_SPACE, RepairProgress.Phase.WAITING_FOR_SPACE);
    }

    @Test
    void servesReadsAfterRestartWithTwoRolledBackDisksThatHaveSpace() {
        restartWithRolledBackFollowers(2 * capacityBytes);

        assertServesReads();
    }

    @Test
    void servesReadsAfterRestartWithTwoRolledBackDisks() {
        restartWithRolledBackFollowers(capacityBytes);

        assertServesReads();
    }

    @Test
    void keepsTheOnlyIntactCopyOfABlockAfterRestartWithTwoRolledBackDisks() {
        SimulatedNode primary = pair.findPrimary(pair.north);
        restartWithRolledBackFollowers(capacityBytes);
        List<byte[]> blocks = List.of(copyBlock(DISK_BYTES / 4), copyBlock(DISK_BYTES / 2));
        StoredBlocks.flipBlockOutsideLog(List.of(primary, followers.getFirst()), blocks.getFirst());
        StoredBlocks.flipBlockOutsideLog(List.of(primary, followers.getLast()), blocks.getLast());

        pair.scheduler.runFor(Duration.ofMinutes(2));

        for (byte[] block : blocks) {
            assertThat(pair.north.region().listNodes()).anyMatch(node -> StoredBlocks.containsBlock(node, block));
        }
    }

    @Test
    void keepsAnIntactCopyOfABlockIfTheRolledBackDisksHaveSpace() {
        SimulatedNode primary = pair.findPrimary(pair.north);
        restartWithRolledBackFollowers(3 * capacityBytes);
        byte[] block = copyBlock(DISK_BYTES / 2);
        StoredBlocks.flipBlockOutsideLog(List.of(primary), block);

        pair.scheduler.runFor(Duration.ofMinutes(3));

        assertThat(followers).allMatch(node -> StoredBlocks.containsBlock(node, block));
        assertThat(pair.north
                        .awaitReply(PairFixture.GROUP_NAME, new GroupRequest.ListRepairs())
                        .repairs())
                .extracting(RepairProgress::mayHoldLostBlock)
                .containsExactly(true, true);
    }

    private byte[] copyBlock(int offset) {
        return Arrays.copyOfRange(disk.copyContent(), offset, offset + BLOCK_BYTES);
    }

    private void flipLastBlockOfPrimary() {
        StoredBlocks.flipBlockOutsideLog(List.of(pair.findPrimary(pair.north)), copyBlock(DISK_BYTES - BLOCK_BYTES));
    }

    private void assertLastBlockIsIntact() {
        new ModelDisk(pair.north, PairFixture.GROUP_NAME, null, disk.copyContent())
                .checkRange(DISK_BYTES - BLOCK_BYTES, BLOCK_BYTES);
    }

    private void awaitCheckpoint() {
        pair.awaitMirrored();
        pair.scheduler.runFor(Duration.ofMinutes(2));
    }

    private GroupReply.RebuildSources rebuildReplicas(List<SimulatedNode> nodes) {
        List<String> nodeNames = nodes.stream().map(SimulatedNode::getName).toList();
        return pair.north.awaitReply(PairFixture.GROUP_NAME, new GroupRequest.RebuildReplicas(nodeNames, false));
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
