package dev.custody.node.monitoring;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Counts durations in buckets whose bounds double, from 125 microseconds to about 16 s. */
final class LatencyHistogram {
    private static final long FIRST_BOUND_NANOS = 125_000;
    private static final int BUCKET_COUNT = 19;
    private static final double NANOS_PER_SECOND = 1e9;

    private final List<LongAdder> counts =
            Stream.generate(LongAdder::new).limit(BUCKET_COUNT).toList();

    void recordDuration(long nanos) {
        int index = Long.SIZE - Long.numberOfLeadingZeros(Math.max(0, nanos - 1) / FIRST_BOUND_NANOS);
        counts.get(Math.min(index, BUCKET_COUNT - 1)).increment();
    }

    HistogramDataPointSnapshot takeSnapshot(Labels labels, long sumNanos) {
        double[] bounds = IntStream.range(0, BUCKET_COUNT)
                .mapToDouble(index -> index == BUCKET_COUNT - 1
                        ? Double.POSITIVE_INFINITY
                        : (FIRST_BOUND_NANOS << index) / NANOS_PER_SECOND)
                .toArray();
        return HistogramDataPointSnapshot.builder()
                .labels(labels)
                .sum(sumNanos / NANOS_PER_SECOND)
                .classicHistogramBuckets(ClassicHistogramBuckets.of(
                        bounds, counts.stream().mapToLong(LongAdder::sum).toArray()))
                .build();
    }
}
