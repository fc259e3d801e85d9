package dev.custody.group.delta;

import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.GroupCommand;
import dev.custody.mirror.Delta;
import dev.custody.mirror.MirrorMessage.ChunkAcknowledgement;
import dev.custody.mirror.MirrorMessage.ChunkCredit;
import dev.custody.mirror.MirrorMessage.ChunkFeedback;
import dev.custody.mirror.MirrorMessage.ChunkReceipt;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.mirror.MirrorMessage.PlainChunkRequest;
import dev.custody.model.BlockBatch;
import dev.custody.replication.Payload;
import dev.custody.replication.PayloadEncoding;
import dev.custody.replication.ReplicatedLog;
import dev.custody.runtime.Failpoint;
import dev.custody.runtime.flow.Flow;
import dev.custody.runtime.flow.LinkCredit;
import dev.custody.runtime.flow.WaitMeter;
import dev.custody.runtime.flow.WaitReason;
import dev.custody.storage.Layers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Replicates the chunks of one transfer, logs them in address order, and acknowledges what has committed. */
final class ChunkReceiver {
    /** A sender gives up a transfer before this time without a commit, and later starts it again. */
    private static final long COMMIT_TIMEOUT_MILLIS = 10_000;

    /** What the chunks are staged into. Its answers follow the proposed state, unless noted. */
    interface Target {
        /** {@code needsSpace} is false for a chunk that the replicas already hold. */
        boolean isAcceptable(Delta delta, boolean needsSpace);

        /** Returns whether the data blocks of an acceptable delta fit. See {@link DeltaChunk#freesSpace}. */
        default boolean requestSpace(boolean freesSpace) {
            return true;
        }

        long getStagedAddress(Delta delta);

        /** Returns the layer of the delta's base in the committed state, or {@link Layers#EMPTY}. */
        long findBaseLayerId(Delta delta);

        /** Returns the layer with the delta's committed chunks, or {@link Layers#EMPTY}. */
        long findStagingLayerId(Delta delta);

        /** {@code chunk} has been decoded, and took {@code linkBytes} on the link. */
        default void recordArrival(DeltaChunk chunk, int linkBytes) {}

        GroupCommand createCommand(DeltaChunk chunk);

        /** Tells the sender the committed state, after a chunk that was refused or that completed the transfer. */
        void sendState(String peerNode, Delta delta);
    }

    private record Arrival(String peerNode, DeltaChunk chunk) {
        Arrival withoutPayload() {
            return new Arrival(peerNode, chunk.withoutPayload());
        }
    }

    /** A chunk on its way to the replicas. {@code dependentActions} run once it is logged. */
    private static final class UnloggedChunk {
        final Arrival arrival;
        final CommitCredit.StagedChunk staging;
        final List<Runnable> dependentActions = new ArrayList<>();

        UnloggedChunk(Arrival arrival, CommitCredit.StagedChunk staging) {
            this.arrival = arrival;
            this.staging = staging;
        }
    }

    private final PrimaryContext context;
    private final TransferScheduler transfers;
    private final Target target;
    private final ChunkSequencer sequencer;
    private final StagingBudget.Share budget;
    private final CommitCredit commitCredit = new CommitCredit();
    private final WaitMeter waitMeter;

    /** Their receipts wait too, so that a store that is behind slows the senders as a slow link would. */
    private final Queue<Arrival> waitingArrivals = new ArrayDeque<>();

    private final Deque<UnloggedChunk> unloggedChunks = new ArrayDeque<>(0);

    /** The last chunk given to the sequencer, without its blocks. The sequencer holds chunks of that delta only. */
    private @Nullable Arrival lastOffer;

    /** The last delta of which a chunk with data blocks has arrived. Other deltas need no space. */
    private @Nullable Delta deltaWithData;

    private long lastStagingMillis;

    ChunkReceiver(PrimaryContext context, Target target, TransferScheduler transfers) {
        this.context = context;
        this.transfers = transfers;
        this.target = target;
        this.sequencer = new ChunkSequencer(context.getLoop());
        this.budget = transfers.getStagingBudget().createShare();
        this.waitMeter = new WaitMeter(context.getLoop(), transfers.getWaitTimes());
    }

