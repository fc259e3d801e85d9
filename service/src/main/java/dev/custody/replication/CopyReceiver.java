package dev.custody.replication;

import dev.custody.model.Blocks;
import dev.custody.model.NodeId;
import dev.custody.replication.ReplicationMessage.CopyChunk;
import dev.custody.replication.ReplicationMessage.CopyOffer;
import dev.custody.replication.ReplicationMessage.CopyProbe;
import dev.custody.replication.ReplicationMessage.CopyProgress;
import dev.custody.storage.ReplicaChunk;
import dev.custody.storage.ReplicaImport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Receives an image of the primary's replica. The local copy is untouched until the image is complete. */
final class CopyReceiver {
    private static final Logger LOG = LoggerFactory.getLogger(CopyReceiver.class);
    private static final int IDLE_TIMEOUT_TICKS = 40;

    private final ReplicationContext context;
    private final NodeId primaryNode;
    private final CopyOffer offer;
    private final Consumer<ReplicaImport> onComplete;
    private final PermitQueue.Permit permit;
    private @Nullable ReplicaImport replicaImport;
    private long receivedChunkCount;
    private long writtenChunkCount;
    private long lastMessageTick;
    private long reservedBytes;
    private boolean isAccepted;
    private boolean failed;

    CopyReceiver(ReplicationContext context, NodeId primaryNode, CopyOffer offer, Consumer<ReplicaImport> onComplete) {
        this.context = context;
        this.primaryNode = primaryNode;
        this.offer = offer;
        this.onComplete = onComplete;
        lastMessageTick = context.getTickCount();
        permit = context.importPermits().requestPermit(this::acceptIfImageFits);
    }

    void receiveOffer() {
        lastMessageTick = context.getTickCount();
        if (permit.isGranted()) {
            acceptIfImageFits();
        }
    }

    void receiveProbe(CopyProbe probe) {
        lastMessageTick = context.getTickCount();
        sendProgress(receivedChunkCount < probe.sentChunkCount() ? probe.round() : 0);
    }

    void receiveChunk(CopyChunk message) {
        lastMessageTick = context.getTickCount();
        ReplicaChunk chunk = message.chunk();
        if (chunk.sequenceNumber() != receivedChunkCount) {
            sendProgress(0);
            return;
        }
        if (chunk.blocks().getDataBlockCount() > 0 && context.store().getAvailableBytes() == 0) {
            LOG.warn("groupId={}: abandoning a copy, because the volume is full", offer.groupId());
            failed = true;
            return;
        }
        if (replicaImport == null && message.header() != null) {
            replicaImport = context.store().startImport(offer.groupId(), message.header());
        }
        if (replicaImport != null) {
            writeChunk(replicaImport, chunk);
        }
    }

    boolean isAbandoned() {
        return failed || context.getTickCount() - lastMessageTick > IDLE_TIMEOUT_TICKS;
    }

    void close() {
        permit.release();
        releaseSpace(reservedBytes);
        if (replicaImport != null) {
            replicaImport.abort();
        }
    }

    /** Images that fit only one at a time would fill the volume together, and all be abandoned. */
    private void acceptIfImageFits() {
        if (!isAccepted && !failed) {
            long availableBytes = context.store().getAvailableBytes();
            isAccepted = context.store().getImportSpace().tryReserveBytes(offer.byteCount(), availableBytes);
            reservedBytes = isAccepted ? offer.byteCount() : 0;
            failed = offer.byteCount() > availableBytes;
        }
        if (isAccepted) {
            sendProgress(0);
        }
    }

    private void releaseSpace(long byteCount) {
        long releasedBytes = Math.min(byteCount, reservedBytes);
        reservedBytes -= releasedBytes;
        context.store().getImportSpace().releaseBytes(releasedBytes);
    }

    private void writeChunk(ReplicaImport target, ReplicaChunk chunk) {
        try {
            target.writeChunk(chunk, () -> {
                writtenChunkCount++;
                releaseSpace((long) chunk.blocks().getDataBlockCount() * Blocks.BLOCK_BYTES);
                if (chunk.last()) {
                    onComplete.accept(target);
                } else {
                    sendProgress(0);
                }
            });
            receivedChunkCount++;
        } catch (IllegalArgumentException exception) {
            LOG.warn("groupId={}: invalid chunk from node={}", offer.groupId(), primaryNode.name(), exception);
            failed = true;
        }
    }

    private void sendProgress(long lossRound) {
        context.outbox()
                .send(
                        primaryNode,
                        new CopyProgress(
                                offer.groupId(), offer.term(), offer.sessionId(), writtenChunkCount, lossRound));
    }
}
