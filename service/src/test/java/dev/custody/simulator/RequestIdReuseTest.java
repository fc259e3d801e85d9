package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.RefusalReason;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A failover's request ID is also used in its target region, which has no job with that ID. */
class RequestIdReuseTest {
    private final PairFixture pair = new PairFixture();

    @Test
    void refusesEveryActionWithIdOfPeerFailover() {
        String requestId = failOverAndBack();
        Status status = pair.south.awaitStatus(GROUP_NAME);

        for (JobAction action : JobAction.values()) {
            for (boolean dryRun : List.of(false, true)) {
                var attempt = new GroupRequest.Attempt(
                        requestId, 1, status.term(), status.epoch(), status.requestRecordCount(), "operator", dryRun);
                checkConflict(
                        switch (action) {
                            case TAKEOVER -> new GroupRequest.TakeOver(attempt, true);
                            case RELEASE -> new GroupRequest.Release(attempt);
                            case RESYNC, RESEED ->
                                new GroupRequest.StandDown(attempt, null, action == JobAction.RESEED);
                            default -> new GroupRequest.Change(attempt, action, JobTarget.NONE, false);
                        });
            }
        }

        assertThat(pair.south.awaitStatus(GROUP_NAME).requestRecordCount()).isEqualTo(status.requestRecordCount());
    }

    /** A new controller learns the result of a dispatched group from an abort. */
    @Test
    void abortDoesNotReportResultOfPeerFailover() {
        String requestId = failOverAndBack();
        long recordCount = pair.south.awaitStatus(GROUP_NAME).requestRecordCount();

        for (JobAction action : JobAction.values()) {
            checkConflict(new GroupRequest.AbortAttempt(requestId, action, 1, recordCount, JobTarget.NONE));
        }
    }

    private String failOverAndBack() {
        pair.runJob(pair.north, JobAction.FAILOVER);
        pair.awaitMirrored(pair.south, GROUP_NAME);
        pair.runJob(pair.south, JobAction.FAILOVER);
        pair.awaitMirrored();
        return pair.north.operator().listJobs().getFirst().getRequestId();
    }

    private void checkConflict(GroupRequest<GroupReply.Command> request) {
        assertThat(pair.south.awaitReply(GROUP_NAME, request).result().reason())
                .as("reason for %s", request)
                .isEqualTo(RefusalReason.REQUEST_ID_CONFLICT);
    }
}
