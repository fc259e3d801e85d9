package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import dev.custody.model.RpoHistory;
import dev.custody.model.RpoHistory.Breach;
import dev.custody.model.RpoHistory.Cause;
import dev.custody.model.RpoHistory.Period;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The recorded history of a group with an RPO of 60 s, against the times at which the test wrote and cut. */
class RpoHistoryRecordingTest {
    private PairFixture pair = new PairFixture();

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void recordsABreachExactlyWhileNodesFail(long seed) {
        pair = new PairFixture(seed, 1 << 20);
        runFor(Duration.ofSeconds(5));
        long startMillis = getTimeMillis();
        pair.cutLink();
        pair.writeBytes(pair.north, 4096);
        long writeMillis = getTimeMillis();
        for (int faultIndex = 0; faultIndex < 4; faultIndex++) {
            runFor(pair.scheduler.drawDuration(Duration.ofSeconds(20), Duration.ofSeconds(40)));
            restartPrimary();
        }
        pair.link.healPartitions();
        long healMillis = getTimeMillis();
        pair.awaitMirrored();
        long mirroredMillis = getTimeMillis();
        restartPrimary();

        RpoHistory history = readHistory(pair.north);

        assertThat(history.breaches()).hasSize(1);
        Breach breach = history.breaches().getFirst();
        assertThat(breach.startMillis()).isCloseTo(writeMillis + 60_000, within(1_000L));
        assertThat(breach.endMillis()).isBetween(healMillis, mirroredMillis + 1_000);
        assertThat(breach.maxAgeMillis()).isCloseTo(breach.endMillis() - writeMillis, within(1_500L));
        assertThat(breach.causes()).contains(Cause.PEER_UNREACHABLE).doesNotContain(Cause.SLOW_TRANSFER);
        assertThat(history.lag().getFirst().maxAgesMillis()).contains(breach.maxAgeMillis());
        assertRecorded(history, startMillis, getTimeMillis() - 1_000);
    }

    @Test
    void coversAnIdleGroupWithFourEntriesAnHourAndBridgesAChangeOfPrimary() {
        runFor(Duration.ofSeconds(5));
        long startMillis = getTimeMillis();
        long logIndex = pair.north.awaitDetail(GROUP_NAME).logIndex();

        runFor(Duration.ofMinutes(35));

        assertThat(pair.north.awaitDetail(GROUP_NAME).logIndex() - logIndex).isBetween(2L, 3L);
        restartPrimary();
        RpoHistory history = readHistory(pair.north);
        assertThat(history.breaches()).isEmpty();
        assertRecorded(history, startMillis, getTimeMillis() - 1_000);
        assertThat(readHistory(pair.south).recorded()).isEmpty();
    }

    @Test
    void leavesAnOutageOfTheRegionUnknown() {
        runFor(Duration.ofSeconds(5));
        pair.north.region().listNodes().forEach(SimulatedNode::crash);
        long crashMillis = getTimeMillis();
        runFor(Duration.ofMinutes(2));
        pair.north.region().listNodes().forEach(SimulatedNode::start);
        pair.awaitMirrored();
        runFor(Duration.ofSeconds(5));

        RpoHistory history = readHistory(pair.north);

        assertThat(history.recorded())
                .noneMatch(period -> period.startMillis() < crashMillis + 120_000 && period.endMillis() > crashMillis);
        assertRecorded(history, getTimeMillis() - 3_000, getTimeMillis() - 1_000);
    }

    @Test
    void countsAnOutageWithUnmirroredWritesAsABreach() {
        runFor(Duration.ofSeconds(5));
        pair.cutLink();
        pair.writeBytes(pair.north, 4096);
        long writeMillis = getTimeMillis();
        pair.north.region().listNodes().forEach(SimulatedNode::crash);
        runFor(Duration.ofMinutes(2));
        pair.north.region().listNodes().forEach(SimulatedNode::start);

        Breach breach = readHistory(pair.north).breaches().getFirst();

        assertThat(breach.startMillis()).isCloseTo(writeMillis + 60_000, within(1_000L));
        assertThat(breach.causes()).startsWith(Cause.UNAVAILABLE);
    }

    @Test
    void leavesALongSilenceOfTheStandbyUnknownAlsoUnderANewPrimary() {
        runFor(Duration.ofSeconds(5));
        pair.cutLink();
        long cutMillis = getTimeMillis();
        runFor(Duration.ofMinutes(2));
        restartPrimary();

        RpoHistory history = readHistory(pair.north);

        assertThat(history.recorded().getLast().endMillis()).isBetween(cutMillis + 50_000, cutMillis + 65_000);
        assertThat(history.breaches()).isEmpty();
    }

