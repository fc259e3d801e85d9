package dev.custody.lab.bench.storm;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * Nanoseconds since 1970, monotonic within a process. Times from different load hosts can be compared as far as their
 * wall clocks agreed when the processes started. No figure depends on a node's clock.
 */
final class StormClock {
    @SuppressWarnings("TimeInStaticInitializer") // Any moment gives the offset between the two clocks.
    private static final long ORIGIN_NANOS = Instant.EPOCH.until(Instant.now(), ChronoUnit.NANOS) - System.nanoTime();

    private StormClock() {}

    static long readNanos() {
        return ORIGIN_NANOS + System.nanoTime();
    }

    static double toSeconds(long nanos) {
        return nanos / 1e9;
    }
}