    void handleChunk(String peerNode, DeltaChunk chunk) {
        int linkBytes = chunk.payload().getByteCount();
        sequencer.decompressChunk(
                chunk,
                context.getLayers(),
                target.findBaseLayerId(chunk.delta()),
                target.findStagingLayerId(chunk.delta()),
                decompressed -> context.runWhenAdmitted(() -> {
                    target.recordArrival(decompressed, linkBytes);
                    waitingArrivals.add(new Arrival(peerNode, decompressed));
                    stageChunks();
                }));
    }

    void advance(long nowMillis) {
        sequencer.advanceTime(nowMillis);
        if (nowMillis - lastStagingMillis > COMMIT_TIMEOUT_MILLIS) {
            dropWaitingChunks();
        }
        waitMeter.recordState(WaitReason.STAGING_BUDGET, waitingArrivals.size());
    }

    /** Called when the primary stops, after which no chunk is logged. */
    void stop() {
        budget.releaseBytes();
    }

    /**
     * Otherwise each new start would add a window of chunks while the group cannot commit. The sender learns of the gap
     * with the next commit, so it resends nothing before that.
     */
    private void dropWaitingChunks() {
        waitingArrivals.stream()
                .filter(arrival ->
                        arrival.chunk().endAddress() > arrival.chunk().startAddress())
                .filter(arrival -> findLastUnloggedChunk(arrival.chunk().delta()) != null)
                .reduce((_, later) -> later)
                .ifPresent(dropped -> {
                    sequencer.breakRound(dropped.chunk().round());
                    acknowledgeAcceptedChunks(dropped.withoutPayload(), true);
                });
        waitingArrivals.clear();
    }

    /** Offers a chunk only when no held one can be staged, so that the sequencer judges it by the current address. */
    private void stageChunks() {
        while (budget.hasRoom()) {
            if (lastOffer == null || !stageNextChunk(lastOffer)) {
                if (waitingArrivals.isEmpty()) {
                    break;
                }
                offerChunk(waitingArrivals.remove());
            }
        }
        waitMeter.recordState(WaitReason.STAGING_BUDGET, waitingArrivals.size());
    }

    private void offerChunk(Arrival arrival) {
        Failpoint.BEFORE_STAGING.notifyHandler(context.getGroupId());
        DeltaChunk chunk = arrival.chunk();
        Delta delta = chunk.delta();
        if (chunk.payload().isCompressed() || chunk.payload().blocks().getDataBlockCount() > 0) {
            deltaWithData = delta;
        }
        if (!isAcceptable(chunk)) {
            context.publish(() -> target.sendState(arrival.peerNode(), delta));
            return;
        }
        sendFeedback(
                arrival,
                new ChunkReceipt(
                        chunk.groupId(),
                        delta.targetId(),
                        chunk.round(),
                        chunk.endAddress(),
                        grantCredit(chunk),
                        sequencer.getDecodeMillis()));
        lastOffer = arrival.withoutPayload();
        long stagedAddress = getAcceptedAddress(delta);
        if (chunk.payload().isCompressed() && chunk.endAddress() > stagedAddress) {
            sendFeedback(arrival, new PlainChunkRequest(chunk.groupId(), delta.targetId(), chunk.round()));
        }
        boolean gap = !sequencer.offerChunk(chunk, stagedAddress);
        if (gap || chunk.endAddress() <= stagedAddress) {
            acknowledgeAcceptedChunks(lastOffer, gap);
        }
    }

    /** Answers {@code offer} once the chunks that have been accepted so far are committed. */
    private void acknowledgeAcceptedChunks(Arrival offer, boolean gap) {
        long acceptedAddress = getAcceptedAddress(offer.chunk().delta());
        UnloggedChunk last = findLastUnloggedChunk(offer.chunk().delta());
        if (last == null) {
            acknowledgeAfterCommit(offer, acceptedAddress, gap);
        } else {
            last.dependentActions.add(() -> acknowledgeAfterCommit(offer, acceptedAddress, gap));
        }
    }

    private ChunkCredit grantCredit(DeltaChunk chunk) {
        LinkCredit credit = transfers
                .getIntake()
                .grantLinkCredit(
                        context.getLoop().getMonotonicMillis(),
                        new Flow(chunk.creditClass(), chunk.groupId()),
                        chunk.payload().getByteCount(),
                        chunk.completed() != null);
        return new ChunkCredit(credit, context.getLog().getMaxPayloadBytes());
    }

