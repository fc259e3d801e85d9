package dev.custody.cli.client;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.api.model.SparseStreamReader.Chunk;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OverwrittenBlocksTest {
    private static final int BLOCK_COUNT = 64;
    private static final long START_OFFSET = (8L << 30) - BLOCK_COUNT / 2 * BLOCK_BYTES;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void passesOnEachByteOnceWithItsFinalValue(int seed) {
        var random = new Random(seed);
        byte[] expected = new byte[BLOCK_COUNT * BLOCK_BYTES - random.nextInt(BLOCK_BYTES)];
        List<Chunk> chunks = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            int offset = random.nextInt(BLOCK_COUNT + 2) * BLOCK_BYTES;
            int length = random.nextInt(1, 12) * BLOCK_BYTES;
            byte[] data = new byte[random.nextBoolean() ? length : 0];
            random.nextBytes(data);
            chunks.add(new Chunk(START_OFFSET + offset, length, data, false));
            applyChunk(chunks.getLast(), expected);
        }

        var overwritten = new OverwrittenBlocks();
        byte[] actual = new byte[expected.length];
        var writtenBytes = new BitSet();
        for (Chunk chunk : chunks.reversed()) {
            overwritten.filterChunk(chunk, START_OFFSET + expected.length, true, part -> {
                int offset = (int) (part.offset() - START_OFFSET);
                assertThat(writtenBytes
                                .get(offset, offset + (int) part.length())
                                .isEmpty())
                        .isTrue();
                writtenBytes.set(offset, offset + (int) part.length());
                applyChunk(part, actual);
            });
        }

        assertThat(actual).isEqualTo(expected);
        assertThat(writtenBytes.length()).isLessThanOrEqualTo(expected.length);
    }

    private static void applyChunk(Chunk chunk, byte[] disk) {
        int offset = (int) (chunk.offset() - START_OFFSET);
        for (int index = 0; index < chunk.length() && offset + index < disk.length; index++) {
            disk[offset + index] = chunk.isZeroRange() ? 0 : chunk.data()[index];
        }
    }
}
