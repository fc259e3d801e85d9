package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.JobAction;
import dev.custody.storage.file.FileKind;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The link is cut during a group's first delta with data, after the standby has staged enough of it to fold it. */
final class LargeSeedingTest {
    private static final int DISK_BYTES = 16 << 20;
    private static final int WRITE_BYTES = 128 << 10;

    private final PairFixture pair = new PairFixture(1, DISK_BYTES);
    private final ModelDisk disk = new ModelDisk(pair.north, PairFixture.GROUP_NAME, null, new byte[DISK_BYTES]);

    @BeforeEach
    void foldHalfOfSeeding() {
        pair.runJob(pair.north, JobAction.PAUSE_MIRROR);
        for (int offset = 0; offset < DISK_BYTES; offset += WRITE_BYTES) {
            disk.writeDenseRange(offset, WRITE_BYTES);
        }
        pair.north.operator().submitJob(JobAction.RESUME_MIRROR, false, pair.north.awaitStatus(PairFixture.GROUP_NAME));
        SimulatedNode standby = pair.findPrimary(pair.south);
        var store = standby.getProcess().store();
        pair.scheduler.runUntil(
                "half of the seeding is staged",
                () -> store.openGroup(store.listGroups().getFirst()).estimateCopyBytes() > DISK_BYTES / 2,
                Site.RECOVERY_TIMEOUT);
        pair.cutLink();
        pair.scheduler.runFor(Duration.ofMinutes(1));
        assertThat(standby.getVolume().listFiles()).anyMatch(FileKind.BASE_DATA::matchesName);
    }

    @Test
    void takeoverShowsNothingOfIt() {
        pair.runJob(pair.south, JobAction.TAKEOVER);

        new ModelDisk(pair.south, PairFixture.GROUP_NAME, null, new byte[DISK_BYTES]).checkAll();
    }

    @Test
    void completesAfterRestart() {
        pair.restartRegion(pair.south, _ -> {});
        pair.link.healPartitions();
        pair.awaitMirrored();
        pair.cutLink();
        pair.runJob(pair.south, JobAction.TAKEOVER);

        new ModelDisk(pair.south, PairFixture.GROUP_NAME, null, disk.copyContent()).checkAll();
    }
}
