package dev.custody.simulator;

import static dev.custody.simulator.BackupFixture.completeJob;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.simulator.PointFixture.Point;
import java.time.Duration;
import org.junit.jupiter.api.Test;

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
    void firstPointExcludesLaterWrites() {
        for (int index = 0; index < 30; index++) {
            fixture.writePoint(fixture.north, fixture.disk, PointFixture.DISK_BYTES);

            for (Site site : fixture.sites) {
                assertThat(fixture.listPoints(site).getFirst().divergedBytes()).isZero();
            }
        }
    }
}
