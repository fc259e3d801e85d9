package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.CommandResult;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.RefusalReason;
import org.junit.jupiter.api.Test;

final class QuiescenceDryRunTest {
    private final PairFixture pair = new PairFixture();

    @Test
    void predictsThatServerCannotBeFrozen() {
        JobTarget target = JobTarget.describeRecoveryPoint(null, true, true);
        GroupReply.Status status = pair.north.awaitStatus(GROUP_NAME);
        var attempt = new GroupRequest.Attempt(
                "dry-run", 1, status.term(), status.epoch(), status.requestRecordCount(), "ann", true);

        CommandResult prediction = pair.north
                .awaitReply(GROUP_NAME, new GroupRequest.Change(attempt, JobAction.CREATE_BACKUP, target))
                .result();

        CommandResult result = pair.north.runJob(GROUP_NAME, JobAction.CREATE_BACKUP, false, target);
        assertThat(prediction.reason())
                .as("%s", prediction)
                .isEqualTo(result.reason())
                .isEqualTo(RefusalReason.NOT_QUIESCED);
    }
}
