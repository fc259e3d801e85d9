package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.control.jobs.JobDefinition;
import dev.custody.control.jobs.JobSubmitter;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.model.CommandResult;
import dev.custody.model.CustodyState;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import dev.custody.model.RefusalReason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group's custody changes again before a resync has ended. */
final class TakeoverDuringResyncTest {
    private final PairFixture pair = new PairFixture();

    @Test
    void retriedResyncDoesNotYieldToLaterTakeover() {
        checkRetryIsRefused(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 1_100})
    void retriedResyncDoesNotYieldToLaterTakeoverOfABusyGroup(int laterRequestCount) {
        checkRetryIsRefused(laterRequestCount);
    }

    @Test
    void resyncThatWaitsForTheLinkDoesNotYieldToTakeoverJustAfterItsSubmission() {
        pair.link.setDropFilter(_ -> true);
        String requestId = BackupFixture.startJob(pair.north, JobAction.RESYNC, JobTarget.NONE);
        pair.scheduler.runFor(Duration.ofMillis(200));
        pair.south.forceTakeover(GROUP_NAME);
        pair.scheduler.runFor(Duration.ofSeconds(1));
        pair.link.setDropFilter(_ -> false);

        CommandResult result = BackupFixture.awaitResult(pair.north, requestId);

        assertThat(result.reason()).as("%s", result).isEqualTo(RefusalReason.EPOCH_CHANGED);
    }

    @Test
    void newResyncYieldsAlthoughThePeersClockDatesItsTakeoverInTheFuture() {
        pair.south.forceTakeover(GROUP_NAME);
        pair.south.region().listNodes().forEach(node -> node.getProcess().loop().stepWallClock(Duration.ofHours(-1)));
        pair.awaitStatus(pair.north, GroupReply.Status::splitBrainRisk);
        BackupFixture.awaitResult(pair.north, BackupFixture.startJob(pair.north, JobAction.RESYNC, JobTarget.NONE));

        CommandResult result = BackupFixture.awaitResult(
                pair.north, BackupFixture.startJob(pair.north, JobAction.RESYNC, JobTarget.NONE));

        assertThat(result.outcome()).as("%s", result).isEqualTo(Outcome.DONE);
    }

    @Test
    void retriedResyncDoesNotYieldToLaterTakeoverThatAnotherRetryHasSeen() {
        pair.cutLink();
        pair.runJob(pair.south, JobAction.TAKEOVER);
        List<JobDefinition> resyncs = new ArrayList<>();
        for (int index = 0; index < 2; index++) {
            pair.runJob(pair.north, JobAction.RESYNC);
            resyncs.add(pair.north.operator().listJobs().getLast().definition());
        }
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.link.healPartitions();
        pair.awaitStatus(pair.north, GroupReply.Status::splitBrainRisk);

        for (JobDefinition resync : resyncs) {
            new JobSubmitter(pair.north.region().getJobStore())
                    .submitJob(resync.requestId(), resync.parameters(), 2, () -> resync);

            CommandResult result = BackupFixture.awaitResult(pair.north, resync.requestId());
            assertThat(result.reason()).as("%s", result).isEqualTo(RefusalReason.EPOCH_CHANGED);
        }
    }

    private void checkRetryIsRefused(int laterRequestCount) {
        pair.cutLink();
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.runJob(pair.north, JobAction.RESYNC);
        JobDefinition resync = pair.north.operator().listJobs().getLast().definition();
        pair.runJob(pair.south, JobAction.TAKEOVER);
        for (int index = 0; index < laterRequestCount; index++) {
            pair.runJob(pair.south, index % 2 == 0 ? JobAction.PAUSE_MIRROR : JobAction.RESUME_MIRROR);
        }
        pair.link.healPartitions();
        pair.awaitStatus(pair.north, GroupReply.Status::splitBrainRisk);

        new JobSubmitter(pair.north.region().getJobStore())
                .submitJob(resync.requestId(), resync.parameters(), 2, () -> resync);

        CommandResult result = BackupFixture.awaitResult(pair.north, resync.requestId());
        assertThat(result.reason()).as("%s", result).isEqualTo(RefusalReason.EPOCH_CHANGED);
    }

    @Test
    void loserCanUseNameAfterSecondTakeoverOfDeletedSurvivor() {
        GroupSpec spec = pair.north.awaitDetail(GROUP_NAME).spec();
        pair.link.setDropFilter(DeltaChunk.class::isInstance);
        pair.north.operator().submitJob(JobAction.DELETE_GROUP, false, pair.north.awaitStatus(GROUP_NAME));
        pair.awaitStatus(pair.north, GroupReply.Status::deleted);
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.awaitStatus(pair.north, GroupReply.Status::splitBrainRisk);
        pair.runJob(pair.north, JobAction.TAKEOVER);
        pair.link.setDropFilter(_ -> false);
        // The delay lets the cut precede north's receipt of the seal.
        pair.link.setDelay(Duration.ofMillis(750), Duration.ofMillis(750));
        pair.south.operator().submitJob(JobAction.RESYNC, false, pair.south.awaitStatus(GROUP_NAME));
        pair.awaitStatus(pair.south, status -> status.state() == CustodyState.STANDBY);
        pair.cutLink();
        pair.link.setDelay(Duration.ofMillis(20), Duration.ofMillis(20));
        pair.runJob(pair.north, JobAction.TAKEOVER);
        pair.link.healPartitions();
        pair.awaitStatus(pair.south, status -> status.deleted() && status.peer().protection() == Protection.PROTECTED);
        pair.scheduler.runFor(Duration.ofSeconds(15));

        CommandResult result = pair.south
                .awaitReply(GROUP_NAME, new GroupRequest.ApplySpec(spec, false))
                .result();

        assertThat(result.outcome()).as("%s", result).isEqualTo(Outcome.DONE);
    }
}
