package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Protection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A block that the standby lacks is damaged in the active region. */
class DamagedSourceTest {
    /** Enough for checkpoints to move the block from the log to a run. */
    private static final int FILLER_BYTES = 128 * BLOCK_BYTES;

    private final PairFixture pair = new PairFixture();
    private final byte[] block = new byte[BLOCK_BYTES];

    @BeforeEach
    void writeBlockDuringCut() {
        pair.cutLink();
        pair.scheduler.getRandom().nextBytes(block);
        pair.awaitWrite(pair.startWrite(pair.north, FILLER_BYTES, block));
        pair.writeBytes(pair.north, FILLER_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(10));
    }

    @Test
    void mirrorsBlockThatOneReplicaStillHolds() {
        flipBlock(List.of(pair.findPrimary(pair.north)));

        pair.link.healPartitions();

        pair.awaitMirrored();
    }

    @Test
    void namesDamageAsReasonForHeldWrites() {
        flipBlock(pair.north.region().listNodes());
        pair.link.healPartitions();

        pair.awaitStatus(pair.north, status -> status.protection() == Protection.SOURCE_DAMAGED);
        CompletableFuture<Void> write = pair.startWrite(pair.north, BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(30));

        assertThat(write).isNotDone();
        assertThat(pair.north.awaitStatus(GROUP_NAME).protection()).isEqualTo(Protection.SOURCE_DAMAGED);
    }

    @Test
    void holdsWritesOnceDamageBlocksTheCatchUpOfALongCut() {
        flipBlock(pair.north.region().listNodes());
        pair.scheduler.runFor(Duration.ofSeconds(60));
        pair.link.healPartitions();
        pair.awaitStatus(pair.north, status -> status.protection() == Protection.SOURCE_DAMAGED);
        pair.scheduler.runFor(Duration.ofSeconds(15));

        CompletableFuture<Void> write = pair.startWrite(pair.north, BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(30));

        assertThat(write).isNotDone();
    }

    @Test
    void namesDamageOfBlockThatRecoveryPointShares() {
        BackupFixture.completeJob(pair.north, JobAction.CREATE_BACKUP, JobTarget.NONE);
        flipBlock(pair.north.region().listNodes());
        pair.link.healPartitions();
        Status status = pair.awaitStatus(pair.north, current -> current.protection() == Protection.SOURCE_DAMAGED);
        assertThat(status.lagSeconds()).isPositive();
    }

    @Test
    void namesDamageOfBlockThatARestoreLeftUnchangedInAReseed() {
        assertThat(loseBlockAfterRestoreAndReseed(0)).isEqualTo(Protection.SOURCE_DAMAGED);
    }

    @Test
    void namesDamageOfBlockThatWasRestoredIntactInAReseed() {
        assertThat(loseBlockAfterRestoreAndReseed(FILLER_BYTES)).isEqualTo(Protection.SOURCE_DAMAGED);
    }

    @Test
    @ExpectedToFail(value = "a range is never removed from mirroredLosses", withExceptions = AssertionError.class)
    void namesDamageOfBlockThatWasRestoredAndLostTwiceInAReseed() {
        JobTarget backup = createBackupAndOverwriteBlock();
        BackupFixture.completeJob(pair.south, JobAction.DELETE_BACKUP, backup);
        StoredBlocks.flipBlockEverywhere(pair.north.region().listNodes(), block);
        BackupFixture.completeJob(pair.north, JobAction.RESTORE_IN_PLACE, backup);
        pair.awaitMirrored();
        pair.awaitWrite(pair.startWrite(pair.north, FILLER_BYTES, block));

        assertThat(loseBlockAfterRestoreAndReseed(FILLER_BYTES)).isEqualTo(Protection.SOURCE_DAMAGED);
    }

    @Test
    @ExpectedToFail(value = "a restore that sends no data records no lost block", withExceptions = AssertionError.class)
    void reseedsRestoredBlockThatWasLostInBothRegions() {
        JobTarget backup = createBackupAndOverwriteBlock();
        StoredBlocks.flipBlockEverywhere(pair.north.region().listNodes(), block);
        StoredBlocks.flipBlockEverywhere(pair.south.region().listNodes(), block);
        BackupFixture.completeJob(pair.north, JobAction.RESTORE_IN_PLACE, backup);
        pair.awaitMirrored();

        assertThat(reseedAndGetProtection()).isEqualTo(Protection.PROTECTED);
    }

    /** Returns a backup that both regions store, and that has the only copy of {@code block}. */
    private JobTarget createBackupAndOverwriteBlock() {
        pair.link.healPartitions();
        pair.awaitMirrored();
        String backupId = BackupFixture.completeJob(pair.north, JobAction.CREATE_BACKUP, JobTarget.NONE)
                .backupId();
        pair.awaitWrite(pair.startWrite(pair.north, FILLER_BYTES, new byte[BLOCK_BYTES]));
        pair.awaitMirrored();
        pair.scheduler.runFor(Duration.ofMinutes(2));
        return JobTarget.selectBackup(backupId);
    }

    /** The restore undoes a write at {@code overwrittenOffset}. */
    private Protection loseBlockAfterRestoreAndReseed(int overwrittenOffset) {
        pair.link.healPartitions();
        pair.awaitMirrored();
        String backupId = BackupFixture.completeJob(pair.north, JobAction.CREATE_BACKUP, JobTarget.NONE)
                .backupId();
        pair.awaitWrite(pair.startWrite(pair.north, overwrittenOffset, new byte[BLOCK_BYTES]));
        BackupFixture.completeJob(pair.north, JobAction.RESTORE_IN_PLACE, JobTarget.selectBackup(backupId));
        pair.awaitMirrored();
        pair.scheduler.runFor(Duration.ofMinutes(2));
        StoredBlocks.flipBlockEverywhere(pair.north.region().listNodes(), block);
        return reseedAndGetProtection();
    }

    private Protection reseedAndGetProtection() {
        pair.south.operator().submitJob(JobAction.RESEED, false, pair.south.awaitStatus(GROUP_NAME));
        pair.scheduler.runFor(Duration.ofMinutes(1));
        return pair.north.awaitStatus(GROUP_NAME).protection();
    }

    @Test
    void resumesOnceLostBlockIsOverwritten() {
        flipBlock(pair.north.region().listNodes());
        pair.link.healPartitions();
        pair.awaitStatus(pair.north, status -> status.protection() == Protection.SOURCE_DAMAGED);

        pair.awaitWrite(pair.startWrite(pair.north, FILLER_BYTES, block));

        pair.awaitMirrored();
    }

    private void flipBlock(List<SimulatedNode> nodes) {
        StoredBlocks.flipBlock(nodes, block);
    }
}
