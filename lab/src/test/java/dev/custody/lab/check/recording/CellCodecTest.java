package dev.custody.lab.check.recording;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.lab.check.history.CellRun;
import dev.custody.model.BlockBatch;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class CellCodecTest {
    private static final CellRun CELLS = new CellRun(10, 13, 7);
    private final CellCodec codec = new CellCodec("orders");

    @Test
    void decodesWriteAndZeroes() {
        byte[] data = Arrays.copyOf(codec.encodeCells(CELLS), 5 * CellCodec.CELL_BYTES);

        assertThat(codec.decodeCells(10, data)).containsExactly(CELLS, new CellRun(13, 15, CellRun.ZERO));
    }

    @Test
    void givesAllVersionsOfBlockOnFirstDiskTheSameChecksum() {
        int cellCount = CellCodec.BLOCK_BYTES / CellCodec.CELL_BYTES;
        byte[] first = codec.encodeCells(new CellRun(0, cellCount, 7));
        byte[] second = codec.encodeCells(new CellRun(0, cellCount, 8));

        assertThat(second).isNotEqualTo(first);
        assertThat(BlockBatch.computeChecksum(second, 0)).isEqualTo(BlockBatch.computeChecksum(first, 0));
    }

    @Test
    void detectsEveryFlippedBit() {
        for (int bitIndex = 0; bitIndex < CellCodec.getByteCount(CELLS) * Byte.SIZE; bitIndex++) {
            byte[] data = codec.encodeCells(CELLS);
            data[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));

            assertThat(codec.decodeCells(10, data)).extracting(CellRun::value).contains(CellRun.CORRUPT);
        }
    }

    @Test
    void detectsDataOfAnotherAddressOrGroup() {
        byte[] data = codec.encodeCells(CELLS);

        assertThat(codec.decodeCells(11, data)).containsExactly(new CellRun(11, 14, CellRun.CORRUPT));
        assertThat(new CellCodec("billing").decodeCells(10, data))
                .containsExactly(new CellRun(10, 13, CellRun.CORRUPT));
    }
}
