package dev.custody.runtime.flow;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Measures a rate as the sum of the byte counts that were added during the last {@code intervalMillis}. */
public final class RateEstimator {
    /** Bounds the memory, at the cost of dating a count this fraction of the interval too early. */
    private static final int MAX_SAMPLE_COUNT = 1000;

    private record Sample(long timeMillis, long byteCount) {}

    private final long intervalMillis;
    private final Deque<Sample> samples = new ArrayDeque<>(0);
    private long sumBytes;

    public RateEstimator(long intervalMillis) {
        this.intervalMillis = intervalMillis;
    }

    public void addBytes(long nowMillis, long byteCount) {
        removeExpiredSamples(nowMillis);
        sumBytes += byteCount;
        if (!samples.isEmpty() && nowMillis - samples.getLast().timeMillis() <= intervalMillis / MAX_SAMPLE_COUNT) {
            Sample last = samples.removeLast();
            samples.addLast(new Sample(last.timeMillis(), last.byteCount() + byteCount));
        } else {
            samples.addLast(new Sample(nowMillis, byteCount));
        }
    }

    public long getBytes(long nowMillis) {
        removeExpiredSamples(nowMillis);
        return sumBytes;
    }

    /** Returns the part of the sum that was added during the last {@code recentMillis}. */
    public long countRecentBytes(long nowMillis, long recentMillis) {
        removeExpiredSamples(nowMillis);
        long byteCount = 0;
        for (Sample sample : samples.reversed()) {
            if (sample.timeMillis() <= nowMillis - recentMillis) {
                break;
            }
            byteCount += sample.byteCount();
        }
        return byteCount;
    }

    /** Returns the mean over the last {@code recentMillis}, or over the whole interval if that is shorter. */
    public long computeRecentBytesPerSecond(long nowMillis, long recentMillis) {
        long spanMillis = Math.clamp(recentMillis, 1, intervalMillis);
        return countRecentBytes(nowMillis, spanMillis) * 1000 / spanMillis;
    }

    /** Returns the bytes of consecutive periods, newest first, up to the oldest that has any. */
    public List<Long> sumBytesByPeriod(long nowMillis, long periodMillis) {
        removeExpiredSamples(nowMillis);
        List<Long> buckets = new ArrayList<>();
        for (Sample sample : samples.reversed()) {
            int index = (int) ((nowMillis - sample.timeMillis()) / periodMillis);
            while (buckets.size() <= index) {
                buckets.add(0L);
            }
            buckets.set(index, buckets.get(index) + sample.byteCount());
        }
        return buckets;
    }

    public long getBytesPerSecond(long nowMillis) {
        return getBytes(nowMillis) * 1000 / intervalMillis;
    }

    private void removeExpiredSamples(long nowMillis) {
        while (!samples.isEmpty() && samples.getFirst().timeMillis() <= nowMillis - intervalMillis) {
            sumBytes -= samples.removeFirst().byteCount();
        }
    }
}
