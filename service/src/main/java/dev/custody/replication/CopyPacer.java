package dev.custody.replication;

import java.util.function.LongBinaryOperator;
import java.util.function.LongSupplier;

/**
 * Limits a group's commits to half of the rate of a copy and of the log after it, for a joiner whose previous copy outlasted the retained log. Each
 * copy then has at most half the blocks of the one before, so the rebuild ends under any load.
 */
final class CopyPacer {
    /** A copy that stops must not stop the group. */
    private static final int STALL_TICKS = 12;

    private final LongBinaryOperator estimateBytes;
    private final LongSupplier lastIndex;
    private long lastProgressTick;
    private long copiedBytes;

    /** The last entry that {@link #allowedBytes} counts. */
    private long allowedIndex;

    private long allowedBytes;

    /** {@code estimateBytes} returns the size of the entries after its first index, up to its second. */
    CopyPacer(LongBinaryOperator estimateBytes, LongSupplier lastIndex, long tick, long commitIndex) {
        this.estimateBytes = estimateBytes;
        this.lastIndex = lastIndex;
        lastProgressTick = tick;
        allowedIndex = commitIndex;
    }

    void recordProgress(long tick, long byteCount, long commitIndex) {
        if (byteCount > 0) {
            lastProgressTick = tick;
            copiedBytes += byteCount;
            allowedIndex = Math.max(allowedIndex, commitIndex);
        }
    }

    long computeMaxCommitIndex(long tick) {
        if (tick - lastProgressTick >= STALL_TICKS) {
            return Long.MAX_VALUE;
        }
        while (allowedIndex < lastIndex.getAsLong() && 2 * allowedBytes < copiedBytes) {
            allowedBytes += estimateBytes.applyAsLong(allowedIndex, allowedIndex + 1);
            allowedIndex++;
        }
        return allowedIndex;
    }
}
