package dev.custody.group.delta;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static java.util.Objects.requireNonNull;

import dev.custody.custody.PeerRecord;
import dev.custody.group.primary.BranchBudget;
import dev.custody.group.primary.ChangeCounter;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.mirror.ChangeSize;
import dev.custody.mirror.MirrorMessage.ChunkFeedback;
import dev.custody.mirror.PeerChannel;
import dev.custody.mirror.PeerReport;
import dev.custody.mirror.Snapshot;
import dev.custody.mirror.SnapshotChain;
import dev.custody.mirror.SnapshotChain.Retained;
import dev.custody.mirror.WriteThrottle;
import dev.custody.mirror.link.DeltaBacklog;
import dev.custody.model.Backup;
import dev.custody.storage.Layers;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Decides when to take a snapshot and which delta to send. Seeding, catch-up, branches and resyncs are all this path. */
public final class DeltaSender {
    private static final Duration COUNT_TIMEOUT = Duration.ofSeconds(4);

    /**
     * A cut is noticed only after 3 s. A delta sent meanwhile waits in the sockets, and competes with the resync when the
     * link heals. Unless it is small, it therefore starts only while the peer is known to answer.
     */
    private static final long MAX_CONTACT_AGE_MILLIS = 900;

    private static final long SMALL_DELTA_BYTES = 1 << 20;
    private static final double MIN_SHRINK_RATIO = 0.8;

    /** Keeps recovery points far from the limit on unacknowledged snapshots, which refuses releases. */
    private static final int MAX_POINT_SNAPSHOT_COUNT = 8;

    private final PrimaryContext context;
    private final TransferSlot slot;
    private final DeltaRules rules;
    private final BranchBudget budget;
    private final PeerChannel channel;
    private final LongSupplier ageMillis;
    private final SourceDamage damage;
    private final PointAdoption adoption;
    private final ChangeCounter deltaCounter;
    private final ChangeCounter fullCopyCounter;

    /** Such a transfer counts for no progress, pacing or stall of the mirror. */
    private boolean isBranchTransfer;

    /** The snapshot taken for the next transfer. */
    private @Nullable UUID preparedSnapshotId;

    private long transferStartMillis;
    private long transferStartAgeMillis;
    private long transferBytes;
    private long resumedBytes;

    /** Of the last transfer that completed; 0 if the mirror has been idle or interrupted since. */
    private long previousTransferMillis;

    private long completedBytes;

    public DeltaSender(
            PrimaryContext context,
            PeerChannel channel,
            LongSupplier ageMillis,
            TransferScheduler transfers,
            BranchBudget budget) {
        this.context = context;
        this.slot = new TransferSlot(transfers, channel);
        this.rules =
                new DeltaRules(context, ageMillis, new ZeroDeltas(context.getLayers()), new FreeingDeltas(context));
        this.budget = budget;
        this.channel = channel;
        this.damage = new SourceDamage(context);
        this.adoption = new PointAdoption(context, channel);
        this.ageMillis = ageMillis;
        this.deltaCounter = new ChangeCounter(context, this::getMirroredLayerId);
        this.fullCopyCounter = new ChangeCounter(context, () -> Layers.EMPTY);
    }

    public long getRemainingBytes() {
        DeltaTransfer transfer = findMirrorTransfer();
        return transfer == null ? 0 : transfer.getRemainingBytes();
    }

    /** Returns null without a transfer to the standby. */
    public @Nullable DeltaBacklog describeBacklog(long maxAgeMillis) {
        DeltaTransfer transfer = findMirrorTransfer();
        if (transfer == null) {
            return null;
        }
        long snapshotAgeMillis = context.getLoop().getWallClockMillis()
                - transfer.getPlan().target().timeMillis();
        return new DeltaBacklog(
                transferBytes,
                getRemainingBytes(),
                Math.max(0, snapshotAgeMillis),
                estimateUnsentBytes(),
                maxAgeMillis,
                transfer.isNodeLimited());
    }

