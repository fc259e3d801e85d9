package dev.custody.group.io;

import dev.custody.model.RequestRates;
import java.util.Arrays;

/** Counts a group's requests in periods of one second. The current period is left out of the rates until it is complete. */
final class RequestMeter {
    private static final int PERIOD_COUNT = 11;

    private final long startMillis;
    private final long[] requestCounts = new long[PERIOD_COUNT];
    private final long[] byteCounts = new long[PERIOD_COUNT];
    private long currentSecond;

    RequestMeter(long startMillis) {
        this.startMillis = startMillis;
    }

    void recordRequest(long nowMillis, long byteCount) {
        int currentIndex = advancePeriod(nowMillis);
        requestCounts[currentIndex]++;
        byteCounts[currentIndex] += byteCount;
    }

    RequestRates computeRates(long nowMillis) {
        int currentIndex = advancePeriod(nowMillis);
        int seconds = Math.clamp(currentSecond, 1, PERIOD_COUNT - 1);
        long requestCount = Arrays.stream(requestCounts).sum() - requestCounts[currentIndex];
        long byteCount = Arrays.stream(byteCounts).sum() - byteCounts[currentIndex];
        return new RequestRates((double) requestCount / seconds, byteCount / seconds);
    }

    /** Clears the expired periods, and returns the index of the current one. */
    private int advancePeriod(long nowMillis) {
        long nowSecond = (nowMillis - startMillis) / 1000;
        for (long second = Math.max(currentSecond, nowSecond - PERIOD_COUNT) + 1; second <= nowSecond; second++) {
            requestCounts[Math.floorMod(second, PERIOD_COUNT)] = 0;
            byteCounts[Math.floorMod(second, PERIOD_COUNT)] = 0;
        }
        currentSecond = nowSecond;
        return Math.floorMod(nowSecond, PERIOD_COUNT);
    }
}
