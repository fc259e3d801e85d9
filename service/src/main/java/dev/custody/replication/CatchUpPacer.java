package dev.custody.replication;

import java.util.function.LongBinaryOperator;
import java.util.function.LongSupplier;

/**
 * Limits a group's commits to half of a joiner's rate, once the joiner has advanced for 10 s without gaining on the log. Both
 * rates are in bytes, because the entries that the joiner lacks can be far larger than the present ones.
 */
final class CatchUpPacer {
    private static final int OBSERVATION_TICKS = 40;

    /** A joiner that stops must not stop the group. */
    private static final int STALL_TICKS = 12;

    private final LongBinaryOperator estimateBytes;
    private final LongSupplier lastIndex;

    private long startTick;
    private long lastMatchIndex;
    private long lastProgressTick;
    private long receivedBytes;

    /** The last entry that {@link #allowedBytes} counts. */
    private long allowedIndex;

    private long allowedBytes;
    private boolean isPacing;

    /** {@code estimateBytes} returns the size of the entries after its first index, up to its second. */
    CatchUpPacer(LongBinaryOperator estimateBytes, LongSupplier lastIndex) {
        this.estimateBytes = estimateBytes;
        this.lastIndex = lastIndex;
    }

    /** {@code matchIndex} is 0 while the joiner receives no entries. */
    void recordProgress(long tick, long matchIndex, long commitIndex) {
        long previousMatchIndex = lastMatchIndex;
        if (matchIndex != lastMatchIndex) {
            lastMatchIndex = matchIndex;
            lastProgressTick = tick;
        }
        if (previousMatchIndex == 0 || matchIndex < previousMatchIndex || tick - lastProgressTick >= STALL_TICKS) {
            isPacing = false;
            startObservation(tick, commitIndex);
            return;
        }
        receivedBytes += estimateBytes.applyAsLong(previousMatchIndex, matchIndex);
        allowEntries(Math.max(allowedIndex, commitIndex));
        if (!isPacing && tick - startTick >= OBSERVATION_TICKS) {
            isPacing = allowedBytes >= receivedBytes;
            startObservation(tick, commitIndex);
        }
    }

    long computeMaxCommitIndex() {
        if (!isPacing) {
            return Long.MAX_VALUE;
        }
        while (allowedIndex < lastIndex.getAsLong() && 2 * allowedBytes < receivedBytes) {
            allowEntries(allowedIndex + 1);
        }
        return allowedIndex;
    }

    private void allowEntries(long index) {
        allowedBytes += estimateBytes.applyAsLong(allowedIndex, index);
        allowedIndex = index;
    }

    private void startObservation(long tick, long commitIndex) {
        startTick = tick;
        receivedBytes = 0;
        allowedIndex = commitIndex;
        allowedBytes = 0;
    }
}
