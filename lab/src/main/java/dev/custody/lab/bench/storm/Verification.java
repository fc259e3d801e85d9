package dev.custody.lab.bench.storm;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The result of comparing disks with the model.
 *
 * @param mismatches the first difference in each disk that differs
 * @param standbyWriteCounts by group index, how many of the surviving side's scheduled writes the standby held
 * @param diskCount the disks compared, counting each copy
 * @param recoveryPointCount the recovery points compared, whose disks are not in {@code diskCount}
 */
record Verification(
        List<String> mismatches, Map<Integer, Integer> standbyWriteCounts, int diskCount, int recoveryPointCount) {
    static Verification mergePartitions(List<Verification> partitions) {
        Map<Integer, Integer> standbyWriteCounts = new HashMap<>();
        partitions.forEach(partition -> standbyWriteCounts.putAll(partition.standbyWriteCounts()));
        return new Verification(
                partitions.stream()
                        .flatMap(partition -> partition.mismatches().stream())
                        .toList(),
                standbyWriteCounts,
                partitions.stream().mapToInt(Verification::diskCount).sum(),
                partitions.stream().mapToInt(Verification::recoveryPointCount).sum());
    }
}
