package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.CustodyState;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Names;
import dev.custody.model.Protection;
import dev.custody.model.RecoveryTimeline;
import dev.custody.model.RpoHistory;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The records from which {@code report rto} and {@code report rpo} take their figures. */
final class ReportedTimesTest {
    private final PairFixture pair = new PairFixture();

    @Test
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
    void takeoverBeforeACutIsNoticedDoesNotClaimEveryWrite() {
        pair.link.setDropFilter(_ -> true);
        pair.south.forceTakeover(GROUP_NAME);
        pair.writeBytes(pair.south, 4096);

        assertThat(runJobAndFindTimeline(pair.north, JobAction.TAKEOVER, GROUP_NAME)
                        .snapshotAgeMillis())
                .isNull();
    }

    @Test
    void failoverDowntimeExcludesLaterOutageOfSource() {
        pair.link.setDelay(Duration.ofMillis(500), Duration.ofMillis(500));
        String requestId = BackupFixture.startJob(pair.north, JobAction.FAILOVER, JobTarget.NONE);
        long startMillis = pair.scheduler.getTimeMillis();
        pair.awaitStatus(pair.south, status -> status.state() == CustodyState.ACTIVE);
        long maxDowntimeMillis = pair.scheduler.getTimeMillis() - startMillis;

        pauseRegion(pair.north, Duration.ofSeconds(25));

        assertThat(BackupFixture.awaitResult(pair.north, requestId).downtimeMillis())
                .isLessThan(maxDowntimeMillis + 3_000);
    }

    @Test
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
    void pauseWithUnmirroredWritesIsBreach() {
        pair.scheduler.runFor(Duration.ofSeconds(5));
        pair.cutLink();
        pair.writeBytes(pair.north, 4096);
        long writeMillis = pair.findPrimary(pair.north).getProcess().loop().getWallClockMillis();

        pauseRegion(pair.north, Duration.ofMinutes(2));
        pair.scheduler.runFor(Duration.ofSeconds(10));

        RpoHistory history = pair.north
                .awaitReply(GROUP_NAME, new GroupRequest.GetRpoHistory(0))
                .history();
        assertThat(history.breaches().getFirst().startMillis() - writeMillis)
                .as("milliseconds from the write to the breach of an RPO of 60 s")
                .isCloseTo(60_000, within(1_000L));
    }

