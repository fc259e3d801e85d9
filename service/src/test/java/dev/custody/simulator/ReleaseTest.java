package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply.HistoryEvent;
import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.model.CommandResult;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import dev.custody.model.RefusalReason;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A release or a deletion is done only once the peer holds its final snapshot. */
class ReleaseTest {
    private final PairFixture pair = new PairFixture();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsForFinalSnapshotAcrossPrimaryChange(boolean isInStandbyRegion) {
        byte[] expectedImage = startReleaseWithoutDeltas();

        SimulatedNode primary = pair.findPrimary(isInStandbyRegion ? pair.south : pair.north);
        primary.crash();
        pair.scheduler.runFor(Duration.ofSeconds(30));
        primary.start();

        assertThat(pair.north.operator().getLatestResult().outcome()).isEqualTo(Outcome.RUNNING);
        pair.link.setDropFilter(_ -> false);
        pair.north.awaitJobs();
        assertThat(pair.north.operator().getLatestResult().outcome()).isEqualTo(Outcome.DONE);
        pair.cutLink();
        pair.runJob(pair.south, JobAction.TAKEOVER);
        assertThat(pair.south.readImage(GROUP_NAME, null)).isEqualTo(expectedImage);
        assertThat(pair.north.awaitDetail(GROUP_NAME).history())
                .extracting(HistoryEvent::action)
                .containsExactly("create", "release");
    }

    /** The dry run's own query brings the first report of the stand-down, so the flag is still committed. */
    @Test
    void dryRunSeesStandDownThatCutHasHidden() {
        pair.cutLink();
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.link.healPartitions();
        pair.awaitStatus(pair.north, Status::splitBrainRisk);
        pair.north.operator().submitJob(JobAction.RESYNC, false, pair.north.awaitStatus(GROUP_NAME));
        pair.scheduler.runUntil(
                "north stands down",
                () -> pair.north.awaitStatus(GROUP_NAME).state() == CustodyState.STANDBY,
                Duration.ofMinutes(1));
        pair.cutLink();
        Status status = pair.south.awaitStatus(GROUP_NAME);
        assertThat(status.protection()).isEqualTo(Protection.SPLIT);
        var attempt = new GroupRequest.Attempt(
                "dry-run", 1, status.term(), status.epoch(), status.requestRecordCount(), "operator", true);
        pair.listFollowers(pair.south)
                .forEach(node -> node.getProcess().loop().setFixedBackgroundDelay(Duration.ofMillis(300)));
        pair.link.healPartitions();

        CommandResult result = pair.south
                .awaitReply(GROUP_NAME, new GroupRequest.Release(attempt))
                .result();

        assertThat(result.outcome()).as(result.message()).isEqualTo(Outcome.DONE);
    }

    @Test
    void failsDuringCutAndDeliversAfterIt() {
        pair.cutLink();
        pair.writeBytes(pair.north, 4096);

        checkFailedRelease("peer_unreachable");

        pair.link.healPartitions();
        pair.awaitMirrored();
        pair.runJob(pair.south, JobAction.TAKEOVER);
        assertThat(pair.south.awaitStatus(GROUP_NAME).splitBrainRisk()).isFalse();
    }

    @Test
    void failsIfStandbyIsFull() {
        pair.south.region().listNodes().forEach(node -> node.getVolume().setCapacityBytes(0));
        pair.writeBytes(pair.north, 4096);

        checkFailedRelease("standby_full");
    }

    @Test
    void deletionFailsIfPeerKeepsDisks() {
        pair.link.setDropFilter(DeltaChunk.class::isInstance);
        pair.north.operator().submitJob(JobAction.DELETE_GROUP, false, pair.north.awaitStatus(GROUP_NAME));
        pair.awaitStatus(pair.north, Status::deleted);

        pair.cutLink();
        pair.north.awaitJobs();

        CommandResult result = pair.north.operator().getLatestResult();
        assertThat(result.outcome()).isEqualTo(Outcome.FAILED);
        assertThat(result.message()).contains("south has not received the deletion");
    }

    @Test
    void takeoverNeedsForceWhileFinalSnapshotIsUnderWay() {
        startReleaseWithoutDeltas();

        CommandResult result = pair.south.runJob(GROUP_NAME, JobAction.TAKEOVER, false, JobTarget.NONE);

        assertThat(result.reason()).isEqualTo(RefusalReason.FINAL_SNAPSHOT_MISSING);
        assertThat(pair.south.awaitStatus(GROUP_NAME).state()).isEqualTo(CustodyState.STANDBY);
    }

    private byte[] startReleaseWithoutDeltas() {
        pair.link.setDropFilter(DeltaChunk.class::isInstance);
        pair.writeBytes(pair.north, 4096);
        byte[] image = pair.north.readImage(GROUP_NAME, null);
        pair.north.operator().submitJob(JobAction.RELEASE, false, pair.north.awaitStatus(GROUP_NAME));
        pair.awaitStatus(pair.north, status -> status.state() == CustodyState.RELEASED);
        return image;
    }

    private void checkFailedRelease(String expectedCause) {
        CommandResult result = pair.north.runJob(GROUP_NAME, JobAction.RELEASE, false, JobTarget.NONE);

        assertThat(result.outcome()).isEqualTo(Outcome.FAILED);
        assertThat(result.reason()).isEqualTo(RefusalReason.FINAL_SNAPSHOT_MISSING);
        assertThat(result.message())
                .contains("south lacks the final snapshot (" + expectedCause + "), and the writes of the last");
        assertThat(pair.north.awaitStatus(GROUP_NAME).state()).isEqualTo(CustodyState.RELEASED);
    }
}
