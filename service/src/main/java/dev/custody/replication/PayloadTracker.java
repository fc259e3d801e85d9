package dev.custody.replication;

import dev.custody.model.NodeId;
import dev.custody.replication.ReplicationMessage.PayloadAck;
import dev.custody.replication.ReplicationMessage.PayloadOffer;
import dev.custody.replication.ReplicationMessage.PayloadProbe;
import dev.custody.replication.ReplicationMessage.PayloadReference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** The payloads that a primary has offered to one follower in one session. */
final class PayloadTracker {
    private final ReplicationContext context;
    private final NodeId node;
    private final Map<Long, PayloadOffer> offersBySequence = new HashMap<>();
    private final NavigableMap<Long, PayloadOffer> unansweredOffers = new TreeMap<>();

    /** The payloads that have arrived. Those that are answered are also stored. */
    private final Set<Long> heldSequences = new HashSet<>();

    /** Those of the entries that have been logged, and not sent yet. */
    private final Deque<PayloadReference> references = new ArrayDeque<>(0);

    private long progressTick;

    PayloadTracker(ReplicationContext context, NodeId node) {
        this.context = context;
        this.node = node;
    }

    boolean isOffered(long sequence) {
        return offersBySequence.containsKey(sequence);
    }

    boolean isAnswered(long sequence) {
        return isOffered(sequence) && !unansweredOffers.containsKey(sequence);
    }

    int getUnansweredCount() {
        return unansweredOffers.size();
    }

    boolean isHeld(long sequence) {
        return heldSequences.contains(sequence);
    }

    void sendOffer(PayloadOffer offer) {
        if (unansweredOffers.isEmpty()) {
            progressTick = context.getTickCount();
        }
        offersBySequence.put(offer.sequence(), offer);
        unansweredOffers.put(offer.sequence(), offer);
        context.outbox().addPayloadBytes(node, offer.byteCount());
        context.outbox().send(node, offer);
    }

    void recordAck(PayloadAck ack) {
        if (!unansweredOffers.containsKey(ack.sequence())) {
            return;
        }
        if (ack.sequence() == unansweredOffers.firstKey()) {
            progressTick = context.getTickCount();
        }
        switch (ack.status()) {
            case UNKNOWN ->
                unansweredOffers.values().forEach(offer -> context.outbox().send(node, offer));
            case ARRIVED -> heldSequences.add(ack.sequence());
            case STORED -> {
                heldSequences.add(ack.sequence());
                unansweredOffers.remove(ack.sequence());
            }
            case REFUSED -> {
                heldSequences.remove(ack.sequence());
                unansweredOffers.remove(ack.sequence());
            }
        }
        if (ack.maxPayloadBytes() > 0) {
            context.outbox().setMaxPayloadBytes(node, ack.maxPayloadBytes());
        }
    }

    void probeIfIdle() {
        if (!unansweredOffers.isEmpty() && context.getTickCount() - progressTick >= LogSender.PROBE_TICKS) {
            progressTick = context.getTickCount();
            PayloadOffer offer = unansweredOffers.firstEntry().getValue();
            context.outbox()
                    .send(node, new PayloadProbe(offer.groupId(), offer.term(), offer.sessionId(), offer.sequence()));
        }
    }

    /** Records that the entry at {@code index} has the blocks of the payload with {@code sequence}. */
    void addReference(long index, long sequence) {
        if (isAnswered(sequence) && isHeld(sequence)) {
            references.add(new PayloadReference(index, sequence));
        }
    }

    /** Removes and returns the references up to {@code lastIndex}. */
    List<PayloadReference> takeReferences(long lastIndex) {
        List<PayloadReference> result = new ArrayList<>();
        while (!references.isEmpty() && references.element().index() <= lastIndex) {
            result.add(references.remove());
        }
        return result;
    }

    long getMinReferencedSequence() {
        return references.isEmpty() ? Long.MAX_VALUE : references.element().sequence();
    }

    void removeOffer(long sequence) {
        PayloadOffer offer = offersBySequence.remove(sequence);
        if (offer != null) {
            unansweredOffers.remove(sequence);
            heldSequences.remove(sequence);
            context.outbox().addPayloadBytes(node, -offer.byteCount());
        }
    }

    void close() {
        List.copyOf(offersBySequence.keySet()).forEach(this::removeOffer);
    }
}
