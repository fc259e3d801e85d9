package dev.custody.group.rpc;

import dev.custody.group.rpc.GroupMessage.WriteOffer;
import dev.custody.model.BlockBatch;
import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.replication.Catalog;
import dev.custody.runtime.EventLoop;
import dev.custody.runtime.flow.CreditPool;
import dev.custody.transport.Network;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends one group's writes to its primary, in order, and each only with credit. A standing credit spares small writes the
 * round trip of an offer. After a timeout, a new term or a new connection only the offer is repeated, so data is resent only
 * if the primary asks for it.
 */
final class WriteSender {
    /** Bounds what a primary's shard holds for this node without having granted it. */
    private static final long MAX_STANDING_BYTES_PER_NODE = 4 << 20;

    private enum State {
        UNOFFERED,
        OFFERED,
        GRANTED,
        SENT
    }

    private static final class PendingWrite {
        final long callId;
        final GroupRequest.Write header;
        final @Nullable WritePayload payload;
        final CompletableFuture<GroupReply> future;
        final long deadlineMillis;
        final ResendTimer timer = new ResendTimer();
        State state = State.UNOFFERED;
        int round;
        long grantMillis;

        /** The node whose standing credit this write holds, if any. */
        @Nullable
        String standingCreditNode;

        PendingWrite(
                long callId,
                GroupRequest.Write header,
                @Nullable WritePayload payload,
                CompletableFuture<GroupReply> future,
                long deadlineMillis) {
            this.callId = callId;
            this.header = header;
            this.payload = payload;
            this.future = future;
            this.deadlineMillis = deadlineMillis;
        }

        int countBytes() {
            return payload == null ? 0 : payload.getLength();
        }
    }

    private final EventLoop loop;
    private final Network network;
    private final Catalog catalog;
    private final UUID groupId;

    /** Shared by the shard's groups. */
    private final Map<String, Long> standingBytesByNode;

    private final Map<Long, PendingWrite> writesByCallId = new LinkedHashMap<>();

    /** The writes that are not {@link State#SENT}, by call ID. */
    private final NavigableMap<Long, PendingWrite> unsentWrites = new TreeMap<>();

    private long standingBytes;

    /** Whether a write may be {@link State#UNOFFERED}. No later one is offered before it, because grants keep that order. */
    private boolean hasUnofferedWrite;

    WriteSender(EventLoop loop, Network network, Catalog catalog, UUID groupId, Map<String, Long> standingBytesByNode) {
        this.loop = loop;
        this.network = network;
        this.catalog = catalog;
        this.groupId = groupId;
        this.standingBytesByNode = standingBytesByNode;
    }

    boolean isIdle() {
        return writesByCallId.isEmpty();
    }

    /** {@code callId} must exceed that of every earlier write. */
    void addWrite(
            long callId,
            GroupRequest.Write header,
            @Nullable WritePayload payload,
            CompletableFuture<GroupReply> future,
            long deadlineMillis) {
        var write = new PendingWrite(callId, header, payload, future, deadlineMillis);
        writesByCallId.put(callId, write);
        unsentWrites.put(callId, write);
        CallRoute route = findRoute();
        if (route == null || hasUnofferedWrite) {
            hasUnofferedWrite = true;
        } else if (takeStandingCredit(write, route.nodeName())) {
            recordGrant(write);
        } else {
            sendOffer(write, route);
        }
    }

    void handleResponse(GroupMessage.Response response) {
        PendingWrite write = writesByCallId.get(response.callId());
        if (write != null) {
            removeWrite(write);
            write.future.complete(response.reply());
            sendGrantedWrites();
        }
    }

    void handleRetryLater(long callId) {
        PendingWrite write = writesByCallId.get(callId);
        if (write != null && write.state != State.UNOFFERED) {
            restartWrites(write);
        }
    }

    /** Returns false if the write has ended. */
    boolean handleGrant(WriteOffer offer) {
        PendingWrite write = writesByCallId.get(offer.callId());
        if (write != null && write.round == offer.round() && write.state != State.GRANTED) {
            releaseStandingCredit(write);
            unsentWrites.put(write.callId, write);
            recordGrant(write);
        }
        return write != null;
    }

    /** Ends the writes that were cancelled or have timed out, and sends the offers that are due. */
    void scanWrites(long nowMillis) {
        CallRoute route = findRoute();
        boolean isRestarting = false;
        hasUnofferedWrite = false;
        for (PendingWrite write : List.copyOf(writesByCallId.values())) {
            if (nowMillis >= write.deadlineMillis) {
                write.future.completeExceptionally(RoutingGroupClient.createTimeoutException(groupId));
            }
            if (write.future.isDone()) {
                removeWrite(write);
            } else if (write.state == State.UNOFFERED) {
                // A write that kept its own delay would be a gap, at which the primary refuses all newer ones.
                if (route != null && !hasUnofferedWrite && (isRestarting || write.timer.isDue(route, nowMillis))) {
                    isRestarting = true;
                    sendOffer(write, route);
                } else {
                    hasUnofferedWrite = true;
                }
            } else if (write.state == State.GRANTED) {
                returnUnusedGrant(write, nowMillis);
            } else if (route != null && write.timer.isDue(route, nowMillis)) {
                sendOffer(write, route);
            }
        }
        sendGrantedWrites();
    }

