package dev.custody.replication;

import dev.custody.model.Blocks;
import dev.custody.model.NodeId;
import dev.custody.replication.ReplicationMessage.CopyChunk;
import dev.custody.replication.ReplicationMessage.CopyOffer;
import dev.custody.replication.ReplicationMessage.CopyProbe;
import dev.custody.replication.ReplicationMessage.CopyProgress;
import dev.custody.storage.AddressRange;
import dev.custody.storage.CopyBasis;
import dev.custody.storage.CopyStaging;
import dev.custody.storage.ReplicaChunk;
import dev.custody.storage.ReplicaImport;
import dev.custody.storage.SpaceLedger;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Receives what the local replica lacks of the primary's. The local replica is untouched until that is complete. */
final class CopyReceiver {
    private static final Logger LOG = LoggerFactory.getLogger(CopyReceiver.class);
    private static final int IDLE_TIMEOUT_TICKS = 40;

    private final ReplicationContext context;
    private final NodeId primaryNode;
    private final LocalCopy copy;
    private final CopyStaging staging;

    /** The local entries up to this index are applied first, because the primary may not know their changes. */
    private final long commitIndex;

    private final Consumer<ReplicaImport> onComplete;
    private final PermitQueue.Permit permit;
    private CopyOffer offer;
    private List<CopyBasis> bases = List.of();
    private @Nullable ReplicaImport replicaImport;
    private long receivedChunkCount;
    private long writtenChunkCount;

    /** Stays behind {@link #writtenChunkCount} while background work is paused, which closes the sender's window. */
    private long reportedChunkCount;

    private long lastMessageTick;
    private long reservedBytes;
    private boolean isAccepted;
    private boolean failed;

    CopyReceiver(
            ReplicationContext context,
            NodeId primaryNode,
            CopyOffer offer,
            LocalCopy copy,
            long commitIndex,
            Consumer<ReplicaImport> onComplete) {
        this.copy = copy;
        this.commitIndex = commitIndex;
        this.context = context;
        this.primaryNode = primaryNode;
        this.offer = offer;
        this.onComplete = onComplete;
        lastMessageTick = context.getTickCount();
        staging = copy.getStore().getStaging();
        permit = context.importPermits().requestPermit(this::getPriority, this::acceptIfImageFits);
    }

    void receiveOffer(CopyOffer repeatedOffer) {
        offer = repeatedOffer;
        lastMessageTick = context.getTickCount();
        if (permit.isGranted()) {
            acceptIfImageFits();
        } else {
            context.importPermits().reviewPriorities();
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
        try {
            if (replicaImport == null && message.header() != null) {
                replicaImport = staging.startImport(message.header());
                bases = List.of();
            }
            if (replicaImport != null) {
                writeChunk(replicaImport, chunk);
            }
        } catch (IllegalArgumentException exception) {
            LOG.warn("groupId={}: invalid chunk from node={}", offer.groupId(), primaryNode.name(), exception);
            failed = true;
        }
    }

    /** Accepts the offer as soon as the local replica is ready. */
    void reconcileState() {
        if (permit.isGranted() && !isAccepted) {
            acceptIfImageFits();
        }
    }

    boolean isAbandoned() {
        return failed
                || (replicaImport != null && replicaImport.isClosed())
                || context.getTickCount() - lastMessageTick > IDLE_TIMEOUT_TICKS;
    }

    /** See {@link ReplicaImport#mayHoldLostBlock}. */
    boolean mayHoldLostBlock() {
        return replicaImport != null && replicaImport.mayHoldLostBlock();
    }

    void close() {
        permit.release();
        releaseSpace(reservedBytes);
        if (replicaImport != null) {
            replicaImport.abort();
        }
    }

    private CopyPriority getPriority() {
        return new CopyPriority(offer.replicaCount(), offer.byteCount(), offer.isPaced());
    }

    /** Images that fit only one at a time would fill the volume together, and all be abandoned. */
    private void acceptIfImageFits() {
        if (!isAccepted
                && !failed
                && (copy.getAppliedIndex() >= commitIndex || copy.listDamagedRanges() == null)
                && staging.prepareImport()) {
            bases = staging.listBases(listRequestedRanges());
            long availableBytes = context.store().getAvailableBytes();
            isAccepted = context.store()
                    .getSpaceLedger()
                    .tryReserveBytes(SpaceLedger.Purpose.REBUILD, offer.groupId(), offer.byteCount(), availableBytes);
            reservedBytes = isAccepted ? offer.byteCount() : 0;
            failed = offer.byteCount() > availableBytes;
        }
        if (isAccepted) {
            sendProgress(0);
        }
    }

    /** Returns null if the whole copy must be replaced. */
    private @Nullable List<AddressRange> listRequestedRanges() {
        List<AddressRange> ranges = copy.listDamagedRanges();
        return ranges == null ? null : AddressRange.subtractRanges(ranges, offer.damagedRanges());
    }

    private void releaseSpace(long byteCount) {
        if (reservedBytes > 0) {
            reservedBytes = Math.max(0, reservedBytes - byteCount);
            context.store()
                    .getSpaceLedger()
                    .setReservation(SpaceLedger.Purpose.REBUILD, offer.groupId(), reservedBytes);
        }
    }

    private void writeChunk(ReplicaImport target, ReplicaChunk chunk) {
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
    }

    private void sendProgress(long lossRound) {
        if (!context.store().isBackgroundPaused()) {
            reportedChunkCount = writtenChunkCount;
        }
        context.outbox()
                .send(
                        primaryNode,
                        new CopyProgress(
                                offer.groupId(),
                                offer.term(),
                                offer.sessionId(),
                                reportedChunkCount,
                                lossRound,
                                bases));
    }
}
