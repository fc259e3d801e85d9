package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.BackupFixture.DISK_BYTES;
import static dev.custody.simulator.BackupFixture.attachDisk;
import static dev.custody.simulator.BackupFixture.completeJob;
import static dev.custody.simulator.BackupFixture.findLabel;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.Attachment;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupMessage;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.MirrorMessage;
import dev.custody.model.CommandResult;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.LostRange;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import dev.custody.storage.StorageOptions;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two adjacent blocks of north's backup are damaged on its replicas. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
final class LostBackupBlockTest {
    private static final String CLONE_NAME = "recovered";
    private static final Duration OUTAGE_DURATION = Duration.ofSeconds(30);
    private static final int LOST_OFFSET = 5 * BLOCK_BYTES;
    private static final int LOST_BYTES = 2 * BLOCK_BYTES;
    private static final LostRange LOST_RANGE =
            new LostRange(GroupOracle.DISK_NAMES.getLast(), LOST_OFFSET, LOST_BYTES);

    private final BackupFixture fixture;
    private final PairFixture pair;
    private final Site north;
    private final Site south;

    LostBackupBlockTest(boolean splitMirroring) {
        fixture = BackupFixture.createWithOneCopy(1, splitMirroring);
        pair = fixture.pair;
        north = fixture.north;
        south = fixture.south;
    }

    @Test
    void restoresAsGroupAndMirrorsLostBlocksAsUnreadable() {
        damageBlocks(north.region().listNodes());

        completeJob(north, JobAction.RESTORE_AS_GROUP, new JobTarget(fixture.backupId, CLONE_NAME, false));
        pair.awaitMirrored(north, CLONE_NAME);

        assertThat(findLabel(north, fixture.backupId).lostRanges()).containsExactly(LOST_RANGE);
        completeJob(north, JobAction.DELETE_BACKUP, fixture.selectBackup());
        pair.scheduler.runFor(Duration.ofSeconds(30));
        SimulatedNode rebuilt = pair.findPrimary(north);
        pair.restartRegion(north, node -> {
            if (node == rebuilt) {
                node.wipeDisk();
            }
        });
        checkOnlyLostRangeFails(north, CLONE_NAME, null);
        pair.cutLink();
        south.forceTakeover(CLONE_NAME);
        checkOnlyLostRangeFails(south, CLONE_NAME, null);
        ModelDisk disk = new ModelDisk(south, CLONE_NAME, null, fixture.backupContent);
        disk.writeDenseRange(LOST_OFFSET, LOST_BYTES);
        disk.checkAll();
    }

    @Test
    void readsAroundReplacedLostBlocksOfRestoredGroupWithoutSpace() {
        damageBlocks(north.region().listNodes());
        north.region()
                .listNodes()
                .forEach(node -> node.getVolume().setMaxFreeBytes(StorageOptions.SMALL.reservedBytes()));
        completeJob(north, JobAction.RESTORE_AS_GROUP, new JobTarget(fixture.backupId, CLONE_NAME, false));
        ModelDisk disk = new ModelDisk(north, CLONE_NAME, null, fixture.backupContent);

        assertThat(disk.tryWriteZeroes(LOST_OFFSET, BLOCK_BYTES)).isNull();
        var read = new GroupRequest.Read(attachDisk(north, CLONE_NAME, null), 1, LOST_OFFSET + LOST_BYTES);
        assertThat(north.awaitReply(CLONE_NAME, read).error()).isEqualTo(DiskError.CORRUPT_DATA);

        assertThat(disk.tryWriteZeroes(LOST_OFFSET, LOST_BYTES)).isNull();
        disk.checkRange(1, DISK_BYTES - 2);
    }

