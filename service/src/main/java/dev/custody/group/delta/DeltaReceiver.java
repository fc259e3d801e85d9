package dev.custody.group.delta;

import dev.custody.custody.RegionCustody;
import dev.custody.group.primary.PointSpace;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.ScanQueue;
import dev.custody.group.primary.StateLimits;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.PeerBranch;
import dev.custody.group.state.StoredBackup;
import dev.custody.mirror.BackupQuestion;
import dev.custody.mirror.BackupReply;
import dev.custody.mirror.CopyProgress;
import dev.custody.mirror.Delta;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.mirror.PeerChannel;
import dev.custody.mirror.PeerReport;
import dev.custody.mirror.SnapshotChain;
import dev.custody.mirror.SnapshotChain.Staging;
import dev.custody.mirror.link.Arrivals;
import dev.custody.model.Blocks;
import dev.custody.runtime.Failpoint;
import dev.custody.storage.Layers;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stages the peer's deltas in the log: for a standby's disks, the peer branch or a backup's copy. Each stays at its previous
 * snapshot until the last chunk commits. A delta does not say which of the first two it is for, so it continues across a seal.
 */
public final class DeltaReceiver implements ChunkReceiver.Target {
    private final PrimaryContext context;
    private final ScanQueue scans;
    private final PeerChannel channel;
    private final ReserveLock reserveLock;
    private final ChunkReceiver chunks;
    private final CopyTarget copyTarget;
    private final ChunkReceiver copyChunks;
    private final ArrivalMeter arrivals = new ArrivalMeter();
    private long peerDivergedBytes;

    public DeltaReceiver(PrimaryContext context, PeerChannel channel, TransferScheduler transfers, ScanQueue scans) {
        this.context = context;
        this.scans = scans;
        this.channel = channel;
        this.chunks = new ChunkReceiver(context, this, transfers);
        this.reserveLock = new ReserveLock(context);
        this.copyTarget = new CopyTarget(context, channel, () -> canBranchGrow(context.getProposed()));
        this.copyChunks = new ChunkReceiver(context, copyTarget, transfers);
    }

    public void handleReport(PeerReport report) {
        PeerBranch branch = context.getCommitted().getBranch();
        peerDivergedBytes = report.unmirroredBytes()
                + (branch.findSnapshot() == null ? 0 : branch.estimateDataBytes(context.getLayers()));
        new StateLimits(context).recordPeerUsage(report.stateUsage());
        copyTarget.handleOffer(report.branch().offer());
    }

    public @Nullable CopyProgress describeCopyProgress() {
        return copyTarget.describeProgress();
    }

    /** An empty branch starts only if all the peer's changes fit. A stand-down has reserved the space for its own. */
    public boolean canBranchGrow(GroupState state) {
        return canBranchGrow(state, true);
    }

    private boolean canBranchGrow(GroupState state, boolean needsSpace) {
        PeerBranch branch = state.getBranch();
        if (branch.getFork() == null
                || branch.belongsToBackup()
                || state.getCustody().current().isStandby()) {
            return false;
        }
        if (state.getCustody().demotion() != null) {
            return branch.awaitsAdoption() && (!needsSpace || hasSpace());
        }
        boolean isEmpty = branch.findSnapshot() == null && branch.findStaging() == null;
        return state.usesSplitMirroring()
                && (!needsSpace || context.getSpace().hasSpareSpace(isEmpty ? peerDivergedBytes : 0));
    }

    /** One full member does not count: it refuses chunks only until it has left the in-sync set. */
    public boolean hasSpace() {
        return context.getLog().getAvailableBytes() > 0 && !new PointSpace(context).refusesGrowth();
    }

    /**
     * See {@link PeerReport#maxFreeingDeltaBytes}. The other half of the space covers the delta's overhead.
     * A resync frees nothing, because the backup keeps the fork's blocks.
     */
    public long computeMaxFreeingDeltaBytes() {
        return hasSpace() || context.getCommitted().getCustody().atFork() || reserveLock.isRefused()
                ? 0
                : context.getLog().getMinExtendedBytes() / 2;
    }

    public Arrivals describeArrivals(long intervalMillis) {
        return arrivals.describeArrivals(context.getLoop().getMonotonicMillis(), intervalMillis);
    }

    public void handleChunk(String peerNode, DeltaChunk chunk) {
        if (chunk.delta().isBackupCopy()) {
            copyChunks.handleChunk(peerNode, chunk);
            return;
        }
        if (context.getProposed().getCustody().atFork()) {
            scans.yieldToResync();
        }
        chunks.handleChunk(peerNode, chunk);
    }

