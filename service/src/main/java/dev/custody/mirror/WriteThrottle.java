package dev.custody.mirror;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Paces the writers of one group so that its unmirrored data stays at what the link delivers in a target time.
 *
 * <p>The allowed rate is the measured delivery rate times {@code 2 - backlogTime / targetTime}. The backlog therefore
 * approaches the target without oscillating, and a group that writes less than its share of the link never waits.
 */
public final class WriteThrottle {
    /** The oldest write then waits for two deltas, a third of the RPO, which leaves room for the link to slow down. */
    private static final int TARGET_TIMES_PER_RPO = 6;

    /** A transfer that ends sooner measures the round trip rather than the link's rate. */
    private static final int CONGESTION_TIMES_PER_RPO = 30;

    private static final int AVERAGING_TIMES_PER_RPO = 12;

    /** A group with less than this is too light for its delivery rate to be measured, or to matter. */
    private static final long EXEMPT_BACKLOG_BYTES = 2 << 20;

    private static final double MIN_RATE_FACTOR = 0.2;
    private static final double MIN_BYTES_PER_MILLISECOND = 64;

    /**
     * The state of a group's mirror.
     *
     * @param deliveredBytes all that the standby has confirmed so far
     * @param transferMillis how long the current transfer has run or, if longer, the previous one ran
     */
    public record Sample(long rpoMillis, long backlogBytes, long deliveredBytes, long transferMillis) {}

    private record WaitingWrite(long byteCount, Runnable write) {}

    private final Queue<WaitingWrite> waitingWrites = new ArrayDeque<>();
    private long sampleMillis;
    private long deliveredBytes;
    private double averagedBytes;
    private double averagedMillis;
    private boolean isLimiting;

    /** Negative after a write larger than the balance. */
    private double balanceBytes;

    public WriteThrottle(long nowMillis) {
        this.sampleMillis = nowMillis;
    }

    /** Runs {@code write} now or in a later {@link #advance}, in the order of these calls. */
    public void runWhenAllowed(long byteCount, Runnable write) {
        waitingWrites.add(new WaitingWrite(byteCount, write));
        runAllowedWrites();
    }

    /** Updates the allowed rate. A null {@code sample} lifts the limit. */
    public void advance(long nowMillis, @Nullable Sample sample) {
        long elapsedMillis = nowMillis - sampleMillis;
        sampleMillis = nowMillis;
        isLimiting = sample != null && updateBalance(elapsedMillis, sample);
        if (sample == null) {
            averagedMillis = 0;
        }
        runAllowedWrites();
    }

    /** Returns whether the link is congested enough to limit this group. */
    private boolean updateBalance(long elapsedMillis, Sample sample) {
        long newBytes = sample.deliveredBytes() - deliveredBytes;
        deliveredBytes = sample.deliveredBytes();
        if (averagedMillis == 0 || sample.transferMillis() == 0) {
            averagedBytes = 0;
            averagedMillis = sample.transferMillis() == 0 ? 0 : 1;
            return false;
        }
        double decay = Math.exp(-(double) elapsedMillis * AVERAGING_TIMES_PER_RPO / sample.rpoMillis());
        averagedBytes = averagedBytes * decay + newBytes;
        averagedMillis = averagedMillis * decay + elapsedMillis;
        if (sample.transferMillis() * CONGESTION_TIMES_PER_RPO < sample.rpoMillis()
                || sample.backlogBytes() < EXEMPT_BACKLOG_BYTES) {
            balanceBytes = 0;
            return false;
        }
        double deliveryRate = Math.max(MIN_BYTES_PER_MILLISECOND, averagedBytes / averagedMillis);
        double backlogMillis = sample.backlogBytes() / deliveryRate;
        double allowedRate =
                deliveryRate * Math.max(MIN_RATE_FACTOR, 2 - backlogMillis * TARGET_TIMES_PER_RPO / sample.rpoMillis());
        // An unused balance carries over only briefly, so that a pause does not earn a burst.
        balanceBytes = Math.min(balanceBytes + allowedRate * elapsedMillis, allowedRate * Math.max(elapsedMillis, 200));
        return true;
    }

    private void runAllowedWrites() {
        while (!waitingWrites.isEmpty() && (!isLimiting || balanceBytes > 0)) {
            WaitingWrite next = waitingWrites.remove();
            balanceBytes -= isLimiting ? next.byteCount() : 0;
            next.write().run();
        }
    }
}
