package dev.custody.replication;

import dev.custody.model.Blocks;
import dev.custody.model.NodeId;
import dev.custody.replication.ReplicationMessage.CopyChunk;
import dev.custody.replication.ReplicationMessage.CopyOffer;
import dev.custody.replication.ReplicationMessage.CopyProbe;
import dev.custody.replication.ReplicationMessage.CopyProgress;
import dev.custody.replication.ReplicationMessage.PrimaryMessage;
import dev.custody.storage.CopyBasis;
import dev.custody.storage.ReplicaChunk;
import dev.custody.storage.ReplicaExport;
import dev.custody.storage.ReplicaHeader;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Sends what a follower lacks of the local replica. The follower ends the session once it has installed that. */
final class CopySender {
    private static final int CHUNK_BLOCK_COUNT = 256;

    /** A paced group commits as chunks are confirmed, which must be often even if the copy has a small share of a slow path. */
    private static final int PACED_CHUNK_BLOCK_COUNT = 32;

    private static final int WINDOW_CHUNK_COUNT = 16;
    private static final int PROBE_TICKS = 4;
    private static final int FAILURE_RETRY_TICKS = 20;

    /**
     * @param byteCount an estimate of the blocks to send
     * @param isIncremental the copy is cancelled unless the follower's data turns out to be reusable
     * @param skipsDamage see {@link ReplicaExport#skipDamagedIndexes}
     * @param isPaced see {@link CopyPriority#isPaced}
     */
    record Plan(
            long sessionId,
            long byteCount,
            boolean isIncremental,
            boolean skipsDamage,
            boolean isReceiverEmpty,
            boolean isPaced) {}

    private final ReplicationContext context;
    private final Primary primary;
    private final NodeId followerNode;
    private final Plan plan;
    private final Queue<CopyChunk> unconfirmedChunks = new ArrayDeque<>();
    private PermitQueue.@Nullable Permit permit;
    private @Nullable ReplicaExport export;
    private List<CopyBasis> bases = List.of();
    private int requestedChunkCount;
    private long sentChunkCount;
    private long confirmedBytes;
    private long round = 1;
    private boolean stopped;
    private boolean failed;
    private boolean cancelled;
    private boolean hasSentLastChunk;
    private long lastSendTick;
    private long exportStartTick;

    CopySender(ReplicationContext context, Primary primary, NodeId followerNode, Plan plan) {
        this.context = context;
        this.primary = primary;
        this.followerNode = followerNode;
        this.plan = plan;
        send(createOffer());
    }

    /** Returns the block data that {@code progress} newly confirms. */
    long recordProgress(CopyProgress progress) {
        if (permit == null && primary.canStartExport() && !primary.mayReachBasisSoon(progress.bases())) {
            bases = progress.bases();
            permit = context.exportPermits().requestPermit(this::getPriority, this::startExport);
        }
        long byteCount = unconfirmedChunks.stream()
                .filter(message -> message.chunk().sequenceNumber() < progress.writtenChunkCount())
                .mapToLong(message -> (long) message.chunk().blocks().getDataBlockCount() * Blocks.BLOCK_BYTES)
                .sum();
        confirmedBytes += byteCount;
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
        return byteCount;
    }

    boolean hasStarted() {
        return export != null;
    }

    long countSendingTicks() {
        return hasStarted() ? context.getTickCount() - exportStartTick : 0;
    }

    long estimateRemainingBytes() {
        return Math.max(0, plan.byteCount() - confirmedBytes);
    }

    /** Chunks are resent only if a probe shows a loss. On a slow connection, repetitions would queue up without limit. */
    void probeIfIdle() {
        if (failed || context.getTickCount() - lastSendTick < PROBE_TICKS) {
            return;
        }
        context.exportPermits().reviewPriorities();
        send(
                unconfirmedChunks.isEmpty()
                        ? createOffer()
                        : new CopyProbe(
                                primary.getGroupId(), primary.getTerm(), plan.sessionId(), sentChunkCount, round));
    }

    /** See {@link Plan#isIncremental}. */
    boolean isCancelled() {
        return cancelled;
    }

    boolean hasSentLastChunk() {
        return hasSentLastChunk;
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

    private CopyPriority getPriority() {
        return new CopyPriority(primary.getFollowers().countIntactMembers(), plan.byteCount(), plan.isPaced());
    }

    private CopyOffer createOffer() {
        return new CopyOffer(
                primary.getGroupId(),
                primary.getTerm(),
                plan.sessionId(),
                plan.byteCount(),
                getPriority().replicaCount(),
                primary.getCopy().getStore().getChanges().listTermEnds(),
                primary.getCopy().listKnownRanges(),
                plan.isPaced());
    }

    private void startExport() {
        exportStartTick = context.getTickCount();
        export = primary.startExport(
                plan.isIncremental()
                        ? bases.stream().filter(CopyBasis::coversAllAddresses).toList()
                        : bases);
        if (plan.isIncremental() && export.getHeader().basis() == null) {
            cancelled = true;
            close();
            return;
        }
        if (plan.isReceiverEmpty()) {
            export.allowUnreadBlocks();
        }

        if (plan.skipsDamage()) {
            export.skipDamagedIndexes();
        }
        fillWindow();
    }

    private void fillWindow() {
        while (export != null && requestedChunkCount + unconfirmedChunks.size() < WINDOW_CHUNK_COUNT) {
            requestedChunkCount++;
            ReplicaHeader header = export.getHeader();
            export.requestChunk(
                    plan.isPaced() ? PACED_CHUNK_BLOCK_COUNT : CHUNK_BLOCK_COUNT,
                    chunk -> sendChunk(header, chunk),
                    _ -> handleDamage());
        }
    }

    private void sendChunk(ReplicaHeader header, ReplicaChunk chunk) {
        requestedChunkCount--;
        if (!stopped) {
            var message = new CopyChunk(
                    primary.getGroupId(),
                    primary.getTerm(),
                    plan.sessionId(),
                    chunk.sequenceNumber() == 0 ? header : null,
                    chunk);
            unconfirmedChunks.add(message);
            sentChunkCount++;
            hasSentLastChunk = chunk.last();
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
