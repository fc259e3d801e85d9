package dev.custody.storage;

import dev.custody.model.Blocks;

/**
 * How far a shard's checkpoints, or its freeing of log and space, have fallen behind.
 *
 * @param level from 0 to 1, at which new block data must wait
 * @param isSeekBound whether folds determine the level, for which an extent costs more than its bytes
 */
public record Backlog(double level, boolean isSeekBound) {
    public static final Backlog NONE = new Backlog(0, false);

    /** A scattered write takes a disk about as long as this many adjacent blocks. */
    public static final int SEEK_BLOCK_COUNT = 16;

    /** Returns the work that a write adds to this backlog, in bytes of sequential writing. */
    public long estimateCostBytes(long byteCount, long extentCount) {
        return isSeekBound ? estimateFoldCostBytes(byteCount, extentCount) : byteCount;
    }

    public static long estimateFoldCostBytes(long byteCount, long extentCount) {
        return Math.max(byteCount, extentCount * SEEK_BLOCK_COUNT * Blocks.BLOCK_BYTES);
    }
}
