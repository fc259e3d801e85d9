package dev.custody.lab.bench;

import java.util.Arrays;
import java.util.stream.DoubleStream;

/** A summary of at least one value. The percentiles are by nearest rank. */
public record Distribution(double mean, double p50, double p99, double max) {
    public static Distribution summarizeValues(DoubleStream values) {
        double[] sorted = values.sorted().toArray();
        return new Distribution(
                Arrays.stream(sorted).average().orElseThrow(),
                selectPercentile(sorted, 50),
                selectPercentile(sorted, 99),
                selectPercentile(sorted, 100));
    }

    private static double selectPercentile(double[] sorted, int percent) {
        return sorted[(int) Math.ceilDiv((long) sorted.length * percent, 100) - 1];
    }
}
