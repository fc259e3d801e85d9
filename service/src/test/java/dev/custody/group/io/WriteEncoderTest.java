package dev.custody.group.io;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.BlockBatch;
import dev.custody.model.Blocks;
import dev.custody.model.Extent;
import dev.custody.simulation.BufferLedger;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class WriteEncoderTest {
    private static final int DISK_NUMBER = 3;
    private static final int DISK_BYTES = 8 * BLOCK_BYTES;

    @Test
    void reproducesWritesAtAnyAlignment() {
        Random random = new Random(1);
        byte[] expectedDisk = new byte[DISK_BYTES];
        byte[] actualDisk = new byte[DISK_BYTES];
        for (int writeIndex = 0; writeIndex < 5_000; writeIndex++) {
            int alignment = List.of(1, 512, BLOCK_BYTES).get(random.nextInt(3));
            int offset = random.nextInt(DISK_BYTES / alignment) * alignment;
            int length = random.nextInt((DISK_BYTES - offset) / alignment + 1) * alignment;
            byte[] data = new byte[length];
            boolean isZeroing = random.nextInt(3) == 0;
            if (!isZeroing) {
                random.nextBytes(data);
                Arrays.fill(data, 0, random.nextInt(length + 1), (byte) 0);
            }
            System.arraycopy(data, 0, expectedDisk, offset, length);

            var encoder = new WriteEncoder(DISK_NUMBER);
            encoder.addWrite(
                    offset,
                    length,
                    isZeroing ? null : data,
                    blockOffset -> Arrays.copyOfRange(actualDisk, (int) blockOffset, (int) blockOffset + BLOCK_BYTES));
            BlockBatch batch = encoder.buildBatch(new BufferLedger()::allocateBuffer);
            batch.copyTo(Blocks.toAddress(DISK_NUMBER, 0), 0, actualDisk);

            assertThat(batch.hasValidChecksums()).isTrue();
            assertThat(Arrays.mismatch(actualDisk, expectedDisk))
                    .as("writeIndex=%d", writeIndex)
                    .isEqualTo(-1);
        }
    }

    @Test
    void zeroesTerabytesWithOneExtent() {
        var encoder = new WriteEncoder(0);
        encoder.addWrite(512, 4L << 40, null, _ -> new byte[BLOCK_BYTES]);
        BlockBatch batch = encoder.buildBatch(new BufferLedger()::allocateBuffer);

        assertThat(batch.listExtents()).containsExactly(new Extent(0, (1L << 30) + 1, true));
    }
}
