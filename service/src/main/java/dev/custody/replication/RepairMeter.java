package dev.custody.replication;

import dev.custody.model.RepairProgress;
import dev.custody.runtime.EventLoop;
import dev.custody.runtime.flow.RateEstimator;

/** Measures the bytes that one joiner has confirmed, and their rate. */
final class RepairMeter {
    private static final long MIN_INTERVAL_MILLIS = 1000;
    private static final long MAX_INTERVAL_MILLIS = 10_000;

    private final EventLoop loop;
    private final RateEstimator rate = new RateEstimator(MAX_INTERVAL_MILLIS);
    private long startMillis;
    private long copiedBytes;

    RepairMeter(EventLoop loop) {
        this.loop = loop;
    }

    /** Counts the bytes that an interrupted copy has stored. */
    void startCopy(long stagedBytes) {
        copiedBytes = stagedBytes;
    }

    void addBytes(long byteCount) {
        long nowMillis = loop.getMonotonicMillis();
        if (rate.getBytes(nowMillis) == 0) {
            startMillis = nowMillis;
        }
        rate.addBytes(nowMillis, byteCount);
        copiedBytes += byteCount;
    }

    RepairProgress describeProgress(
            String nodeName, RepairProgress.Phase phase, long remainingBytes, boolean mayHoldLostBlock) {
        long nowMillis = loop.getMonotonicMillis();
        long bytesPerSecond = rate.getBytes(nowMillis)
                * 1000
                / Math.clamp(nowMillis - startMillis, MIN_INTERVAL_MILLIS, MAX_INTERVAL_MILLIS);
        Double remainingSeconds = bytesPerSecond == 0 ? null : (double) remainingBytes / bytesPerSecond;
        return new RepairProgress(
                nodeName, phase, copiedBytes, remainingBytes, bytesPerSecond, remainingSeconds, mayHoldLostBlock);
    }
}
