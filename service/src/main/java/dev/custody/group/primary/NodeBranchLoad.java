package dev.custody.group.primary;

import java.util.concurrent.atomic.AtomicLong;

/** The part of {@link BranchBudget} that a node's shards share. Their loops have one monotonic clock. Thread-safe. */
public final class NodeBranchLoad {
    final AtomicLong lastStandDownMillis = new AtomicLong(Long.MIN_VALUE);
    final AtomicLong lastResyncChunkMillis = new AtomicLong(Long.MIN_VALUE);
}
