package dev.custody.lab.check.verification;

import static dev.custody.lab.check.verification.HistoryBuilder.GROUP;
import static dev.custody.lab.check.verification.HistoryBuilder.NORTH;
import static dev.custody.lab.check.verification.HistoryBuilder.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.lab.check.history.Event;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each history starts with a split from empty disks. South acknowledges writes 1, 2 and 3 after 5, 6 and 7 s. */
class BranchHistoriesTest {
    private final HistoryBuilder history = new HistoryBuilder();

    @BeforeEach
    void splitGroup() {
        history.startSession(NORTH, 1);
        history.startSession(SOUTH, 2);
        for (int cell = 0; cell < 3; cell++) {
            history.writeCells(SOUTH, true, cell);
        }
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
        # ageSeconds, sealTimeMillis, labelEpoch, cell0, cell1, expectedPromise
        0.5, 6500, 2, 1, 2,
        1.5, 5500, 2, 1, 0,
           , 5500, 2, 1, 0,
        0.5, 5500, 2, 1, 0, HONEST_BRANCH_AGE
        1.5, 6500, 2, 1, 0, HONEST_BRANCH_AGE
        1.5, 5500, 2, 0, 2, CRASH_CONSISTENCY
        1.5, 5500, 1, 1, 0, BACKUP_LABEL
        """)
    void checksKeptBranch(
            Double ageSeconds, long sealTimeMillis, long labelEpoch, int cell0, int cell1, Promise expectedPromise) {
        history.setBranchAge(ageSeconds);
        history.addStatus(SOUTH, CustodyState.ACTIVE, 2, null, null);
        history.keepBranchInNorth(labelEpoch, sealTimeMillis, cell0, cell1);

        assertViolation(expectedPromise);
    }

    @ParameterizedTest
    @CsvSource({"0, 0,", "1, 2, EXACT_ADOPTION"})
    void reportsAdoptionOfAbandonedHistory(int cell0, int cell1, Promise expectedPromise) {
        history.startSession(NORTH, 3);
        history.answerRequest(SOUTH, JobAction.RESYNC, "first", Outcome.DONE, 3);
        history.startSession(SOUTH, 4);
        history.answerRequest(NORTH, JobAction.RESYNC, "second", Outcome.DONE, 4);
        history.startSession(NORTH, 5, cell0, cell1);

        assertViolation(expectedPromise);
    }

    @Test
    void reportsBackupWithoutSecondCopy() {
        history.addEvent(new Event.AwaitedCopies(GROUP, NORTH, List.of("backup-resync")));

        assertViolation(Promise.SECOND_COPY);
    }

    /** The histories end without the final audit, which violates {@code RECOVERY}. */
    private void assertViolation(Promise expectedPromise) {
        assertThat(history.listViolatedPromises())
                .containsExactlyElementsOf(
                        Stream.concat(Stream.ofNullable(expectedPromise), Stream.of(Promise.RECOVERY))
                                .toList());
    }
}
