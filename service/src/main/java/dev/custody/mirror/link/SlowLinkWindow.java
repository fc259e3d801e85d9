package dev.custody.mirror.link;

import dev.custody.runtime.flow.RateEstimator;

/**
 * Replaces the region's window on a link so slow that the minimum window would queue for seconds. Heartbeats wait in that
 * queue too, and their timeout would make the link look cut.
 */
final class SlowLinkWindow {
    /** A third of the transport's timeout. */
    private static final long MAX_QUEUE_MILLIS = 1_000;

    private static final long TARGET_QUEUE_MILLIS = 600;
    private static final long RATE_INTERVAL_MILLIS = 2_000;
    private static final long MIN_SILENCING_BYTES = 512 << 10;
    private static final long UNLIMITED = Long.MAX_VALUE;

    private final RateEstimator deliveries = new RateEstimator(RATE_INTERVAL_MILLIS);
    private long roundTripMillis = MAX_QUEUE_MILLIS;
    private long windowBytes = UNLIMITED;
    /** True from a silence until a receipt is late. The window then doubles in each round trip. */
    private boolean isInSlowStart;

    void recordDelivery(long nowMillis, long byteCount, long byteMillis) {
        deliveries.addBytes(nowMillis, byteCount);
        if (isInSlowStart && isLimiting() && byteCount > 0) {
            isInSlowStart = byteMillis / byteCount - roundTripMillis < TARGET_QUEUE_MILLIS;
            windowBytes += isInSlowStart ? byteCount : 0;
        }
    }

    /** Many interleaved chunks can silence the link before any is complete, and would do so again after each reconnection. */
    void recordSilence(long nowMillis, long inFlightBytes) {
        if (inFlightBytes >= MIN_SILENCING_BYTES && deliveries.getBytes(nowMillis) == 0) {
            windowBytes = LinkCapacity.MIN_CHUNK_BYTES;
            isInSlowStart = true;
        }
    }

    /**
     * Follows each receipt. The window falls only while {@code delayMillis}, the lowest recent latency, shows a long queue
     * that control messages share, which a slow node's does not. It rises with the delivery rate, and so survives idle periods. At {@code regularMinBytes} it no longer applies.
     */
    void updateWindow(long nowMillis, long delayMillis, long controlDelayMillis, long regularMinBytes) {
        roundTripMillis = Math.min(roundTripMillis, delayMillis);
        long targetBytes = Math.max(
                LinkCapacity.MIN_CHUNK_BYTES,
                deliveries.getBytesPerSecond(nowMillis) * (roundTripMillis + TARGET_QUEUE_MILLIS) / 1000);
        windowBytes = Math.min(delayMillis, controlDelayMillis) - roundTripMillis > MAX_QUEUE_MILLIS
                ? Math.min(windowBytes, targetBytes)
                : Math.max(windowBytes, targetBytes);
        if (windowBytes >= regularMinBytes) {
            windowBytes = UNLIMITED;
            isInSlowStart = false;
        }
    }

    boolean isLimiting() {
        return windowBytes != UNLIMITED;
    }

    /** Returns {@link Long#MAX_VALUE} unless {@link #isLimiting}. */
    long getWindowBytes() {
        return windowBytes;
    }
}
