package dev.custody.mirror;

import dev.custody.runtime.flow.RateEstimator;
import dev.custody.runtime.flow.TokenBucket;
import org.jspecify.annotations.Nullable;

/**
 * Paces the writers of one group so that its unmirrored data stays at what the link delivers in a target time.
 *
 * <p>The allowed rate is the measured delivery rate times {@code max(1/2, targetTime / backlogTime)}. The backlog
 * therefore approaches the target without oscillating, and a group that writes less than its share of the link never
 * waits. journal/lag-enforcement.md derives the constants.
 */
public final class WriteThrottle {
    public static final long UNLIMITED = Long.MAX_VALUE;

    /** The oldest write then waits for two deltas, a fifth of the RPO, which leaves room for the link to slow down. */
    private static final int TARGET_TIMES_PER_RPO = 10;

    /** At the default RPO this is one snapshot interval, which a writer below the link's rate does not exceed. */
    private static final int START_BACKLOG_TIMES_PER_RPO = 12;

    /** Lower, so that the ripple of the estimate does not switch pacing on and off. */
    private static final int STOP_BACKLOG_TIMES_PER_RPO = 30;

    /** A write waits for two deltas, so with a larger backlog a writer that speeds up could reach the RPO. */
    private static final int MAX_UNPACED_BACKLOG_TIMES_PER_RPO = 2;

    /** A transfer that ends sooner measures the round trip and the growth of the window rather than the link's rate. */
    private static final int CONGESTION_TIMES_PER_RPO = 30;

    /** A writer far above the link's rate would use up the RPO in that time, so a large backlog is paced sooner. */
    private static final int EARLY_CONGESTION_TIMES_PER_RPO = 120;

    private static final int LARGE_BACKLOG_TIMES_PER_RPO = 4;

    /** Counted as delivered at the start, when a rate from the first acknowledged chunks would be far too low. */
    private static final long PRIOR_BYTES = 1 << 20;

    private static final double MIN_DELIVERED_BYTES_PER_MILLISECOND = 32;

    /** Covers the gaps between a group's turns when many groups share the link. A longer interval misses a drop in the rate. */
    private static final double AVERAGING_TRANSFER_COUNT = 1.5;

    private static final double MIN_AVERAGING_RPO_RATIO = 0.15;
    private static final int MAX_AVERAGING_RPO_COUNT = 2;
    private static final int SMOOTHING_TIMES_PER_RPO = 60;

    /** Each delta is then half of the one before, however large the backlog. */
    private static final double MIN_RATE_FACTOR = 0.5;

    /** Unused tokens carry over only this long, so that a pause does not earn a burst. */
    private static final long BURST_MILLIS = 200;

    /**
     * The state of a group's mirror.
     *
     * @param changedBytesPerMillisecond the mean since the oldest write that the standby's snapshot lacks
     * @param deliveredBytes all that the standby has confirmed so far
     * @param transferMillis how long the current transfer has run or, if longer, the previous one ran; 0 while idle
     */
    public record Sample(
            long rpoMillis,
            long backlogBytes,
            double changedBytesPerMillisecond,
            long deliveredBytes,
            long transferMillis) {}

    /** Null while the mirror is idle. */
    private @Nullable RateEstimator deliveries;

    private long deliveryStartMillis;
    private long deliveredBytes;
    private long sampleMillis;
    private long backlogMillis;
    private boolean isLimiting;
    private boolean hasDelayedWrite;
    private double allowedBytesPerMillisecond;
    private TokenBucket bucket;

    public WriteThrottle(long nowMillis) {
        this.sampleMillis = nowMillis;
        this.bucket = new TokenBucket(nowMillis);
    }

    /** Returns whether a write is allowed now. A refusal lasts at least until the next {@link #advance}. */
    public boolean requestWrite() {
        boolean isAllowed = !isLimiting || bucket.getTokenBytes() > 0;
        hasDelayedWrite |= !isAllowed;
        return isAllowed;
    }

    public void chargeWrite(long byteCount) {
        bucket.chargeTokens(byteCount);
    }

    /** Returns whether a write has had to wait since the limit began. */
    public boolean isPacing() {
        return hasDelayedWrite;
    }

    /** Returns the time that the link needs for the backlog of the last sample, or 0 if it is not congested. */
    public long getBacklogMillis() {
        return backlogMillis;
    }

