package dev.custody.group.delta;

import static java.util.Objects.requireNonNull;

import dev.custody.group.primary.BackupLosses;
import dev.custody.group.primary.BackupRetention;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.StateLimits;
import dev.custody.group.state.BackupCopies;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.PeerBranch;
import dev.custody.group.state.StoredBackup;
import dev.custody.mirror.CopyOffer;
import dev.custody.mirror.CopyProgress;
import dev.custody.mirror.CopyProgress.State;
import dev.custody.mirror.Delta;
import dev.custody.mirror.Layout;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.mirror.PeerChannel;
import dev.custody.mirror.SnapshotChain;
import dev.custody.mirror.SnapshotChain.Retained;
import dev.custody.mirror.SnapshotChain.Staging;
import dev.custody.model.Backup;
import dev.custody.model.HoldRecord;
import dev.custody.model.LostRange;
import dev.custody.storage.Layers;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The target of the delta that copies a backup of the peer. It becomes a backup here when its last chunk commits. */
final class CopyTarget implements ChunkReceiver.Target {
    /** A sender that continues after a longer cut starts again. */
    private static final Duration IDLE_TIMEOUT = Duration.ofDays(1);

    private final PrimaryContext context;
    private final PeerChannel channel;
    private final BooleanSupplier canBranchGrow;
    private @Nullable CopyOffer offer;

    private @Nullable State refusal;

    /** The copy that ends without its fork, for lack of space. */
    private @Nullable UUID forklessCopyId;

    /** The monotonic time at which the peer was last reachable, or this primary started. */
    private long lastContactMillis;

    CopyTarget(PrimaryContext context, PeerChannel channel, BooleanSupplier canBranchGrow) {
        this.context = context;
        this.channel = channel;
        this.canBranchGrow = canBranchGrow;
        this.lastContactMillis = context.getLoop().getMonotonicMillis();
    }

    void handleOffer(@Nullable CopyOffer newOffer) {
        offer = newOffer;
        refusal = newOffer == null ? null : acceptOffer(newOffer);
        if (newOffer == null && context.getProposed().getCopies().getIncoming() != null) {
            context.propose(new GroupCommand.DiscardIncomingCopy());
        }
        if (newOffer == null && context.getProposed().getCopies().hasArrivals()) {
            context.propose(new GroupCommand.ForgetArrivals());
        }
    }

    /** Returns null without an offer, and until its acceptance has committed. */
    @Nullable
    CopyProgress describeProgress() {
        if (offer == null) {
            return null;
        }
        StoredBackup stored = context.getCommitted().findBackup(offer.label().id());
        if (stored != null && awaitsFork(stored, offer)) {
            BackupCopies.Incoming fork =
                    context.getCommitted().getCopies().findIncoming(CopyOffer.deriveForkCopyId(offer.copyId()));
            return fork == null
                    ? null
                    : new CopyProgress(
                            offer.copyId(),
                            State.STAGING_FORK,
                            fork.endAddress(),
                            List.of(),
                            offer.label().holdRecord());
        }
        if (stored != null) {
            boolean isIdle = listReplacedBranches(context.getCommitted(), offer).isEmpty()
                    && stored.label().holdRecord().includesRecord(offer.label().holdRecord())
                    && findUnpinnedRestore(context.getCommitted(), offer) == null;
            return isIdle
                    ? new CopyProgress(
                            offer.copyId(),
                            State.COMPLETE,
                            0,
                            stored.label().lostRanges(),
                            offer.label().holdRecord())
                    : null;
        }
        if (hasArrived(context.getCommitted(), offer)) {
            return new CopyProgress(
                    offer.copyId(), State.DELETED, 0, List.of(), offer.label().holdRecord());
        }
        BackupCopies.Incoming incoming = context.getCommitted().getCopies().findIncoming(offer.copyId());
        if (refusal != null) {
            long stagedAddress = incoming == null ? 0 : incoming.endAddress();
            return new CopyProgress(
                    offer.copyId(),
                    refusal,
                    stagedAddress,
                    List.of(),
                    offer.label().holdRecord());
        }
        return incoming == null
                ? null
                : new CopyProgress(
                        offer.copyId(),
                        State.STAGING,
                        incoming.endAddress(),
                        List.of(),
                        offer.label().holdRecord());
    }

    void advance() {
        boolean isReachable = channel.findReachablePeer() != null;
        long nowMillis = context.getLoop().getMonotonicMillis();
        if (isReachable) {
            lastContactMillis = nowMillis;
        }
        BackupCopies.Incoming incoming = context.getProposed().getCopies().getIncoming();
        if (incoming != null) {
            if (nowMillis - lastContactMillis > IDLE_TIMEOUT.toMillis()
                    || (incoming.automatic() && context.getSpace().isShort())) {
                context.propose(new GroupCommand.DiscardIncomingCopy());
            }
        }
        // The limits are checked once for each report, because that encodes the group's state.
        if (offer != null && isReachable && refusal != State.LIMIT_EXCEEDED) {
            refusal = acceptOffer(offer);
        }
    }

