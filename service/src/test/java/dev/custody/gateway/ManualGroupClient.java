package dev.custody.gateway;

import dev.custody.group.rpc.GroupClient;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Queues calls, so that a test decides when each reaches the group and when its reply returns. */
public final class ManualGroupClient implements GroupClient {
    private final Deque<QueuedCall> calls = new ArrayDeque<>();

    public record QueuedCall(GroupRequest<?> request, CompletableFuture<GroupReply> future) {
        /** Delivers the request and, if there is one, the reply. */
        public void deliverTo(InMemoryGroup group) {
            GroupReply reply = group.handleRequest(request);
            if (reply != null) {
                future.complete(reply);
            }
        }
    }

    @Override
    @SuppressWarnings("unchecked")
    public synchronized <R extends GroupReply> CompletableFuture<R> call(
            UUID groupId, GroupRequest<R> request, Duration timeout) {
        var future = new CompletableFuture<GroupReply>();
        calls.add(new QueuedCall(request, future));
        return (CompletableFuture<R>) future;
    }

    public synchronized int countCalls() {
        return calls.size();
    }

    /** Removes the oldest call. Returns null if there is none. */
    public synchronized QueuedCall pollCall() {
        return calls.poll();
    }
}
