package dev.custody.mirror.link;

import dev.custody.runtime.flow.RateEstimator;
import dev.custody.runtime.flow.TokenBucket;

/**
 * The two limits on a region's sending. A token bucket holds the configured rate. A window follows a link, or a standby,
 * that delivers less: it holds the deliveries of the interval that {@link LinkDelay} sets, so it grows every round
 * trip until a queue forms, and needs no loss signal.
 */
final class LinkCapacity {
    static final int MIN_CHUNK_BYTES = 64 << 10;
    private static final int MAX_CHUNK_BYTES = 1 << 20;
    private static final int CHUNKS_PER_WINDOW = 32;

    private static final long MIN_WINDOW_BYTES = 2 << 20;

    /** In a large region, the credit that one slow node holds must not be the whole window. */
    private static final long MIN_WINDOW_BYTES_PER_NODE = 512 << 10;

    /** The window shrinks gradually, so that a short pause of the standby is not followed by a slow start. */
    private static final double WINDOW_HALF_LIFE_MILLIS = 500;

    /** A quarter of the longest window, which can therefore grow fourfold in each round trip. */
    private static final long RATE_INTERVAL_MILLIS = LinkDelay.MAX_WINDOW_MILLIS / 4;

    private static final long LONG_RATE_INTERVAL_MILLIS = 1000;
    private static final long BURST_MILLIS = 50;
    private static final double SATURATED_FRACTION = 0.9;

    private final RateEstimator windowDeliveries = new RateEstimator(RATE_INTERVAL_MILLIS);
    private final LinkDelay delay = new LinkDelay();
    private final SlowLinkWindow slowLink = new SlowLinkWindow();
    private final ChunkLatency chunkLatency = new ChunkLatency();
    private final RateEstimator recentDeliveries = new RateEstimator(LONG_RATE_INTERVAL_MILLIS);
    private final RateEstimator windowByteMillis = new RateEstimator(RATE_INTERVAL_MILLIS);
    private final TokenBucket bucket;
    private long ceilingBytesPerSecond;
    private long minWindowBytes = MIN_WINDOW_BYTES;
    private long updateMillis;
    private long peakInFlightBytes;
    private long minLatencyMillis = Long.MAX_VALUE;
    private double windowBytes = MIN_WINDOW_BYTES;

    LinkCapacity(long nowMillis) {
        this.updateMillis = nowMillis;
        this.bucket = new TokenBucket(nowMillis);
    }

    void setCeiling(long bytesPerSecond) {
        ceilingBytesPerSecond = bytesPerSecond;
    }

    void setNodeCount(int nodeCount) {
        minWindowBytes = Math.max(MIN_WINDOW_BYTES, nodeCount * MIN_WINDOW_BYTES_PER_NODE);
    }

    void recordDelivery(long nowMillis, long byteCount, long byteMillis) {
        windowByteMillis.addBytes(nowMillis, byteMillis);
        windowDeliveries.addBytes(nowMillis, byteCount);
        recentDeliveries.addBytes(nowMillis, byteCount);
        slowLink.recordDelivery(nowMillis, byteCount, byteMillis);
        if (byteCount > 0) {
            peakInFlightBytes = 0;
        }
    }

    /** A shard reaches no node of the peer region. */
    void recordSilence(long nowMillis) {
        slowLink.recordSilence(nowMillis, peakInFlightBytes);
    }

    void recordInFlightBytes(long byteCount) {
        peakInFlightBytes = Math.max(peakInFlightBytes, byteCount);
    }

    void recordLatency(long nowMillis, long latencyMillis, long controlDelayMillis) {
        minLatencyMillis = Math.min(minLatencyMillis, latencyMillis);
        delay.recordLatency(nowMillis, latencyMillis);
        slowLink.updateWindow(nowMillis, delay.getDelayMillis(), controlDelayMillis, minWindowBytes);
    }

    void recordChunkLatency(long nowMillis, long latencyMillis) {
        chunkLatency.recordLatency(nowMillis, latencyMillis);
    }

    /** A negative {@code byteCount} is a refund. */
    void chargeTokens(long byteCount) {
        bucket.chargeTokens(byteCount);
    }

    void advanceTime(long nowMillis) {
        long elapsedMillis = nowMillis - updateMillis;
        updateMillis = nowMillis;
        bucket.refillTokens(nowMillis, ceilingBytesPerSecond / 1000.0, BURST_MILLIS);
        windowBytes = Math.max(
                (double) (minWindowBytes + estimateBytesPerSecond() * delay.getWindowMillis() / 1000),
                windowBytes * StrictMath.pow(0.5, elapsedMillis / WINDOW_HALF_LIFE_MILLIS));
    }

    /** {@code outstandingBytes} is all the credit that is unspent or in flight. */
    boolean hasRoom(long outstandingBytes) {
        return bucket.getTokenBytes() > 0 && outstandingBytes < Math.min((long) windowBytes, slowLink.getWindowBytes());
    }

    /** A chunk occupies the link for at most about 15 ms, so that an urgent one never waits long behind another. */
    int getChunkBytes() {
        return Math.clamp((long) windowBytes / CHUNKS_PER_WINDOW, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
    }

    /**
     * Refused credit alone is no saturation, because credit that slow encoders and decoders hold also fills the window.
     * The lowest latency misses a queue that small chunks bypass, or that the minimum window keeps standing; the mean shows both.
     */
    LinkStatus describeLink(boolean hasRefusedCredit) {
        boolean isNearCeiling =
                windowDeliveries.getBytesPerSecond(updateMillis) >= ceilingBytesPerSecond * SATURATED_FRACTION;
        boolean hasLongQueue = computeMeanLatencyMillis() >= LinkDelay.MAX_WINDOW_MILLIS;
        return new LinkStatus(
                recentDeliveries.getBytesPerSecond(updateMillis),
                delay.hasQueue() || (hasRefusedCredit && (isNearCeiling || hasLongQueue || slowLink.isLimiting())),
                delay.getDelayMillis(),
                chunkLatency.getMinMillis(),
                peakInFlightBytes,
                slowLink.isLimiting());
    }

    /**
     * Behind a long queue, a burst of receipts overstates the link's rate. A window that followed it would exceed what the
     * first flow in order requests, and the next flow would get the rest.
     */
    private long estimateBytesPerSecond() {
        long bytesPerSecond = windowDeliveries.getBytesPerSecond(updateMillis);
        return computeMeanLatencyMillis() - minLatencyMillis < LONG_RATE_INTERVAL_MILLIS
                ? bytesPerSecond
                : Math.min(bytesPerSecond, recentDeliveries.getBytesPerSecond(updateMillis));
    }

    private long computeMeanLatencyMillis() {
        return windowByteMillis.getBytes(updateMillis) / Math.max(1, windowDeliveries.getBytes(updateMillis));
    }
}
