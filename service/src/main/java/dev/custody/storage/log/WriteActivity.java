package dev.custody.storage.log;

import dev.custody.storage.SpaceLedger;

/**
 * When the stores that share a disk last appended to a log, when they last sent or received bulk data, and their space
 * ledger. Their loops share one monotonic clock. Thread-safe.
 */
public final class WriteActivity {
    private static final long PAUSE_MILLIS = 1_000;

    private final SpaceLedger spaceLedger = new SpaceLedger();
    private volatile long lastAppendMillis = Long.MIN_VALUE;
    private volatile long lastWriteMillis = Long.MIN_VALUE;
    private volatile long lastBulkTransferMillis = Long.MIN_VALUE;
    private volatile long pauseEndMillis = Long.MIN_VALUE;

    public SpaceLedger getSpaceLedger() {
        return spaceLedger;
    }

    /** {@code isWrite} is false for a record that stores no block, such as a command. */
    public void recordAppend(long nowMillis, boolean isWrite) {
        // Writing only once per millisecond keeps the loops from contending for the cache line.
        if (nowMillis > lastAppendMillis) {
            lastAppendMillis = nowMillis;
        }
        if (isWrite && nowMillis > lastWriteMillis) {
            lastWriteMillis = nowMillis;
        }
    }

    public void recordBulkTransfer(long nowMillis) {
        lastBulkTransferMillis = nowMillis;
    }

    public boolean hasBulkTransferAfter(long millis) {
        return lastBulkTransferMillis > millis;
    }

    public void pauseBackgroundWork(long nowMillis) {
        pauseEndMillis = nowMillis + PAUSE_MILLIS;
    }

    public boolean isBackgroundPaused(long nowMillis) {
        return nowMillis < pauseEndMillis;
    }

    public boolean isIdleSince(long millis) {
        return lastAppendMillis <= millis && !hasBulkTransferAfter(millis);
    }

    /** Ignores commands, because a group that is beyond its RPO logs one each minute although nobody writes. */
    public boolean hasNoWriteSince(long millis) {
        return lastWriteMillis <= millis && !hasBulkTransferAfter(millis);
    }
}
