package dev.custody.lab.bench.write;

import static dev.custody.lab.bench.write.BlockRequest.SECTOR_BYTES;

import dev.custody.lab.bench.Distribution;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;

/** Collects the completed requests of a run, which starts at its creation. It is thread-safe. */
final class ThroughputRecorder {
    private final long startNanos = System.nanoTime();
    private final DoubleStream.Builder latenciesMillis = DoubleStream.builder();
    private final Map<Long, Long> requestCountsBySecond = new HashMap<>();
    private long requestCount;
    private long transferredBytes;
    private long writtenBytes;

    long getElapsedNanos() {
        return System.nanoTime() - startNanos;
    }

    /** {@code sentNanos} is a result of {@link #getElapsedNanos}. */
    synchronized void recordRequest(BlockRequest request, long sentNanos) {
        long nowNanos = getElapsedNanos();
        long byteCount = (long) request.sectorCount() * SECTOR_BYTES;
        latenciesMillis.add(Throughput.toMillis(nowNanos - sentNanos));
        requestCountsBySecond.merge(nowNanos / 1_000_000_000, 1L, Long::sum);
        requestCount++;
        transferredBytes += byteCount;
        writtenBytes += request.write() ? byteCount : 0;
    }

    /** The rates are over the elapsed time, or {@code minRuntime} if that is longer. */
    synchronized Throughput summarizeRun(Duration minRuntime) {
        double seconds = Math.max(getElapsedNanos(), minRuntime.toNanos()) / 1e9;
        var latency = Distribution.summarizeValues(latenciesMillis.build());
        return new Throughput(
                requestCount,
                writtenBytes,
                Math.round(requestCount / seconds),
                Throughput.computeRatio(transferredBytes / seconds, 1e6),
                latency.p50(),
                latency.p99(),
                latency.max(),
                LongStream.range(0, (long) seconds)
                        .mapToObj(second -> requestCountsBySecond.getOrDefault(second, 0L))
                        .toList());
    }
}
