package dev.custody.node.monitoring;

import dev.custody.group.rpc.GroupReply;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** Totals for one kind of disk request. They are plain adders, so that no library code runs on the I/O path. */
final class RequestCounters {
    private static final long SLOW_REQUEST_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final double NANOS_PER_SECOND = 1e9;

    private final LongAdder requestCount = new LongAdder();
    private final LongAdder failedCount = new LongAdder();
    private final LongAdder slowCount = new LongAdder();
    private final LongAdder byteCount = new LongAdder();
    private final LongAdder durationNanos = new LongAdder();

    private final LatencyHistogram histogram = new LatencyHistogram();

    HistogramDataPointSnapshot takeHistogram(Labels labels) {
        return histogram.takeSnapshot(labels, durationNanos.sum());
    }

    void countOnReply(CompletableFuture<? extends GroupReply> call, long requestBytes) {
        long startNanos = System.nanoTime();
        call.thenAccept(reply -> {
            long elapsedNanos = System.nanoTime() - startNanos;
            requestCount.increment();
            durationNanos.add(elapsedNanos);
            histogram.recordDuration(elapsedNanos);
            if (elapsedNanos > SLOW_REQUEST_NANOS) {
                slowCount.increment();
            }
            if (reply.error() == null) {
                byteCount.add(requestBytes);
            } else {
                failedCount.increment();
            }
        });
    }

    void registerMeters(MeterRegistry registry, String operation) {
        record Definition(String name, String description, LongAdder total, double divisor) {}
        for (Definition definition : new Definition[] {
            new Definition("requests", "Disk requests that were answered", requestCount, 1),
            new Definition("failed.requests", "Disk requests that were answered with an error", failedCount, 1),
            new Definition("slow.requests", "Disk requests that took more than a second", slowCount, 1),
            new Definition("bytes", "Data in successful disk requests", byteCount, 1),
            new Definition("request.seconds", "Time that disk requests took", durationNanos, NANOS_PER_SECOND)
        }) {
            FunctionCounter.builder(
                            "custody.gateway." + definition.name(),
                            definition.total(),
                            total -> total.sum() / definition.divisor())
                    .description(definition.description())
                    .tag("operation", operation)
                    .register(registry);
        }
    }
}
