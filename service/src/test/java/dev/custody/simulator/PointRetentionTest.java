package dev.custody.simulator;

import static dev.custody.simulator.BackupFixture.completeJob;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.MirrorMessage;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.PointSchedule;
import dev.custody.model.Protection;
import dev.custody.model.RefusalReason;
import dev.custody.model.SpecEffect;
import dev.custody.simulator.PointFixture.Point;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A point keeps its retention through everything except an apply that shortens it. */
class PointRetentionTest {
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
    private static final PointSchedule SHORT = new PointSchedule(10_000, 60_000);
    private static final PointSchedule LONG = new PointSchedule(10_000, 30 * DAY_MILLIS);

    private final PointFixture fixture = new PointFixture(Duration.ofHours(1));
    private final PairFixture pair = fixture.pair;
    private final Site north = fixture.north;
    private final Site south = fixture.south;

    enum Change {
        ADDED_QUIESCE,
        OTHER_PERIOD,
        REMOVED_ENTRY
    }

    @ParameterizedTest
    @EnumSource
    void keepsADailyPointWhenNoKeepIsShortened(Change change) {
        fixture.applySchedules(SHORT, new PointSchedule(DAY_MILLIS, 30 * DAY_MILLIS));
        Point daily = fixture.writePoint();
        fixture.skipTime(Duration.ofDays(1));
        fixture.writePoint();
        List<PointSchedule> schedules = switch (change) {
            case ADDED_QUIESCE -> List.of(SHORT, new PointSchedule(DAY_MILLIS, 30 * DAY_MILLIS, true));
            case OTHER_PERIOD -> List.of(SHORT, new PointSchedule(29 * DAY_MILLIS, 30 * DAY_MILLIS));
            case REMOVED_ENTRY -> List.of(SHORT);
        };

        assertThat(predictEffects(schedules)).isEmpty();
        fixture.applySchedules(schedules.toArray(PointSchedule[]::new));

        checkRemainingDays(daily, 30);
    }

    @ParameterizedTest
    @ValueSource(longs = {3_600_000, 86_400_000})
    void keepsADailyPointOnAStandbyThatSkipsTheRemovalOfItsEntry(long addedEveryMillis) {
        fixture.applySchedules(SHORT, new PointSchedule(DAY_MILLIS, 30 * DAY_MILLIS));
        Point daily = fixture.writePoint();
        fixture.skipTime(Duration.ofDays(1));
        fixture.writePoint();
        GroupSpec spec = north.awaitDetail(GROUP_NAME).spec();

        pair.cutLink();
        // Otherwise the first apply gets a point at once, which is mirrored in a delta of its own.
        fixture.writePoint();
        BackupFixture.applySpec(north, spec.withRecoveryPoints(List.of(SHORT)));
        BackupFixture.applySpec(
                north,
                spec.withRecoveryPoints(List.of(SHORT, new PointSchedule(addedEveryMillis, 2 * addedEveryMillis))));
        pair.link.healPartitions();
        pair.awaitMirrored();

        checkRemainingDays(daily, 30);
    }