    @Test
    void failsReadOfLostBlockAfterRestoredGroupRepairedAnother() {
        damageBlocks(north.region().listNodes());
        north.region()
                .getNetwork()
                .setDropFilter(message -> message instanceof GroupMessage.Call call
                        && call.request() instanceof GroupRequest.ReadAllocated);
        completeJob(north, JobAction.RESTORE_AS_GROUP, new JobTarget(fixture.backupId, CLONE_NAME, false));
        ModelDisk disk = new ModelDisk(north, CLONE_NAME, null, fixture.backupContent);
        disk.writeDenseRange(0, BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(20));
        String primaryName = north.region()
                .getCatalog()
                .getPlacement(Names.deriveGroupId(CLONE_NAME))
                .primary()
                .name();
        StoredBlocks.flipBlock(
                north.region().listNodes().stream()
                        .filter(node -> node.getName().equals(primaryName))
                        .toList(),
                Arrays.copyOf(disk.copyContent(), BLOCK_BYTES));
        disk.checkRange(0, BLOCK_BYTES);

        var read = new GroupRequest.Read(attachDisk(north, CLONE_NAME, null), LOST_OFFSET, BLOCK_BYTES);
        assertThat(north.awaitReply(CLONE_NAME, read).error()).isEqualTo(DiskError.CORRUPT_DATA);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reseedsLostBlocksOfRestoreInPlace(boolean isRestoreMirrored) {
        fixture.survivor.close();
        completeJob(south, JobAction.FAILOVER, JobTarget.NONE);
        pair.awaitMirrored();
        damageBlocks(north.region().listNodes());
        pair.link.setDropFilter(message -> !isRestoreMirrored && message instanceof MirrorMessage.DeltaChunk);
        BackupFixture.startJob(north, JobAction.RESTORE_IN_PLACE, fixture.selectBackup());
        pair.scheduler.runFor(Duration.ofSeconds(20));

        for (int index = 0; index < 2; index++) {
            pair.restartRegion(north, _ -> {});
            completeJob(south, JobAction.RESEED, JobTarget.NONE);
            pair.link.setDropFilter(_ -> false);
            pair.awaitMirrored();
        }

        checkOnlyLostRangeFails(north, GROUP_NAME, null);
    }

    @Test
    void restoresInPlaceAndMirrorsLostBlocksAsUnreadable() {
        fixture.survivor.close();
        completeJob(south, JobAction.FAILOVER, JobTarget.NONE);
        pair.awaitMirrored();
        damageBlocks(north.region().listNodes());

        completeJob(north, JobAction.RESTORE_IN_PLACE, fixture.selectBackup());
        pair.awaitMirrored();

        checkOnlyLostRangeFails(north, GROUP_NAME, null);
        UUID snapshotId =
                south.awaitReply(GROUP_NAME, new GroupRequest.PinSnapshot(null)).snapshotId();
        var digest = new GroupRequest.DigestRange(snapshotId, LOST_RANGE.disk(), 0, DISK_BYTES, null);
        assertThat(south.awaitReply(GROUP_NAME, digest).error()).isEqualTo(DiskError.CORRUPT_DATA);
        pair.cutLink();
        south.forceTakeover(GROUP_NAME);
        assertThat(new ModelDisk(south, GROUP_NAME, null, fixture.backupContent).tryWrite(LOST_OFFSET))
                .as("a write that keeps part of a lost block")
                .isEqualTo(DiskError.CORRUPT_DATA);
        checkOnlyLostRangeFails(south, GROUP_NAME, null);
    }

    @Test
    void copiesIntactBlocksAndDoesNotCountCopyAsComplete() {
        damageBlocks(north.region().listNodes());

        CommandResult result = north.runJob(GROUP_NAME, JobAction.COPY_BACKUP, false, fixture.selectBackup());

        assertThat(result)
                .extracting(CommandResult::outcome, CommandResult::reason)
                .containsExactly(Outcome.FAILED, RefusalReason.BLOCKS_LOST);
        assertThat(result.message()).contains(LOST_RANGE.formatRange());
        assertThat(findLabel(south, fixture.backupId).lostRanges()).containsExactly(LOST_RANGE);
        checkOnlyLostRangeFails(south, GROUP_NAME, fixture.backupId);
        assertThat(north.runJob(
                                GROUP_NAME,
                                JobAction.DELETE_BACKUP,
                                false,
                                JobTarget.selectRedundantBackup(fixture.backupId))
                        .reason())
                .isEqualTo(RefusalReason.NO_PEER_COPY);
        assertThat(completeJob(south, JobAction.RESTORE_IN_PLACE, fixture.selectBackup())
                        .message())
                .contains(LOST_RANGE.formatRange());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void predictsKnownLossInDryRunOfCopy(boolean hasIntactCopy) {
        if (hasIntactCopy) {
            completeJob(north, JobAction.COPY_BACKUP, fixture.selectBackup());
        }
        damageBlocks(north.region().listNodes());
        north.awaitReply(
                GROUP_NAME, new GroupRequest.ReadAllocated(attachDisk(north, GROUP_NAME, fixture.backupId), 0));
        pair.scheduler.runFor(Duration.ofSeconds(10));

        for (Site source : List.of(north, south)) {
            checkPrediction(source, hasIntactCopy && source.equals(north) ? null : RefusalReason.BLOCKS_LOST);
        }
        completeJob(south, JobAction.DELETE_BACKUP, fixture.selectBackup());
        checkPrediction(north, RefusalReason.BLOCKS_LOST);
    }

    private void checkPrediction(Site source, RefusalReason expectedReason) {
        GroupReply.Status status = source.awaitStatus(GROUP_NAME);
        var attempt = new GroupRequest.Attempt(
                "dry", 1, status.term(), status.epoch(), status.requestRecordCount(), "operator", true);
        var dryRun = new GroupRequest.Change(attempt, JobAction.COPY_BACKUP, fixture.selectBackup());

        assertThat(source.awaitReply(GROUP_NAME, dryRun).result().reason())
                .isEqualTo(expectedReason)
                .isEqualTo(source.runJob(GROUP_NAME, JobAction.COPY_BACKUP, false, fixture.selectBackup())
                        .reason());
    }

    @Test
    void incrementalReadKeepsLossThatItDidNotRead() {
        damageBlocks(north.region().listNodes());
        Attachment disk = attachDisk(north, GROUP_NAME, fixture.backupId);
        north.awaitReply(GROUP_NAME, new GroupRequest.ReadAllocated(disk, 0));
        north.awaitReply(GROUP_NAME, new GroupRequest.ReadAllocated(disk, 0, false, fixture.backupId));
        pair.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(findLabel(north, fixture.backupId).lostRanges()).containsExactly(LOST_RANGE);
    }

    @Test
    void forgetsLossOnceIntactReplicaReturns() {
        List<SimulatedNode> nodes = north.region().listNodes();
        damageBlocks(nodes.subList(0, 2));
        nodes.getLast().crash();
        pair.scheduler.runFor(Duration.ofSeconds(15));
        var read = new GroupRequest.ReadAllocated(attachDisk(north, GROUP_NAME, fixture.backupId), 0);
        assertThat(north.awaitReply(GROUP_NAME, read).blocks().listLostAddresses())
                .hasSize(2);
        pair.scheduler.runFor(Duration.ofSeconds(1));
        assertThat(findLabel(north, fixture.backupId).lostRanges()).containsExactly(LOST_RANGE);

        nodes.getLast().start();
        north.awaitFullReplication();
        // The primary learns of the new in-sync set after the catalog does.
        pair.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(north.awaitReply(GROUP_NAME, read).blocks().listLostAddresses())
                .isEmpty();
        new ModelDisk(north, GROUP_NAME, fixture.backupId, fixture.backupContent).checkAll();
        pair.scheduler.runFor(Duration.ofSeconds(1));
        assertThat(findLabel(north, fixture.backupId).lostRanges()).isEmpty();
    }

    @Test
    void restoresAsGroupWithoutLossIfIntactReplicaIsDown() {
        SimulatedNode intactNode = crashOnlyIntactReplica();

        completeJob(north, JobAction.RESTORE_AS_GROUP, new JobTarget(fixture.backupId, CLONE_NAME, false));
        pair.scheduler.runFor(OUTAGE_DURATION);
        intactNode.start();
        pair.awaitMirrored(north, CLONE_NAME);

        new ModelDisk(north, CLONE_NAME, null, fixture.backupContent).checkAll();
    }

    @Test
    void mirrorsRestoreInPlaceWithoutLossIfIntactReplicaIsDown() {
        completeJob(south, JobAction.FAILOVER, JobTarget.NONE);
        pair.awaitMirrored();
        SimulatedNode intactNode = crashOnlyIntactReplica();

        completeJob(north, JobAction.RESTORE_IN_PLACE, fixture.selectBackup());
        pair.scheduler.runFor(OUTAGE_DURATION);
        intactNode.start();
        pair.awaitMirrored();

        pair.cutLink();
        south.forceTakeover(GROUP_NAME);
        new ModelDisk(south, GROUP_NAME, null, fixture.backupContent).checkAll();
    }

    @Test
    void copiesWithoutLossIfIntactReplicaIsDown() {
        pair.scheduler.schedule(OUTAGE_DURATION, crashOnlyIntactReplica()::start);

        completeJob(north, JobAction.COPY_BACKUP, fixture.selectBackup());

        new ModelDisk(south, GROUP_NAME, fixture.backupId, fixture.backupContent).checkAll();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoresAsGroupWithoutLossIfIntactReplicaHasReadErrors(boolean areAllIntact) {
        failReadsOfIntactReplicas(areAllIntact);

        completeJob(north, JobAction.RESTORE_AS_GROUP, new JobTarget(fixture.backupId, CLONE_NAME, false));
        pair.scheduler.runFor(OUTAGE_DURATION);
        pair.awaitMirrored(north, CLONE_NAME);

        new ModelDisk(north, CLONE_NAME, null, fixture.backupContent).checkAll();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void mirrorsRestoreInPlaceWithoutLossIfIntactReplicaHasReadErrors(boolean areAllIntact) {
        completeJob(south, JobAction.FAILOVER, JobTarget.NONE);
        pair.awaitMirrored();
        failReadsOfIntactReplicas(areAllIntact);

        completeJob(north, JobAction.RESTORE_IN_PLACE, fixture.selectBackup());
        pair.scheduler.runFor(OUTAGE_DURATION);
        pair.awaitMirrored();

        pair.cutLink();
        south.forceTakeover(GROUP_NAME);
        new ModelDisk(south, GROUP_NAME, null, fixture.backupContent).checkAll();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copiesWithoutLossIfIntactReplicaHasReadErrors(boolean areAllIntact) {
        failReadsOfIntactReplicas(areAllIntact);

        completeJob(north, JobAction.COPY_BACKUP, fixture.selectBackup());

        new ModelDisk(south, GROUP_NAME, fixture.backupId, fixture.backupContent).checkAll();
    }

    /** Its repair of the block before, which shares the sector, ends in an image of that range. */
    @Test
    void imageDoesNotReplaceOnlyIntactBlockDuringItsReadErrors() {
        failReadsOfIntactReplicas(List.of(pair.findPrimary(north)));

        north.runJob(GROUP_NAME, JobAction.COPY_BACKUP, false, fixture.selectBackup());
        pair.scheduler.runFor(OUTAGE_DURATION.multipliedBy(2));

        new ModelDisk(north, GROUP_NAME, fixture.backupId, fixture.backupContent).checkAll();
    }

    @Test
    void reportsReplicaThatMayHoldLostBlockUntilItsDiskIsReplaced() {
        SimulatedNode holder = pair.findPrimary(north);
        damageBlocks(pair.listFollowers(north));
        StoredBlocks.breakBlock(
                holder, Arrays.copyOfRange(fixture.backupContent, LOST_OFFSET, LOST_OFFSET + BLOCK_BYTES));
        north.awaitReply(
                GROUP_NAME, new GroupRequest.ReadAllocated(attachDisk(north, GROUP_NAME, fixture.backupId), 0));
        pair.scheduler.runFor(OUTAGE_DURATION.multipliedBy(2));

        assertThat(north.awaitReply(GROUP_NAME, new GroupRequest.ListRepairs()).repairs())
                .singleElement()
                .matches(repair -> repair.node().equals(holder.getName()) && repair.mayHoldLostBlock());

        holder.crash();
        holder.wipeDisk();
        holder.start();
        north.awaitFullReplication();
    }

    private void failReadsOfIntactReplicas(boolean areAllIntact) {
        failReadsOfIntactReplicas(
                areAllIntact
                        ? north.region().listNodes()
                        : List.of(pair.listFollowers(north).getLast()));
    }

    private void failReadsOfIntactReplicas(List<SimulatedNode> intactNodes) {
        damageBlocks(north.region().listNodes().stream()
                .filter(node -> !intactNodes.contains(node))
                .toList());
        for (SimulatedNode node : intactNodes) {
            StoredBlocks.breakBlock(
                    node, Arrays.copyOfRange(fixture.backupContent, LOST_OFFSET, LOST_OFFSET + BLOCK_BYTES));
            pair.scheduler.schedule(OUTAGE_DURATION, node.getVolume()::mendSectors);
        }
    }

    private SimulatedNode crashOnlyIntactReplica() {
        List<SimulatedNode> nodes = north.region().listNodes();
        damageBlocks(nodes.subList(0, 2));
        nodes.getLast().crash();
        pair.scheduler.runFor(Duration.ofSeconds(15));
        return nodes.getLast();
    }

    private void damageBlocks(List<SimulatedNode> nodes) {
        pair.scheduler.runFor(Duration.ofSeconds(20));
        for (int offset = LOST_OFFSET; offset < LOST_OFFSET + LOST_BYTES; offset += BLOCK_BYTES) {
            StoredBlocks.flipBlock(nodes, Arrays.copyOfRange(fixture.backupContent, offset, offset + BLOCK_BYTES));
        }
    }

    private void checkOnlyLostRangeFails(Site site, String groupName, String backupId) {
        Attachment disk = attachDisk(site, groupName, backupId);
        for (int offset = 0; offset < DISK_BYTES; offset += BLOCK_BYTES) {
            GroupReply.Data reply = site.awaitReply(groupName, new GroupRequest.Read(disk, offset, BLOCK_BYTES));
            if (offset >= LOST_OFFSET && offset < LOST_OFFSET + LOST_BYTES) {
                assertThat(reply.error()).as("offset=%d", offset).isEqualTo(DiskError.CORRUPT_DATA);
            } else {
                assertThat(reply.data())
                        .as("offset=%d", offset)
                        .isEqualTo(Arrays.copyOfRange(fixture.backupContent, offset, offset + BLOCK_BYTES));
            }
        }
    }
}
