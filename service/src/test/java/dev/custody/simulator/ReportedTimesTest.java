package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Names;
import dev.custody.model.RecoveryTimeline;
import dev.custody.model.RpoHistory;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The records from which {@code report rto} and {@code report rpo} take their figures. */
final class ReportedTimesTest {
    private final PairFixture pair = new PairFixture();

    @Test
    @ExpectedToFail(
            value = "a region that is not a standby records a snapshot age of 0",
            withExceptions = AssertionError.class)
    void takeoverAfterReleaseDoesNotUnderstateSnapshotAge() {
        pair.runJob(pair.north, JobAction.RELEASE);
        pair.cutLink();
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.writeBytes(pair.south, 4096);
        pair.scheduler.runFor(Duration.ofSeconds(15));

        RecoveryTimeline timeline = runJobAndFindTimeline(pair.north, JobAction.TAKEOVER, GROUP_NAME);

        assertThat(timeline.snapshotAgeMillis() == null || timeline.snapshotAgeMillis() >= 15_000)
                .as("an unknown age or one of at least 15 s, in %s", timeline)
                .isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "the downtime runs until the source learns of the takeover",
            withExceptions = AssertionError.class)
    void failoverDowntimeExcludesLaterOutageOfSource() {
        pair.link.setDelay(Duration.ofMillis(500), Duration.ofMillis(500));
        String requestId = BackupFixture.startJob(pair.north, JobAction.FAILOVER, JobTarget.NONE);
        long startMillis = pair.scheduler.getTimeMillis();
        pair.awaitStatus(pair.south, status -> status.state() == CustodyState.ACTIVE);
        long maxDowntimeMillis = pair.scheduler.getTimeMillis() - startMillis;

        pauseNorth(Duration.ofSeconds(25));

        assertThat(BackupFixture.awaitResult(pair.north, requestId).downtimeMillis())
                .isLessThan(maxDowntimeMillis + 3_000);
    }

    @Test
    @ExpectedToFail(
            value = "only a clone with managed servers or dependencies gets a timeline",
            withExceptions = AssertionError.class)
    void drillWithoutServersRecordsItsActivation() {
        RecoveryTimeline timeline =
                runJobAndFindTimeline(pair.south, JobAction.START_DRILL, Names.formatDrillName(GROUP_NAME));

        assertThat(timeline)
                .as("the drill's timeline")
                .isNotNull()
                .extracting(RecoveryTimeline::activeMillis)
                .isNotNull();
    }

    @Test
    @ExpectedToFail(
            value = "after a long interval between samples, only a primary's first sample backdates a breach",
            withExceptions = AssertionError.class)
    void pauseWithUnmirroredWritesIsBreach() {
        pair.scheduler.runFor(Duration.ofSeconds(5));
        pair.cutLink();
        pair.writeBytes(pair.north, 4096);
        long writeMillis = pair.findPrimary(pair.north).getProcess().loop().getWallClockMillis();

        pauseNorth(Duration.ofMinutes(2));
        pair.scheduler.runFor(Duration.ofSeconds(10));

        RpoHistory history = pair.north
                .awaitReply(GROUP_NAME, new GroupRequest.GetRpoHistory(0))
                .history();
        assertThat(history.breaches().getFirst().startMillis() - writeMillis)
                .as("milliseconds from the write to the breach of an RPO of 60 s")
                .isCloseTo(60_000, within(1_000L));
    }

    private void pauseNorth(Duration duration) {
        List<SimulatedNode> nodes = pair.north.region().listNodes();
        nodes.forEach(node -> node.getProcess().loop().pause());
        pair.scheduler.runFor(duration);
        nodes.forEach(node -> node.getProcess().loop().resume());
    }

    private RecoveryTimeline runJobAndFindTimeline(Site site, JobAction action, String timelineGroupName) {
        BackupFixture.completeJob(site, action, JobTarget.NONE);
        String requestId = site.operator().listJobs().getLast().getRequestId();
        pair.scheduler.runFor(Duration.ofSeconds(5));
        return site.awaitReply(timelineGroupName, new GroupRequest.FindTimeline(requestId))
                .timeline();
    }
}
