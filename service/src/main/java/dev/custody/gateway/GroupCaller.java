package dev.custody.gateway;

import dev.custody.group.rpc.GroupClient;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.rpc.WritePayload;
import dev.custody.runtime.EventLoop;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Calls one group. Each callback runs as a task of its own: never inside the caller, and never inside a future, which
 * would swallow its exceptions.
 */
record GroupCaller(EventLoop loop, GroupClient client, UUID groupId) {
    /** Disk requests wait through any outage, because most guests treat an I/O error as permanent. */
    private static final Duration DISK_REQUEST_TIMEOUT = Duration.ofDays(3650);

    /** A call in progress. */
    static final class Call {
        private final CompletableFuture<?> future;
        private boolean cancelled;

        private Call(CompletableFuture<?> future) {
            this.future = future;
        }

        /** Stops the resending. No callback runs afterwards, but the request may still take effect. */
        void cancelCall() {
            cancelled = true;
            future.cancel(false);
        }
    }

    <R extends GroupReply> Call callUntilAnswered(GroupRequest<R> request, Consumer<R> onReply) {
        return callWithTimeout(request, DISK_REQUEST_TIMEOUT, onReply, this::throwTimeout);
    }

    /** A null {@code payload} writes zeroes. */
    Call writeUntilAnswered(
            GroupRequest.Write header, @Nullable WritePayload payload, Consumer<GroupReply.Written> onReply) {
        return payload == null
                ? callUntilAnswered(header, onReply)
                : awaitReply(
                        client.callWrite(groupId, header, payload, DISK_REQUEST_TIMEOUT), onReply, this::throwTimeout);
    }

    <R extends GroupReply> Call callWithTimeout(
            GroupRequest<R> request, Duration timeout, Consumer<R> onReply, Runnable onTimeout) {
        return awaitReply(client.call(groupId, request, timeout), onReply, onTimeout);
    }

    private void throwTimeout() {
        throw new IllegalStateException("groupId=%s: timeout=%s expired".formatted(groupId, DISK_REQUEST_TIMEOUT));
    }

    private <R extends GroupReply> Call awaitReply(
            CompletableFuture<R> future, Consumer<R> onReply, Runnable onTimeout) {
        var call = new Call(future);
        future.whenComplete((reply, failure) -> loop.execute(() -> {
            if (call.cancelled) {
                return;
            }
            if (failure == null) {
                onReply.accept(reply);
            } else if (future.exceptionNow() instanceof TimeoutException) {
                onTimeout.run();
            } else {
                throw new IllegalStateException("groupId=%s: a call failed".formatted(groupId), failure);
            }
        }));
        return call;
    }
}
