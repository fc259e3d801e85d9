package dev.custody.lab.check.verification;

import static dev.custody.lab.check.verification.HistoryBuilder.NORTH;
import static dev.custody.lab.check.verification.HistoryBuilder.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.GroupView;
import dev.custody.lab.check.history.Event.Stall;
import dev.custody.lab.check.history.FaultKind;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each history starts with north active at epoch 1, and write 1 acknowledged in cell 0. */
class HistoryCheckerTest {
    private final HistoryBuilder history = new HistoryBuilder();

    @BeforeEach
    void writeFirstCell() {
        history.startSession(NORTH, 1);
        history.writeCells(NORTH, true, 0);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            # cell0, cell1, cell2, expectedPromise
            3,  2, 0,
            3,  2, 4,
            1,  2, 0, NO_LOST_WRITE
            0,  0, 0, NO_LOST_WRITE
            3,  0, 0, NO_LOST_WRITE
            1,  2, 4, CRASH_CONSISTENCY
            2,  2, 0, CRASH_CONSISTENCY
            3,  2, 9, CRASH_CONSISTENCY
            3, -1, 0, CRASH_CONSISTENCY
            """)
    void checksFinalImageAgainstAcknowledgedWrites(int cell0, int cell1, int cell2, Promise expectedPromise) {
        history.writeCells(NORTH, true, 1, 0);
        history.writeCells(NORTH, false, 2);

        assertViolation(history.finishHistory(NORTH, 1, cell0, cell1, cell2), expectedPromise);
    }

    @ParameterizedTest
    @CsvSource({"0,", "1, NO_LOST_WRITE"})
    void treatsZeroesAsWrite(int cell0, Promise expectedPromise) {
        history.writeCells(NORTH, true, 1);
        history.writeZeroes(NORTH, 0);

        assertViolation(history.finishHistory(NORTH, 1, cell0, 2), expectedPromise);
    }

    @Test
    void reportsWriteThatIsLostBetweenSessions() {
        history.startSession(NORTH, 1);

        assertThat(history.listViolatedPromises()).containsExactly(Promise.NO_LOST_WRITE, Promise.RECOVERY);
    }

    @Test
    void reportsUnacknowledgedWriteThatIsLostAfterBeingRead() {
        history.writeCells(NORTH, false, 1);
        history.readCells(NORTH, 1, 2);

        assertViolation(history.finishHistory(NORTH, 1, 1), Promise.NO_LOST_WRITE);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            # firstRead, secondRead, expectedPromise
            1, 1,
            1, 2,
            2, 2,
            2, 1, FRESH_READ
            0, 1, FRESH_READ
            """)
    void checksReadsOfCellWithWriteInFlight(int firstRead, int secondRead, Promise expectedPromise) {
        history.writeCells(NORTH, false, 0);
        history.readCells(NORTH, firstRead);
        history.readCells(NORTH, secondRead);

        assertViolation(history.finishHistory(NORTH, 1, 2), expectedPromise);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            # labelRegion, labelEpoch, backupCell1, expectedPromise
            north, 1,  2,
            north, 1,  0, EXACT_BACKUP
            north, 1, -1, EXACT_BACKUP
            south, 1,  2, BACKUP_LABEL
            north, 2,  2, BACKUP_LABEL
            """)
    void checksBackupOfLosingSide(String labelRegion, long labelEpoch, int backupCell1, Promise expectedPromise) {
        splitGroup();
        history.standDown(NORTH, labelRegion, labelEpoch, 1, backupCell1);

        assertViolation(history.finishHistory(SOUTH, 2, 1, 0, 3), expectedPromise);
    }

    @Test
    void reportsDivergentWriteWithoutBackup() {
        splitGroup();

        assertViolation(history.finishHistory(SOUTH, 2, 1, 0, 3), Promise.NO_LOST_WRITE);
    }

    @Test
    void reportsActiveRegionThatHoldsNewerWritesOfItsPeer() {
        history.startSession(SOUTH, 2, 1);
        history.writeCells(SOUTH, true, 1);
        history.startSession(NORTH, 1, 1, 2);

        assertViolation(history.finishHistory(SOUTH, 2, 1, 2), Promise.NO_SILENT_OVERWRITE);
    }

    @Test
    void reportsEpochHeldByBothRegions() {
        history.answerRequest(SOUTH, JobAction.TAKEOVER, "takeover", Outcome.DONE, 1);
        history.logCustodyChange(SOUTH, "takeover", "takeover", 1);

        assertViolation(history.finishHistory(NORTH, 1, 1), Promise.UNIQUE_EPOCH);
    }

    @Test
    void reportsEpochThatFalls() {
        history.addStatus(NORTH, CustodyState.ACTIVE, 3, null, null);
        history.addStatus(NORTH, CustodyState.ACTIVE, 1, null, null);

        assertViolation(history.finishHistory(NORTH, 1, 1), Promise.UNIQUE_EPOCH);
    }

    @Test
    void reportsStandDownToLowerEpoch() {
        splitGroup();
        history.standDown(SOUTH, SOUTH, 2, 1, 0, 3);

        assertViolation(history.finishHistory(NORTH, 1, 1, 2), Promise.GUARDED_STAND_DOWN);
    }

    @ParameterizedTest
    @CsvSource({"500000,", "2000000, GUARDED_STAND_DOWN"})
    void reportsStandDownOnlyIfLinkWasCutThroughout(long cutMicros, Promise expectedPromise) {
        splitGroup();
        history.addFault(FaultKind.LINK_CUT, cutMicros);
        history.standDown(NORTH, NORTH, 1, 1, 2);

        assertViolation(history.finishHistory(SOUTH, 2, 1, 0, 3), expectedPromise);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "0, true"})
    void checksThatHandoverWithoutResyncKeepsEveryWrite(int recoveredCell0, boolean expectedViolation) {
        history.startSession(SOUTH, 2, recoveredCell0);
        history.addStatus(NORTH, CustodyState.STANDBY, 2, null, null);

        assertThat(history.listViolatedPromises().contains(Promise.GUARDED_STAND_DOWN))
                .isEqualTo(expectedViolation);
    }

    @Test
    void reportsKnownSplitWithoutFlag() {
        history.addStatus(
                NORTH,
                CustodyState.ACTIVE,
                1,
                null,
                new GroupView.Peer(true, CustodyState.ACTIVE, 2, Protection.SPLIT));

        assertViolation(history.finishHistory(NORTH, 1, 1), Promise.SPLIT_FLAGGED);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            # firstOutcome, secondOutcome, secondEpoch, changeCount, expectedPromise
            DONE,        DONE,        3, 1,
            INTERRUPTED, DONE,        3, 1,
            INTERRUPTED, INTERRUPTED, 3, 0,
            DONE,        DONE,        5, 1, REQUEST_ACTS_ONCE
            DONE,        DONE,        3, 2, REQUEST_ACTS_ONCE
            DONE,        DONE,        3, 0, REQUEST_ACTS_ONCE
            REFUSED,     DONE,        3, 1, REQUEST_ACTS_ONCE
            INTERRUPTED, INTERRUPTED, 3, 1, REQUEST_ACTS_ONCE
            """)
    void checksRetriedRequest(
            Outcome firstOutcome, Outcome secondOutcome, long secondEpoch, int changeCount, Promise expectedPromise) {
        history.answerRequest(NORTH, JobAction.TAKEOVER, "takeover", firstOutcome, 3);
        history.answerRequest(NORTH, JobAction.TAKEOVER, "takeover", secondOutcome, secondEpoch);
        IntStream.range(0, changeCount).forEach(_ -> history.logCustodyChange(NORTH, "takeover", "takeover", 3));

        assertViolation(history.finishHistory(NORTH, secondEpoch, 1), expectedPromise);
    }

