package dev.custody.lab.bench.overload;

import java.util.concurrent.TimeUnit;

/** Two readings of {@link System#nanoTime}. */
record TimeWindow(long startNanos, long endNanos) {
    static TimeWindow endNow(long startNanos) {
        return new TimeWindow(startNanos, System.nanoTime());
    }

    double getSeconds() {
        return (endNanos - startNanos) / 1e9;
    }

    int countWholeSeconds() {
        return Math.toIntExact(TimeUnit.NANOSECONDS.toSeconds(endNanos - startNanos));
    }

    boolean overlaps(TimeWindow other) {
        return startNanos - other.endNanos <= 0 && other.startNanos - endNanos <= 0;
    }
}
