package dev.custody.group.io;

import dev.custody.model.RequestRates;
import java.util.Arrays;

/** Counts a group's requests in periods of one second. The current period is left out of the rates until it is complete. */
final class RequestMeter {
    private static final int PERIOD_COUNT = 11;

    private final long startMillis;
    private final long[] requestCounts = new long[PERIOD_COUNT];
    private final long[] byteCounts = new long[PERIOD_COUNT];
    private final long[] replyCounts = new long[PERIOD_COUNT];
    private final long[] latencySumsMillis = new long[PERIOD_COUNT];
    private long currentSecond;

    RequestMeter(long startMillis) {
        this.startMillis = startMillis;
    }

    void recordRequest(long nowMillis, long byteCount) {
        int currentIndex = advancePeriod(nowMillis);
        requestCounts[currentIndex]++;
        byteCounts[currentIndex] += byteCount;
    }

    /** A latency of whole milliseconds is often 0, but its mean has no bias. */
    void recordReply(long nowMillis, long latencyMillis) {
        int currentIndex = advancePeriod(nowMillis);
        replyCounts[currentIndex]++;
        latencySumsMillis[currentIndex] += latencyMillis;
    }

    RequestRates computeRates(long nowMillis) {
        int currentIndex = advancePeriod(nowMillis);
        int seconds = Math.clamp(currentSecond, 1, PERIOD_COUNT - 1);
        long requestCount = Arrays.stream(requestCounts).sum() - requestCounts[currentIndex];
        long byteCount = Arrays.stream(byteCounts).sum() - byteCounts[currentIndex];
        long replyCount = Arrays.stream(replyCounts).sum() - replyCounts[currentIndex];
        long latencyMillis = Arrays.stream(latencySumsMillis).sum() - latencySumsMillis[currentIndex];
        return new RequestRates(
                (double) requestCount / seconds, byteCount / seconds, latencyMillis / 1000.0 / Math.max(1, replyCount));
    }

    /** Clears the expired periods, and returns the index of the current one. */
    private int advancePeriod(long nowMillis) {
        long nowSecond = (nowMillis - startMillis) / 1000;
        for (long second = Math.max(currentSecond, nowSecond - PERIOD_COUNT) + 1; second <= nowSecond; second++) {
            requestCounts[Math.floorMod(second, PERIOD_COUNT)] = 0;
            byteCounts[Math.floorMod(second, PERIOD_COUNT)] = 0;
            replyCounts[Math.floorMod(second, PERIOD_COUNT)] = 0;
            latencySumsMillis[Math.floorMod(second, PERIOD_COUNT)] = 0;
        }
        currentSecond = nowSecond;
        return Math.floorMod(nowSecond, PERIOD_COUNT);
    }
}
