package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.Layout;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The group that a restore creates refuses an attempt for good, and its request ID only until the next attempt. */
class CloneRetryTest {
    private final PairFixture pair = new PairFixture();
    private final Layout layout =
            Layout.create(pair.north.awaitDetail(GROUP_NAME).spec());

    @Test
    void decidesAgainOnlyForALaterAttempt() {
        assertThat(createClone(1)).isEqualTo(Outcome.REFUSED);
        pair.north.runJob(GROUP_NAME, JobAction.DELETE_GROUP, false, JobTarget.NONE);
        pair.scheduler.runFor(Duration.ofSeconds(10));

        assertThat(createClone(1)).isEqualTo(Outcome.REFUSED);
        assertThat(createClone(2)).isEqualTo(Outcome.DONE);
    }

    private Outcome createClone(int attemptNumber) {
        var request = new GroupRequest.CreateClone(
                "restore", "ann", "origin", "origin.e1-0000002a", layout, false, attemptNumber, false, 0);
        return pair.north.awaitReply(GROUP_NAME, request).result().outcome();
    }
}
