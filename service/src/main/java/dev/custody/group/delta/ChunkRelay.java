package dev.custody.group.delta;

import dev.custody.group.rpc.GroupMessage.RelayedChunk;
import dev.custody.mirror.MirrorMessage.ChunkReceipt;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.replication.PayloadSharing;
import dev.custody.replication.ReplicaManager;
import dev.custody.transport.Network;

/** Passes a chunk that has entered the region at this node to the group's primary. It keeps no state. */
public final class ChunkRelay {
    private static final int MAX_STRIPE_COUNT = 4;

    private final Network region;
    private final ReplicaManager replicas;
    private final TransferScheduler transfers;

    public ChunkRelay(Network region, ReplicaManager replicas, TransferScheduler transfers) {
        this.region = region;
        this.replicas = replicas;
        this.transfers = transfers;
    }

    /** Sends a shared {@code chunk} to the primary, and keeps its blocks for the followers. */
    public void relayChunk(String peerNode, DeltaChunk chunk) {
        PayloadSharing sharing = chunk.sharing();
        if (sharing == null || sharing.entryNode().equals(sharing.nodes().getFirst())) {
            return;
        }
        String primaryName = sharing.nodes().getFirst();
        int stripeIndex = region.openStripes(primaryName, chunk.stripeIndex() % MAX_STRIPE_COUNT + 2) - 1;
        region.send(primaryName, new RelayedChunk(peerNode, stripeIndex, chunk));
        replicas.cachePayload(sharing.payloadId(), chunk.payload().blocks());
        // Beyond this limit the primary is behind, and its own receipts slow the sender.
        if (replicas.getCachedPayloadBytes() < transfers.getStagingBudget().getMaxBytes()) {
            transfers
                    .getLink()
                    .send(
                            peerNode,
                            new ChunkReceipt(
                                    chunk.groupId(),
                                    chunk.delta().targetId(),
                                    chunk.round(),
                                    chunk.endAddress(),
                                    null,
                                    0));
        }
    }
}
