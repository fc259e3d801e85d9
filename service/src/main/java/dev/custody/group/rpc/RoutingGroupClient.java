package dev.custody.group.rpc;

import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.replication.Catalog;
import dev.custody.runtime.DeferredTasks;
import dev.custody.runtime.DeferredTasks.Priority;
import dev.custody.runtime.EventLoop;
import dev.custody.transport.Network;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** One shard's {@link GroupClient}: finds primaries in the catalog and resends unanswered calls. */
public final class RoutingGroupClient implements GroupClient {
    private static final Duration SCAN_INTERVAL = Duration.ofMillis(25);

    private record PendingCall(
            GroupMessage.Call message, CompletableFuture<GroupReply> future, long deadlineMillis, ResendTimer timer) {}

    private final EventLoop loop;
    private final DeferredTasks deferredTasks;
    private final Network network;
    private final Catalog catalog;
    private final Map<Long, PendingCall> pendingCalls = new LinkedHashMap<>();
    private final Map<UUID, WriteSender> writeSenders = new LinkedHashMap<>();
    private final Map<String, Long> standingBytesByNode = new HashMap<>();

    /** Starts at random, so that a response to an earlier boot of this node never matches. It must not overflow. */
    private long nextCallId;

    private boolean isScanScheduled;

    public RoutingGroupClient(EventLoop loop, DeferredTasks deferredTasks, Network network, Catalog catalog) {
        this.loop = loop;
        this.deferredTasks = deferredTasks;
        this.network = network;
        this.catalog = catalog;
        this.nextCallId = loop.getRandom().nextLong() / 2;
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

    // The cast holds because a primary answers a write with Written.
    @SuppressWarnings("unchecked")
    @Override
    public CompletableFuture<GroupReply.Written> callWrite(
            UUID groupId, GroupRequest.Write header, WritePayload payload, Duration timeout) {
        CompletableFuture<GroupReply> future = new CompletableFuture<>();
        loop.execute(() -> startWrite(groupId, header, payload, timeout, future));
        return (CompletableFuture<GroupReply.Written>) (CompletableFuture<?>) future;
    }

    public void handleResponse(GroupMessage.Response response) {
        PendingCall call = pendingCalls.remove(response.callId());
        WriteSender sender = writeSenders.get(response.groupId());
        if (call != null) {
            call.future().complete(response.reply());
        } else if (sender != null) {
            sender.handleResponse(response);
        }
    }

    public void handleRetryLater(GroupMessage.RetryLater retry) {
        PendingCall call = pendingCalls.get(retry.callId());
        WriteSender sender = writeSenders.get(retry.groupId());
        if (call != null) {
            call.timer().recordRefusal(loop.getMonotonicMillis());
        } else if (sender != null) {
            sender.handleRetryLater(retry.callId());
        }
    }

    public void handleGrant(String nodeName, GroupMessage.WriteOffer offer) {
        WriteSender sender = writeSenders.get(offer.groupId());
        if (sender == null || !sender.handleGrant(offer)) {
            network.send(nodeName, new GroupMessage.CreditReturn(offer));
        }
    }

    static TimeoutException createTimeoutException(UUID groupId) {
        return new TimeoutException("no answer from the primary of groupId=" + groupId);
    }

    private void startCall(
            UUID groupId, GroupRequest<?> request, Duration timeout, CompletableFuture<GroupReply> future) {
        if (request instanceof GroupRequest.Write write) {
            byte[] data = write.readData();
            startWrite(
                    groupId, write.withData(null), data == null ? null : WritePayload.wrapData(data), timeout, future);
            return;
        }
        long nowMillis = loop.getMonotonicMillis();
        PendingCall call = new PendingCall(
                new GroupMessage.Call(groupId, nextCallId++, request),
                future,
                nowMillis + timeout.toMillis(),
                new ResendTimer());
        pendingCalls.put(call.message().callId(), call);
        sendIfDue(call, nowMillis);
        scheduleScan();
    }

    private void startWrite(
            UUID groupId,
            GroupRequest.Write header,
            @Nullable WritePayload payload,
            Duration timeout,
            CompletableFuture<GroupReply> future) {
        writeSenders
                .computeIfAbsent(groupId, _ -> new WriteSender(loop, network, catalog, groupId, standingBytesByNode))
                .addWrite(nextCallId++, header, payload, future, loop.getMonotonicMillis() + timeout.toMillis());
        scheduleScan();
    }

    private void scheduleScan() {
        if (!isScanScheduled && !(pendingCalls.isEmpty() && writeSenders.isEmpty())) {
            isScanScheduled = true;
            loop.schedule(SCAN_INTERVAL, this::scanPendingCalls);
        }
    }

    private void scanPendingCalls() {
        isScanScheduled = false;
        long nowMillis = loop.getMonotonicMillis();
        writeSenders.values().forEach(sender -> sender.scanWrites(nowMillis));
        writeSenders.values().removeIf(WriteSender::isIdle);
        for (PendingCall call : List.copyOf(pendingCalls.values())) {
            if (nowMillis >= call.deadlineMillis()) {
                call.future()
                        .completeExceptionally(
                                createTimeoutException(call.message().groupId()));
            }
            if (call.future().isDone()) {
                pendingCalls.remove(call.message().callId());
            } else {
                sendIfDue(call, nowMillis);
            }
        }
        scheduleScan();
    }

    private void sendIfDue(PendingCall call, long nowMillis) {
        Placement placement = catalog.findPlacement(call.message().groupId());
        NodeId primary = placement == null ? null : placement.primary();
        if (placement == null || primary == null || call.future().isDone()) {
            return;
        }
        String nodeName = Objects.requireNonNullElse(call.message().request().replicaNode(), primary.name());
        var route = new CallRoute(nodeName, placement.term(), network.getConnectionGeneration(nodeName));
        if (!call.timer().isDue(route, nowMillis)) {
            return;
        }
        call.timer().recordSend(route, nowMillis);
        network.send(nodeName, call.message());
    }
}
