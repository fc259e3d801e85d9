package dev.custody.simulator;

import static dev.custody.simulator.BackupFixture.completeJob;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.Backup;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.simulator.PointFixture.Point;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The change that a recovery point's label gives. */
class PointChangeTest {
    private static final int WRITE_BYTES = 64 << 10;

    private final PointFixture fixture = new PointFixture(Duration.ofHours(10));

    @Test
    void pointAfterRestoreCountsWhatTheRestoreReplaced() {
        Point first = fixture.writePoint(fixture.north, fixture.disk, WRITE_BYTES);
        Point second = fixture.writePoint(fixture.north, fixture.disk, WRITE_BYTES);
        fixture.disk.close();

        completeJob(fixture.north, JobAction.RESTORE_IN_PLACE, JobTarget.selectBackup(first.id()));
        fixture.pair.scheduler.runFor(PointFixture.INTERVAL.multipliedBy(3));

        for (Site site : fixture.sites) {
            assertThat(fixture.listPoints(site).getLast()).satisfies(point -> {
                assertThat(point.sealTimeMillis()).isGreaterThan(second.timeMillis());
                assertThat(point.divergedBytes()).isEqualTo(WRITE_BYTES);
            });
        }
    }

    @Test
    @ExpectedToFail(value = "each region bounds the change from its own layers", withExceptions = AssertionError.class)
    void pointsOfASplitHaveTheSameChangeInBothRegions() {
        fixture.writePoint(fixture.north, fixture.disk, WRITE_BYTES);
        fixture.pair.cutLink();
        fixture.pair.runJob(fixture.south, JobAction.TAKEOVER);
        var survivor = new ModelDisk(fixture.south, PairFixture.GROUP_NAME, null, fixture.disk.copyContent());
        for (int index = 1; index <= 3; index++) {
            fixture.writePoint(fixture.north, fixture.disk, WRITE_BYTES * index);
            fixture.writePoint(fixture.south, survivor, WRITE_BYTES / 2 * index);
        }
        fixture.disk.close();
        fixture.pair.link.healPartitions();
        fixture.pair.scheduler.runFor(Duration.ofSeconds(30));
        completeJob(fixture.north, JobAction.RESYNC, JobTarget.NONE);
        fixture.pair.scheduler.runFor(Duration.ofSeconds(60));

        assertThat(listChanges(fixture.north)).isEqualTo(listChanges(fixture.south));
    }

    private Map<String, Long> listChanges(Site site) {
        return fixture.listPoints(site).stream().collect(Collectors.toMap(Backup::id, Backup::divergedBytes));
    }

    @Test
    void firstPointExcludesLaterWrites() {
        for (int index = 0; index < 30; index++) {
            fixture.writePoint(fixture.north, fixture.disk, PointFixture.DISK_BYTES);

            for (Site site : fixture.sites) {
                assertThat(fixture.listPoints(site).getFirst().divergedBytes()).isZero();
            }
        }
    }
}
