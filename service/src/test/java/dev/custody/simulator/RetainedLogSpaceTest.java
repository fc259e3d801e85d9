package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import dev.custody.model.PointSchedule;
import dev.custody.model.Protection;
import dev.custody.simulation.NetworkFabric;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The log that is retained for another replica, up to 4 MiB here, gives way to everything else on a small volume. */
final class RetainedLogSpaceTest {
    private static final int MIB = 1 << 20;
    private static final int WRITE_BYTES = 32 << 10;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void costsNoPointWriteOrMirroring(boolean isStandbyNodeDown) {
        var fixture = new PointFixture(Duration.ofHours(2));
        PairFixture pair = fixture.pair;
        Site site = isStandbyNodeDown ? fixture.south : fixture.north;
        for (int pointIndex = 0; pointIndex < 4; pointIndex++) {
            fixture.writePoint(fixture.north, fixture.disk, WRITE_BYTES);
        }
        List<String> pointIds = fixture.listIds(site);
        fixture.applySchedules(new PointSchedule(
                Duration.ofHours(1).toMillis(), Duration.ofHours(2).toMillis()));
        pair.listFollowers(site).getLast().crash();
        limitFreeSpace(site, 3 * MIB);

        for (int writeIndex = 0; writeIndex < 6 * MIB / WRITE_BYTES; writeIndex++) {
            fixture.disk.writeDenseRange(0, WRITE_BYTES);
            pair.scheduler.runFor(Duration.ofSeconds(isStandbyNodeDown ? 6 : 1));
            assertThat(fixture.north.awaitStatus(GROUP_NAME).protection()).isEqualTo(Protection.PROTECTED);
        }

        assertThat(fixture.listIds(site)).containsAll(pointIds);
    }

    @Test
    void doesNotRefuseOrStallAResync() {
        var pair = new PairFixture(1, 3 * MIB);
        pair.listFollowers(pair.north).getLast().crash();
        var disk = new ModelDisk(pair.north, GROUP_NAME, null, new byte[3 * MIB]);
        for (int writeIndex = 0; writeIndex < 4 * MIB / WRITE_BYTES; writeIndex++) {
            disk.writeDenseRange(0, WRITE_BYTES);
        }
        disk.close();
        pair.awaitMirrored();
        pair.cutLink();
        pair.south.forceTakeover(GROUP_NAME);
        new ModelDisk(pair.south, GROUP_NAME, null, disk.copyContent()).writeDenseRange(0, 3 * MIB);
        limitFreeSpace(pair.north, 7 * MIB / 2);
        pair.link.healPartitions();

        assertThat(pair.north
                        .runJob(GROUP_NAME, JobAction.RESYNC, false, JobTarget.NONE)
                        .outcome())
                .isEqualTo(Outcome.DONE);

        pair.awaitMirrored(pair.south, GROUP_NAME);
    }

    @Test
    void doesNotRefuseAResyncAfterCatchUpsThroughBulkFiles() {
        int diskBytes = 5 * MIB;
        var pair = new PairFixture(1, diskBytes);
        pair.listFollowers(pair.south).getLast().crash();
        var disk = new ModelDisk(pair.north, GROUP_NAME, null, new byte[diskBytes]);
        for (int round = 0; round < 2; round++) {
            pair.cutLink();
            pair.scheduler.runFor(Duration.ofSeconds(70));
            disk.writeDenseRange(0, diskBytes);
            pair.scheduler.runFor(Duration.ofSeconds(70));
            pair.link.healPartitions();
            pair.awaitMirrored();
        }
        pair.cutLink();
        pair.south.forceTakeover(GROUP_NAME);
        pair.runJob(pair.north, JobAction.TAKEOVER);
        disk.writeDenseRange(0, diskBytes);
        pair.scheduler.runFor(Duration.ofMinutes(2));
        limitFreeSpace(pair.south, 5 * MIB);
        pair.scheduler.runFor(Duration.ofSeconds(10));
        pair.link.healPartitions();

        var result = pair.south.runJob(GROUP_NAME, JobAction.RESYNC, false, JobTarget.NONE);

        assertThat(result.outcome()).as("%s", result).isEqualTo(Outcome.DONE);
        pair.awaitMirrored();
    }

    /** The writer is ten times as fast as the path to the empty replica, and changes a quarter of the disk. */
    @Test
    void rebuildEndsAlthoughItsLogDoesNotFit() {
        int diskBytes = 2 * MIB;
        var pair = new PairFixture(1, diskBytes);
        var disk = new ModelDisk(pair.north, GROUP_NAME, null, new byte[diskBytes]);
        disk.writeDenseRange(0, diskBytes);
        pair.awaitMirrored();
        pair.scheduler.runFor(Duration.ofMinutes(1));
        limitFreeSpace(pair.north, 4 * MIB);
        SimulatedNode target = pair.listFollowers(pair.north).getLast();
        target.crash();
        target.wipeDisk();
        pair.scheduler.runFor(Duration.ofSeconds(5));
        target.start();
        pair.north
                .region()
                .getNetwork()
                .setInboundQueue(target.getName(), new NetworkFabric.InboundQueue(80_000, false));

        long deadlineMillis =
                pair.scheduler.getTimeMillis() + Duration.ofMinutes(2).toMillis();
        for (int offset = 0; !pair.north.region().isFullyReplicated(); offset += WRITE_BYTES) {
            assertThat(pair.scheduler.getTimeMillis())
                    .as("the time of the rebuild")
                    .isLessThan(deadlineMillis);
            disk.writeDenseRange(offset % (diskBytes / 4), WRITE_BYTES);
            pair.scheduler.runFor(Duration.ofMillis(40));
        }

        disk.checkAll();
    }

    @Test
    void failingCopyDoesNotHoldWrites() {
        var pair = new PairFixture(1, 2 * MIB);
        SimulatedNode target = pair.listFollowers(pair.north).getLast();
        target.crash();
        var disk = new ModelDisk(pair.north, GROUP_NAME, null, new byte[2 * MIB]);
        for (int round = 0; round < 6; round++) {
            disk.writeDenseRange(0, MIB);
        }
        pair.awaitMirrored();
        pair.scheduler.runFor(Duration.ofMinutes(1));
        for (SimulatedNode node : pair.north.region().listNodes()) {
            if (!node.equals(target)) {
                List<String> fileNames = List.copyOf(node.getVolume().listFiles());
                node.getVolume().setReadErrors(name -> fileNames.contains(name) && !name.endsWith(".log"));
            }
        }
        target.start();

        for (int writeIndex = 0; writeIndex < 100; writeIndex++) {
            long startMillis = pair.scheduler.getTimeMillis();
            disk.writeDenseRange(MIB, 4096);
            assertThat(pair.scheduler.getTimeMillis() - startMillis)
                    .as("simulated milliseconds of write %d", writeIndex)
                    .isLessThan(2000);
            pair.scheduler.runFor(Duration.ofMillis(300));
        }
        assertThat(pair.north.region().isFullyReplicated()).isFalse();
    }

    private static void limitFreeSpace(Site site, long freeBytes) {
        site.region()
                .listNodes()
                .forEach(node ->
                        node.getVolume().setCapacityBytes(node.getVolume().getAllocatedBytes() + freeBytes));
    }
}