    @Test
    void recordsASplitAsABreachAndGoesOnInTheSurvivor() {
        runFor(Duration.ofSeconds(5));
        pair.cutLink();
        pair.runJob(pair.south, JobAction.TAKEOVER);
        runFor(Duration.ofSeconds(20));
        pair.link.healPartitions();
        runFor(Duration.ofSeconds(10));
        pair.runJob(pair.north, JobAction.RESYNC);
        pair.awaitMirrored(pair.south, GROUP_NAME);
        long protectedMillis = getTimeMillis();
        runFor(Duration.ofSeconds(30));

        RpoHistory history = readHistory(pair.south);

        assertThat(history.breaches()).singleElement().satisfies(breach -> {
            assertThat(breach.causes()).startsWith(Cause.SPLIT);
            assertThat(breach.endMillis()).isBetween(breach.startMillis() + 30_000, protectedMillis + 1_000);
        });
        assertRecorded(history, protectedMillis, getTimeMillis() - 1_000);
        assertThat(readHistory(pair.north).recorded().getLast().endMillis()).isLessThanOrEqualTo(protectedMillis);
    }

    @Test
    void recordsNoBreachInAPlannedFailover() {
        pair.writeBytes(pair.north, 4096);
        pair.north.runJob(GROUP_NAME, JobAction.FAILOVER, true, JobTarget.NONE);
        runFor(Duration.ofSeconds(20));

        RpoHistory source = readHistory(pair.north);
        RpoHistory target = readHistory(pair.south);

        assertThat(source.breaches()).isEmpty();
        assertThat(target.breaches()).isEmpty();
        assertRecorded(target, source.recorded().getLast().endMillis() + 1_000, getTimeMillis() - 1_000);
    }

    @Test
    void doesNotRecordTheTimeThatAClockSkips() {
        runFor(Duration.ofSeconds(5));
        long stepMillis = getTimeMillis();

        pair.changeClocks(loop -> loop.stepWallClock(Duration.ofDays(400)));

        RpoHistory history = readHistory(pair.north);
        assertThat(history.recorded().getFirst().startMillis()).isLessThan(stepMillis);
        assertThat(history.recorded().stream().mapToLong(Period::measureMillis).sum())
                .isLessThan(60_000);
    }

    @Test
    void newGroupDoesNotInheritRecordOfDeletedGroupWithItsName() {
        GroupSpec spec = pair.north.awaitDetail(GROUP_NAME).spec();
        runFor(Duration.ofMinutes(1));
        pair.runJob(pair.north, JobAction.DELETE_GROUP);
        runFor(Duration.ofSeconds(30));
        assertThat(pair.north.awaitStatus(GROUP_NAME).deleted()).isTrue();
        long creationMillis = getTimeMillis();
        assertThat(pair.north
                        .awaitReply(GROUP_NAME, new GroupRequest.ApplySpec(spec, false))
                        .result()
                        .outcome())
                .isEqualTo(Outcome.DONE);
        pair.awaitMirrored();

        runFor(Duration.ofSeconds(10));

        GroupReply.RpoRecord record = pair.north.awaitReply(GROUP_NAME, new GroupRequest.GetRpoHistory(0));
        assertThat(record.history().recorded()).isNotEmpty().allMatch(period -> period.startMillis() >= creationMillis);
        assertThat(record.formerGroups()).singleElement().satisfies(former -> {
            assertThat(former.hasKnownLabels()).isTrue();
            assertThat(former.history().recorded())
                    .isNotEmpty()
                    .allMatch(period -> period.endMillis() < creationMillis);
        });
        assertThat(pair.south
                        .awaitReply(GROUP_NAME, new GroupRequest.GetRpoHistory(0))
                        .incarnation())
                .isEqualTo(record.incarnation());
    }

    @Test
    void continuesTheRecordOfAnIdleGroupThatItsRegionHasTakenOverAgain() {
        runFor(Duration.ofMinutes(2));
        long startMillis = getTimeMillis();
        runFor(Duration.ofMinutes(5));
        pair.north.forceTakeover(GROUP_NAME);
        runFor(Duration.ofSeconds(10));

        restartPrimary();

        assertRecorded(readHistory(pair.north), startMillis, getTimeMillis() - 5_000);
    }

    private static void assertRecorded(RpoHistory history, long startMillis, long endMillis) {
        assertThat(history.recorded())
                .anyMatch(period -> period.startMillis() <= startMillis && period.endMillis() >= endMillis);
    }

    private void restartPrimary() {
        SimulatedNode primary = pair.findPrimary(pair.north);
        primary.crash();
        runFor(Duration.ofSeconds(8));
        primary.start();
        pair.north.awaitFullReplication();
    }

    private RpoHistory readHistory(Site site) {
        return site.awaitReply(GROUP_NAME, new GroupRequest.GetRpoHistory(0)).history();
    }

    private void runFor(Duration duration) {
        pair.scheduler.runFor(duration);
    }

    private long getTimeMillis() {
        return pair.findPrimary(pair.north).getProcess().loop().getWallClockMillis();
    }
}
