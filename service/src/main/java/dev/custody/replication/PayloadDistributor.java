package dev.custody.replication;

import dev.custody.model.BlockBatch;
import dev.custody.model.NodeId;
import dev.custody.replication.ReplicationMessage.PayloadOffer;
import dev.custody.runtime.flow.Flow;
import dev.custody.storage.LogEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A primary's payloads, from their offer to the followers until their entry is logged. */
final class PayloadDistributor {
    private record PendingPayload(
            long sequence, UUID payloadId, Payload payload, LocalPayload localCopy, Runnable onReady) {}

    private final ReplicationContext context;
    private final Primary primary;
    private final Collection<FollowerProgress> followers;
    private final Deque<PendingPayload> pendingPayloads = new ArrayDeque<>(0);
    private long nextSequence;

    /** The payload whose callback is running, until that logs it. */
    private @Nullable PendingPayload readyPayload;

    /** {@code followers} is a live view. */
    PayloadDistributor(ReplicationContext context, Primary primary, Collection<FollowerProgress> followers) {
        this.context = context;
        this.primary = primary;
        this.followers = followers;
    }

    /** See {@link ReplicatedLog#listEntryNodes}. */
    List<String> listEntryNodes() {
        return Stream.concat(
                        Stream.of(context.localNode()), listReceivers().stream().map(LogSender::getNode))
                .map(NodeId::name)
                .toList();
    }

    /** See {@link ReplicatedLog#getMaxPayloadBytes}. */
    int getMaxPayloadBytes() {
        return listReceivers().stream()
                .mapToInt(receiver -> context.outbox().getMaxPayloadBytes(receiver.getNode()))
                .min()
                .orElse(Integer.MAX_VALUE);
    }

    /** Returns the lowest sequence to which an entry that is not yet logged can refer. */
    long getMinPendingSequence() {
        return pendingPayloads.isEmpty()
                ? nextSequence
                : pendingPayloads.element().sequence();
    }

    /** See {@link ReplicatedLog#replicatePayload}. */
    void addPayload(Payload payload, Runnable onReady) {
        UUID payloadId = payload.sharing() == null
                ? new UUID(
                        context.loop().getRandom().nextLong(),
                        context.loop().getRandom().nextLong())
                : payload.sharing().payloadId();
        var localCopy = new LocalPayload(context, primary.getCopy().getLog(), payloadId, payload.blocks());
        if (payload.encoding() != null) {
            context.payloadServer().pinEncoding(payloadId, payload.encoding());
        }
        pendingPayloads.add(new PendingPayload(nextSequence++, payloadId, payload, localCopy, onReady));
        localCopy.storeBlocks(payload.isBulk(), primary::scheduleProgress);
        primary.scheduleProgress();
    }

    /** Logs the entry and returns it, if {@code blocks} are those of the payload whose callback is running. */
    @Nullable
    LogEntry tryAppendReference(long index, byte[] command, @Nullable BlockBatch blocks) {
        PendingPayload pending = readyPayload;
        if (pending == null || !pending.payload().blocks().equals(blocks)) {
            return null;
        }
        readyPayload = null;
        listSessions().forEach(session -> session.getPayloads().addReference(index, pending.sequence()));
        return pending.localCopy().appendEntry(primary.getTerm(), index, command);
    }

    /** Sends the offers that are due, and runs the callbacks of the payloads that every receiver has answered. */
    void advancePayloads() {
        if (pendingPayloads.isEmpty()) {
            return;
        }
        List<LogSender> receivers = listReceivers();
        pendingPayloads.forEach(pending -> sendOffers(pending, receivers));
        while (!pendingPayloads.isEmpty() && isReady(pendingPayloads.element(), receivers) && primary.isWritable()) {
            PendingPayload pending = pendingPayloads.remove();
            readyPayload = pending;
            pending.onReady().run();
            listSessions().forEach(session -> session.getPayloads().removeOffer(pending.sequence()));
            if (readyPayload != null) {
                readyPayload = null;
                pending.localCopy().discardBlocks();
                // The round's messages are repeated until acknowledged, and make the followers discard their copies.
                primary.confirmTerm(() -> {});
            }
        }
    }

    boolean isEmpty() {
        return pendingPayloads.isEmpty();
    }

    void close() {
        pendingPayloads.forEach(pending -> pending.localCopy().discardBlocks());
        pendingPayloads.clear();
    }

    private static boolean isReady(PendingPayload pending, List<LogSender> receivers) {
        return pending.localCopy().isReady()
                && receivers.stream()
                        .allMatch(receiver -> receiver.getPayloads().isAnswered(pending.sequence()));
    }

    /** Of an uncompressed bulk delta that enters at the primary, one follower at a time fetches each payload, from the previous one. The least busy is first. */
    private void sendOffers(PendingPayload pending, List<LogSender> receivers) {
        Payload payload = pending.payload();
        long sequence = pending.sequence();
        boolean isChained = payload.isBulk() && payload.sharing() == null && payload.encoding() == null;
        String holderNode = payload.sharing() == null
                ? context.localNode().name()
                : payload.sharing().entryNode();
        List<LogSender> candidates = new ArrayList<>();
        for (LogSender receiver : receivers) {
            PayloadTracker tracker = receiver.getPayloads();
            if (!tracker.isOffered(sequence)) {
                candidates.add(receiver);
            } else if (isChained && tracker.isHeld(sequence)) {
                holderNode = receiver.getNode().name();
            } else if (isChained && !tracker.isAnswered(sequence)) {
                return;
            }
        }
        candidates.sort(
                Comparator.comparingInt(receiver -> receiver.getPayloads().getUnansweredCount()));
        for (LogSender receiver : candidates) {
            var offer = new PayloadOffer(
                    primary.getGroupId(),
                    primary.getTerm(),
                    receiver.getSessionId(),
                    sequence,
                    pending.payloadId(),
                    payload.blocks().getByteCount(),
                    payload.isBulk(),
                    new Flow(payload.trafficClass(), primary.getGroupId()),
                    holderNode,
                    payload.encoding() == null ? 0 : payload.encoding().bytes().length);
            receiver.getPayloads().sendOffer(offer);
            if (isChained) {
                return;
            }
        }
    }

    /** The other followers get the blocks inside the entry. */
    private List<LogSender> listReceivers() {
        return listSessions().stream().filter(LogSender::isAwaited).toList();
    }

    private List<LogSender> listSessions() {
        return followers.stream()
                .flatMap(follower -> Stream.ofNullable(follower.findLogSender()))
                .toList();
    }
}
