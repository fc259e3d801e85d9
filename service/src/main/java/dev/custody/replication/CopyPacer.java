package dev.custody.replication;

import java.util.function.LongBinaryOperator;
import java.util.function.LongSupplier;

/**
 * Limits a group's commits to half of the rate of a copy and of the log after it, for a joiner whose previous copy outlasted the retained log. Each
 * copy then has at most half the blocks of the one before, so the rebuild ends under any load.
 */
final class CopyPacer {
    /**
     * A copy that stops must not stop the group. One that shares a slow path pauses for seconds too, in which a fast writer would undo
     * all rounds. So from this many ticks without progress, the group gets an allowance that doubles every {@link #DOUBLING_TICKS}.
     */
    private static final int STALL_TICKS = 12;

    private static final int DOUBLING_TICKS = 4;
    private static final long FIRST_ALLOWANCE_BYTES = 16 << 10;

    /** After this many ticks without progress, there is no limit. */
    private static final int MAX_STALL_TICKS = 60;

    private final LongBinaryOperator estimateBytes;
    private final LongSupplier lastIndex;
    private long lastProgressTick;
    private long copiedBytes;

    /** The last entry that may commit. */
    private long allowedIndex;

    private long allowedBytes;

    /** What the present stall has allowed beyond {@link #allowedBytes}. Later progress does not have to repay it. */
    private long stallAllowanceBytes;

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
            stallAllowanceBytes = 0;
            allowedIndex = Math.max(allowedIndex, commitIndex);
        }
    }

    long computeMaxCommitIndex(long tick) {
        long stallTicks = tick - lastProgressTick;
        if (stallTicks >= MAX_STALL_TICKS) {
            return Long.MAX_VALUE;
        }
        while (allowedIndex < lastIndex.getAsLong() && 2 * allowedBytes < copiedBytes) {
            allowedBytes += allowNextEntry();
        }
        long maxAllowanceBytes =
                stallTicks < STALL_TICKS ? 0 : FIRST_ALLOWANCE_BYTES << ((stallTicks - STALL_TICKS) / DOUBLING_TICKS);
        while (allowedIndex < lastIndex.getAsLong() && stallAllowanceBytes < maxAllowanceBytes) {
            stallAllowanceBytes += allowNextEntry();
        }
        return allowedIndex;
    }

    /** Returns the entry's size. */
    private long allowNextEntry() {
        allowedIndex++;
        return estimateBytes.applyAsLong(allowedIndex - 1, allowedIndex);
    }
}