    @Override
    public boolean isAcceptable(Delta delta, boolean needsSpace) {
        BackupCopies.Incoming incoming = context.getProposed().getCopies().findIncoming(delta.targetId());
        return incoming != null
                && (!needsSpace
                        || (incoming.automatic()
                                ? context.getSpace().hasSpareSpace(0)
                                : context.getLog().requestSpace(1)));
    }

    /** The copy's layer has the content of its base above the staged address. */
    @Override
    public long findBaseLayerId(Delta delta) {
        BackupCopies.Incoming incoming = context.getCommitted().getCopies().findIncoming(delta.targetId());
        return incoming == null ? Layers.EMPTY : incoming.backup().layerId();
    }

    @Override
    public long findStagingLayerId(Delta delta) {
        return findBaseLayerId(delta);
    }

    @Override
    public long getStagedAddress(Delta delta) {
        return getIncoming(delta).endAddress();
    }

    /** The last chunk carries the original's hold, which may have changed since the copy began. */
    @Override
    public GroupCommand createCommand(DeltaChunk chunk) {
        Layout layout = getIncoming(chunk.delta()).backup().layout();
        List<LostRange> lostRanges =
                BackupLosses.listLostRanges(layout, chunk.payload().blocks());
        CopyOffer finalOffer = chunk.completed() == null ? null : offer;
        HoldRecord holdRecord =
                (finalOffer != null && finalOffer.copyId().equals(chunk.delta().targetId()))
                        ? finalOffer.label().holdRecord()
                        : null;
        return new GroupCommand.StageCopyChunk(
                chunk.endAddress(),
                context.getLoop().getWallClockMillis(),
                lostRanges.isEmpty() ? null : lostRanges,
                null,
                true,
                holdRecord);
    }

    @Override
    public void sendState(String peerNode, Delta delta) {
        channel.sendAnswer(peerNode, 0);
    }

    /** Begins the copy if it is neither complete nor under way. Returns null unless something prevents it. */
    private @Nullable State acceptOffer(CopyOffer current) {
        GroupState state = context.getProposed();
        StoredBackup stored = state.findBackup(current.label().id());
        if (stored != null) {
            settleCopy(current);
            if (awaitsFork(stored, current)) {
                acceptFork(stored, current);
            }
            return null;
        }
        if (hasArrived(state, current)) {
            return null;
        }
        boolean hasBegun = state.getCopies().findIncoming(current.copyId()) != null;
        Staging staging = state.getBranch().findStaging();
        if (!hasBegun
                && continuesBranch(current)
                && staging != null
                && current.historyIds().contains(staging.delta().targetId())
                && canBranchGrow.getAsBoolean()) {
            return State.AWAITING_BRANCH;
        }
        // The size of a copy from an older base includes the data that the branch already stores.
        if (!hasBegun
                && continuesBranch(current)
                && !current.baseSnapshotId().equals(state.getBranch().findNewestId())) {
            return State.UNUSABLE_BASE;
        }
        if (!hasSpace(current, hasBegun ? 0 : current.dataBytes())) {
            if (!hasBegun && state.getCopies().getIncoming() != null) {
                // The sender has replaced the staged copy with this one, which may fit in its space.
                context.propose(new GroupCommand.DiscardIncomingCopy());
            }
            return State.NO_SPACE;
        }
        return hasBegun ? null : beginCopy(current);
    }

    private boolean hasSpace(CopyOffer current, long dataBytes) {
        return current.automatic()
                ? context.getSpace().hasSpareSpace(dataBytes)
                : context.getLog().getAvailableBytes() > 0;
    }

    private boolean awaitsFork(StoredBackup stored, CopyOffer current) {
        return stored.label().fork() == null
                && current.label().fork() != null
                && !current.copyId().equals(forklessCopyId);
    }

    /** This region has dropped the fork. It follows the backup, whose second copy therefore never waits for it. */
    private void acceptFork(StoredBackup stored, CopyOffer current) {
        UUID forkCopyId = CopyOffer.deriveForkCopyId(current.copyId());
        boolean hasBegun = context.getProposed().getCopies().findIncoming(forkCopyId) != null;
        if (!hasSpace(current, hasBegun ? 0 : stored.label().divergedBytes())) {
            forklessCopyId = current.copyId();
        } else if (!hasBegun) {
            Backup.Fork fork = requireNonNull(current.label().fork());
            context.propose(new GroupCommand.BeginIncomingCopy(
                    forkCopyId,
                    stored.layerId(),
                    requireNonNull(current.label().describeFork()),
                    new Layout(fork.spec(), fork.diskNames()),
                    context.getLoop().getWallClockMillis(),
                    null,
                    false,
                    current.automatic(),
                    null));
        }
    }

