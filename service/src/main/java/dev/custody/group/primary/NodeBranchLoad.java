package dev.custody.group.primary;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The part of {@link BranchBudget} that a node's shards share. Their loops have one monotonic clock. Thread-safe. */
public final class NodeBranchLoad {
    /** The discardable branches of this node's replicas, counted for each node that has their group in sync. */
    final Map<String, Long> discardableBytesByNodeName = new ConcurrentHashMap<>();

    private final AtomicLong resyncReservedBytes = new AtomicLong();
    private final AtomicLong reserveLockCount = new AtomicLong();
    final AtomicLong lastStandDownMillis = new AtomicLong(Long.MIN_VALUE);
    final AtomicLong lastSplitMillis = new AtomicLong(Long.MIN_VALUE);
    final AtomicLong lastResyncChunkMillis = new AtomicLong(Long.MIN_VALUE);

    /** The space that all shards have set aside for resyncs on the volume that they share. */
    public AtomicLong getResyncReservedBytes() {
        return resyncReservedBytes;
    }

    public AtomicLong getReserveLockCount() {
        return reserveLockCount;
    }
}
