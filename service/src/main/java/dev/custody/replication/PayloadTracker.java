package dev.custody.replication;

import dev.custody.model.NodeId;
import dev.custody.replication.ReplicationMessage.PayloadReference;
import dev.custody.storage.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A primary's record of the payloads on their way to one follower, and of the deliveries that have failed. */
final class PayloadTracker {
    private static final Logger LOG = LoggerFactory.getLogger(PayloadTracker.class);

    /** How long a failed delivery is avoided. Each retry may cost {@link PayloadJoiner#TIMEOUT_TICKS}. */
    static final int FALLBACK_TICKS = 120;

    /** How a bulk entry's blocks reach a follower. Each is the fallback of the previous one. */
    enum Delivery {
        /** In a payload that the followers forward to each other. */
        FORWARDED,
        /** In a payload for this follower alone. */
        DIRECT,
        /** Inside the entry, under the {@link Outbox}'s window. */
        INLINE
    }

    private record SentPayload(int byteCount, @Nullable UUID sharedId) {}

    private final ReplicationContext context;
    private final NodeId node;
    private final NavigableMap<Long, SentPayload> unackedByIndex = new TreeMap<>();
    private Delivery fallback = Delivery.DIRECT;
    private long fallbackEndTick;

    PayloadTracker(ReplicationContext context, NodeId node) {
        this.context = context;
        this.node = node;
    }

    Delivery chooseDelivery() {
        return context.outbox().isCreditWithheldBy(node) ? Delivery.INLINE : getDelivery();
    }

    /** Records that the entry at {@code index} needs only a reference. {@code sharedId} is null for a {@code BulkPayload}. */
    void addPayload(long index, int byteCount, @Nullable UUID sharedId) {
        unackedByIndex.put(index, new SentPayload(byteCount, sharedId));
        context.outbox().addPayloadBytes(node, byteCount);
    }

    /** Returns {@code entries} with a reference for each one whose payload has been sent. */
    List<LogEntry> replaceWithReferences(List<LogEntry> entries) {
        if (unackedByIndex.isEmpty()) {
            return entries;
        }
        return entries.stream()
                .map(entry -> unackedByIndex.containsKey(entry.index()) ? PayloadJoiner.createReference(entry) : entry)
                .toList();
    }

    List<PayloadReference> listSharedPayloads(long firstIndex, int entryCount) {
        if (unackedByIndex.isEmpty()) {
            return List.of();
        }
        List<PayloadReference> references = new ArrayList<>();
        unackedByIndex.subMap(firstIndex, firstIndex + entryCount).forEach((index, payload) -> {
            if (payload.sharedId() != null) {
                references.add(new PayloadReference(index, payload.sharedId()));
            }
        });
        return references;
    }

    boolean hasUnackedPayloads() {
        return !unackedByIndex.isEmpty();
    }

    void endFallback() {
        fallbackEndTick = 0;
    }

    /** Forgets the payloads up to {@code lastIndex}. */
    void releasePayloads(long lastIndex) {
        while (!unackedByIndex.isEmpty() && unackedByIndex.firstKey() <= lastIndex) {
            SentPayload payload = unackedByIndex.pollFirstEntry().getValue();
            context.outbox().addPayloadBytes(node, -payload.byteCount());
        }
    }

    /** Falls back by one step if the session that the follower rejected has unacknowledged payloads. */
    void recordRejection() {
        if (hasUnackedPayloads()) {
            fallback = getDelivery() == Delivery.FORWARDED ? Delivery.DIRECT : Delivery.INLINE;
            fallbackEndTick = context.getTickCount() + FALLBACK_TICKS;
            LOG.info(
                    "node={} rejected a session with payloadCount={} unacknowledged; falling back to delivery={}",
                    node.name(),
                    unackedByIndex.size(),
                    fallback);
        }
    }

    private Delivery getDelivery() {
        return context.getTickCount() < fallbackEndTick ? fallback : Delivery.FORWARDED;
    }
}
