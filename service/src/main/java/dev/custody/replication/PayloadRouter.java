package dev.custody.replication;

import dev.custody.model.BlockBatch;
import dev.custody.replication.PayloadTracker.Delivery;
import dev.custody.replication.ReplicationMessage.BulkPayload;
import dev.custody.transport.Network;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends and forwards the payloads of new bulk entries on the bulk stripes. It has no window: payloads go only to
 * followers that commits wait for, so the caller's limit on uncommitted bytes bounds them.
 */
final class PayloadRouter {
    /** Each stripe costs a handshake, so only a transfer with many uncommitted entries uses several. */
    private static final int ENTRY_COUNT_PER_STRIPE = 8;

    private static final int MAX_STRIPE_COUNT = 4;

    private final Network network;
    private long lastArrivalTick;

    PayloadRouter(Network network) {
        this.network = network;
    }

    /** Returns when the shard last received a payload of any group. */
    long getLastArrivalTick() {
        return lastArrivalTick;
    }

    void recordArrival(long tick) {
        lastArrivalTick = tick;
    }

    /** Sends {@code blocks}, the payload of the last entry of {@code primary}, to the followers that can take it and lack it. */
    void distributePayload(
            Primary primary,
            BlockBatch blocks,
            @Nullable PayloadSharing sharing,
            Collection<FollowerProgress> followers) {
        long index = primary.getLastIndex();
        List<String> chain = new ArrayList<>();
        for (FollowerProgress follower : followers) {
            String nodeName = follower.getNode().name();
            Delivery delivery = follower.chooseDelivery();
            if (delivery == Delivery.FORWARDED
                    && sharing != null
                    && sharing.nodes().contains(nodeName)) {
                follower.getPayloads().addPayload(index, blocks.getByteCount(), sharing.payloadId());
            } else if (delivery != Delivery.INLINE) {
                follower.getPayloads().addPayload(index, blocks.getByteCount(), null);
                if (delivery == Delivery.FORWARDED) {
                    chain.add(nodeName);
                } else {
                    sendAlongChain(primary, blocks, List.of(nodeName));
                }
            }
        }
        if (!chain.isEmpty()) {
            // The first receiver alternates, so that the followers share the forwarding.
            Collections.rotate(chain, (int) (index % chain.size()));
            sendAlongChain(primary, blocks, chain);
        }
    }

    /** Sends {@code payload} to the first of its {@code remainingNodes}, if there is one. */
    void forwardPayload(BulkPayload payload) {
        if (!payload.remainingNodes().isEmpty()) {
            String nodeName = payload.remainingNodes().getFirst();
            network.send(nodeName, payload.createNextHop(openStripe(nodeName, payload.stripeIndex())));
        }
    }

    /** Returns an open stripe to {@code nodeName}, preferably {@code stripeIndex}. */
    int openStripe(String nodeName, int stripeIndex) {
        return network.openStripes(nodeName, Math.floorMod(stripeIndex - 1, MAX_STRIPE_COUNT) + 2) - 1;
    }

    private void sendAlongChain(Primary primary, BlockBatch blocks, List<String> chain) {
        long index = primary.getLastIndex();
        int stripeCount = Math.clamp((index - primary.getCommitIndex()) / ENTRY_COUNT_PER_STRIPE, 1, MAX_STRIPE_COUNT);
        int stripeIndex = 1 + (int) (index / chain.size() % stripeCount);
        forwardPayload(new BulkPayload(
                primary.getGroupId(),
                primary.getTerm(),
                index,
                network.getLocalNode().bootId(),
                chain,
                stripeIndex,
                blocks));
    }
}