    @Test
    void keepsADailyPointOnAStandbyThatSkipsAnEntryWithItsKeep() {
        fixture.applySchedules(SHORT, new PointSchedule(DAY_MILLIS, 30 * DAY_MILLIS));
        Point daily = fixture.writePoint();
        fixture.skipTime(Duration.ofDays(1));
        fixture.writePoint();
        GroupSpec spec = north.awaitDetail(GROUP_NAME).spec();
        var lowered = new PointSchedule(DAY_MILLIS, 2 * DAY_MILLIS);
        var weekly = new PointSchedule(7 * DAY_MILLIS, 30 * DAY_MILLIS);

        pair.cutLink();
        fixture.writePoint();
        for (List<PointSchedule> schedules : List.of(List.of(SHORT, lowered, weekly), List.of(SHORT, lowered))) {
            assertThat(predictEffects(schedules)).isEmpty();
            BackupFixture.applySpec(north, spec.withRecoveryPoints(schedules));
        }
        pair.link.healPartitions();
        pair.awaitMirrored();

        checkRemainingDays(daily, 30);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsThePointsOfARemovedScheduleWhenAShorterOneIsAdded(boolean isLinkCut) {
        fixture.applySchedules(LONG);
        Point point = fixture.writePoint();
        fixture.writePoint();
        GroupSpec spec = north.awaitDetail(GROUP_NAME).spec();

        if (isLinkCut) {
            pair.cutLink();
        }
        fixture.writePoint();
        BackupFixture.applySpec(north, spec.withRecoveryPoints(List.of()));
        if (!isLinkCut) {
            pair.awaitMirrored();
        }
        List<SpecEffect> effects = predictEffects(List.of(SHORT));
        BackupFixture.applySpec(north, spec.withRecoveryPoints(List.of(SHORT)));
        pair.link.healPartitions();
        pair.awaitMirrored();

        checkRemainingDays(point, 30);
        assertThat(effects).isEmpty();
    }

    @Test
    void announcesAShorterKeepAndLeavesTheOtherEntriesAlone() {
        var hourly = new PointSchedule(3_600_000, 7 * DAY_MILLIS);
        fixture.applySchedules(SHORT, hourly, new PointSchedule(DAY_MILLIS, 30 * DAY_MILLIS));
        Point daily = fixture.writePoint();
        fixture.skipTime(Duration.ofDays(1));
        fixture.writePoint();
        var shortened = new PointSchedule(DAY_MILLIS, 2 * DAY_MILLIS);

        assertThat(predictEffects(List.of(SHORT, hourly, shortened)))
                .singleElement()
                .satisfies(effect -> assertThat(effect.formatText()).contains("shorten keep 720h", "24 hours", "48h"));
        fixture.applySchedules(SHORT, hourly, shortened);

        checkRemainingDays(daily, 7);
    }

    @ParameterizedTest
    @CsvSource({"10000, 30000", "20000, 120000"})
    void keepsADailyPointWhenOneApplyRemovesItsEntryAndChangesAnother(long everyMillis, long keepMillis) {
        fixture.applySchedules(SHORT, new PointSchedule(DAY_MILLIS, 30 * DAY_MILLIS));
        Point daily = fixture.writePoint();
        fixture.skipTime(Duration.ofDays(1));
        fixture.writePoint();

        fixture.applySchedules(new PointSchedule(everyMillis, keepMillis));

        checkRemainingDays(daily, 30);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsThePointsOfAPurgeThatAStandDownAbandons(boolean isReseed) {
        fixture.applySchedules(LONG);
        Point deleted = fixture.writePoint();
        completeJob(north, JobAction.DELETE_BACKUP, JobTarget.selectRedundantBackup(deleted.id()));
        Point shared = fixture.writePoint();
        pair.link.setDropFilter(MirrorMessage.DeltaChunk.class::isInstance);
        Point lost = fixture.writePoint();
        fixture.disk.close();
        BackupFixture.startJob(north, JobAction.DELETE_GROUP, JobTarget.PURGE);
        pair.awaitStatus(north, status -> status.deleted());
        south.forceTakeover(GROUP_NAME);
        pair.link.setDropFilter(_ -> false);

        pair.runJob(north, isReseed ? JobAction.RESEED : JobAction.RESYNC);
        pair.awaitMirrored(south, GROUP_NAME);
        pair.awaitStatus(south, _ -> fixture.listIds(south).contains(lost.id()));
        fixture.skipTime(Duration.ofDays(2));

        fixture.sites.forEach(site -> assertThat(fixture.listIds(site)).contains(shared.id(), lost.id()));
        assertThat(fixture.listIds(north)).doesNotContain(deleted.id());
    }

    @Test
    void continuesAPurgeThatPrecedesAnotherDeletionAfterAResync() {
        checkEarlierPurgeAfterStandDown(JobAction.RESYNC, () -> {});
    }

    @Test
    void continuesAPurgeThatPrecedesAnotherDeletionAfterAReseed() {
        checkEarlierPurgeAfterStandDown(JobAction.RESEED, () -> {});
    }

    @Test
    @ExpectedToFail(
            value = "without a common snapshot, the survivor's layout describes only its last deletion",
            withExceptions = AssertionError.class)
    void continuesAPurgeThatPrecedesAnotherDeletionAfterAReseedWithoutCommonSnapshot() {
        checkEarlierPurgeAfterStandDown(JobAction.RESEED, () -> {
            pair.restartRegion(south, SimulatedNode::saveDisk);
            pair.writeBytes(north, 4096);
            pair.awaitMirrored();
            pair.restartRegion(south, SimulatedNode::rollBackDisk);
            pair.awaitStatus(north, status -> status.protection() == Protection.NO_COMMON_SNAPSHOT);
        });
    }

    @Test
    void delaysAShorterKeepAfterAnyNumberOfApplies() {
        Point point = fixture.writePoint();
        fixture.writePoint();
        fixture.applySchedules(LONG);
        fixture.skipTime(Duration.ofDays(2));

        for (int seconds = 11; seconds < 31; seconds++) {
            fixture.applySchedules(new PointSchedule(10_000, seconds * 1_000L));
        }
        fixture.applySchedules(LONG);
        fixture.applySchedules(SHORT);

        checkRemainingDays(point, 1);
    }

    @Test
    void keepsThePointsThatARestoreGoesBackPast() {
        Point early = fixture.writePoint();
        fixture.applySchedules(LONG);
        Point late = fixture.writePoint();
        fixture.writePoint();

        completeJob(north, JobAction.RESTORE_IN_PLACE, JobTarget.selectBackup(early.id()));
        pair.awaitMirrored();

        checkRemainingDays(late, 30);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheLastRetentionOfADeletedGroupWhoseNameIsReused(boolean skipsSnapshots) {
        GroupSpec spec = north.awaitDetail(GROUP_NAME).spec();
        Point point = fixture.writePoint();
        fixture.writePoint();
        fixture.disk.close();
        pair.link.setDropFilter(message -> skipsSnapshots && message instanceof MirrorMessage.DeltaChunk);
        BackupFixture.applySpec(north, spec.withRecoveryPoints(List.of(LONG)));
        BackupFixture.startJob(north, JobAction.DELETE_GROUP, JobTarget.NONE);
        pair.awaitStatus(north, status -> status.deleted());
        BackupFixture.applySpec(north, spec);
        pair.link.setDropFilter(_ -> false);
        pair.awaitMirrored();
        fixture.applySchedules(SHORT);

        checkRemainingDays(point, 30);
    }

    @Test
    void keepsTheRetentionOfASideThatStoodDown() {
        south.forceTakeover(GROUP_NAME);
        BackupFixture.applySpec(north, north.awaitDetail(GROUP_NAME).spec().withRecoveryPoints(List.of(LONG)));
        Point lost = fixture.writePoint();
        fixture.writePoint();

        completeJob(north, JobAction.RESYNC, JobTarget.NONE);
        pair.awaitStatus(south, _ -> fixture.listIds(south).contains(lost.id()));

        checkRemainingDays(lost, 30);
    }

    @Test
    void keepsTheNewestPointThroughALongReseed() {
        Point newest = fixture.writePoint();
        pair.link.setDropFilter(MirrorMessage.DeltaChunk.class::isInstance);
        pair.runJob(south, JobAction.RESEED);
        fixture.skipTime(Duration.ofHours(2));
        pair.link.setDropFilter(_ -> false);
        pair.awaitMirrored();
        fixture.writePoint();

        fixture.skipTime(Duration.ofMinutes(55));

        fixture.checkContent(south, newest);
    }

    @Test
    void countsADelayedDeletionAsNoCopy() {
        Point point = fixture.writePoint();
        JobTarget target = JobTarget.selectRedundantBackup(point.id());
        completeJob(north, JobAction.DELETE_BACKUP, target);

        assertThat(south.runJob(GROUP_NAME, JobAction.DELETE_BACKUP, false, target)
                        .reason())
                .isEqualTo(RefusalReason.NO_PEER_COPY);
        assertThat(north.awaitReply(GROUP_NAME, PointOracle.LIST_REQUEST).deletedPointIds())
                .containsExactly(point.id());
    }

    private void checkEarlierPurgeAfterStandDown(JobAction standDown, Runnable beforeTakeover) {
        fixture.applySchedules(LONG);
        GroupSpec spec = north.awaitDetail(GROUP_NAME).spec();
        Point purged = fixture.writePoint();
        fixture.disk.close();
        for (JobTarget target : List.of(JobTarget.PURGE, JobTarget.NONE)) {
            completeJob(north, JobAction.DELETE_GROUP, target);
            BackupFixture.applySpec(north, spec);
            pair.awaitMirrored();
        }
        beforeTakeover.run();
        south.forceTakeover(GROUP_NAME);

        pair.runJob(north, standDown);
        pair.awaitMirrored(south, GROUP_NAME);
        fixture.skipTime(Duration.ofDays(2));

        assertThat(fixture.listIds(south)).as("points of south").doesNotContain(purged.id());
        assertThat(fixture.listIds(north)).as("points of north").doesNotContain(purged.id());
    }

    private List<SpecEffect> predictEffects(List<PointSchedule> schedules) {
        GroupSpec spec = north.awaitDetail(GROUP_NAME).spec().withRecoveryPoints(schedules);
        return north.awaitReply(GROUP_NAME, new GroupRequest.ApplySpec(spec, true))
                .effects();
    }

    private void checkRemainingDays(Point point, int dayCount) {
        pair.scheduler.runFor(PointFixture.INTERVAL);
        fixture.skipTime(Duration.ofDays(dayCount).minusHours(1));
        fixture.sites.forEach(site -> fixture.checkContent(site, point));
        fixture.skipTime(Duration.ofHours(1));
        fixture.sites.forEach(site -> assertThat(fixture.listIds(site)).doesNotContain(point.id()));
    }
}
