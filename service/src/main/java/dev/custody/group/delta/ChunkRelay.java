package dev.custody.group.delta;

import dev.custody.group.rpc.GroupMessage.RelayedChunk;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.replication.PayloadSharing;
import dev.custody.replication.ReplicaManager;
import dev.custody.replication.ReplicationMessage.SharedPayload;
import dev.custody.transport.Network;

/** Passes a chunk that has entered the region at this node to the group's other replicas. It keeps no state. */
public final class ChunkRelay {
    private final Network region;
    private final ReplicaManager replicas;

    public ChunkRelay(Network region, ReplicaManager replicas) {
        this.region = region;
        this.replicas = replicas;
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
