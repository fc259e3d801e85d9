package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;

import dev.custody.model.Backup;
import dev.custody.model.Blocks;
import dev.custody.model.PointSchedule;
import java.time.Duration;
import java.util.List;

/** A protected group with a schedule of recovery points, and a client in north. */
final class PointFixture {
    static final int DISK_BYTES = 256 << 10;
    static final Duration INTERVAL = Duration.ofSeconds(10);

    /** {@code content} is that of the group's last disk. */
    record Point(String id, long timeMillis, byte[] content) {}

    final PairFixture pair;
    final Site north;
    final Site south;
    final List<Site> sites;
    final ModelDisk disk;
    private long skippedMillis;

    PointFixture(Duration retention) {
        this(retention, DISK_BYTES);
    }

    PointFixture(Duration retention, int diskBytes) {
        pair = new PairFixture(1, diskBytes);
        north = pair.north;
        south = pair.south;
        sites = List.of(north, south);
        disk = new ModelDisk(north, GROUP_NAME, null, new byte[diskBytes]);
        applySchedules(new PointSchedule(INTERVAL.toMillis(), retention.toMillis()));
        pair.scheduler.runFor(INTERVAL);
    }

    void applySchedules(PointSchedule... schedules) {
        BackupFixture.applySpec(north, north.awaitDetail(GROUP_NAME).spec().withRecoveryPoints(List.of(schedules)));
        pair.awaitMirrored();
    }

    Point writePoint() {
        return writePoint(north, disk, Blocks.BLOCK_BYTES);
    }

    /** Overwrites {@code byteCount} bytes, and returns the first point after that. */
    Point writePoint(Site site, ModelDisk writer, int byteCount) {
        writer.writeDenseRange(0, byteCount);
        pair.scheduler.runFor(INTERVAL.multipliedBy(2));
        Backup point = listPoints(site).getLast();
        return new Point(point.id(), point.sealTimeMillis(), writer.copyContent());
    }

    /** In the order of their arrival. */
    List<Backup> listPoints(Site site) {
        return site.awaitReply(GROUP_NAME, PointOracle.LIST_REQUEST).backups().stream()
                .filter(backup -> backup.cause() == Backup.Cause.SCHEDULE)
                .toList();
    }

    List<String> listIds(Site site) {
        return listPoints(site).stream().map(Backup::id).toList();
    }

    void checkContent(Site site, Point point) {
        new ModelDisk(site, GROUP_NAME, point.id(), point.content()).checkAll();
    }

    long getSkippedMillis() {
        return skippedMillis;
    }

    void skipTime(Duration duration) {
        skippedMillis += duration.toMillis();
        pair.changeClocks(loop -> loop.skipTime(duration));
    }
}
