package dev.custody.replication;

import java.time.Duration;
import java.util.Arrays;

/** Measures a copy's sustained write rate: the lowest of the last three windows'. A burst, which may span two, thus moves no primary. */
final class WriteRateMeter {
    static final Duration WINDOW = Duration.ofMinutes(5);

    private Duration windowStart = Duration.ZERO;
    private long windowBytes;
    private final long[] rates = new long[3];
    private int windowCount;

    void recordWrite(long byteCount) {
        windowBytes += byteCount;
    }

    /** Returns bytes per second. Call it several times in each {@link #WINDOW}, with the node's {@code uptime}. */
    long measureRate(Duration uptime) {
        Duration elapsed = uptime.minus(windowStart);
        if (elapsed.compareTo(WINDOW) >= 0) {
            rates[windowCount++ % rates.length] = windowBytes / elapsed.toSeconds();
            windowBytes = 0;
            windowStart = uptime;
        }
        return Arrays.stream(rates).min().orElseThrow();
    }
}
