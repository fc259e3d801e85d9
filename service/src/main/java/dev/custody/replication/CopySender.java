package dev.custody.replication;

import dev.custody.model.NodeId;
import dev.custody.replication.ReplicationMessage.CopyChunk;
import dev.custody.replication.ReplicationMessage.CopyOffer;
import dev.custody.replication.ReplicationMessage.CopyProbe;
import dev.custody.replication.ReplicationMessage.CopyProgress;
import dev.custody.replication.ReplicationMessage.PrimaryMessage;
import dev.custody.storage.ReplicaChunk;
import dev.custody.storage.ReplicaExport;
import dev.custody.storage.ReplicaHeader;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Sends an image of the local replica to a follower, which ends the session once it has installed the image. */
final class CopySender {
    private static final int CHUNK_BLOCK_COUNT = 256;
    private static final int WINDOW_CHUNK_COUNT = 16;
    private static final int PROBE_TICKS = 4;
    private static final int FAILURE_RETRY_TICKS = 20;

    private final ReplicationContext context;
    private final Primary primary;
    private final NodeId followerNode;
    private final CopyOffer offer;
    private final boolean skipsDamage;
    private final Queue<CopyChunk> unconfirmedChunks = new ArrayDeque<>();
    private PermitQueue.@Nullable Permit permit;
    private @Nullable ReplicaExport export;
    private int requestedChunkCount;
    private long sentChunkCount;
    private long round = 1;
    private boolean stopped;
    private boolean failed;
    private long lastSendTick;

    /** For {@code skipsDamage}, see {@link ReplicaExport#skipDamagedIndexes}. */
    CopySender(ReplicationContext context, Primary primary, NodeId followerNode, CopyOffer offer, boolean skipsDamage) {
        this.skipsDamage = skipsDamage;
        this.context = context;
        this.primary = primary;
        this.followerNode = followerNode;
        this.offer = offer;
        send(offer);
    }

    void recordProgress(CopyProgress progress) {
        if (permit == null && primary.canStartExport()) {
            permit = context.exportPermits().requestPermit(this::startExport);
        }
        boolean hasAdvanced =
                unconfirmedChunks.removeIf(message -> message.chunk().sequenceNumber() < progress.writtenChunkCount());
        if (progress.lossRound() == round) {
            round++;
            unconfirmedChunks.forEach(this::send);
        }
        if (hasAdvanced) {
            lastSendTick = context.getTickCount();
            fillWindow();
        }
    }

    /** Chunks are resent only if a probe shows a loss. On a slow connection, repetitions would queue up without limit. */
    void probeIfIdle() {
        if (failed || context.getTickCount() - lastSendTick < PROBE_TICKS) {
            return;
        }
        send(
                unconfirmedChunks.isEmpty()
                        ? offer
                        : new CopyProbe(offer.groupId(), offer.term(), offer.sessionId(), sentChunkCount, round));
    }

    boolean hasFailed() {
        return failed;
    }

    /** Returns whether the image turned out to be damaged, long enough ago to try again. */
    boolean isRetryDue() {
        return failed && context.getTickCount() - lastSendTick >= FAILURE_RETRY_TICKS;
    }

    /** Sends nothing more and lets another copy start. The log after the image stays retained until {@link #close}. */
    void stopSending() {
        stopped = true;
        unconfirmedChunks.clear();
        if (permit != null) {
            permit.release();
        }
    }

    void close() {
        stopSending();
        if (export != null) {
            export.close();
        }
    }

    private void startExport() {
        export = primary.startExport();
        if (skipsDamage) {
            export.skipDamagedIndexes();
        }
        fillWindow();
    }

    private void fillWindow() {
        while (export != null && requestedChunkCount + unconfirmedChunks.size() < WINDOW_CHUNK_COUNT) {
            requestedChunkCount++;
            ReplicaHeader header = export.getHeader();
            export.requestChunk(CHUNK_BLOCK_COUNT, chunk -> sendChunk(header, chunk), _ -> handleDamage());
        }
    }

    private void sendChunk(ReplicaHeader header, ReplicaChunk chunk) {
        requestedChunkCount--;
        if (!stopped) {
            var message = new CopyChunk(
                    offer.groupId(),
                    offer.term(),
                    offer.sessionId(),
                    chunk.sequenceNumber() == 0 ? header : null,
                    chunk);
            unconfirmedChunks.add(message);
            sentChunkCount++;
            send(message);
        }
    }

    /** The store reports the damage to its listener, which starts the repair. */
    private void handleDamage() {
        failed = true;
        close();
    }

    private void send(PrimaryMessage message) {
        lastSendTick = context.getTickCount();
        context.outbox().send(followerNode, message);
    }
}