    /** The standby lacks write 2, which was acknowledged 2 s before the sample and 1 s before the newest write was sent. */
    @ParameterizedTest
    @CsvSource({"2.0,", "0, HONEST_LAG", "1.5, HONEST_LAG"})
    void checksReportedLagAgainstLaterTakeover(double lagSeconds, Promise expectedPromise) {
        history.writeCells(NORTH, true, 1);
        history.writeCells(NORTH, true, 1);
        history.writeCells(NORTH, true, 1);
        history.addStatus(NORTH, CustodyState.ACTIVE, 1, lagSeconds, null);
        history.startSession(SOUTH, 2, 1);
        history.standDown(NORTH, NORTH, 1, 1, 4);

        assertViolation(history.finishHistory(SOUTH, 2, 1), expectedPromise);
    }

    /** The standby lacks write 2, which was acknowledged {@code seconds} before the sample. The RPO is 6 s. */
    @ParameterizedTest
    @CsvSource({"PROTECTED, 6,", "PROTECTED, 7, HONEST_PROTECTION", "CATCHING_UP, 7,"})
    void checksProtectionAgainstLaterTakeover(Protection protection, int seconds, Promise expectedPromise) {
        history.writeCells(NORTH, true, 1);
        history.skipSteps(seconds);
        history.addProtection(protection);
        history.startSession(SOUTH, 2, 1);
        history.standDown(NORTH, NORTH, 1, 1, 2);

        assertViolation(history.finishHistory(SOUTH, 2, 1), expectedPromise);
    }

