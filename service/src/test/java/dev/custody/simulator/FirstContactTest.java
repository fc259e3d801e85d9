package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.MirrorMessage;
import dev.custody.model.CommandResult;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A primary that has had no report from its peer yet does not treat the peer as unreachable. */
class FirstContactTest {
    private final PairFixture pair = new PairFixture();

    @Test
    void takeoverAsksPeerJustAfterRestart() {
        Status status = pair.south.awaitStatus(GROUP_NAME);
        pair.cutLink();
        pair.restartRegion(pair.south, _ -> {});
        pair.scheduler.schedule(Duration.ofSeconds(1), pair.link::healPartitions);
        var dryRun = new GroupRequest.Attempt(
                "takeover", 1, status.term(), status.epoch(), status.requestRecordCount(), "operator", true);

        CommandResult result = pair.south
                .awaitReply(GROUP_NAME, new GroupRequest.TakeOver(dryRun, false))
                .result();

        assertThat(result.reason()).isEqualTo(RefusalReason.PEER_ACTIVE);
    }

    @Test
    void backupCopyWaitsForFirstReport() {
        String backupId = pair.south
                .runJob(GROUP_NAME, JobAction.RESEED, false, JobTarget.NONE)
                .backupId();
        pair.awaitMirrored();
        pair.link.setDropFilter(MirrorMessage.class::isInstance);
        pair.findPrimary(pair.south).crash();
        pair.south.awaitStatus(GROUP_NAME);
        pair.scheduler.schedule(Duration.ofSeconds(1), () -> pair.link.setDropFilter(_ -> false));

        CommandResult result =
                pair.south.runJob(GROUP_NAME, JobAction.COPY_BACKUP, false, JobTarget.selectBackup(backupId));

        assertThat(result.outcome()).isEqualTo(Outcome.DONE);
    }
}