    /**
     * Measures the link, and updates the allowed rate. A null {@code sample} lifts the limit.
     *
     * @param minBytesPerSecond a rate that writers always get, or {@link #UNLIMITED}
     */
    public void advance(long nowMillis, @Nullable Sample sample, long minBytesPerSecond) {
        long elapsedMillis = nowMillis - sampleMillis;
        sampleMillis = nowMillis;
        boolean wasLimiting = isLimiting;
        isLimiting = false;
        backlogMillis = 0;
        if (sample == null || sample.transferMillis() == 0) {
            deliveries = null;
        } else if (deliveries == null) {
            deliveries = new RateEstimator(MAX_AVERAGING_RPO_COUNT * sample.rpoMillis());
            deliveries.addBytes(nowMillis, PRIOR_BYTES);
            deliveryStartMillis = nowMillis;
            deliveredBytes = sample.deliveredBytes();
        } else {
            double bytesPerMillisecond = measureDeliveryRate(deliveries, sample);
            backlogMillis = computeBacklogMillis(sample, bytesPerMillisecond);
            int thresholdTimesPerRpo = wasLimiting ? STOP_BACKLOG_TIMES_PER_RPO : START_BACKLOG_TIMES_PER_RPO;
            isLimiting = minBytesPerSecond != UNLIMITED
                    && backlogMillis * thresholdTimesPerRpo > sample.rpoMillis()
                    && (hasDelayedWrite || !drainsWithoutPacing(sample, bytesPerMillisecond));
            if (isLimiting) {
                double targetMillis = (double) sample.rpoMillis() / TARGET_TIMES_PER_RPO;
                double targetRate = Math.max(
                        minBytesPerSecond / 1000.0,
                        bytesPerMillisecond * Math.max(MIN_RATE_FACTOR, targetMillis / backlogMillis));
                refillBucket(elapsedMillis, sample.rpoMillis(), targetRate, wasLimiting);
            }
        }
        hasDelayedWrite &= isLimiting;
    }

    private double measureDeliveryRate(RateEstimator estimator, Sample sample) {
        estimator.addBytes(sampleMillis, sample.deliveredBytes() - deliveredBytes);
        deliveredBytes = sample.deliveredBytes();
        long averagingMillis = (long) Math.max(
                MIN_AVERAGING_RPO_RATIO * sample.rpoMillis(), AVERAGING_TRANSFER_COUNT * sample.transferMillis());
        long bytesPerSecond = estimator.computeRecentBytesPerSecond(
                sampleMillis, Math.min(averagingMillis, sampleMillis - deliveryStartMillis + 1));
        return Math.max(MIN_DELIVERED_BYTES_PER_MILLISECOND, bytesPerSecond / 1000.0);
    }

    /** A backlog that a cut has left shrinks by itself if the writers are slower than the link. */
    private boolean drainsWithoutPacing(Sample sample, double deliveredBytesPerMillisecond) {
        return sample.changedBytesPerMillisecond() < deliveredBytesPerMillisecond
                && backlogMillis * MAX_UNPACED_BACKLOG_TIMES_PER_RPO < sample.rpoMillis();
    }

    private static long computeBacklogMillis(Sample sample, double bytesPerMillisecond) {
        long drainMillis = Math.round(sample.backlogBytes() / bytesPerMillisecond);
        int congestionTimesPerRpo = drainMillis * LARGE_BACKLOG_TIMES_PER_RPO > sample.rpoMillis()
                ? EARLY_CONGESTION_TIMES_PER_RPO
                : CONGESTION_TIMES_PER_RPO;
        return sample.transferMillis() * congestionTimesPerRpo < sample.rpoMillis() ? 0 : drainMillis;
    }

    private void refillBucket(long elapsedMillis, long rpoMillis, double targetRate, boolean wasLimiting) {
        // Each acknowledged chunk is a step in both the delivery rate and the backlog, which writers should not feel.
        double decay = wasLimiting ? Math.exp(-(double) elapsedMillis * SMOOTHING_TIMES_PER_RPO / rpoMillis) : 0;
        allowedBytesPerMillisecond = targetRate + (allowedBytesPerMillisecond - targetRate) * decay;
        if (!wasLimiting) {
            bucket = new TokenBucket(sampleMillis - elapsedMillis);
        }
        bucket.refillTokens(sampleMillis, allowedBytesPerMillisecond, Math.max(elapsedMillis, BURST_MILLIS));
    }
}
