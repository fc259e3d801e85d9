package dev.custody.mirror;

/**
 * An exponentially weighted average of the rate at which the link delivers one group's deltas while it has any. The
 * sliding window of {@code RateEstimator} would pace writers below the link's rate (journal/flow-control.md).
 */
final class DeliveryRate {
    /**
     * Assumed to be delivered at the start. Acknowledgements come by the chunk, and a small delta measures the round trip,
     * so without it the first estimates would be far too low.
     */
    private static final double PRIOR_BYTES = 1 << 20;

    private static final double MIN_BYTES_PER_MILLISECOND = 32;

    private double weightedBytes = PRIOR_BYTES;
    private double weightedMillis = 1;
    private long deliveredBytes;

    DeliveryRate(long deliveredBytes) {
        this.deliveredBytes = deliveredBytes;
    }

    void addSample(long elapsedMillis, long newDeliveredBytes, double averagingMillis) {
        double decay = Math.exp(-elapsedMillis / averagingMillis);
        weightedBytes = weightedBytes * decay + (newDeliveredBytes - deliveredBytes);
        weightedMillis = weightedMillis * decay + elapsedMillis;
        deliveredBytes = newDeliveredBytes;
    }

    double getBytesPerMillisecond() {
        return Math.max(MIN_BYTES_PER_MILLISECOND, weightedBytes / weightedMillis);
    }
}
