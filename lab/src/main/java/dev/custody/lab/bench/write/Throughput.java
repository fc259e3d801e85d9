package dev.custody.lab.bench.write;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the clients of one run observed.
 *
 * @param maxMs the longest request, which is the longest stall
 * @param requestsBySecond the requests completed in each whole second
 */
record Throughput(
        long requestCount,
        long writtenBytes,
        long iops,
        double mbPerSecond,
        double p50Ms,
        double p99Ms,
        double maxMs,
        List<Long> requestsBySecond) {
    /** Rounds to three decimals. */
    static double computeRatio(double dividend, double divisor) {
        return Math.round(1000 * dividend / divisor) / 1000.0;
    }

    static double toMillis(long nanos) {
        return computeRatio((double) nanos, 1e6);
    }

    /** Returns the rate of the slowest second as a fraction of the median second's, or null if that is unknown. */
    @Nullable
    Double computeSlowestSecondRatio() {
        List<Long> sorted = requestsBySecond.stream().sorted().toList();
        long median = sorted.isEmpty() ? 0 : sorted.get(sorted.size() / 2);
        return median == 0 ? null : computeRatio((double) sorted.getFirst(), (double) median);
    }
}
