package dev.custody.lab.bench.storm;

import dev.custody.lab.bench.storm.workload.Side;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

    /** Returns the longest latency among the survivors' writes sent in each second of the interval; 0 if there was none. */
    List<Double> listMaxLatencySeconds(long startNanos, long endNanos) {
        long secondNanos = Duration.ofSeconds(1).toNanos();
        return LongStream.iterate(startNanos, nanos -> nanos < endNanos, nanos -> nanos + secondNanos)
                .mapToObj(nanos -> streamLatencySeconds(nanos, Math.min(nanos + secondNanos, endNanos))
                        .max()
                        .orElse(0))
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
