package dev.custody.group.delta;

import dev.custody.group.rpc.GroupMessage.RelayedChunk;
import dev.custody.mirror.MirrorMessage.ChunkReceipt;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.replication.PayloadSharing;
import dev.custody.replication.ReplicaManager;
import dev.custody.replication.ReplicationMessage.SharedPayload;
import dev.custody.transport.Network;

/** Passes a chunk that has entered the region at this node to the group's other replicas. It keeps no state. */
public final class ChunkRelay {
    private final Network region;
    private final ReplicaManager replicas;
    private final TransferScheduler transfers;

    public ChunkRelay(Network region, ReplicaManager replicas, TransferScheduler transfers) {
        this.region = region;
        this.replicas = replicas;
        this.transfers = transfers;
    }

    /** Sends a shared {@code chunk} to the primary, and its blocks to the followers. */
    public void relayChunk(String peerNode, DeltaChunk chunk) {
        PayloadSharing sharing = chunk.sharing();
        if (sharing == null) {
            return;
        }
        for (String nodeName : sharing.nodes()) {
            boolean isPrimary = nodeName.equals(sharing.nodes().getFirst());
            if (!nodeName.equals(region.getLocalNode().name())) {
                int stripeIndex = replicas.openPayloadStripe(nodeName, chunk.stripeIndex());
                region.send(
                        nodeName,
                        isPrimary
                                ? new RelayedChunk(peerNode, stripeIndex, chunk)
                                : new SharedPayload(
                                        chunk.groupId(),
                                        sharing.payloadId(),
                                        stripeIndex,
                                        chunk.payload().blocks()));
            }
        }
        holdPayload(chunk);
        // An early receipt lets the followers get ahead of a slow primary, which reveals it. The limit bounds their
        // memory.
        if (!sharing.entryNode().equals(sharing.nodes().getFirst())
                && replicas.getHeldPayloadBytes() < transfers.getStagingBudget().getMaxBytes()) {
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

    /** The primary holds a shared payload too, so that the progress of all replicas can be compared. */
    public void holdPayload(DeltaChunk chunk) {
        if (chunk.sharing() != null) {
            replicas.holdPayload(
                    chunk.groupId(),
                    chunk.sharing().payloadId(),
                    chunk.payload().blocks());
        }
    }
}