    /** Returns the data of an incomplete delta that the peer's branch holds. */
    public long countStagedBranchBytes(@Nullable PeerReport report) {
        DeltaTransfer transfer = slot.findTransfer();
        if (transfer != null) {
            return resumedBytes + transferBytes - transfer.getRemainingBytes();
        }
        return report != null && context.getCommitted().getChain().findSnapshot(report.stagedTargetId()) != null
                ? report.stagedBytes()
                : 0;
    }

    /** Returns the data of all this primary's deltas that the standby has confirmed. */
    long getConfirmedBytes() {
        return findMirrorTransfer() == null ? completedBytes : completedBytes + transferBytes - getRemainingBytes();
    }

    boolean isWaitingForLinkCredit() {
        DeltaTransfer transfer = findMirrorTransfer();
        return transfer != null && transfer.getInFlightBytes() == 0 && transfer.getSendableBytes() > 0;
    }

    /** Returns an upper bound on the data written since {@code baseLayerId}. Only a resync needs a close one. */
    public long estimateDataBytes(long baseLayerId) {
        GroupState state = context.getCommitted();
        long headLayerId = state.getChain().getHeadLayerId();
        PeerRecord peer = state.getCustody().peer();
        boolean mayResync = state.getCustody().splitBrainRisk() || (peer != null && peer.atFork());
        ChangeSize bounds = ChangeSize.estimateChanges(context.getLayers(), baseLayerId, headLayerId);
        long writtenBytes = mayResync && bounds.mayOverstateData()
                ? context.getChangeSizes()
                        .countChanges(baseLayerId, headLayerId, null)
                        .dataBytes()
                : bounds.dataBytes();
        return writtenBytes + state.getUncopiedBytes();
    }

    /** Counts the data that a resync from {@code forkSnapshotId} must send, unless that is null. {@code callback} receives a report's correction. */
    public void countData(@Nullable UUID forkSnapshotId, Consumer<UnaryOperator<PeerReport>> callback) {
        if (forkSnapshotId == null) {
            callback.accept(UnaryOperator.identity());
            return;
        }
        boolean isFullCopy = forkSnapshotId.equals(Snapshot.INITIAL.id());
        (isFullCopy ? fullCopyCounter : deltaCounter).countChanges(COUNT_TIMEOUT, size -> {
            long countedLayerId = getMirroredLayerId();
            // The peer can discard its branch before the report is built, and the count then lacks that data.
            callback.accept(report -> size == null || (!isFullCopy && getMirroredLayerId() < countedLayerId)
                    ? report
                    : report.withCountedBytes(
                            isFullCopy,
                            size.dataBytes() + context.getCommitted().getUncopiedBytes()));
        });
    }

    private long getMirroredLayerId() {
        return context.getCommitted().getMirroredSnapshot().layerId();
    }

    /**
     * Returns whether the next delta will be about as large as the current one, both in bytes and in the time that it
     * covers. Bytes alone would mislead after a cut, when a small resumed delta precedes the backlog.
     */
    public boolean isFallingBehind() {
        if (findMirrorTransfer() == null) {
            return false;
        }
        // A transfer that still waits for its first turn says nothing about the link.
        boolean hasProgressed = getRemainingBytes() < transferBytes;
        long elapsedMillis = context.getLoop().getMonotonicMillis() - transferStartMillis;
        return hasProgressed
                && elapsedMillis >= transferStartAgeMillis * MIN_SHRINK_RATIO
                && estimateUnsentBytes() >= transferBytes * MIN_SHRINK_RATIO;
    }

    /** Returns whether a transfer has completed, and the mirror has been neither idle nor interrupted since. */
    public boolean hasJustCompletedTransfer() {
        return previousTransferMillis > 0;
    }

