package dev.custody.control;

import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/** The sizes of this node's replicas that take at least 1% of its capacity. A smaller one fits on any similar node with space. */
final class LargeReplicas {
    /** Sizes are rounded up to this fraction of the capacity, because every node reads each published change. */
    private static final int CAPACITY_TO_UNIT_RATIO = 100;

    private final long unitBytes;
    private final Map<Integer, Map<UUID, Long>> copyBytesByShard = new ConcurrentHashMap<>();

    LargeReplicas(long capacityBytes) {
        unitBytes = Math.max(1, capacityBytes / CAPACITY_TO_UNIT_RATIO);
    }

    /** Replaces the sizes of the shard's replicas. */
    void recordSizes(int shardIndex, Map<UUID, Long> copyBytesByGroup) {
        Map<UUID, Long> largeSizes = new HashMap<>();
        copyBytesByGroup.forEach((groupId, byteCount) -> {
            if (byteCount >= unitBytes) {
                largeSizes.put(groupId, Math.ceilDiv(byteCount, unitBytes) * unitBytes);
            }
        });
        copyBytesByShard.put(shardIndex, largeSizes);
    }

    Map<UUID, Long> collectSizes() {
        Map<UUID, Long> copyBytesByGroup = new HashMap<>();
        copyBytesByShard.values().forEach(copyBytesByGroup::putAll);
        return copyBytesByGroup;
    }
}
