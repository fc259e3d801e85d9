package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class HungDiskTest {
    private static final int DISK_BYTES = 1 << 20;

    private final PairFixture pair = new PairFixture(1, DISK_BYTES);

    @Test
    void readsFromAnotherReplicaAlthoughNothingIsWritten() {
        var disk = new ModelDisk(pair.north, GROUP_NAME, null, new byte[DISK_BYTES]);
        disk.writeDenseRange(0, DISK_BYTES);
        pair.awaitMirrored();
        pair.scheduler.runFor(Duration.ofMinutes(1));
        SimulatedNode primary = pair.findPrimary(pair.north);

        primary.getProcess().loop().holdBackgroundCallbacks(primary.getVolume()::getReadByteCount, _ -> {});

        disk.checkAll();
        assertThat(pair.findPrimary(pair.north)).isNotEqualTo(primary);
    }
}