    /** Returns whether the current delta has stopped at a block that no running replica can supply. */
    public boolean isBlockedByDamage() {
        DeltaTransfer transfer = findMirrorTransfer();
        return transfer != null && transfer.isBlockedByDamage();
    }

    public WriteThrottle.Sample sampleProgress(long nowMillis, long rpoMillis) {
        DeltaTransfer transfer = findMirrorTransfer();
        long unsentBytes = transfer == null && previousTransferMillis == 0 ? 0 : estimateUnsentBytes();
        long changedBytes = unsentBytes + (transfer == null ? 0 : transferBytes);
        return new WriteThrottle.Sample(
                rpoMillis,
                getRemainingBytes() + unsentBytes,
                changedBytes == 0 ? 0 : (double) changedBytes / Math.max(1, ageMillis.getAsLong()),
                getConfirmedBytes(),
                Math.max(previousTransferMillis, transfer == null ? 0 : nowMillis - transferStartMillis + 1));
    }

    public void handleFeedback(ChunkFeedback feedback) {
        DeltaTransfer transfer = findMirrorTransfer();
        if (transfer != null && transfer.bypassesLog()) {
            context.yieldToBulkTransfer();
        }
        if (transfer != null && isPeerAtFork()) {
            budget.recordResyncChunk();
        }
        slot.handleFeedback(feedback);
    }

    /** Returns whether the peer is a reachable standby at a retained snapshot, with room for a delta. */
    public boolean canMirror(@Nullable PeerReport report) {
        return report != null && rules.canMirror(report) && channel.findReachablePeer() != null;
    }

    /** Returns whether a new recovery point should be a snapshot too, which the standby then retains. */
    public boolean canMirrorNewPoint(@Nullable PeerReport report) {
        return report != null
                && canMirror(report)
                && rules.canMirrorPoints(report)
                && context.getProposed().getChain().listSnapshots().size() < MAX_POINT_SNAPSHOT_COUNT;
    }

    public void advance(long nowMillis, @Nullable PeerReport report) {
        String peerNode = channel.findReachablePeer();
        if (!canMirror(report)) {
            resetTransferStatistics();
        }
        if (peerNode != null && awaitsAdoption()) {
            closeTransfer();
            return;
        }
        if (report == null || peerNode == null || !(rules.canMirror(report) || rules.canMirrorBranch(report))) {
            closeTransfer();
            if (context.getCommitted().getCustody().isSplit()) {
                // The next transfer may come hours later, and then needs a new snapshot.
                preparedSnapshotId = null;
            }
            return;
        }
        Retained staged = context.getCommitted().getChain().findSnapshot(report.stagedTargetId());
        DeltaTransfer transfer = slot.findTransfer();
        if (transfer != null) {
            // The standby refuses a delta older than the one it is staging, which an earlier primary may have begun.
            boolean isSuperseded =
                    staged != null && staged.layerId() > transfer.getPlan().targetLayerId();
            if (isSuperseded
                    || damage.isAbandoned(transfer.getPlan().targetLayerId())
                    || !rules.hasRoomFor(report, transfer.getPlan().targetLayerId())
                    || !transfer.getPlan().peerNode().equals(peerNode)) {
                closeTransfer();
            }
        }
        if (slot.findTransfer() == null && !(rules.targetsBranch() && budget.isStandDownRunning())) {
            startNextTransfer(report, staged, peerNode);
        }
        transfer = slot.findTransfer();
        if (transfer != null) {
            boolean isPaused = isBranchTransfer && budget.pausesTransfer(transfer.getRemainingBytes());
            // A transfer to a standby without space stays open only if it passes DeltaRules.hasRoomFor.
            transfer.setFreesSpace(!report.hasSpace() && !rules.targetsBranch());
            slot.advance(nowMillis, rules.computePrecedence(report), isPaused);
            if (!isBranchTransfer) {
                transfer.sampleWaitReason();
            }
        }
    }