    @Test
    void takeoverOfFinalSnapshotDoesNotClaimWritesOfSilentSender() {
        pair.runJob(pair.north, JobAction.RELEASE);
        pair.cutLink();
        pair.runJob(pair.north, JobAction.TAKEOVER);
        pair.writeBytes(pair.north, 4096);
        pair.scheduler.runFor(Duration.ofSeconds(15));

        assertThat(runJobAndFindTimeline(pair.south, JobAction.TAKEOVER, GROUP_NAME)
                        .snapshotAgeMillis())
                .isBetween(15_000L, 60_000L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void takeoverAfterReleaseLacksNothingWhilePeerAnswers(boolean isTakenBack) {
        pair.writeBytes(pair.north, 4096);
        pair.runJob(pair.north, JobAction.RELEASE);

        assertThat(runJobAndFindTimeline(isTakenBack ? pair.north : pair.south, JobAction.TAKEOVER, GROUP_NAME)
                        .snapshotAgeMillis())
                .isZero();
    }

    @Test
    void takeoverOfSplitGroupHasUnknownSnapshotAge() {
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.writeBytes(pair.south, 4096);
        pair.awaitStatus(pair.north, status -> status.splitBrainRisk());

        assertThat(runJobAndFindTimeline(pair.north, JobAction.TAKEOVER, GROUP_NAME)
                        .snapshotAgeMillis())
                .isNull();
    }

    @Test
    void failoverDowntimeIncludesOutageOfTargetWhateverItsClock() {
        pair.south.region().listNodes().forEach(node -> node.getProcess().loop().stepWallClock(Duration.ofMinutes(-2)));
        pair.link.setDelay(Duration.ofMillis(500), Duration.ofMillis(500));
        String requestId = BackupFixture.startJob(pair.north, JobAction.FAILOVER, JobTarget.NONE);
        pair.awaitStatus(pair.north, status -> status.state() == CustodyState.RELEASED);
        long releaseMillis = pair.scheduler.getTimeMillis();

        pauseRegion(pair.south, Duration.ofSeconds(25));
        pair.awaitStatus(pair.south, status -> status.state() == CustodyState.ACTIVE);
        long expectedMillis = pair.scheduler.getTimeMillis() - releaseMillis;

        assertThat(BackupFixture.awaitResult(pair.north, requestId).downtimeMillis())
                .isCloseTo(expectedMillis, within(1_000L));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void outageAfterUnknownVerdictIsBreachFromTheRpoOn(boolean isRestart) {
        pair.scheduler.runFor(Duration.ofSeconds(5));
        pair.cutLink();
        pair.scheduler.runFor(Duration.ofSeconds(90));
        pair.writeBytes(pair.north, 4096);
        long writeMillis = readClockMillis();

        if (isRestart) {
            pair.north.region().listNodes().forEach(SimulatedNode::crash);
            pair.scheduler.runFor(Duration.ofMinutes(2));
            pair.north.region().listNodes().forEach(SimulatedNode::start);
        } else {
            pauseRegion(pair.north, Duration.ofMinutes(2));
        }

        assertThat(readHistory().breaches().getFirst().startMillis() - writeMillis)
                .isCloseTo(60_000, within(1_000L));
    }

    @Test
    void changeOfRpoBeginsAnotherPeriod() {
        pair.scheduler.runFor(Duration.ofSeconds(5));
        GroupSpec spec = pair.north.awaitDetail(GROUP_NAME).spec();
        var lowered = new GroupSpec(
                spec.name(), spec.priority(), 5_000, spec.rpoPolicy(), spec.labels(), spec.servers(), null, true);
        long changeMillis = readClockMillis();

        pair.north.awaitReply(GROUP_NAME, new GroupRequest.ApplySpec(lowered, false));
        pair.scheduler.runFor(Duration.ofSeconds(20));

        List<RpoHistory.Period> periods = readHistory().recorded();
        assertThat(periods).extracting(RpoHistory.Period::rpoMillis).containsExactly(60_000L, 5_000L);
        assertThat(periods.getLast().startMillis())
                .isEqualTo(periods.getFirst().endMillis())
                .isCloseTo(changeMillis, within(1_000L));
    }

    @Test
    void cutWithinOneMinuteRaisesOnlyThatMinutesLag() {
        for (int index = 0; index < 50 || readClockMillis() % 60_000 > 3_000; index++) {
            pair.writeBytes(pair.north, 4096);
            pair.scheduler.runFor(Duration.ofSeconds(1));
        }
        pair.scheduler.runFor(Duration.ofSeconds(10));
        pair.cutLink();
        pair.writeBytes(pair.north, 4096);
        pair.scheduler.runFor(Duration.ofSeconds(35));
        pair.link.healPartitions();
        pair.awaitMirrored();
        pair.scheduler.runFor(Duration.ofMinutes(2));

        assertThat(readHistory().lag().getFirst().maxAgesMillis())
                .filteredOn(ageMillis -> ageMillis > 30_000)
                .hasSize(1);
    }

    @Test
    void bothSidesReportResyncThatCutHasStopped() {
        pair.cutLink();
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.writeBytes(pair.south, 1 << 20);
        pair.link.setDelay(Duration.ofMillis(500), Duration.ofMillis(500));
        pair.link.healPartitions();
        pair.awaitStatus(pair.north, status -> status.splitBrainRisk());
        BackupFixture.startJob(pair.north, JobAction.RESYNC, JobTarget.NONE);
        pair.awaitStatus(pair.south, status -> status.protection() == Protection.RESYNCING);

        pair.cutLink();
        pair.awaitStatus(pair.south, status -> status.protection() == Protection.PEER_UNREACHABLE);

        assertThat(List.of(pair.north, pair.south))
                .allMatch(site -> site.awaitStatus(GROUP_NAME).peer().isResyncing());
        pair.link.healPartitions();
        pair.awaitMirrored(pair.south, GROUP_NAME);
        assertThat(List.of(pair.north, pair.south))
                .noneMatch(site -> site.awaitStatus(GROUP_NAME).peer().isResyncing());
    }

    private RpoHistory readHistory() {
        return pair.north
                .awaitReply(GROUP_NAME, new GroupRequest.GetRpoHistory(0))
                .history();
    }

    private long readClockMillis() {
        return pair.findPrimary(pair.north).getProcess().loop().getWallClockMillis();
    }

    private void pauseRegion(Site site, Duration duration) {
        List<SimulatedNode> nodes = site.region().listNodes();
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
