package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.storage.StorageOptions;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The NBD server passes {@code WRITE_ZEROES} to the disk's handle without its flag {@code NO_HOLE}. */
final class NoHoleTest {
    private static final int DISK_BYTES = 8 << 20;

    private final PairFixture pair = new PairFixture(1, DISK_BYTES);
    private final ModelDisk disk = new ModelDisk(pair.north, PairFixture.GROUP_NAME, null, new byte[DISK_BYTES]);

    @Test
    @ExpectedToFail(value = "zeroes reserve no space", withExceptions = AssertionError.class)
    void acceptsWritesToZeroedRangeOnFullVolume() {
        assertThat(disk.tryWriteZeroes(0, DISK_BYTES)).isNull();
        pair.awaitMirrored();
        pair.scheduler.runFor(Duration.ofMinutes(2));
        pair.north
                .region()
                .listNodes()
                .forEach(node -> node.getVolume()
                        .setCapacityBytes(node.getVolume().getAllocatedBytes() + StorageOptions.SMALL.reservedBytes()));
        pair.scheduler.runFor(Duration.ofSeconds(1));

        for (int offset = 0; offset < DISK_BYTES; offset += BLOCK_BYTES) {
            assertThat(disk.tryWrite(offset)).isNull();
        }
    }
}
