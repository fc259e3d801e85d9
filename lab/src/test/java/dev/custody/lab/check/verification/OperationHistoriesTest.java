package dev.custody.lab.check.verification;

import static dev.custody.lab.check.verification.HistoryBuilder.GROUP;
import static dev.custody.lab.check.verification.HistoryBuilder.NORTH;
import static dev.custody.lab.check.verification.HistoryBuilder.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.GroupView;
import dev.custody.lab.check.history.AbandonedWrite;
import dev.custody.lab.check.history.CellRun;
import dev.custody.lab.check.history.Event;
import dev.custody.lab.check.history.FaultKind;
import dev.custody.lab.check.history.Interval;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.model.Protection;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each history starts after a split: north's backup holds writes 1 and 2, and south, at epoch 2, holds 1 and 3. */
class OperationHistoriesTest {
    private static final String BACKUP_ID = "backup-resync";

    private final HistoryBuilder history = new HistoryBuilder();

    @BeforeEach
    void resolveSplit() {
        history.startSession(NORTH, 1);
        history.writeCells(NORTH, true, 0);
        history.startSession(SOUTH, 2, 1);
        history.writeCells(NORTH, true, 1);
        history.writeCells(SOUTH, true, 2);
        history.standDown(NORTH, NORTH, 1, 1, 2);
    }

    @ParameterizedTest
    @CsvSource({"2, 3,", "0, 3, EXACT_RESTORE", "2, 0, EXACT_BACKUP"})
    void checksRestoredDisksAndBackupOfReplacedOnes(int restoredCell, int replacedCell, Promise expectedPromise) {
        history.completeRequest(SOUTH, JobAction.RESTORE_IN_PLACE, BACKUP_ID, 4);
        history.readBackup(SOUTH, SOUTH, 2, "RESTORE_IN_PLACE", 1, 0, replacedCell);
        history.startSession(SOUTH, 4, 1, restoredCell);

        assertViolation(history.finishHistory(SOUTH, 4, 1, restoredCell), expectedPromise);
    }

    @ParameterizedTest
    @CsvSource({"2, 2,", "0, 0, EXACT_RESTORE", "2, 0, ISOLATED_CLONE"})
    void checksRestoredGroupAgainstBackupAndOwnWrites(int firstCell, int laterCell, Promise expectedPromise) {
        history.completeRequest(NORTH, JobAction.RESTORE_AS_GROUP, BACKUP_ID, 2);
        history.readClone(JobAction.RESTORE_AS_GROUP, List.of(new CellRun(0, 1, 9)), 9, firstCell);
        history.readClone(JobAction.RESTORE_AS_GROUP, List.of(), 9, laterCell);

        assertViolation(finishHistory(), expectedPromise);
    }

    @ParameterizedTest
    @CsvSource({"1, 3,", "1, 0, HONEST_LAG", "0, 3, CRASH_CONSISTENCY"})
    void checksDrillAgainstReportedLag(int cell0, int cell2, Promise expectedPromise) {
        history.addStatus(SOUTH, CustodyState.ACTIVE, 2, 0.0, null);
        history.completeRequest(NORTH, JobAction.START_DRILL, null, 2);
        history.readClone(JobAction.START_DRILL, List.of(), cell0, 0, cell2);

        assertViolation(finishHistory(), expectedPromise);
    }

    @ParameterizedTest
    @CsvSource({"3,", "0, LOSSLESS_FAILOVER"})
    void checksFirstImageAfterFailover(int cell2, Promise expectedPromise) {
        history.completeRequest(SOUTH, JobAction.FAILOVER, null, 3);
        history.startSession(NORTH, 3, 1, 0, cell2);

        assertViolation(history.finishHistory(NORTH, 3, 1, 0, cell2), expectedPromise);
    }

    @ParameterizedTest
    @CsvSource({
        "false, true, false,",
        "false, false, true,",
        "false, false, false, KEPT_BACKUP",
        "false, true, true, KEPT_BACKUP",
        "true, true, false, KEPT_BACKUP"
    })
    void checksStoredBackupsAgainstHoldsAndDeletions(
            boolean isHeld, boolean isDeleted, boolean isStored, Promise expectedPromise) {
        if (isHeld) {
            history.completeRequest(NORTH, JobAction.HOLD_BACKUP, BACKUP_ID, 2);
        }
        if (isDeleted) {
            history.completeRequest(NORTH, JobAction.DELETE_BACKUP, BACKUP_ID, 2);
        }
        history.addEvent(new Event.StoredBackups(GROUP, NORTH, isStored ? List.of(BACKUP_ID) : List.of()));

        assertViolation(finishHistory(), expectedPromise);
    }

