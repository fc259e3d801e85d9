package dev.custody.simulator;

import static dev.custody.simulator.BackupFixture.completeJob;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static dev.custody.simulator.PointFixture.DISK_BYTES;
import static dev.custody.simulator.ScheduledPointSimulation.selectTime;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.mirror.MirrorMessage;
import dev.custody.model.Backup;
import dev.custody.model.Blocks;
import dev.custody.model.CommandResult;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Names;
import dev.custody.model.PointSchedule;
import dev.custody.model.RefusalReason;
import dev.custody.simulator.PointFixture.Point;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ScheduledPointTest {
    private final PointFixture fixture = new PointFixture(Duration.ofHours(1));
    private final PairFixture pair = fixture.pair;
    private final Site north = fixture.north;
    private final Site south = fixture.south;
    private final List<MirrorMessage.DeltaChunk> chunks = new ArrayList<>();

    @Test
    void sendsNoBlockTwiceForAPointOfAProtectedGroup() {
        recordChunks();
        Point first = fixture.writePoint(north, fixture.disk, DISK_BYTES);
        Point second = fixture.writePoint();

        fixture.checkContent(south, first);
        fixture.checkContent(south, second);
        assertThat(chunks).noneMatch(chunk -> chunk.delta().isBackupCopy());
        assertThat(countSentBlocks()).isEqualTo(DISK_BYTES / Blocks.BLOCK_BYTES + 1);
        assertThat(fixture.listPoints(south).getLast().divergedBytes()).isEqualTo(Blocks.BLOCK_BYTES);
    }

    @Test
    void copiesThePointsOfACutAfterTheCatchUpAndAgainstEachOther() {
        fixture.writePoint(north, fixture.disk, DISK_BYTES);
        pair.cutLink();
        List<Point> points = List.of(
                fixture.writePoint(),
                fixture.writePoint(),
                fixture.writePoint(),
                fixture.writePoint(north, fixture.disk, DISK_BYTES));
        assertThat(north.awaitStatus(GROUP_NAME).recoveryPoints().uncopiedCount())
                .isEqualTo(points.size());
        recordChunks();
        pair.link.healPartitions();
        pair.awaitStatus(north, status -> status.recoveryPoints().uncopiedCount() == 0);

        points.forEach(point -> fixture.checkContent(south, point));
        assertThat(chunks.stream().map(chunk -> chunk.delta().isBackupCopy())).isSorted();
        // The catch-up and the third point each differ from their base in all blocks.
        assertThat(countSentBlocks()).isEqualTo(2 * DISK_BYTES / Blocks.BLOCK_BYTES + 2);
    }

    @Test
    void logsNothingForAnIdleGroupAndKeepsItsLastPointAfterTheNextWrite() {
        Point clean = fixture.writePoint();
        fixture.skipTime(Duration.ofHours(2));
        // Any group logs its RPO history, so one without a schedule is the reference.
        var reference = new PairFixture(1, DISK_BYTES);
        reference.changeClocks(loop -> loop.skipTime(Duration.ofHours(2)));
        assertThat(countIdleEntries(pair)).isEqualTo(countIdleEntries(reference));

        Point encrypted = fixture.writePoint();
        fixture.skipTime(Duration.ofMinutes(58));
        assertStoredIds(clean.id(), encrypted.id());
        fixture.skipTime(Duration.ofMinutes(2));
        assertStoredIds(encrypted.id());
    }

    @Test
    void keepsTheLastPointOfEachLongerPeriod() {
        fixture.applySchedules(
                new PointSchedule(10_000, 60_000),
                new PointSchedule(
                        Duration.ofDays(2).toMillis(), Duration.ofDays(30).toMillis()));
        fixture.writePoint();
        Point lastOfPeriod = fixture.writePoint();
        fixture.skipTime(Duration.ofDays(2));
        fixture.writePoint();
        Point newest = fixture.writePoint();

        fixture.skipTime(Duration.ofDays(29));
        assertStoredIds(lastOfPeriod.id(), newest.id());
        fixture.skipTime(Duration.ofDays(1));
        assertStoredIds(newest.id());
    }

    @Test
    void keepsTheLastPointOfADeletedGroupWhoseNameIsReused() {
        fixture.applySchedules(
                new PointSchedule(10_000, 60_000),
                new PointSchedule(
                        Duration.ofDays(2).toMillis(), Duration.ofDays(30).toMillis()));
        GroupSpec spec = north.awaitDetail(GROUP_NAME).spec();
        Point last = fixture.writePoint();
        fixture.disk.close();
        completeJob(north, JobAction.DELETE_GROUP, JobTarget.NONE);
        pair.scheduler.runFor(Duration.ofSeconds(20));

        BackupFixture.applySpec(north, spec);
        pair.awaitStatus(south, _ -> !fixture.listIds(south).getLast().equals(last.id()));

        fixture.skipTime(Duration.ofDays(29));
        fixture.sites.forEach(site -> fixture.checkContent(site, last));
        fixture.skipTime(Duration.ofDays(1));
        fixture.sites.forEach(site -> assertThat(fixture.listIds(site)).doesNotContain(last.id()));
    }

    @Test
    void expiresByTheLastScheduleEvenIfNoDeltaHadItsSpec() {
        Point point = fixture.writePoint();
        pair.cutLink();
        GroupSpec spec = north.awaitDetail(GROUP_NAME).spec();
        pair.scheduler.runFor(Duration.ofSeconds(20));
        BackupFixture.applySpec(north, spec.withRecoveryPoints(List.of(new PointSchedule(60_000, 7_200_000))));
        BackupFixture.applySpec(north, spec.withRecoveryPoints(List.of()));
        pair.link.healPartitions();
        pair.awaitMirrored();

        fixture.skipTime(Duration.ofMinutes(110));
        fixture.sites.forEach(site -> fixture.checkContent(site, point));
        fixture.skipTime(Duration.ofMinutes(10));
        assertStoredIds();
    }

    @Test
    void keepsAPointWhileAnIdleClientIsAttachedAcrossAChangeOfPrimary() {
        Point point = fixture.writePoint();
        Point newest = fixture.writePoint();
        fixture.skipTime(Duration.ofMinutes(59));
        var reader = new ModelDisk(north, GROUP_NAME, point.id(), point.content());
        reader.retainBackups(null);

        pair.scheduler.runFor(Duration.ofMinutes(2));
        assertThat(pair.findPrimary(north))
                .isNotEqualTo(north.region().listNodes().getFirst());
        pair.findPrimary(north).crash();
        pair.scheduler.runFor(Duration.ofMinutes(1));
        reader.checkAll();

        reader.close();
        pair.scheduler.runFor(Duration.ofSeconds(20));
        assertStoredIds(newest.id());
    }

    enum Removal {
        SHORTER_RETENTION,
        DELETION,
        PURGE
    }

    @ParameterizedTest
    @EnumSource
    void delaysARemovalBy24HoursWhateverTheWallClock(Removal removal) {
        fixture.applySchedules(new PointSchedule(10_000, Duration.ofDays(30).toMillis()));
        Point point = fixture.writePoint();
        fixture.writePoint();
        fixture.skipTime(Duration.ofDays(2));

        switch (removal) {
            case SHORTER_RETENTION -> fixture.applySchedules(new PointSchedule(10_000, 10_000));
            case DELETION ->
                fixture.sites.forEach(site ->
                        completeJob(site, JobAction.DELETE_BACKUP, JobTarget.ALL_COPIES.withBackup(point.id())));
            case PURGE -> completeJob(north, JobAction.DELETE_GROUP, JobTarget.PURGE);
        }
        pair.changeClocks(loop -> loop.stepWallClock(Duration.ofDays(365)));
        fixture.skipTime(Duration.ofHours(23));
        fixture.sites.forEach(site -> fixture.checkContent(site, point));
        fixture.skipTime(Duration.ofHours(1));
        fixture.sites.forEach(site -> assertThat(fixture.listIds(site)).doesNotContain(point.id()));
    }

    @Test
    void restoresADeletedGroupAtATime() {
        Point point = fixture.writePoint();
        fixture.writePoint();
        completeJob(north, JobAction.DELETE_GROUP, JobTarget.NONE);

        completeJob(
                south,
                JobAction.RESTORE_AS_GROUP,
                new JobTarget(null, "restored", false)
                        .withPointTime(selectTime(point.timeMillis()).at()));

        new ModelDisk(south, "restored", null, point.content()).checkAll();
    }

    @Test
    void keepsThePointOfADrillUntilThatStops() {
        Point point = fixture.writePoint();
        Point newest = fixture.writePoint();
        String drillName = Names.formatDrillName(GROUP_NAME);

        assertThat(completeJob(south, JobAction.START_DRILL, selectTime(newest.timeMillis() - 1))
                        .backupId())
                .isEqualTo(point.id());
        south.runJob(drillName, JobAction.STOP_DRILL, false, JobTarget.NONE);
        pair.scheduler.runFor(Duration.ofSeconds(10));
        completeJob(south, JobAction.START_DRILL, selectTime(point.timeMillis()));
        fixture.skipTime(Duration.ofHours(2));
        new ModelDisk(south, drillName, null, point.content()).checkAll();
        south.runJob(drillName, JobAction.STOP_DRILL, false, JobTarget.NONE);
        pair.scheduler.runFor(Duration.ofSeconds(10));

        assertStoredIds(newest.id());
    }

    @Test
    void refusesATimeDuringASplitAndThenPassesOverTheLosersPoints() {
        Point shared = fixture.writePoint();
        south.forceTakeover(GROUP_NAME);
        var survivor = new ModelDisk(south, GROUP_NAME, null, shared.content());
        Point kept = fixture.writePoint(south, survivor, DISK_BYTES);
        Point lost = fixture.writePoint();
        fixture.writePoint(south, survivor, DISK_BYTES);

        assertRefused(south, lost.timeMillis(), RefusalReason.AMBIGUOUS_RECOVERY_POINT, kept.id());
        completeJob(north, JobAction.RESYNC, JobTarget.NONE);
        pair.awaitStatus(south, _ -> fixture.listIds(south).contains(lost.id()));
        assertThat(completeJob(south, JobAction.RESTORE_IN_PLACE, selectTime(lost.timeMillis()))
                        .message())
                .contains(kept.id());

        new ModelDisk(south, GROUP_NAME, null, kept.content()).checkAll();
        fixture.checkContent(south, lost);
    }

    @Test
    void refusesATimeWithoutAPointAndOneThatTheClockHasPassedTwice() {
        Backup oldest = fixture.listPoints(north).getFirst();
        Point beforeStep = fixture.writePoint();
        fixture.skipTime(Duration.ofMinutes(10));
        fixture.writePoint();
        pair.changeClocks(loop -> loop.stepWallClock(Duration.ofMinutes(-5)));
        Point afterStep = fixture.writePoint();

        assertRefused(north, oldest.sealTimeMillis() - 1, RefusalReason.NO_RECOVERY_POINT, oldest.id());
        assertRefused(
                north, afterStep.timeMillis(), RefusalReason.AMBIGUOUS_RECOVERY_POINT, beforeStep.id(), afterStep.id());
    }

    private static void assertRefused(
            Site site, long timeMillis, RefusalReason expectedReason, String... candidateIds) {
        CommandResult result = site.runJob(GROUP_NAME, JobAction.RESTORE_IN_PLACE, true, selectTime(timeMillis));
        assertThat(result.reason()).isEqualTo(expectedReason);
        assertThat(result.message()).contains(candidateIds);
    }

    private void assertStoredIds(String... expectedIds) {
        fixture.sites.forEach(site -> assertThat(fixture.listIds(site)).containsExactly(expectedIds));
    }

    /** Returns, for each region, the number of entries in ten days. */
    private static List<Long> countIdleEntries(PairFixture idlePair) {
        long northIndex = idlePair.north.awaitDetail(GROUP_NAME).logIndex();
        long southIndex = idlePair.south.awaitDetail(GROUP_NAME).logIndex();
        idlePair.changeClocks(loop -> loop.skipTime(Duration.ofDays(10)));
        return List.of(
                idlePair.north.awaitDetail(GROUP_NAME).logIndex() - northIndex,
                idlePair.south.awaitDetail(GROUP_NAME).logIndex() - southIndex);
    }

    private void recordChunks() {
        pair.link.setDropFilter(message -> {
            if (message instanceof MirrorMessage.DeltaChunk chunk) {
                chunks.add(chunk);
            }
            return false;
        });
    }

    private int countSentBlocks() {
        return chunks.stream()
                .mapToInt(chunk -> chunk.payload().blocks().getDataBlockCount())
                .sum();
    }
}
