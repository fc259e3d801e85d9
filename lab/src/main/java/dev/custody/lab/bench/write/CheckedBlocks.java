package dev.custody.lab.bench.write;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Incompressible blocks that can be verified without a model: a label, then the part of a random pool that it names. */
final class CheckedBlocks {
    private static final int LABEL_BYTES = Long.BYTES + 2 * Integer.BYTES;
    private static final int FILLER_BYTES = BLOCK_BYTES - LABEL_BYTES;

    /** Large enough that a delta's chunk rarely repeats a part. */
    private static final byte[] POOL = new byte[64 << 20];

    static {
        new SplittableRandom(1).nextBytes(POOL);
    }

    private CheckedBlocks() {}

    static byte[] generateBlocks(String exportName, long offset, int byteCount, RandomGenerator random) {
        ByteBuffer content = ByteBuffer.allocate(byteCount);
        while (content.hasRemaining()) {
            int poolIndex = random.nextInt(POOL.length - FILLER_BYTES);
            content.putLong(offset + content.position())
                    .putInt(exportName.hashCode())
                    .putInt(poolIndex)
                    .put(POOL, poolIndex, FILLER_BYTES);
        }
        return content.array();
    }

    static boolean isIntact(String exportName, long offset, byte[] data) {
        ByteBuffer content = ByteBuffer.wrap(data);
        for (int start = 0; start < data.length; start += BLOCK_BYTES) {
            if (content.position(start).getLong() != offset + start || content.getInt() != exportName.hashCode()) {
                return false;
            }
            int poolIndex = Math.clamp(content.getInt(), 0, POOL.length - FILLER_BYTES);
            if (!Arrays.equals(
                    data, start + LABEL_BYTES, start + BLOCK_BYTES, POOL, poolIndex, poolIndex + FILLER_BYTES)) {
                return false;
            }
        }
        return true;
    }
}
