package dev.custody.group.rpc;

import dev.custody.model.Shards;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** A node's {@link GroupClient}: passes each call to the client of the group's shard. */
public record ShardedGroupClient(List<GroupClient> shardClients) implements GroupClient {
    @Override
    public <R extends GroupReply> CompletableFuture<R> call(UUID groupId, GroupRequest<R> request, Duration timeout) {
        return shardClients.get(Shards.getShardIndex(groupId)).call(groupId, request, timeout);
    }
}
