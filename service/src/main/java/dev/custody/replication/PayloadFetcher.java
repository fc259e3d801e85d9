package dev.custody.replication;

import static java.util.Objects.requireNonNull;

import dev.custody.model.BlockBatch;
import dev.custody.model.NodeId;
import dev.custody.replication.ReplicationMessage.PayloadAck;
import dev.custody.replication.ReplicationMessage.PayloadEnd;
import dev.custody.replication.ReplicationMessage.PayloadOffer;
import dev.custody.replication.ReplicationMessage.PayloadProbe;
import dev.custody.replication.ReplicationMessage.PayloadRequest;
import dev.custody.runtime.flow.IntakeCredit;
import dev.custody.storage.GroupLog;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A follower's payloads: it fetches each one under its own credit, stores it, and keeps it for the entry that refers to it. */
final class PayloadFetcher {
    private static final Logger LOG = LoggerFactory.getLogger(PayloadFetcher.class);

    /** How long a failed delivery is avoided. */
    static final int FALLBACK_TICKS = 120;

    /** A source that is alive counts as failed after this long without a payload from any source, for all share this node's network. */
    static final int TIMEOUT_TICKS = 32;

    /** The interval between a request's repetitions grows to this, because their replies share a slow path with the payloads. */
    private static final int MAX_PROBE_TICKS = TIMEOUT_TICKS / 2;

    /** Each stripe costs a handshake, so only a transfer with many unlogged payloads uses several. */
    private static final int PAYLOAD_COUNT_PER_STRIPE = 8;

    private static final int MAX_STRIPE_COUNT = 4;

    /** Each is the fallback of the previous one. */
    private enum Delivery {
        FROM_HOLDER,
        FROM_PRIMARY,
        INSIDE_ENTRY
    }

    private final ReplicationContext context;
    private final GroupLog log;
    private final StateMachine stateMachine;
    private final NodeId primaryNode;
    private final NavigableMap<Long, Fetch> fetchesBySequence = new TreeMap<>();

    private final List<Fetch> unconfirmedFetches = new ArrayList<>();
    private long minSequence;
    private long arrivalTick;
    private Delivery fallback = Delivery.FROM_HOLDER;
    private long fallbackEndTick;

    PayloadFetcher(ReplicationContext context, GroupLog log, StateMachine stateMachine, NodeId primaryNode) {
        this.stateMachine = stateMachine;
        this.context = context;
        this.log = log;
        this.primaryNode = primaryNode;
    }

    void receiveOffer(PayloadOffer offer) {
        if (offer.sequence() >= minSequence && !fetchesBySequence.containsKey(offer.sequence())) {
            startFetch(offer);
        }
    }

    void receiveProbe(PayloadProbe probe) {
        Fetch fetch = fetchesBySequence.get(probe.sequence());
        if (fetch == null) {
            context.outbox()
                    .send(
                            primaryNode,
                            new PayloadAck(
                                    probe.groupId(),
                                    probe.term(),
                                    probe.sessionId(),
                                    probe.sequence(),
                                    PayloadAck.Status.UNKNOWN,
                                    0));
        } else if (fetch.status != null && fetch.status != PayloadAck.Status.ARRIVED) {
            fetchesBySequence.tailMap(probe.sequence()).values().forEach(later -> later.sendAck(later.status));
        }
    }

    /** {@code blocks} is null for a {@link PayloadEnd}. */
    void receiveAnswer(PayloadRequest request, @Nullable BlockBatch blocks) {
        Fetch fetch = fetchesBySequence.get(request.sequence());
        if (fetch == null || !request.equals(fetch.request)) {
            return;
        }
        if (blocks == null) {
            fetch.retryWithFallback();
        } else {
            fetch.recordArrival();
            fetch.storeBlocks(blocks);
        }
    }

    void receiveEncoding(PayloadRequest request, PayloadEncoding encoding) {
        Fetch fetch = fetchesBySequence.get(request.sequence());
        if (fetch != null && request.equals(fetch.request)) {
            fetch.recordArrival();
            stateMachine.decodePayload(encoding, fetch.offer.isBulk(), fetch::completeDecoding);
        }
    }

