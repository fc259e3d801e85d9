package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.DiskError;
import dev.custody.storage.StorageOptions;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** During a cut, the active region's volumes have only their reserve free. */
final class UnalignedTrimTest {
    private static final int DISK_BYTES = 8 << 20;
    private static final int SECTOR_BYTES = 512;
    private static final long RESERVED_BYTES = StorageOptions.SMALL.reservedBytes();

    private final PairFixture pair = new PairFixture(1, DISK_BYTES);
    private final ModelDisk disk = new ModelDisk(pair.north, PairFixture.GROUP_NAME, null, new byte[DISK_BYTES]);

    @BeforeEach
    void fillVolumes() {
        disk.writeDenseRange(0, DISK_BYTES);
        pair.awaitMirrored();
        pair.scheduler.runFor(Duration.ofMinutes(2));
        pair.cutLink();
        pair.north
                .region()
                .listNodes()
                .forEach(node ->
                        node.getVolume().setCapacityBytes(node.getVolume().getAllocatedBytes() + RESERVED_BYTES));
        pair.scheduler.runFor(Duration.ofSeconds(1));
    }

    @Test
    void refusesTrimThatStoresMoreBlocksThanItZeroes() {
        assertThat(disk.tryWriteZeroes(SECTOR_BYTES, 2 * BLOCK_BYTES)).isEqualTo(DiskError.NO_SPACE);
        assertThat(disk.tryWriteZeroes(BLOCK_BYTES, BLOCK_BYTES)).isNull();

        disk.checkRange(0, 4 * BLOCK_BYTES);
    }

    @Test
    @ExpectedToFail(
            value = "a partly zeroed block is stored whole, which needs space",
            withExceptions = AssertionError.class)
    void acceptsShortTrimsOfWholeDisk() {
        for (int offset = 0; offset < DISK_BYTES; offset += 4 * BLOCK_BYTES) {
            assertThat(disk.tryWriteZeroes(offset + SECTOR_BYTES, 2 * BLOCK_BYTES))
                    .isNull();
        }
    }

    @Test
    void acceptsLongerTrimsWhileTheyLeaveMostOfTheReserveFree() {
        int acceptedCount = 0;
        for (int offset = 0; offset < DISK_BYTES; offset += 8 * BLOCK_BYTES) {
            acceptedCount += disk.tryWriteZeroes(offset + SECTOR_BYTES, 4 * BLOCK_BYTES) == null ? 1 : 0;
        }

        assertThat(acceptedCount).isPositive();
        assertThat(pair.north.region().listNodes())
                .allSatisfy(node -> assertThat(node.getVolume().getFreeBytes()).isGreaterThan(RESERVED_BYTES / 2));
        disk.checkRange(0, 256 * BLOCK_BYTES);
    }
}