    /** The write may be waiting for an earlier one, or for memory, and those in turn for this credit. */
    private void returnUnusedGrant(PendingWrite write, long nowMillis) {
        if (write.standingCreditNode == null && nowMillis - write.grantMillis >= CreditPool.STALL_TIMEOUT_MILLIS) {
            restartWrites(write);
        }
    }

    /** Also withdraws the later offers, whose grants could not be used before that of {@code firstWrite}. */
    private void restartWrites(PendingWrite firstWrite) {
        CallRoute route = findRoute();
        unsentWrites.put(firstWrite.callId, firstWrite);
        hasUnofferedWrite = true;
        for (PendingWrite write : unsentWrites.tailMap(firstWrite.callId).values()) {
            if (write.state == State.UNOFFERED) {
                continue;
            }
            if (route != null && write.state != State.SENT) {
                network.send(route.nodeName(), new GroupMessage.CreditReturn(createOffer(write)));
            }
            releaseStandingCredit(write);
            write.state = State.UNOFFERED;
            write.round++;
            write.timer.recordRefusal(loop.getMonotonicMillis());
        }
    }

    private void sendOffer(PendingWrite write, CallRoute route) {
        if (write.state == State.UNOFFERED) {
            write.state = State.OFFERED;
            write.timer.restartTimer(route, loop.getMonotonicMillis());
        } else {
            write.timer.recordSend(route, loop.getMonotonicMillis());
        }
        network.send(route.nodeName(), createOffer(write));
    }

    private WriteOffer createOffer(PendingWrite write) {
        return new WriteOffer(groupId, write.callId, write.header.getId(), write.countBytes(), write.round);
    }

    private void recordGrant(PendingWrite write) {
        write.state = State.GRANTED;
        write.grantMillis = loop.getMonotonicMillis();
        sendGrantedWrites();
    }

    private void sendGrantedWrites() {
        while (!unsentWrites.isEmpty()) {
            PendingWrite write = unsentWrites.firstEntry().getValue();
            if (write.future.isDone()) {
                removeWrite(write);
            } else if (write.state != State.GRANTED || !trySendData(write)) {
                return;
            }
        }
    }

    private boolean trySendData(PendingWrite write) {
        CallRoute route = findRoute();
        if (route == null) {
            return false;
        }
        WritePayload payload = write.payload;
        GroupRequest.Write request = payload == null ? write.header : tryAttachData(write.header, payload);
        if (request == null) {
            return false;
        }
        unsentWrites.remove(write.callId);
        write.state = State.SENT;
        write.round++;
        write.timer.restartTimer(route, loop.getMonotonicMillis());
        var call = new GroupMessage.Call(groupId, write.callId, request);
        network.send(route.nodeName(), call);
        if (!route.nodeName().equals(network.getLocalNode().name())) {
            // A local primary receives this very batch, and releases it.
            request.releaseBlocks();
        }
        if (payload != null && write.standingCreditNode == null) {
            network.runAfterSent(route.nodeName(), call.getFlow(), payload::releaseData);
        } else if (payload != null) {
            payload.releaseData();
        }
        return true;
    }

    /** Returns null while the data is being loaded. */
    private GroupRequest.@Nullable Write tryAttachData(GroupRequest.Write header, WritePayload payload) {
        BlockBatch blocks = GroupRequest.Write.allowsBlocks(header.offset(), payload.getLength())
                ? payload.tryAcquireBlocks()
                : null;
        if (blocks != null) {
            return header.withBlocks(blocks);
        }
        byte[] data = payload.tryAcquireData(this::sendGrantedWrites);
        return data == null ? null : header.withData(data);
    }

    private boolean takeStandingCredit(PendingWrite write, String nodeName) {
        long nodeBytes = standingBytesByNode.getOrDefault(nodeName, 0L) + write.countBytes();
        if (standingBytes + write.countBytes() > GroupRequest.Write.STANDING_CREDIT_BYTES
                || nodeBytes > MAX_STANDING_BYTES_PER_NODE) {
            return false;
        }
        standingBytes += write.countBytes();
        standingBytesByNode.put(nodeName, nodeBytes);
        write.standingCreditNode = nodeName;
        return true;
    }

    private void releaseStandingCredit(PendingWrite write) {
        if (write.standingCreditNode != null) {
            standingBytes -= write.countBytes();
            standingBytesByNode.merge(write.standingCreditNode, (long) -write.countBytes(), Long::sum);
            write.standingCreditNode = null;
        }
    }

    private void removeWrite(PendingWrite write) {
        releaseStandingCredit(write);
        writesByCallId.remove(write.callId);
        unsentWrites.remove(write.callId);
    }

    private @Nullable CallRoute findRoute() {
        Placement placement = catalog.findPlacement(groupId);
        NodeId primary = placement == null ? null : placement.primary();
        return placement == null || primary == null
                ? null
                : new CallRoute(primary.name(), placement.term(), network.getConnectionGeneration(primary.name()));
    }
}
