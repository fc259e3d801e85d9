package dev.custody.control;

import dev.custody.replication.WaitingCopy;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The copies that this node's primaries report as waiting for space. */
final class WaitingCopies {
    /** Bounds the liveness record, which every node reads. */
    static final int MAX_PUBLISHED_COUNT = 64;

    private final Map<Integer, List<WaitingCopy>> copiesByShard = new ConcurrentHashMap<>();

    /** Replaces the shard's reports. */
    void recordCopies(int shardIndex, List<WaitingCopy> copies) {
        copiesByShard.put(shardIndex, copies);
    }

    /** The smallest are the most likely to fit on another node. */
    List<WaitingCopy> listSmallestCopies() {
        return copiesByShard.values().stream()
                .flatMap(List::stream)
                .sorted(Comparator.comparingLong(WaitingCopy::copyBytes).thenComparing(WaitingCopy::groupId))
                .limit(MAX_PUBLISHED_COUNT)
                .toList();
    }
}
