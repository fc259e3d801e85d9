package dev.custody.mirror;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** Compares and copies blocks in 64 segments. Bit N of a <i>mask</i> selects segment N. An instance is for one thread. */
public final class SegmentMasks {
    public static final long ALL_SEGMENTS = -1;
    private static final int SEGMENT_BYTES = BLOCK_BYTES / Long.SIZE;

    // Arrays.mismatch is vectorized without the optimizing compiler, whatever the kind of the buffers.
    private final byte[] firstBlock = new byte[BLOCK_BYTES];
    private final byte[] secondBlock = new byte[BLOCK_BYTES];

    private interface RunConsumer {
        void acceptRun(int offset, int length);
    }

    /** Returns the mask of the segments in which two blocks differ. */
    public long compareBlocks(ByteBuffer first, int firstIndex, ByteBuffer second, int secondIndex) {
        first.get(firstIndex * BLOCK_BYTES, firstBlock);
        second.get(secondIndex * BLOCK_BYTES, secondBlock);
        long mask = 0;
        int offset = 0;
        while (true) {
            int equalBytes = Arrays.mismatch(firstBlock, offset, BLOCK_BYTES, secondBlock, offset, BLOCK_BYTES);
            if (equalBytes < 0) {
                return mask;
            }
            int segmentIndex = (offset + equalBytes) / SEGMENT_BYTES;
            mask |= 1L << segmentIndex;
            offset = (segmentIndex + 1) * SEGMENT_BYTES;
        }
    }

    static int countBytes(long mask) {
        return Long.bitCount(mask) * SEGMENT_BYTES;
    }

    /** Appends the selected segments of a block to {@code packed}. */
    static void gatherSegments(ByteBuffer blocks, int blockIndex, long mask, ByteBuffer packed) {
        forEachRun(mask, (offset, length) -> {
            packed.put(packed.position(), blocks, blockIndex * BLOCK_BYTES + offset, length);
            packed.position(packed.position() + length);
        });
    }

    /** The inverse of {@link #gatherSegments}. */
    static void scatterSegments(ByteBuffer blocks, int blockIndex, long mask, ByteBuffer packed) {
        forEachRun(mask, (offset, length) -> {
            blocks.put(blockIndex * BLOCK_BYTES + offset, packed, packed.position(), length);
            packed.position(packed.position() + length);
        });
    }

    private static void forEachRun(long mask, RunConsumer consumer) {
        long remaining = mask;
        while (remaining != 0) {
            // The carry clears the lowest run of set bits, and sets the bit after it.
            long carried = remaining + Long.lowestOneBit(remaining);
            int startIndex = Long.numberOfTrailingZeros(remaining);
            consumer.acceptRun(
                    startIndex * SEGMENT_BYTES, (Long.numberOfTrailingZeros(carried) - startIndex) * SEGMENT_BYTES);
            remaining &= carried;
        }
    }
}
