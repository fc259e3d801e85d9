package dev.custody.simulator;

import static dev.custody.simulator.BackupFixture.completeJob;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static dev.custody.simulator.PointFixture.DISK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Blocks;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.PointSchedule;
import dev.custody.model.Protection;
import dev.custody.model.RecoveryPointStatus.Condition;
import dev.custody.model.RefusalReason;
import dev.custody.simulator.PointFixture.Point;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class PointThinningTest {
    private final PointFixture fixture = new PointFixture(Duration.ofDays(7));
    private final PairFixture pair = fixture.pair;
    private final Site north = fixture.north;
    private final long reserveBytes =
            pair.findPrimary(north).getProcess().store().getReservedBytes();

    @Test
    void keepsTheCleanPointsOfAnOverwrittenGroupAndRefusesOnlyItsWrites() {
        String oldestId = fixture.listIds(north).getFirst();
        Point held = fixture.writePoint();
        completeJob(north, JobAction.HOLD_BACKUP, JobTarget.selectBackup(held.id()));
        Point locked = fixture.writePoint();
        completeJob(
                north,
                JobAction.HOLD_BACKUP,
                JobTarget.describeHold(true, null, Duration.ofDays(5).toSeconds())
                        .withBackup(locked.id()));
        Point thinned = fixture.writePoint();
        fixture.writePoint();
        List<String> oldIds = fixture.listIds(north);
        fixture.skipTime(Duration.ofDays(2));
        fixture.writePoint();
        Point clean = fixture.writePoint();
        fixture.writePoint();
        fixture.skipTime(Duration.ofHours(3));
        overwriteDisk(4);
        List<String> recentIds = fixture.listIds(north).stream()
                .filter(id -> !oldIds.contains(id))
                .toList();
        north.region().placeGroup("other");
        north.awaitReply("other", new GroupRequest.ApplySpec(Deployment.createSpec("other", 60_000, false), false));

        setAvailableBytes(north, reserveBytes * 4 / 10);

        assertThat(fixture.listIds(north))
                .contains(oldestId, held.id(), locked.id(), clean.id())
                .containsAll(recentIds)
                .doesNotContain(thinned.id());
        assertThat(fixture.disk.tryWrite()).isEqualTo(DiskError.NO_SPACE);
        assertThat(new ModelDisk(north, "other", null, new byte[0]).tryWrite()).isNull();
        assertThat(getCondition(north)).isEqualTo(Condition.REFUSING_WRITES);
        assertThat(getCondition(fixture.south)).isEqualTo(Condition.OK);

        pair.restartRegion(north, _ -> {});
        north.awaitStatus(GROUP_NAME);
        fixture.skipTime(Duration.ofHours(20));
        fixture.checkContent(north, clean);
        setAvailableBytes(north, 10 * reserveBytes);
        assertThat(getCondition(north)).isEqualTo(Condition.THINNED);
        fixture.skipTime(Duration.ofHours(24));
        assertThat(getCondition(north)).isEqualTo(Condition.OK);
        assertThat(north.region().listAuditEvents(GROUP_NAME))
                .filteredOn(event -> event.action().equals("thin_points"))
                .hasSize(1);
    }

    @Test
    void thinsASmallHistoryOnlyJustBeforeWritesWouldFail() {
        IntStream.range(0, 4).forEach(_ -> fixture.writePoint());
        fixture.skipTime(Duration.ofHours(25));
        List<String> pointIds = fixture.listIds(north);

        setAvailableBytes(north, reserveBytes * 4 / 10);
        assertThat(fixture.listIds(north)).isEqualTo(pointIds);
        setAvailableBytes(north, 0);
        assertThat(fixture.listIds(north)).containsExactly(pointIds.getFirst(), pointIds.getLast());
    }

    @Test
    void freesSpaceForWritesThatExceedTheVolume() {
        int passCount = (int) (2 * reserveBytes / DISK_BYTES);
        limitCapacity(north, 7 * reserveBytes);

        List<Condition> conditions = new ArrayList<>();
        for (int day = 0; day < 3; day++) {
            overwriteDisk(passCount);
            conditions.add(getCondition(north));
            fixture.skipTime(Duration.ofHours(25));
        }
        overwriteDisk(passCount);

        assertThat(conditions).containsExactly(Condition.OK, Condition.OK, Condition.THINNED);
        // The last day leaves about one reserve available, so only a transient use of space can thin again.
        assertThat(getCondition(north)).isIn(Condition.OK, Condition.THINNED);
        assertThat(fixture.listIds(north)).hasSizeGreaterThan(3);
    }

    @Test
    void freesSpaceForAResync() {
        Point fork = overwriteDisk(12);
        fixture.skipTime(Duration.ofHours(25));
        pair.cutLink();
        fixture.south.forceTakeover(GROUP_NAME);
        new ModelDisk(fixture.south, GROUP_NAME, null, fork.content()).writeDenseRange(0, DISK_BYTES);
        limitCapacity(north, reserveBytes + DISK_BYTES / 2);
        pair.scheduler.runFor(Duration.ofSeconds(15));
        pair.link.healPartitions();

        completeJob(north, JobAction.RESYNC, JobTarget.NONE);

        pair.awaitMirrored(fixture.south, GROUP_NAME);
    }

    @Test
    void refusesAResyncThatNeedsTheSpaceOfPointsWithAReader() {
        Point fork = overwriteDisk(12);
        fixture.skipTime(Duration.ofHours(25));
        for (String pointId : fixture.listIds(north)) {
            var attachment = BackupFixture.attachDisk(north, GROUP_NAME, pointId);
            north.awaitReply(GROUP_NAME, new GroupRequest.ListAllocation(attachment, 0, 0, null, 1, false, false));
        }
        pair.cutLink();
        fixture.south.forceTakeover(GROUP_NAME);
        new ModelDisk(fixture.south, GROUP_NAME, null, fork.content()).writeDenseRange(0, DISK_BYTES);
        setAvailableBytes(north, DISK_BYTES / 2);
        pair.link.healPartitions();

        var result = north.runJob(GROUP_NAME, JobAction.RESYNC, false, JobTarget.NONE);

        assertThat(result.reason()).isEqualTo(RefusalReason.INSUFFICIENT_SPACE);
    }

    /** The point after the overwrite still needs the blocks of the one that is removed. */
    @Test
    void refusesOrCompletesAResyncForWhichThinningFreesNothing() {
        int diskBytes = 8 << 20;
        var large = new PointFixture(Duration.ofDays(7), diskBytes);
        large.writePoint(large.north, large.disk, diskBytes);
        Point fork = large.writePoint();
        large.skipTime(Duration.ofHours(25));
        large.pair.cutLink();
        large.south.forceTakeover(GROUP_NAME);
        new ModelDisk(large.south, GROUP_NAME, null, fork.content()).writeDenseRange(0, diskBytes * 3 / 4);
        limitCapacity(large.north, reserveBytes + diskBytes / 8);
        large.pair.scheduler.runFor(Duration.ofSeconds(15));
        large.pair.link.healPartitions();

        var result = large.north.runJob(GROUP_NAME, JobAction.RESYNC, false, JobTarget.NONE);
        large.pair.scheduler.runFor(Duration.ofMinutes(1));
        if (result.reason() != RefusalReason.INSUFFICIENT_SPACE) {
            assertThat(large.south.awaitStatus(GROUP_NAME).protection()).isEqualTo(Protection.PROTECTED);
        }
    }

    @Test
    void stopsTheMirrorOfALargeHistoryBeforeTheStandbyIsFull() {
        overwriteDisk(4);

        setAvailableBytes(fixture.south, reserveBytes * 4 / 10);

        assertThat(north.awaitStatus(GROUP_NAME).protection()).isEqualTo(Protection.STANDBY_FULL);
    }

    @Test
    void postponesTheExpiryOfTheNewestPointThatIsAnHourOld() {
        long hourMillis = Duration.ofHours(1).toMillis();
        fixture.applySchedules(new PointSchedule(10_000, 7 * 24 * hourMillis));
        overwriteDisk(4);
        fixture.applySchedules(
                new PointSchedule(10_000, 2 * hourMillis), new PointSchedule(2 * hourMillis, 7 * 24 * hourMillis));
        fixture.skipTime(Duration.ofHours(26));
        fixture.writePoint();
        Point clean = fixture.writePoint();
        fixture.skipTime(Duration.ofHours(1));
        overwriteDisk(4);

        setAvailableBytes(north, reserveBytes * 4 / 10);
        fixture.skipTime(Duration.ofHours(20));

        fixture.checkContent(north, clean);
        assertThat(fixture.listIds(fixture.south)).doesNotContain(clean.id());
    }

    @Test
    void keepsTheCleanPointOnVolumesThatWereAlreadyShort() {
        setAvailableBytes(north, reserveBytes * 8 / 10);
        fixture.skipTime(Duration.ofDays(2));
        fixture.writePoint();
        Point clean = fixture.writePoint();
        fixture.skipTime(Duration.ofHours(2));
        overwriteDisk(4);

        setAvailableBytes(north, reserveBytes * 4 / 10);

        fixture.checkContent(north, clean);
    }

    @Test
    void keepsTheFirstAndTheLastPointOfEachDayOfALongOverwrite() {
        List<String> expectedIds = new ArrayList<>(fixture.listIds(north));
        for (int day = 0; day < 3; day++) {
            fixture.skipTime(Duration.ofDays(1));
            int earlierCount = fixture.listIds(north).size();
            Point last = overwriteDisk(4);
            expectedIds.addAll(List.of(fixture.listIds(north).get(earlierCount), last.id()));
        }
        fixture.skipTime(Duration.ofHours(25));

        setAvailableBytes(north, 0);

        assertThat(fixture.listIds(north)).isEqualTo(expectedIds);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheLastPointBeforeAnOverwriteOfSeveralDays(boolean restoresOldestPoint) {
        Point thinned = writeHourlyPoints(6, Blocks.BLOCK_BYTES);
        Point clean = writeHourlyPoints(3, Blocks.BLOCK_BYTES);
        writeHourlyPoints(1, 2 * Blocks.BLOCK_BYTES);
        writeHourlyPoints(50, DISK_BYTES / 4);
        if (restoresOldestPoint) {
            fixture.disk.close();
            completeJob(
                    north,
                    JobAction.RESTORE_IN_PLACE,
                    JobTarget.selectBackup(fixture.listIds(north).getFirst()));
        }

        for (Site site : fixture.sites) {
            for (int tenthCount = 6; tenthCount >= 0; tenthCount--) {
                setAvailableBytes(site, reserveBytes * tenthCount / 10);
            }
            assertThat(fixture.listIds(site)).contains(clean.id()).doesNotContain(thinned.id());
            fixture.checkContent(site, clean);
        }
    }

    @Test
    @ExpectedToFail(
            value = "nothing distinguishes an overwrite at the group's ordinary rate from ordinary writes",
            withExceptions = AssertionError.class)
    void keepsTheLastPointBeforeALongOverwriteAtTheOrdinaryRate() {
        Point clean = writeHourlyPoints(6, DISK_BYTES / 4);
        writeHourlyPoints(30, DISK_BYTES / 4);

        setAvailableBytes(north, 0);

        assertThat(fixture.listIds(north)).contains(clean.id());
    }

    @Test
    void isWritableAndProtectedAfterTheRestoreOfASparedPoint() {
        overwriteDisk(4);
        Point clean = overwriteDisk(1);
        overwriteDisk(4);
        fixture.sites.forEach(site -> setAvailableBytes(site, reserveBytes * 4 / 10));
        assertThat(fixture.disk.tryWrite()).isEqualTo(DiskError.NO_SPACE);
        List<String> pointIds = fixture.listIds(north);

        completeJob(north, JobAction.RESTORE_IN_PLACE, JobTarget.selectBackup(clean.id()));

        pair.awaitMirrored();
        fixture.disk.close();
        north.clearAttachments(GROUP_NAME);
        var restored = new ModelDisk(north, GROUP_NAME, null, clean.content());
        restored.writeDenseRange(0, DISK_BYTES / 2);
        pair.awaitMirrored();
        fixture.sites.forEach(site -> assertThat(fixture.listIds(site)).containsAll(pointIds));
        fixture.south.forceTakeover(GROUP_NAME);
        new ModelDisk(fixture.south, GROUP_NAME, null, restored.copyContent()).checkAll();
    }

    @Test
    void isWritableAfterASecondRestoreOfASparedPoint() {
        overwriteDisk(4);
        Point clean = overwriteDisk(1);
        overwriteDisk(4);
        fixture.sites.forEach(site -> setAvailableBytes(site, reserveBytes * 4 / 10));
        fixture.disk.close();

        for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
            completeJob(north, JobAction.RESTORE_IN_PLACE, JobTarget.selectBackup(clean.id()));
            pair.awaitMirrored();
            north.clearAttachments(GROUP_NAME);
            var restored = new ModelDisk(north, GROUP_NAME, null, clean.content());
            fixture.writePoint(north, restored, Blocks.BLOCK_BYTES);
            restored.close();
        }

        fixture.sites.forEach(site -> assertThat(getCondition(site)).isNotEqualTo(Condition.REFUSING_WRITES));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void letsAGroupThatGrowsSlowlyUseTheSpaceThatAnotherHasLeft(boolean hasEarlierWrites) {
        if (hasEarlierWrites) {
            overwriteDisk(4);
            fixture.skipTime(Duration.ofHours(25));
        }
        fixture.writePoint(north, fixture.disk, (int) Math.min(DISK_BYTES, reserveBytes / 8));

        setAvailableBytes(north, reserveBytes * 4 / 10);
        assertThat(fixture.disk.tryWrite()).isNull();

        setAvailableBytes(north, reserveBytes / 20);
        assertThat(getCondition(north)).isEqualTo(Condition.REFUSING_WRITES);
    }

    @Test
    void countsOnlyADayOfWritesUnderALongPeriod() {
        long periodMillis = Duration.ofDays(365).toMillis();
        fixture.applySchedules(new PointSchedule(periodMillis, 2 * periodMillis));
        for (int day = 0; day < 8; day++) {
            fixture.disk.writeDenseRange(day * DISK_BYTES / 8, DISK_BYTES / 8);
            fixture.skipTime(Duration.ofDays(1));
        }

        setAvailableBytes(north, Math.min(DISK_BYTES, reserveBytes * 4 / 10));

        assertThat(fixture.disk.tryWrite()).isNull();
    }

    @Test
    @ExpectedToFail(
            value = "a primary knows only its own group's growth, and not which group has filled the volumes",
            withExceptions = AssertionError.class)
    void letsABusyGroupUseTheSpaceThatAnotherHasLeft() {
        for (int day = 0; day < 3; day++) {
            fixture.skipTime(Duration.ofHours(25));
            overwriteDisk((int) Math.ceilDiv(reserveBytes / 4, DISK_BYTES));
        }

        setAvailableBytes(north, reserveBytes * 4 / 10);

        assertThat(fixture.disk.tryWrite()).isNull();
    }

    private Point writeHourlyPoints(int pointCount, int byteCount) {
        return IntStream.range(0, pointCount)
                .mapToObj(_ -> {
                    fixture.skipTime(Duration.ofHours(1));
                    return fixture.writePoint(north, fixture.disk, byteCount);
                })
                .toList()
                .getLast();
    }

    private Point overwriteDisk(int passCount) {
        return IntStream.range(0, passCount)
                .mapToObj(_ -> fixture.writePoint(north, fixture.disk, DISK_BYTES))
                .toList()
                .getLast();
    }

    private static void limitCapacity(Site site, long freeBytes) {
        site.region()
                .listNodes()
                .forEach(node ->
                        node.getVolume().setCapacityBytes(node.getVolume().getAllocatedBytes() + freeBytes));
    }

    private void setAvailableBytes(Site site, long byteCount) {
        site.region().listNodes().forEach(node -> node.getVolume().setMaxFreeBytes(reserveBytes + byteCount));
        pair.scheduler.runFor(Duration.ofSeconds(15));
    }

    private static Condition getCondition(Site site) {
        return site.awaitStatus(GROUP_NAME).recoveryPoints().condition();
    }
}