    /** Removes and returns the payload, or returns null unless it is stored. */
    @Nullable
    LocalPayload takePayload(long sequence) {
        Fetch fetch = fetchesBySequence.get(sequence);
        if (fetch == null || fetch.status != PayloadAck.Status.STORED) {
            return null;
        }
        fetchesBySequence.remove(sequence);
        return fetch.payload;
    }

    /** Discards the payloads below {@code sequence}, to which no later entry refers. */
    void discardPayloadsBefore(long sequence) {
        minSequence = Math.max(minSequence, sequence);
        while (!fetchesBySequence.isEmpty() && fetchesBySequence.firstKey() < sequence) {
            fetchesBySequence.pollFirstEntry().getValue().discardPayload();
        }
    }

    void discardAllPayloads() {
        fetchesBySequence.values().forEach(Fetch::discardPayload);
        fetchesBySequence.clear();
    }

    boolean isEmpty() {
        return fetchesBySequence.isEmpty();
    }

    void reconcileState() {
        List.copyOf(fetchesBySequence.values()).forEach(Fetch::probeSource);
    }

    private void startFetch(PayloadOffer offer) {
        startFetch(
                offer,
                offer.encodedByteCount() > 0
                        && context.intake().isNetworkLimited(primaryNode.name(), offer.byteCount()));
    }

    /** Decoding costs reads and CPU time, so it pays only while the network is the limit (journal/encoded-payloads.md). */
    private void startFetch(PayloadOffer offer, boolean isEncoded) {
        var fetch = new Fetch(offer, isEncoded);
        fetchesBySequence.put(offer.sequence(), fetch);
        fetch.acquireBlocks();
    }

    /** Withheld answers and credit slow the primary to the pace at which this node's store frees its log. */
    private void confirmPayloads() {
        unconfirmedFetches.removeIf(fetch -> !fetch.equals(fetchesBySequence.get(fetch.offer.sequence())));
        if (!unconfirmedFetches.isEmpty() && context.store().isBacklogged()) {
            context.loop().schedule(Outbox.BACKLOG_POLL_INTERVAL, this::confirmPayloads);
            return;
        }
        for (Fetch fetch : unconfirmedFetches) {
            fetch.releaseCredit();
            fetch.sendAck(PayloadAck.Status.STORED);
        }
        unconfirmedFetches.clear();
    }

    private Delivery getDelivery() {
        return context.getTickCount() < fallbackEndTick ? fallback : Delivery.FROM_HOLDER;
    }

    /** One attempt to get one payload. */
    private final class Fetch {
        final PayloadOffer offer;
        final Delivery delivery = getDelivery();
        final String sourceName;
        final boolean isEncoded;
        IntakeCredit.@Nullable Credit credit;
        PayloadAck.@Nullable Status status;

        @Nullable
        LocalPayload payload;

        /** Not null from the grant until the answer. */
        @Nullable
        PayloadRequest request;

        long grantTick;
        long requestTick;

        Fetch(PayloadOffer offer, boolean isEncoded) {
            this.isEncoded = isEncoded;
            this.offer = offer;
            boolean usesHolder = delivery == Delivery.FROM_HOLDER
                    && !offer.holderNode().equals(context.localNode().name())
                    && context.detector().isAvailable(offer.holderNode());
            sourceName = usesHolder ? offer.holderNode() : primaryNode.name();
        }

        void acquireBlocks() {
            BlockBatch blocks = context.payloadServer().claimPayload(offer.payloadId());
            if (blocks != null) {
                storeBlocks(blocks);
            } else if (delivery == Delivery.INSIDE_ENTRY) {
                sendAck(PayloadAck.Status.REFUSED);
            } else {
                credit = context.intake()
                        .requestCredit(
                                context.loop(),
                                sourceName,
                                offer.payloadFlow(),
                                isEncoded ? offer.encodedByteCount() : offer.byteCount(),
                                offer.byteCount(),
                                this::requestBlocks);
            }
        }

