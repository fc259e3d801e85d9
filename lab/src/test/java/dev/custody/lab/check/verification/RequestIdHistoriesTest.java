package dev.custody.lab.check.verification;

import static dev.custody.lab.check.verification.HistoryBuilder.NORTH;
import static dev.custody.lab.check.verification.HistoryBuilder.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Histories in which several requests have one ID. */
class RequestIdHistoriesTest {
    private static final String REQUEST_ID = "incident";

    private final HistoryBuilder history = new HistoryBuilder();

    @Test
    void acceptsOneChangeInEachRegionAndConflictsBeyondThat() {
        completeRequest(NORTH, JobAction.RELEASE, "release", 1);
        completeRequest(SOUTH, JobAction.TAKEOVER, "takeover", 2);
        history.refuseConflictingRequest(SOUTH, JobAction.RELEASE, REQUEST_ID);

        assertThat(finishHistory()).isEmpty();
    }

    @Test
    void reportsSecondActionInOneRegion() {
        completeRequest(NORTH, JobAction.RELEASE, "release", 1);
        completeRequest(NORTH, JobAction.TAKEOVER, "takeover", 3);

        assertThat(finishHistory()).containsExactly(Promise.REQUEST_ACTS_ONCE);
    }

    @Test
    void acceptsConflictInTargetRegionOfFailover() {
        completeFailover();
        history.refuseConflictingRequest(SOUTH, JobAction.TAKEOVER, REQUEST_ID);

        assertThat(finishHistory()).isEmpty();
    }

    @Test
    void reportsTakeoverThatGetsResultOfPeerFailover() {
        completeFailover();
        history.answerRequest(SOUTH, JobAction.TAKEOVER, REQUEST_ID, Outcome.DONE, 2);

        assertThat(finishHistory()).containsExactly(Promise.REQUEST_ACTS_ONCE);
    }

    @Test
    void reportsChangeInRegionWithoutRequest() {
        completeRequest(NORTH, JobAction.RELEASE, "release", 1);
        history.logCustodyChange(SOUTH, "takeover", REQUEST_ID, 2);

        assertThat(finishHistory()).containsExactly(Promise.REQUEST_ACTS_ONCE);
    }

    @Test
    void reportsConflictOfUnusedId() {
        history.refuseConflictingRequest(SOUTH, JobAction.TAKEOVER, REQUEST_ID);

        assertThat(finishHistory()).containsExactly(Promise.REQUEST_ACTS_ONCE);
    }

    private void completeFailover() {
        completeRequest(NORTH, JobAction.FAILOVER, "failover", 2);
        history.logCustodyChange(SOUTH, "takeover", REQUEST_ID, 2);
    }

    private void completeRequest(String region, JobAction action, String loggedAction, long epoch) {
        history.answerRequest(region, action, REQUEST_ID, Outcome.DONE, epoch);
        history.logCustodyChange(region, loggedAction, REQUEST_ID, epoch);
    }

    private List<Promise> finishHistory() {
        return history.finishHistory(SOUTH, 2);
    }
}
