package dev.custody.lab.bench.fleet;

import java.io.IOException;
import java.util.Arrays;

/** Times blocking operations. */
final class Stopwatch {
    @FunctionalInterface
    interface Operation {
        void runOperation() throws IOException;
    }

    private Stopwatch() {}

    /** Returns the duration of {@code operation}, rounded to milliseconds. */
    static double measureSeconds(Operation operation) throws IOException {
        long startNanos = System.nanoTime();
        operation.runOperation();
        return Math.round((System.nanoTime() - startNanos) / 1e6) / 1e3;
    }

    static double measureMedianSeconds(int runCount, Operation operation) throws IOException {
        double[] seconds = new double[runCount];
        for (int runIndex = 0; runIndex < runCount; runIndex++) {
            seconds[runIndex] = measureSeconds(operation);
        }
        Arrays.sort(seconds);
        return seconds[runCount / 2];
    }
}
