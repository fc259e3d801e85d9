package dev.custody.node.monitoring;

import dev.custody.group.rpc.GroupClient;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.rpc.WritePayload;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Counts the reads and writes that a gateway sends to primaries. */
record MeteredGroupClient(GroupClient delegate, RequestCounters reads, RequestCounters writes) implements GroupClient {
    @Override
    public <R extends GroupReply> CompletableFuture<R> call(UUID groupId, GroupRequest<R> request, Duration timeout) {
        CompletableFuture<R> future = delegate.call(groupId, request, timeout);
        if (request instanceof GroupRequest.Write write) {
            writes.countOnReply(future, write.data() == null ? 0 : write.length());
        } else if (request instanceof GroupRequest.Read read) {
            reads.countOnReply(future, read.length());
        }
        return future;
    }

    @Override
    public CompletableFuture<GroupReply.Written> callWrite(
            UUID groupId, GroupRequest.Write header, WritePayload payload, Duration timeout) {
        CompletableFuture<GroupReply.Written> future = delegate.callWrite(groupId, header, payload, timeout);
        writes.countOnReply(future, header.length());
        return future;
    }
}