    /** Logs what a complete copy needs before its sender may end it. */
    private void settleCopy(CopyOffer current) {
        String backupId = current.label().id();
        listReplacedBranches(context.getProposed(), current)
                .forEach(snapshotId -> context.propose(new GroupCommand.DiscardFormerBranch(snapshotId)));
        new BackupRetention(context).mergeHoldRecord(backupId, current.label().holdRecord());
        String restoreRequestId = findUnpinnedRestore(context.getProposed(), current);
        if (restoreRequestId != null) {
            new BackupRetention(context).pinForExpectedRestore(restoreRequestId, backupId);
        }
    }

    /** Only an operator's later copy, which has another ID, stores a deleted copy again. */
    private static boolean hasArrived(GroupState state, CopyOffer current) {
        BackupCopies.Arrival arrival =
                state.getCopies().findArrival(current.label().id());
        return arrival != null && (current.automatic() || arrival.copyId().equals(current.copyId()));
    }

    private static List<UUID> listReplacedBranches(GroupState state, CopyOffer current) {
        return state.getBranch().listFormerBranches().stream()
                .map(PeerBranch.Content::getSnapshotId)
                .filter(current.historyIds()::contains)
                .toList();
    }

    private static @Nullable String findUnpinnedRestore(GroupState state, CopyOffer current) {
        String requestId = current.restoreRequestId();
        return requestId != null && BackupRetention.needsPin(state, requestId) ? requestId : null;
    }

    private @Nullable State beginCopy(CopyOffer current) {
        GroupState state = context.getProposed();
        PeerBranch branch = state.getBranch();
        boolean continuesBranch = continuesBranch(current);
        Retained base = continuesBranch ? branch.findNewest() : findBase(current.baseSnapshotId());
        if (base == null || !base.snapshot().id().equals(current.baseSnapshotId())) {
            return State.UNUSABLE_BASE;
        }
        Retained oldest = continuesBranch ? requireNonNull(branch.getFork()) : base;
        // Changes against no layer omit zeroed ranges. An offer is exact only if the original's omit them too.
        boolean omitsZeroes =
                oldest.layerId() == Layers.EMPTY && current.label().changeList() != Backup.ChangeList.EXACT;
        boolean hasFork = !omitsZeroes
                && current.label().cause() == Backup.Cause.STAND_DOWN
                && oldest.snapshot().id().equals(current.label().forkSnapshot());
        boolean canCompare = hasFork && oldest.snapshot().findOtherDiskOrder(current.layout()) == null;
        if (!canCompare && current.label().awaitsComparison()) {
            return State.AWAITING_COMPARISON;
        }
        if (!new StateLimits(context).allowsIncomingCopy(current.label())) {
            return State.LIMIT_EXCEEDED;
        }
        Backup label = hasFork
                ? current.label()
                        .withChangeList(Backup.ChangeList.EXACT)
                        .withFork(oldest.snapshot().describeAsFork())
                : current.label().withFork(null);
        context.propose(
                new GroupCommand.BeginIncomingCopy(
                        current.copyId(),
                        base.layerId(),
                        omitsZeroes ? label.withChangeList(Backup.ChangeList.WHOLE_DISKS) : label,
                        current.layout(),
                        context.getLoop().getWallClockMillis(),
                        hasFork ? oldest.layerId() : null,
                        replacesBranch(current),
                        current.automatic(),
                        hasFork ? oldest.snapshot().findIncompleteDiskOrder() : null),
                base.layerId() == Layers.EMPTY ? SnapshotChain.ERASURE : null);
        return null;
    }

    /** The base of a recovery point's copy can be another backup. */
    private @Nullable Retained findBase(UUID baseId) {
        Retained snapshot = context.getProposed().getChain().findBase(baseId);
        return snapshot != null
                ? snapshot
                : context.getProposed().listBackups().stream()
                        .filter(backup -> backup.label().lostRanges().isEmpty())
                        .map(StoredBackup::toCopyBase)
                        .filter(base -> base.snapshot().id().equals(baseId))
                        .findFirst()
                        .orElse(null);
    }

    private boolean continuesBranch(CopyOffer current) {
        return replacesBranch(current) && !current.reseeded();
    }

    private boolean replacesBranch(CopyOffer current) {
        PeerBranch branch = context.getProposed().getBranch();
        return branch.isListedIn(current.historyIds()) && !branch.awaitsAdoption();
    }

    private BackupCopies.Incoming getIncoming(Delta delta) {
        return requireNonNull(context.getProposed().getCopies().findIncoming(delta.targetId()));
    }
}
