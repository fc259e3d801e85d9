package dev.custody.replication;

import dev.custody.model.NodeId;
import dev.custody.storage.LogEntry;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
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

    private final ReplicationContext context;
    private final NodeId node;
    private final NavigableMap<Long, Integer> unackedBytesByIndex = new TreeMap<>();
    private Delivery fallback = Delivery.DIRECT;
    private long fallbackEndTick;

    PayloadTracker(ReplicationContext context, NodeId node) {
        this.context = context;
        this.node = node;
    }

    /** Chooses the delivery of the entry at {@code index}, and records its payload unless that is inline. */
    Delivery assignDelivery(long index, int byteCount) {
        Delivery delivery = context.outbox().isCreditWithheldBy(node) ? Delivery.INLINE : getDelivery();
        if (delivery != Delivery.INLINE) {
            unackedBytesByIndex.put(index, byteCount);
            context.outbox().addPayloadBytes(node, byteCount);
        }
        return delivery;
    }

    /** Returns {@code entries} with a reference for each one whose payload has been sent. */
    List<LogEntry> replaceWithReferences(List<LogEntry> entries) {
        if (unackedBytesByIndex.isEmpty()) {
            return entries;
        }
        return entries.stream()
                .map(entry ->
                        unackedBytesByIndex.containsKey(entry.index()) ? PayloadJoiner.createReference(entry) : entry)
                .toList();
    }

    /** Forgets the payloads up to {@code lastIndex}. */
    void releasePayloads(long lastIndex) {
        while (!unackedBytesByIndex.isEmpty() && unackedBytesByIndex.firstKey() <= lastIndex) {
            Map.Entry<Long, Integer> payload = unackedBytesByIndex.pollFirstEntry();
            context.outbox().addPayloadBytes(node, -payload.getValue());
        }
    }

    /** Falls back by one step if the session that the follower rejected has unacknowledged payloads. */
    void recordRejection() {
        if (!unackedBytesByIndex.isEmpty()) {
            fallback = getDelivery() == Delivery.FORWARDED ? Delivery.DIRECT : Delivery.INLINE;
            fallbackEndTick = context.getTickCount() + FALLBACK_TICKS;
            LOG.info(
                    "node={} rejected a session with payloadCount={} unacknowledged; falling back to delivery={}",
                    node.name(),
                    unackedBytesByIndex.size(),
                    fallback);
        }
    }

    private Delivery getDelivery() {
        return context.getTickCount() < fallbackEndTick ? fallback : Delivery.FORWARDED;
    }
}