        void requestBlocks() {

            int stripeCount = Math.clamp(fetchesBySequence.size() / PAYLOAD_COUNT_PER_STRIPE, 1, MAX_STRIPE_COUNT);
            long grantId = context.loop().getRandom().nextLong();
            int stripeIndex = offer.isBulk() ? 1 + Math.floorMod(grantId, stripeCount) : 0;
            request = new PayloadRequest(
                    offer.groupId(),
                    offer.sequence(),
                    offer.payloadId(),
                    grantId,
                    stripeIndex,
                    offer.payloadFlow(),
                    isEncoded);
            grantTick = context.getTickCount();
            requestTick = grantTick;
            context.payloadServer().sendRequest(sourceName, request);
        }

        void probeSource() {
            long tick = context.getTickCount();
            if (request == null || tick - requestTick < LogSender.PROBE_TICKS) {
                return;
            }
            long progressTick = Math.max(grantTick, arrivalTick);
            if (tick - progressTick > TIMEOUT_TICKS) {
                retryWithFallback();
            } else if (!sourceName.equals(primaryNode.name())
                    && !context.detector().isAvailable(sourceName)) {
                releaseCredit();
                startFetch(offer);
            } else if (tick - requestTick >= Math.min((requestTick - grantTick) / 2, MAX_PROBE_TICKS)) {
                requestTick = tick;
                context.payloadServer().sendRequest(sourceName, request);
            }
        }

        void retryWithFallback() {
            if (delivery == getDelivery()) {
                fallback = delivery == Delivery.FROM_HOLDER ? Delivery.FROM_PRIMARY : Delivery.INSIDE_ENTRY;
                fallbackEndTick = context.getTickCount() + FALLBACK_TICKS;
                LOG.info(
                        "groupId={}: a payload from node={} was lost; falling back to delivery={}",
                        offer.groupId(),
                        sourceName,
                        fallback);
            }
            releaseCredit();
            startFetch(offer);
        }

        void recordArrival() {
            request = null;
            arrivalTick = context.getTickCount();
            requireNonNull(credit).recordArrival();
        }

        /** A source can be damaged here, or not yet applied. The blocks themselves are fetched then. */
        void completeDecoding(Optional<BlockBatch> blocks) {
            if (!equals(fetchesBySequence.get(offer.sequence()))) {
                blocks.ifPresent(BlockBatch::releaseData);
            } else if (blocks.isPresent()) {
                storeBlocks(blocks.get());
            } else {
                releaseCredit();
                startFetch(offer, false);
            }
        }

        void storeBlocks(BlockBatch blocks) {
            if (credit != null && offer.isBulk()) {
                sendAck(PayloadAck.Status.ARRIVED);
            }
            payload = new LocalPayload(context, log, offer.payloadId(), blocks);
            payload.storeBlocks(offer.isBulk(), () -> {
                unconfirmedFetches.add(this);
                if (unconfirmedFetches.size() == 1) {
                    confirmPayloads();
                }
            });
        }

        void sendAck(PayloadAck.@Nullable Status newStatus) {
            if (newStatus != null) {
                status = newStatus;
                double ratio =
                        offer.encodedByteCount() == 0 ? 1 : (double) offer.byteCount() / offer.encodedByteCount();
                int maxPayloadBytes = credit == null ? 0 : context.intake().getMaxPayloadBytes(sourceName, ratio);
                var ack = new PayloadAck(
                        offer.groupId(), offer.term(), offer.sessionId(), offer.sequence(), status, maxPayloadBytes);
                context.outbox().send(primaryNode, ack);
            }
        }

        void releaseCredit() {
            if (credit != null) {
                credit.releaseCredit();
            }
        }

        void discardPayload() {
            releaseCredit();
            if (payload != null) {
                payload.discardBlocks();
            }
        }
    }
}
