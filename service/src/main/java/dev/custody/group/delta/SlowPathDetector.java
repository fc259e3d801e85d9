package dev.custody.group.delta;

/** Tells whether one shard's path to one node needs far longer for a chunk than the link does on its fastest path. */
final class SlowPathDetector {
    private static final int REFERENCE_CHUNK_BYTES = 64 << 10;
    private static final long MIN_SLOW_CHUNK_MILLIS = 250;

    /** Above the three round trips that a new connection needs for one chunk. */
    static final int MIN_SLOWDOWN_FACTOR = 4;

    private static final double SMOOTHING = 0.25;

    private long lastReceiptMillis = Long.MIN_VALUE;
    private double chunkMillis;
    private boolean isSlow;

    /** The time that a chunk has queued behind this path's earlier ones does not count. */
    void recordReceipt(long nowMillis, SendWindow.SentChunk chunk, long linkChunkLatencyMillis) {
        double serviceMillis = nowMillis - Math.max(lastReceiptMillis, chunk.sendMillis());
        lastReceiptMillis = nowMillis;
        double slowMillis = Math.max(MIN_SLOW_CHUNK_MILLIS, (double) MIN_SLOWDOWN_FACTOR * linkChunkLatencyMillis);
        double sampleMillis =
                serviceMillis * REFERENCE_CHUNK_BYTES / Math.max(REFERENCE_CHUNK_BYTES, chunk.chargedBytes());
        // One long pause, as in a failover, must not mark the path for many chunks.
        chunkMillis += (Math.min(sampleMillis, 3 * slowMillis) - chunkMillis) * SMOOTHING;
        // Receipts of small chunks, and those that arrive in bursts, must not clear the mark at once.
        isSlow = chunkMillis > (isSlow ? slowMillis / 2 : slowMillis);
    }

    boolean isSlow() {
        return isSlow;
    }
}
