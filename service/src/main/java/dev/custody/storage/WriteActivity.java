package dev.custody.storage;

/** When the stores that share a disk last appended to a log. Their loops share one monotonic clock. Thread-safe. */
public final class WriteActivity {
    private volatile long lastAppendMillis = Long.MIN_VALUE;
    private volatile long lastBulkAppendMillis = Long.MIN_VALUE;

    void recordAppend(long nowMillis) {
        // Writing only once per millisecond keeps the loops from contending for the cache line.
        if (nowMillis > lastAppendMillis) {
            lastAppendMillis = nowMillis;
        }
    }

    void recordBulkAppend(long nowMillis) {
        lastBulkAppendMillis = nowMillis;
    }

    boolean hasBulkAppendAfter(long millis) {
        return lastBulkAppendMillis > millis;
    }

    boolean isIdleSince(long millis) {
        return lastAppendMillis <= millis;
    }
}
