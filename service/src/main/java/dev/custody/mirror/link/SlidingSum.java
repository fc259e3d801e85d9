package dev.custody.mirror.link;

import java.util.ArrayDeque;
import java.util.Deque;

/** Sums the byte counts that were added during the last {@code intervalMillis}. */
public final class SlidingSum {
    private record Sample(long timeMillis, long byteCount) {}

    private final long intervalMillis;
    private final Deque<Sample> samples = new ArrayDeque<>();
    private long sumBytes;

    public SlidingSum(long intervalMillis) {
        this.intervalMillis = intervalMillis;
    }

    public void addBytes(long nowMillis, long byteCount) {
        removeExpiredSamples(nowMillis);
        if (byteCount != 0) {
            samples.addLast(new Sample(nowMillis, byteCount));
            sumBytes += byteCount;
        }
    }

    public long getBytes(long nowMillis) {
        removeExpiredSamples(nowMillis);
        return sumBytes;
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
