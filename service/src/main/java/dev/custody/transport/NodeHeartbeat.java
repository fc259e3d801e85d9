package dev.custody.transport;

import dev.custody.model.Shards;
import dev.custody.model.Wire;
import java.util.List;

/** The body of a frame on a heartbeat connection. {@code shards} is ordered by shard index. */
record NodeHeartbeat(@Wire(1) List<ShardHeartbeat> shards) {
    /**
     * @param silentTicks the ticks since the shard's loop last ran its own
     * @param messages the encoded arguments of {@link Network#sendBatched}
     */
    record ShardHeartbeat(@Wire(1) int silentTicks, @Wire(2) List<byte[]> messages) {}

    NodeHeartbeat {
        if (shards.size() != Shards.COUNT) {
            throw new IllegalArgumentException("shardCount=%d, expected %d".formatted(shards.size(), Shards.COUNT));
        }
    }
}
