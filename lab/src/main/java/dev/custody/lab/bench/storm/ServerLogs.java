package dev.custody.lab.bench.storm;

import dev.custody.lab.bench.Distribution;
import dev.custody.lab.bench.storm.workload.Side;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;

/**
 * What the servers saw from the cut on, by group index.
 *
 * @param survivorLogs includes the groups that never split
 * @param stopNanos when the servers were stopped, which follows the final cut
 */
record ServerLogs(Map<Integer, WriteLog> survivorLogs, Map<Integer, WriteLog> loserLogs, long stopNanos) {
    static ServerLogs mergePartitions(List<ServerLogs> partitions) {
        Map<Integer, WriteLog> survivorLogs = new HashMap<>();
        Map<Integer, WriteLog> loserLogs = new HashMap<>();
        for (ServerLogs partition : partitions) {
            survivorLogs.putAll(partition.survivorLogs());
            loserLogs.putAll(partition.loserLogs());
        }
        return new ServerLogs(
                survivorLogs,
                loserLogs,
                partitions.stream().mapToLong(ServerLogs::stopNanos).max().orElseThrow());
    }

    /** Returns a statistic of the latencies of the survivors' writes sent in each window; 0 if there was none. */
    List<Double> listLatencySecondsByWindow(
            long startNanos, long endNanos, Duration window, ToDoubleFunction<Distribution> getStatistic) {
        long windowNanos = window.toNanos();
        return LongStream.iterate(startNanos, nanos -> nanos < endNanos, nanos -> nanos + windowNanos)
                .mapToObj(nanos -> streamLatencySeconds(nanos, Math.min(nanos + windowNanos, endNanos))
                        .toArray())
                .map(seconds -> seconds.length == 0
                        ? 0
                        : getStatistic.applyAsDouble(Distribution.summarizeValues(DoubleStream.of(seconds))))
                .toList();
    }

    /** Returns the latencies of the survivors' writes that were sent in the interval. */
    DoubleStream streamLatencySeconds(long startNanos, long endNanos) {
        return survivorLogs.values().stream().flatMapToDouble(log -> log.streamLatencySeconds(startNanos, endNanos));
    }

    WriteLog getLog(Side side, int groupIndex) {
        return (side == Side.SURVIVOR ? survivorLogs : loserLogs).getOrDefault(groupIndex, WriteLog.EMPTY);
    }
}