    @ParameterizedTest
    @CsvSource({"false,", "true, KEPT_BACKUP"})
    void reportsCopyThatIsStoredAfterItsDeletion(boolean isStored, Promise expectedPromise) {
        history.completeRequest(NORTH, JobAction.COPY_BACKUP, BACKUP_ID, 2);
        history.completeRequest(SOUTH, JobAction.DELETE_BACKUP, BACKUP_ID, 2);
        history.addEvent(new Event.StoredBackups(GROUP, SOUTH, isStored ? List.of(BACKUP_ID) : List.of()));

        assertViolation(finishHistory(), expectedPromise);
    }

    @ParameterizedTest
    @CsvSource({"1024, 0,", "512, 0, CLEAN_RESIZE", "1024, 1, CLEAN_RESIZE"})
    void checksSizeAndContentOfGrownDisk(long attachedBytes, long nonZeroBytes, Promise expectedPromise) {
        history.addEvent(new Event.Resize(GROUP, SOUTH, 1024, attachedBytes, nonZeroBytes));

        assertViolation(finishHistory(), expectedPromise);
    }

    @ParameterizedTest
    @CsvSource({"7,", "0, SAFE_REMOVAL", ", SAFE_REMOVAL"})
    void checksContentOfRemovedDisk(Long value, Promise expectedPromise) {
        history.addEvent(new Event.RemovedDiskRead("disks", SOUTH, Event.RemovedDiskRead.Cause.BACKUP, 7, value));

        assertViolation(finishHistory(), expectedPromise);
    }

    @ParameterizedTest
    @CsvSource({"7,", "5, GUARDED_AUTO_TAKEOVER"})
    void checksSilenceBeforeAutomaticTakeover(int silentSeconds, Promise expectedPromise) {
        history.addStatus(
                NORTH,
                CustodyState.STANDBY,
                2,
                null,
                new GroupView.Peer(true, CustodyState.ACTIVE, 2, Protection.PROTECTED));
        history.skipSteps(silentSeconds);
        history.logAutomaticTakeover(3);

        assertViolation(finishHistory(), expectedPromise);
    }

    @ParameterizedTest
    @CsvSource({
        "true, south-2, true, 8,",
        "true, south-2, true, 7, NO_LATE_WRITE",
        "true, south-1, true, 7, NO_LATE_WRITE",
        "false, south-2, true, 7, NO_LATE_WRITE",
        "false, south-1, false, 7, NO_LATE_WRITE",
        "false, south-1, true, 7, NO_LATE_WRITE"
    })
    void checksValueAfterAbandonedWrite(
            boolean isLocalCluster, String oldGateway, boolean held, int readValue, Promise expectedPromise) {
        history.replaceStart(isLocalCluster, false);
        history.addEvent(new Event.Reconnection(
                GROUP, "south-1", new Interval(0, 1), List.of(new AbandonedWrite(oldGateway, 7, held)), 8, readValue));

        assertViolation(finishHistory(), expectedPromise);
    }

    @ParameterizedTest
    @CsvSource({"3,", "0, LOSSLESS_FAILOVER"})
    void checksFirstImageAfterRelease(int cell2, Promise expectedPromise) {
        history.completeRequest(SOUTH, JobAction.RELEASE, null, 2);
        history.startSession(NORTH, 3, 1, 0, cell2);

        assertViolation(history.finishHistory(NORTH, 3, 1, 0, cell2), expectedPromise);
    }