    /** Closes a transfer that is complete, whose custody has changed or whose layers are no longer retained. */
    public void dropOutdatedTransfer() {
        GroupState state = context.getCommitted();
        DeltaTransfer transfer = slot.findTransfer();
        if (transfer == null) {
            return;
        }
        DeltaTransfer.Plan plan = transfer.getPlan();
        Retained base = rules.findBase();
        if (base != null && base.layerId() == plan.targetLayerId()) {
            if (!isBranchTransfer) {
                previousTransferMillis = context.getLoop().getMonotonicMillis() - transferStartMillis + 1;
                completedBytes += transferBytes;
            }
            slot.completeTransfer();
        } else if (!DeltaRules.holdsCustody(state)
                || plan.delta().epoch() != state.getCustody().current().epoch()
                || base == null
                || base.layerId() != plan.baseLayerId()
                || state.getChain().findSnapshot(plan.target().id()) == null
                || (rules.targetsBranch() && !isBranchTransfer)) {
            closeTransfer();
        } else if (isBranchTransfer && !rules.targetsBranch()) {
            continueAfterSeal(transfer);
        }
    }

    public void closeTransfer() {
        completedBytes = getConfirmedBytes();
        slot.closeTransfer();
    }

    private boolean awaitsAdoption() {
        if (!context.getCommitted().getChain().hasUnacknowledgedSnapshot()
                || !rules.isPeerFollowing()
                || isPeerAtFork()) {
            return false;
        }
        Retained removal = rules.findRemovalSnapshot();
        return adoption.offerSnapshot(
                requireNonNull(rules.findBase()), removal == null ? Long.MAX_VALUE : removal.layerId());
    }

    /** The peer has adopted the staged part of {@code transfer}. One that has sent nothing gives way to a newer snapshot. */
    private void continueAfterSeal(DeltaTransfer transfer) {
        if (transfer.hasStartedChunk()) {
            isBranchTransfer = false;
            startMeasurement(transfer);
        } else {
            closeTransfer();
        }
    }

    private @Nullable DeltaTransfer findMirrorTransfer() {
        return isBranchTransfer ? null : slot.findTransfer();
    }

    private boolean isPeerAtFork() {
        PeerRecord peer = context.getCommitted().getCustody().peer();
        return peer != null && peer.atFork();
    }

    private void startNextTransfer(PeerReport report, @Nullable Retained staged, String peerNode) {
        SnapshotChain chain = context.getCommitted().getChain();
        if (context.getProposed().getChain().getNewest().layerId()
                != chain.getNewest().layerId()) {
            return;
        }
        Retained base = requireNonNull(rules.findBase());
        // An acknowledgement is not committed yet, and the committed base would repeat the delta that it is for.
        PeerRecord proposedPeer =
                requireNonNull(context.getProposed().getCustody().peer());
        if (!base.snapshot().id().equals(proposedPeer.findDeltaBaseId())) {
            return;
        }
        // After a takeover here, the pending answer tells where the branch's interrupted delta resumes.
        if (rules.targetsBranch() && (proposedPeer.custody().isStandby() || channel.hasPendingQueries())) {
            return;
        }
        // The head may have zeroed the data of an earlier snapshot, which then gives way to a new one.
        boolean hasRoomForNewest = rules.hasRoomFor(report, chain.getNewest().layerId());
        // A snapshot that the standby has adopted from a point has had no transfer.
        if (!hasRoomForNewest || chain.getNewest().layerId() == base.layerId()) {
            preparedSnapshotId = null;
        }
        Retained point = findNextPoint(report, base);
        if (staged != null
                && !staged.equals(base)
                && !damage.isAbandoned(staged.layerId())
                && rules.hasRoomFor(report, staged.layerId())) {
            startTransfer(staged, report.stagedAddress(), report, peerNode);
        } else if (point != null) {
            if (isSmall(base, point) || channel.confirmContact(MAX_CONTACT_AGE_MILLIS)) {
                startTransfer(point, 0, report, peerNode);
            }
        } else if (!chain.getNewest().snapshot().id().equals(preparedSnapshotId)
                && new SnapshotSchedule(context, rules, damage).isSnapshotDue(base, previousTransferMillis)) {
            preparedSnapshotId = context.generateId();
            context.propose(new GroupCommand.TakeSnapshot(
                    preparedSnapshotId, context.getLoop().getWallClockMillis()));
        } else if (!chain.getNewest().equals(base) && hasRoomForNewest) {
            if (isSmall(base, chain.getNewest()) || channel.confirmContact(MAX_CONTACT_AGE_MILLIS)) {
                startTransfer(chain.getNewest(), 0, report, peerNode);
            }
        } else {
            resetTransferStatistics();
        }
    }

