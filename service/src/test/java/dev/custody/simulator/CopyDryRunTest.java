package dev.custody.simulator;

import static dev.custody.simulator.BackupFixture.completeJob;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.control.jobs.DryRunSpace;
import dev.custody.control.jobs.JobParameters;
import dev.custody.group.delta.TransferOptions;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.CommandResult;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import dev.custody.storage.StorageOptions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The dry run of a copy from north predicts what south's space and limits allow. */
final class CopyDryRunTest {
    private static final int BACKUP_MIB = 32;

    private final PairFixture pair = new PairFixture(1, BACKUP_MIB << 20, false);
    private JobTarget backup;

    @BeforeEach
    void createBackup() {
        pair.cutLink();
        pair.runJob(pair.south, JobAction.TAKEOVER);
        var loser = new ModelDisk(pair.north, GROUP_NAME, null, new byte[BACKUP_MIB << 20]);
        for (int mibIndex = 0; mibIndex < BACKUP_MIB; mibIndex++) {
            loser.writeDenseRange(mibIndex << 20, 1 << 20);
        }
        loser.close();
        pair.link.healPartitions();
        backup = JobTarget.selectBackup(
                completeJob(pair.north, JobAction.RESYNC, JobTarget.NONE).backupId());
        pair.awaitMirrored(pair.south, GROUP_NAME);
    }

    @ParameterizedTest
    @CsvSource({"0, false, FAILED", "8, false, FAILED", "64, false, DONE", "0, true, DONE"})
    void predictsLackOfSpace(int freeMib, boolean isStoredInPeer, Outcome expectedOutcome) {
        if (isStoredInPeer) {
            completeJob(pair.north, JobAction.COPY_BACKUP, backup);
        }
        setFreeSpace(freeMib);

        checkPrediction(expectedOutcome);
    }

    @ParameterizedTest
    @CsvSource({"1, false, REFUSED", "1000000, false, DONE", "1, true, DONE"})
    void predictsStateLimit(long maxStateBytes, boolean isStoredInPeer, Outcome expectedOutcome) {
        if (isStoredInPeer) {
            completeJob(pair.north, JobAction.COPY_BACKUP, backup);
        }
        pair.restartRegion(pair.south, node -> node.setMaxStateBytes(maxStateBytes));
        pair.awaitMirrored(pair.south, GROUP_NAME);

        checkPrediction(expectedOutcome);
    }

    @Test
    void restoreWhoseCopyDoesNotFitIsRefusedForSpace() {
        setFreeSpace(8);
        var parameters = new JobParameters(JobAction.RESTORE_IN_PLACE, true, GROUP_NAME, backup.withBackupInPeer(true));

        String requestId = pair.south.operator().submitJob(parameters, pair.south.awaitStatus(GROUP_NAME), null);

        CommandResult result = BackupFixture.awaitResult(pair.south, requestId);
        assertThat(result.reason()).as("%s", result).isEqualTo(RefusalReason.INSUFFICIENT_SPACE);
    }

    @Test
    void predictsThatTwoBackupsDoNotFitTogether() {
        JobTarget firstBackup = backup;
        pair.runJob(pair.south, JobAction.FAILOVER);
        pair.awaitMirrored();
        createBackup();
        setFreeSpace(2 * BACKUP_MIB - 2);

        var space = new DryRunSpace();
        List<Outcome> predictions = List.of(
                space.judgeRow(runDryRun("dry-run", firstBackup)).outcome(),
                space.judgeRow(runDryRun(Names.formatRowRequestId("dry-run", 1), backup))
                        .outcome());

        assertThat(predictions)
                .containsExactly(runCopy(firstBackup).outcome(), runCopy(backup).outcome());
    }

    @Test
    void predictsResultOfCopyThatNearlyFits() {
        setFreeSpace(BACKUP_MIB + 3);

        assertThat(runDryRun("dry-run", backup).result().outcome())
                .isEqualTo(runCopy(backup).outcome());
    }

    /** The simulator's usual chunks of two blocks take half as much again as their data, so this uses a node's sizes. */
    @Test
    void completesCopyInLeastSpaceThatDryRunAccepts() {
        pair.restartRegion(pair.north, node -> node.setTransferOptions(TransferOptions.DEFAULT));
        pair.restartRegion(
                pair.south,
                node -> node.setStorageOptions(
                        StorageOptions.createForVolume(BACKUP_MIB << 20, 1 << 30, Duration.ofHours(1))));
        pair.awaitMirrored(pair.south, GROUP_NAME);
        int freeMib = BACKUP_MIB;
        do {
            setFreeSpace(++freeMib);
            assertThat(freeMib).isLessThan(BACKUP_MIB * 3 / 2);
        } while (runDryRun("dry-run", backup).result().outcome() != Outcome.DONE);

        assertThat(runCopy(backup).outcome()).isEqualTo(Outcome.DONE);
    }

    @ParameterizedTest
    @CsvSource({"3, DONE", "15, FAILED"})
    void outlastsOnlyShortLackOfSpace(int shortageSeconds, Outcome expectedOutcome) {
        String requestId = BackupFixture.startJob(pair.north, JobAction.COPY_BACKUP, backup);
        pair.scheduler.runFor(Duration.ofSeconds(10));

        setFreeSpace(0);
        pair.scheduler.runFor(Duration.ofSeconds(shortageSeconds - 1));
        setFreeSpace(2 * BACKUP_MIB);

        assertThat(BackupFixture.awaitResult(pair.north, requestId).outcome()).isEqualTo(expectedOutcome);
    }

    private void setFreeSpace(int freeMib) {
        for (SimulatedNode node : pair.south.region().listNodes()) {
            node.getVolume().setCapacityBytes(node.getVolume().getAllocatedBytes() + (freeMib << 20));
        }
        pair.scheduler.runFor(Duration.ofSeconds(1));
    }

    private GroupReply.Command runDryRun(String requestId, JobTarget target) {
        GroupReply.Status status = pair.north.awaitStatus(GROUP_NAME);
        var attempt = new GroupRequest.Attempt(
                requestId, 1, status.term(), status.epoch(), status.requestRecordCount(), "operator", true);
        return pair.north.awaitReply(GROUP_NAME, new GroupRequest.Change(attempt, JobAction.COPY_BACKUP, target));
    }

    private CommandResult runCopy(JobTarget target) {
        return pair.north.runJob(GROUP_NAME, JobAction.COPY_BACKUP, false, target);
    }

    private void checkPrediction(Outcome expectedOutcome) {
        CommandResult prediction = runDryRun("dry-run", backup).result();

        CommandResult result = runCopy(backup);
        assertThat(result.outcome()).as("%s", result).isEqualTo(expectedOutcome);
        assertThat(prediction)
                .extracting(CommandResult::outcome, CommandResult::reason)
                .containsExactly(result.outcome(), result.reason());
    }
}