    @ParameterizedTest
    @CsvSource({"1,", "2, LOSSLESS_FAILOVER"})
    void checksReleaseAgainstCutAlthoughWriteArrivesLater(int cutStepCount, Promise expectedPromise) {
        history.skipSteps(1);
        history.addFault(FaultKind.LINK_CUT, cutStepCount * HistoryBuilder.STEP_MICROS);
        history.writeCells(SOUTH, true, 3);
        history.completeRequest(SOUTH, JobAction.RELEASE, null, 2);
        history.startSession(NORTH, 3, 1, 0, 3, 4);

        assertViolation(history.finishHistory(NORTH, 3, 1, 0, 3, 4), expectedPromise);
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void checksAcknowledgementDuringCutUnderStrictPolicy(boolean isStrict) {
        history.replaceStart(true, isStrict);
        history.completeRequest(SOUTH, JobAction.FAILOVER, null, 3);
        history.startSession(NORTH, 3, 1, 0, 3);
        history.skipSteps(4);
        history.addStatus(NORTH, CustodyState.ACTIVE, 3, Protection.PROTECTED, null, null);
        history.skipSteps(1);
        history.addFault(FaultKind.LINK_CUT, 20 * HistoryBuilder.STEP_MICROS);
        history.writeCells(NORTH, true, 1);
        history.skipSteps(7);
        history.writeCells(NORTH, true, 3);
        history.startSession(SOUTH, 4, 1, 0, 3);

        assertThat(history.listViolatedPromises().contains(Promise.BOUNDED_LAG)).isEqualTo(isStrict);
    }

    @ParameterizedTest
    @CsvSource({",", "0.0, HONEST_LAG"})
    void checksLagOfFlaggedRegion(Double lagSeconds, Promise expectedPromise) {
        history.setFlag();
        history.addStatus(SOUTH, CustodyState.ACTIVE, 2, lagSeconds, null);

        assertViolation(finishHistory(), expectedPromise);
    }

    @ParameterizedTest
    @CsvSource({"false, PAUSE,", "true, KILL,", "true, PAUSE, GUARDED_RESTORE"})
    void checksUnforcedRestoreWithAttachedClient(boolean restored, FaultKind gatewayFault, Promise expectedPromise) {
        history.addFault(gatewayFault, 1, "south-1");
        history.addEvent(new Event.AttachedRestore(GROUP, "south-1", new Interval(0, Long.MAX_VALUE), restored));

        assertViolation(finishHistory(), expectedPromise);
    }

    @ParameterizedTest
    @CsvSource({
        "WRITE_AFTER_TAKEOVER, false, PAUSE,",
        "WRITE_AFTER_TAKEOVER, true, KILL, NO_STALE_WRITE",
        "WRITE_AFTER_FORCED_RESTORE, true, KILL,",
        "WRITE_AFTER_FORCED_RESTORE, true, PAUSE, NO_STALE_WRITE",
        "UNFORCED_REUSE_OF_NAME, true, KILL, GUARDED_RESTORE"
    })
    void checksStepsOfStaleClients(
            Event.StaleClientProbe.Step step, boolean accepted, FaultKind gatewayFault, Promise expectedPromise) {
        history.addFault(gatewayFault, 1, "south-1");
        history.addEvent(new Event.StaleClientProbe(GROUP, "south-1", new Interval(0, Long.MAX_VALUE), step, accepted));

        assertViolation(finishHistory(), expectedPromise);
    }

    @ParameterizedTest
    @CsvSource({"true,", "false, KEPT_BACKUP"})
    void checksCopiesAfterConcurrentDeletions(boolean hasCopy, Promise expectedPromise) {
        history.addEvent(new Event.RemainingCopies(GROUP, BACKUP_ID, hasCopy ? List.of(NORTH) : List.of()));

        assertViolation(finishHistory(), expectedPromise);
    }

    @ParameterizedTest
    @CsvSource({"9,", "1, EXACT_BACKUP", ", NO_LOST_WRITE"})
    void checksBackupOfDeletedGroup(Integer backupCell, Promise expectedPromise) {
        history.completeRequest(NORTH, JobAction.RESTORE_AS_GROUP, BACKUP_ID, 2);
        history.readClone(JobAction.RESTORE_AS_GROUP, List.of(new CellRun(0, 1, 9)), 9, 2);
        history.addEvent(new Event.DeletedClone(
                GROUP,
                JobAction.RESTORE_AS_GROUP.name(),
                backupCell == null ? null : List.of(new CellRun(0, 1, backupCell))));

        assertViolation(finishHistory(), expectedPromise);
    }

    private List<Promise> finishHistory() {
        return history.finishHistory(SOUTH, 2, 1, 0, 3);
    }

    /** One fault can violate several promises. */
    private static void assertViolation(List<Promise> violatedPromises, Promise expectedPromise) {
        if (expectedPromise == null) {
            assertThat(violatedPromises).isEmpty();
        } else {
            assertThat(violatedPromises).contains(expectedPromise);
        }
    }
}