    private @Nullable UnloggedChunk findLastUnloggedChunk(Delta delta) {
        UnloggedChunk last = unloggedChunks.peekLast();
        return last != null && last.arrival.chunk().delta().equals(delta) ? last : null;
    }

    /** Returns the staged address that will result from the unlogged chunks. */
    private long getAcceptedAddress(Delta delta) {
        UnloggedChunk last = findLastUnloggedChunk(delta);
        return last == null
                ? target.getStagedAddress(delta)
                : last.arrival.chunk().endAddress();
    }

    /** Replicates the held chunk that continues the accepted address, and returns whether there was one. */
    private boolean stageNextChunk(Arrival offer) {
        Delta delta = offer.chunk().delta();
        // Custody can change while a chunk is held.
        DeltaChunk chunk = isAcceptable(offer.chunk()) ? sequencer.pollChunk(getAcceptedAddress(delta)) : null;
        if (chunk == null) {
            return false;
        }
        BlockBatch blocks = chunk.payload().blocks();
        lastStagingMillis = context.getLoop().getMonotonicMillis();
        var unlogged = new UnloggedChunk(
                new Arrival(offer.peerNode(), chunk),
                commitCredit.recordStaging(lastStagingMillis, blocks.getByteCount()));
        unloggedChunks.add(unlogged);
        budget.addBytes(blocks.getByteCount());
        if (unloggedChunks.size() == 1
                && !chunk.bypassesLog()
                && blocks.getByteCount() <= transfers.getMaxInlineBytes()) {
            logChunk(unlogged);
        } else {
            PayloadEncoding encoding =
                    chunk.payload().toEncoding(target.findBaseLayerId(delta), target.findStagingLayerId(delta));
            var payload = new Payload(blocks, chunk.bypassesLog(), chunk.creditClass(), chunk.sharing(), encoding);
            context.getLog().replicatePayload(payload, () -> {
                logChunk(unlogged);
                stageChunks();
            });
        }
        return true;
    }

    /** Custody and the staged delta can change while a chunk is replicated. The later chunks are then dropped with it. */
    private void logChunk(UnloggedChunk unlogged) {
        DeltaChunk chunk = unlogged.arrival.chunk();
        Delta delta = chunk.delta();
        Arrival offer = unlogged.arrival.withoutPayload();
        if (unlogged.equals(unloggedChunks.peek())) {
            unloggedChunks.remove();
            if (!target.isAcceptable(delta, false) || target.getStagedAddress(delta) != chunk.startAddress()) {
                unloggedChunks.clear();
                context.publish(() -> target.sendState(offer.peerNode(), delta));
            } else {
                context.propose(target.createCommand(chunk), chunk.payload().blocks());
                if (chunk.completed() == null) {
                    CommitCredit.StagedChunk staging = unlogged.staging;
                    context.getLog()
                            .runAfterCommit(() ->
                                    commitCredit.recordCommit(context.getLoop().getMonotonicMillis(), staging));
                    acknowledgeAfterCommit(offer, chunk.endAddress(), false);
                    unlogged.dependentActions.forEach(Runnable::run);
                } else {
                    context.getLog().runAfterCommit(() -> target.sendState(offer.peerNode(), delta));
                }
            }
        }
        budget.addBytes(-chunk.payload().blocks().getByteCount());
    }

    private boolean isAcceptable(DeltaChunk chunk) {
        Delta delta = chunk.delta();
        return target.isAcceptable(delta, true)
                && (!delta.equals(deltaWithData) || target.requestSpace(chunk.freesSpace()));
    }

    private void acknowledgeAfterCommit(Arrival offer, long stagedAddress, boolean gap) {
        DeltaChunk chunk = offer.chunk();
        ReplicatedLog log = context.getLog();
        log.runAfterCommit(() -> sendFeedback(
                offer,
                new ChunkAcknowledgement(
                        chunk.groupId(),
                        chunk.delta().targetId(),
                        chunk.round(),
                        stagedAddress,
                        gap,
                        log.listEntryNodes(),
                        commitCredit.getCreditBytes())));
    }

    private void sendFeedback(Arrival arrival, ChunkFeedback feedback) {
        transfers.getLink().send(arrival.peerNode(), feedback);
    }
}
