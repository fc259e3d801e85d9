package dev.custody.lab.bench.storm;

import dev.custody.lab.bench.storm.workload.Side;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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

    WriteLog getLog(Side side, int groupIndex) {
        return (side == Side.SURVIVOR ? survivorLogs : loserLogs).getOrDefault(groupIndex, WriteLog.EMPTY);
    }
}