    /** Returns the oldest unsent snapshot that is a recovery point. A mirror that is behind passes over all but those of removed disks. */
    private @Nullable Retained findNextPoint(PeerReport report, Retained base) {
        GroupState state = context.getCommitted();
        return state.getChain().listSnapshots().stream()
                .filter(snapshot ->
                        snapshot.layerId() > base.layerId() && state.getPoints().findPointOf(snapshot) != null)
                .findFirst()
                .filter(snapshot -> rules.canMirrorPoints(report)
                        && !damage.isAbandoned(snapshot.layerId())
                        && rules.hasRoomFor(report, snapshot.layerId()))
                .or(() -> Optional.ofNullable(rules.findRemovalSnapshot())
                        .filter(snapshot -> !damage.isAbandoned(snapshot.layerId())))
                .orElse(null);
    }

    private boolean isSmall(Retained base, Retained target) {
        return context.getLayers()
                                .estimateChanges(base.layerId(), target.layerId())
                                .dataBlockCount()
                        * BLOCK_BYTES
                < SMALL_DELTA_BYTES;
    }

    /** Returns an upper bound on the data written since the snapshot that is being sent or was sent last. */
    private long estimateUnsentBytes() {
        SnapshotChain chain = context.getCommitted().getChain();
        DeltaTransfer transfer = slot.findTransfer();
        long sentLayerId = transfer == null
                ? chain.getOldest().layerId()
                : transfer.getPlan().targetLayerId();
        return context.getLayers()
                        .estimateChanges(sentLayerId, chain.getHeadLayerId())
                        .dataBlockCount()
                * BLOCK_BYTES;
    }

    private void resetTransferStatistics() {
        previousTransferMillis = 0;
    }

    private void startTransfer(Retained target, long startAddress, PeerReport report, String peerNode) {
        preparedSnapshotId = null;
        Retained base = requireNonNull(rules.findBase());
        long epoch = context.getCommitted().getCustody().current().epoch();
        isBranchTransfer = rules.targetsBranch();
        Backup point = context.getCommitted().getPoints().findPointOf(target);
        var labelledTarget =
                new Retained(target.snapshot().withPoint(point), target.layerId(), target.oldestWriteMillis());
        DeltaTransfer transfer = slot.startTransfer(
                DeltaTransfer.Plan.connectSnapshots(context.getGroupId(), epoch, base, labelledTarget, peerNode),
                startAddress,
                rules.computePrecedence(report),
                context.getLayers()
                        .markLostBlocks(
                                block -> !isBranchTransfer && damage.acceptLostBlock(base.snapshot(), block), false),
                exception -> damage.reportDamage(target.layerId(), exception));
        resumedBytes = startAddress == 0 ? 0 : report.stagedBytes();
        transfer.deductStagedBytes(resumedBytes);
        startMeasurement(transfer);
    }

    private void startMeasurement(DeltaTransfer transfer) {
        transferStartMillis = context.getLoop().getMonotonicMillis();
        transferStartAgeMillis = ageMillis.getAsLong();
        transferBytes = transfer.getRemainingBytes();
    }
}
