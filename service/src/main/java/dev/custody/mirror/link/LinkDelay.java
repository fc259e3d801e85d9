package dev.custody.mirror.link;

/**
 * Measures the link's queue, and derives how many milliseconds of deliveries the region's window holds. A slow node
 * delays only its own receipts, and the link delays all, so the lowest recent latency is the link's.
 */
final class LinkDelay {
    /** Bounds a queue that the lowest latency does not show, as on a link with a queue for each connection. */
    static final long MAX_WINDOW_MILLIS = 400;

    private static final long TARGET_QUEUE_MILLIS = 40;
    private static final long PERIOD_MILLIS = 500;

    /** Below 1, because a period's first receipts still show the previous period's queue. */
    private static final double CORRECTION_GAIN = 0.5;

    /** Bounds the time until a round trip that has grown by just over the target is recognized. */
    private static final long MIN_CORRECTION_MILLIS = 10;

    private long periodStartMillis;
    private long periodMinLatencyMillis = Long.MAX_VALUE;
    private long roundTripMillis = Long.MAX_VALUE;
    private long delayMillis = MAX_WINDOW_MILLIS;
    private long windowMillis = MAX_WINDOW_MILLIS;

    void recordLatency(long nowMillis, long latencyMillis) {
        if (periodMinLatencyMillis == Long.MAX_VALUE) {
            periodStartMillis = nowMillis;
        }
        periodMinLatencyMillis = Math.min(periodMinLatencyMillis, latencyMillis);
        roundTripMillis = Math.min(roundTripMillis, latencyMillis);
        delayMillis = Math.min(delayMillis, latencyMillis);
        if (nowMillis - periodStartMillis >= PERIOD_MILLIS) {
            completePeriod();
        }
    }

    /** Returns the round trip including the link's queue. */
    long getDelayMillis() {
        return delayMillis;
    }

    boolean hasQueue() {
        return delayMillis - roundTripMillis >= TARGET_QUEUE_MILLIS / 2;
    }

    long getWindowMillis() {
        return windowMillis;
    }

    private void completePeriod() {
        delayMillis = periodMinLatencyMillis;
        periodMinLatencyMillis = Long.MAX_VALUE;
        long excessMillis = delayMillis - roundTripMillis - TARGET_QUEUE_MILLIS;
        long minWindowMillis = Math.min(roundTripMillis, MAX_WINDOW_MILLIS);
        if (excessMillis > 0 && windowMillis <= minWindowMillis) {
            // A window of one round trip leaves no queue, so the round trip itself has grown.
            roundTripMillis = delayMillis;
            windowMillis = MAX_WINDOW_MILLIS;
        } else {
            long correctionMillis =
                    Long.signum(excessMillis) * MIN_CORRECTION_MILLIS + Math.round(CORRECTION_GAIN * excessMillis);
            windowMillis = Math.clamp(windowMillis - correctionMillis, minWindowMillis, MAX_WINDOW_MILLIS);
        }
    }
}
