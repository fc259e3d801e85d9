package dev.custody.mirror.link;

/**
 * The lowest recent latency of a large chunk in the region. A slow link raises it, because every connection gets only its
 * share of the rate, and a slow node does not. Small chunks pass a fair queue quickly, and would not show the difference.
 */
final class ChunkLatency {
    static final int MIN_SAMPLE_BYTES = LinkCapacity.MIN_CHUNK_BYTES / 2;

    /** Longer than the interval of snapshots, between which only a slow node may be receiving. */
    private static final long PERIOD_MILLIS = 6_000;

    private long periodStartMillis;
    private long currentMinMillis = Long.MAX_VALUE;
    private long previousMinMillis = Long.MAX_VALUE;

    void recordLatency(long nowMillis, long latencyMillis) {
        if (nowMillis - periodStartMillis >= PERIOD_MILLIS || currentMinMillis == Long.MAX_VALUE) {
            periodStartMillis = nowMillis;
            previousMinMillis = currentMinMillis;
            currentMinMillis = latencyMillis;
        }
        currentMinMillis = Math.min(currentMinMillis, latencyMillis);
    }

    /** Returns {@link Long#MAX_VALUE} before the first sample. */
    long getMinMillis() {
        return Math.min(currentMinMillis, previousMinMillis);
    }
}
