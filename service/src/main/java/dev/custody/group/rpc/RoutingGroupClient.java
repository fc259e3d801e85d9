package dev.custody.group.rpc;

import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.replication.Catalog;
import dev.custody.runtime.DeferredTasks;
import dev.custody.runtime.DeferredTasks.Priority;
import dev.custody.runtime.EventLoop;
import dev.custody.transport.Network;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;

/** One shard's {@link GroupClient}: finds primaries in the catalog and resends unanswered calls. */
public final class RoutingGroupClient implements GroupClient {
    private static final Duration SCAN_INTERVAL = Duration.ofMillis(25);
    private static final long FIRST_RESEND_MILLIS = 3_000;
    private static final long MAX_RESEND_MILLIS = 12_000;
    private static final long MAX_RETRY_DELAY_MILLIS = 400;

    private static final class PendingCall {
        final GroupMessage.Call message;
        final CompletableFuture<GroupReply> future;
        final long deadlineMillis;
        long sendMillis;
        long resendDelayMillis = FIRST_RESEND_MILLIS;
        long retryDelayMillis;
        long term;
        long connectionGeneration;

        /** Whether {@code RetryLater} has arrived since the call was last sent. */
        boolean isRefused;

        PendingCall(GroupMessage.Call message, CompletableFuture<GroupReply> future, long deadlineMillis) {
            this.message = message;
            this.future = future;
            this.deadlineMillis = deadlineMillis;
        }
    }

    private final EventLoop loop;
    private final DeferredTasks deferredTasks;
    private final Network network;
    private final Catalog catalog;
    private final Map<Long, PendingCall> pendingCalls = new LinkedHashMap<>();

    /** Starts at random, so that a response to an earlier boot of this node never matches. */
    private long nextCallId;

    private boolean isScanScheduled;

    public RoutingGroupClient(EventLoop loop, DeferredTasks deferredTasks, Network network, Catalog catalog) {
        this.loop = loop;
        this.deferredTasks = deferredTasks;
        this.network = network;
        this.catalog = catalog;
        this.nextCallId = loop.getRandom().nextLong();
    }

    // The cast holds because a primary answers GroupRequest<R> with an R.
    @SuppressWarnings("unchecked")
    @Override
    public <R extends GroupReply> CompletableFuture<R> call(UUID groupId, GroupRequest<R> request, Duration timeout) {
        CompletableFuture<GroupReply> future = new CompletableFuture<>();
        Runnable start = () -> startCall(groupId, request, timeout, future);
        loop.execute(request.isDiskRequest() ? start : () -> deferredTasks.addTask(Priority.HIGH, start));
        return (CompletableFuture<R>) future;
    }

    public void handleResponse(GroupMessage.Response response) {
        PendingCall call = pendingCalls.remove(response.callId());
        if (call != null) {
            call.future.complete(response.reply());
        }
    }

    public void handleRetryLater(GroupMessage.RetryLater retry) {
        PendingCall call = pendingCalls.get(retry.callId());
        if (call != null) {
            call.isRefused = true;
            call.sendMillis = loop.getMonotonicMillis() + call.retryDelayMillis;
            call.retryDelayMillis = Math.min(MAX_RETRY_DELAY_MILLIS, call.retryDelayMillis + SCAN_INTERVAL.toMillis());
        }
    }

    private void startCall(
            UUID groupId, GroupRequest<?> request, Duration timeout, CompletableFuture<GroupReply> future) {
        long nowMillis = loop.getMonotonicMillis();
        PendingCall call = new PendingCall(
                new GroupMessage.Call(groupId, nextCallId++, request), future, nowMillis + timeout.toMillis());
        pendingCalls.put(call.message.callId(), call);
        sendIfDue(call, nowMillis);
        scheduleScan();
    }

    private void scheduleScan() {
        if (!isScanScheduled && !pendingCalls.isEmpty()) {
            isScanScheduled = true;
            loop.schedule(SCAN_INTERVAL, this::scanPendingCalls);
        }
    }

    private void scanPendingCalls() {
        isScanScheduled = false;
        long nowMillis = loop.getMonotonicMillis();
        Set<Long> resentSessionIds = new HashSet<>();
        for (PendingCall call : List.copyOf(pendingCalls.values())) {
            if (nowMillis >= call.deadlineMillis) {
                call.future.completeExceptionally(
                        new TimeoutException("no answer from the primary of groupId=" + call.message.groupId()));
            }
            if (call.future.isDone()) {
                pendingCalls.remove(call.message.callId());
            } else if (call.isRefused && call.message.request() instanceof GroupRequest.Write write) {
                // A write that kept its own delay would be a gap, at which the primary refuses all newer ones.
                if (resentSessionIds.contains(write.sessionId())) {
                    call.sendMillis = nowMillis;
                }
                sendIfDue(call, nowMillis);
                if (!call.isRefused && write.isLarge()) {
                    resentSessionIds.add(write.sessionId());
                }
            } else {
                sendIfDue(call, nowMillis);
            }
        }
        scheduleScan();
    }

    private void sendIfDue(PendingCall call, long nowMillis) {
        Placement placement = catalog.findPlacement(call.message.groupId());
        NodeId primary = placement == null ? null : placement.primary();
        if (placement == null || primary == null || call.future.isDone()) {
            return;
        }
        long generation = network.getConnectionGeneration(primary.name());
        if (placement.term() == call.term && generation == call.connectionGeneration && nowMillis < call.sendMillis) {
            return;
        }
        call.isRefused = false;
        call.term = placement.term();
        call.connectionGeneration = generation;
        call.sendMillis = nowMillis + call.resendDelayMillis;
        call.resendDelayMillis = Math.min(MAX_RESEND_MILLIS, call.resendDelayMillis * 2);
        network.send(primary.name(), call.message);
    }
}
