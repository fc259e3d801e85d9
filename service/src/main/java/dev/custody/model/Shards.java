package dev.custody.model;

import java.util.UUID;

/**
 * Maps groups to shards. A shard is one event loop with its own write-ahead log and connections. The mapping is the
 * same on every node of both regions, so shard i only ever talks to shard i. It is part of the on-disk format.
 */
public final class Shards {
    public static final int COUNT = 4;

    private Shards() {}

    public static int getShardIndex(UUID groupId) {
        return Math.floorMod(groupId.getLeastSignificantBits(), COUNT);
    }
}