    /** The standby lacks write 2, which was acknowledged {@code seconds} before write 3 was sent. */
    @ParameterizedTest
    @CsvSource(textBlock = """
            # initialProtection, seconds, fault, faultNode, expectedPromise
            PROTECTED,   6, KILL,        north-1,
            PROTECTED,   7, KILL,        north-1, BOUNDED_LAG
            PROTECTED,   7, PAUSE,       south-1, BOUNDED_LAG
            PROTECTED,   7, UNLINK,      north-1, BOUNDED_LAG
            PROTECTED,   7, WRONG_MTU,   south-1, BOUNDED_LAG
            PROTECTED,   7, PAIR_CUT,    south-1, BOUNDED_LAG
            PROTECTED,   7, SLOW_DISK,   south-1, BOUNDED_LAG
            PROTECTED,   7, REGION_KILL, north-1, BOUNDED_LAG
            PROTECTED,   7, REGION_KILL, south-1,
            PROTECTED,   7, LINK_CUT,    none,
            CATCHING_UP, 7, KILL,        north-1,
            """)
    void checksAcknowledgementUnderEnforcementAgainstLaterTakeover(
            Protection initialProtection, int seconds, FaultKind fault, String faultNode, Promise expectedPromise) {
        history.addProtection(initialProtection);
        history.writeCells(NORTH, true, 1);
        history.addFault(fault, HistoryBuilder.STEP_MICROS, faultNode);
        history.skipSteps(seconds);

        assertViolation(loseLastTwoWrites(), expectedPromise);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 15, 60})
    void excusesNoSilenceOfThePeerWithoutACut(int seconds) {
        history.addProtection(Protection.PROTECTED);
        history.writeCells(NORTH, true, 1);
        history.skipSteps(seconds);
        history.addProtection(Protection.PEER_UNREACHABLE);

        assertViolation(loseLastTwoWrites(), Promise.BOUNDED_LAG);
    }

    @ParameterizedTest
    @CsvSource({"north-1,", "north-2, TRANSPARENT_FAILOVER"})
    void excusesOnlyConnectionsOfFailedNode(String gateway, Promise expectedPromise) {
        history.addFault(FaultKind.KILL, HistoryBuilder.STEP_MICROS, "north-1");
        history.failConnection(NORTH, gateway);

        assertViolation(history.finishHistory(NORTH, 1, 1), expectedPromise);
    }

    @Test
    void reportsStall() {
        history.addEvent(new Stall("orders", "timeout"));

        assertViolation(history.finishHistory(NORTH, 1, 1), Promise.RECOVERY);
    }

    /** North acknowledges write 3, and south then takes over with write 1 alone. */
    private List<Promise> loseLastTwoWrites() {
        history.writeCells(NORTH, true, 1);
        history.startSession(SOUTH, 2, 1);
        history.standDown(NORTH, NORTH, 1, 1, 3);
        return history.finishHistory(SOUTH, 2, 1);
    }

    /** North alone has write 2, and south at epoch 2 alone has write 3. */
    private void splitGroup() {
        history.startSession(SOUTH, 2, 1);
        history.writeCells(NORTH, true, 1);
        history.writeCells(SOUTH, true, 2);
    }

    private static void assertViolation(List<Promise> violatedPromises, Promise expectedPromise) {
        assertThat(violatedPromises)
                .isEqualTo(Stream.ofNullable(expectedPromise).toList());
    }
}