    /** Needs no space, so it also serves a standby that the overwrite before a restore has filled. */
    public BackupReply adoptPoint(BackupQuestion.AdoptPoint question) {
        GroupState state = context.getProposed();
        StoredBackup point = state.findBackup(question.backupId());
        boolean lacksPoint = point == null
                || point.label().sealTimeMillis() != question.sealTimeMillis()
                || !point.label().lostRanges().isEmpty();
        if (!lacksPoint && state.getCustody().current().isStandby() && isAcceptable(question.delta(), false)) {
            reserveLock.releaseLock();
            context.propose(new GroupCommand.StageChunk(
                    question.delta(), Blocks.END_ADDRESS, 0, question.target(), question.backupId()));
        }
        return new BackupReply.Adoption();
    }

    public void stop() {
        chunks.stop();
        copyChunks.stop();
        reserveLock.releaseLock();
    }

    public void advance(long nowMillis) {
        chunks.advance(nowMillis);
        copyChunks.advance(nowMillis);
        copyTarget.advance();
        reserveLock.releaseIfIdle(nowMillis);
    }

    @Override
    public void recordArrival(DeltaChunk chunk, int linkBytes) {
        arrivals.recordChunk(
                context.getLoop().getMonotonicMillis(),
                context.getProposed().getCustody(),
                countDataBytes(chunk),
                linkBytes);
    }

    @Override
    public GroupCommand createCommand(DeltaChunk chunk) {
        long dataBytes = countDataBytes(chunk);
        if (!context.getProposed().getCustody().current().isStandby()) {
            return new GroupCommand.StageBranchChunk(chunk.delta(), chunk.endAddress(), dataBytes, chunk.completed());
        }
        if (chunk.completed() != null) {
            Failpoint.BEFORE_DELTA_COMMIT.notifyHandler(context.getGroupId());
            reserveLock.releaseLock();
        }
        return new GroupCommand.StageChunk(chunk.delta(), chunk.endAddress(), dataBytes, chunk.completed(), null);
    }

    @Override
    public void sendState(String peerNode, Delta delta) {
        channel.sendAnswer(peerNode, 0);
    }

    @Override
    public long findBaseLayerId(Delta delta) {
        SnapshotChain destination = context.getCommitted().findDeltaDestination();
        SnapshotChain.Retained base = destination == null ? null : destination.findSnapshot(delta.baseId());
        return base == null ? Layers.EMPTY : base.layerId();
    }

    @Override
    public long findStagingLayerId(Delta delta) {
        SnapshotChain destination = context.getCommitted().findDeltaDestination();
        Staging staging = destination == null ? null : destination.getStaging();
        return staging != null && staging.delta().targetId().equals(delta.targetId())
                ? staging.layerId()
                : Layers.EMPTY;
    }

    @Override
    public long getStagedAddress(Delta delta) {
        return Objects.requireNonNull(context.getProposed().findDeltaDestination())
                .getStagedAddress(delta);
    }

    @Override
    public boolean isAcceptable(Delta delta, boolean needsSpace) {
        GroupState state = context.getProposed();
        SnapshotChain destination = state.findDeltaDestination();
        return destination != null
                && allowsSender(state, delta, needsSpace)
                && destination.canStage(delta)
                && !state.getBranch().supersedes(delta);
    }

    @Override
    public boolean requestSpace(boolean freesSpace) {
        return context.getLog().requestSpace(1)
                || (freesSpace
                        && reserveLock.tryAcquireLock()
                        && context.getLog().getMinExtendedBytes() > 0);
    }

    private static long countDataBytes(DeltaChunk chunk) {
        return (long) chunk.payload().blocks().getDataBlockCount() * Blocks.BLOCK_BYTES;
    }

    private boolean allowsSender(GroupState state, Delta delta, boolean needsSpace) {
        RegionCustody custody = state.getCustody();
        if (custody.current().isStandby()) {
            return custody.demotion() == null
                    && delta.epoch() >= custody.current().epoch();
        }
        if (custody.demotion() != null) {
            // A branch that the seal will adopt grows only under the custody that was checked, or a later one.
            return canBranchGrow(state, needsSpace)
                    && delta.epoch() >= custody.demotion().peerEpoch();
        }
        // A delta of an earlier epoch may be a delayed one from an abandoned history, so it can continue but not begin.
        Staging staging = state.getBranch().findStaging();
        boolean isStaged = staging != null && staging.delta().targetId().equals(delta.targetId());
        return canBranchGrow(state, needsSpace) && (isStaged || delta.epoch() >= custody.getPeerEpoch());
    }
}
