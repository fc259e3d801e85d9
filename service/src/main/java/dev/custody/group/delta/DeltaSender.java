package dev.custody.group.delta;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.custody.custody.PeerRecord;
import dev.custody.group.primary.ChangeCounter;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.mirror.ChangeSize;
import dev.custody.mirror.Delta;
import dev.custody.mirror.MirrorMessage.ChunkFeedback;
import dev.custody.mirror.PeerChannel;
import dev.custody.mirror.PeerReport;
import dev.custody.mirror.Snapshot;
import dev.custody.mirror.SnapshotChain;
import dev.custody.mirror.SnapshotChain.Retained;
import dev.custody.mirror.WriteThrottle;
import dev.custody.mirror.link.Precedence;
import dev.custody.model.GroupSpec;
import dev.custody.storage.Layers;
import java.time.Duration;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Decides when to take a snapshot and which delta to send. Seeding, catch-up and reverse resync are all this path. */
public final class DeltaSender {
    public static final Duration COUNT_TIMEOUT = Duration.ofSeconds(4);

    private static final long MAX_SNAPSHOT_INTERVAL_MILLIS = 5_000;
    private static final int SNAPSHOTS_PER_RPO = 6;
    /** Each short heal of a flapping link adds a snapshot, which is retained until a delta completes. */
    private static final int MAX_OVERTAKEN_SNAPSHOT_COUNT = 32;

    /** This much data is sent after a fifth of the interval, so that the throttle learns early of a slow link. */
    private static final long EARLY_SNAPSHOT_BYTES = 4 << 20;

    private static final int EARLY_SNAPSHOTS_PER_INTERVAL = 5;

    /**
     * A cut is noticed only after 3 s. A delta sent meanwhile waits in the sockets, and competes with the resync when the
     * link heals. Unless it is small, it therefore starts only while the peer is known to answer.
     */
    private static final long MAX_CONTACT_AGE_MILLIS = 900;

    private static final long SMALL_DELTA_BYTES = 1 << 20;

    private static final double MIN_SHRINK_RATIO = 0.8;

    private final PrimaryContext context;
    private final TransferScheduler transfers;
    private final PeerChannel channel;
    private final LongSupplier ageMillis;
    private final SourceDamage damage;
    private final ChangeCounter deltaCounter;
    private final ChangeCounter fullCopyCounter;
    private @Nullable DeltaTransfer transfer;

    /** The snapshot taken for the next transfer. */
    private @Nullable UUID preparedSnapshotId;

    private long transferStartMillis;
    private long transferStartAgeMillis;
    private long transferBytes;

    /** Of the last transfer that completed; 0 if the mirror has been idle or interrupted since. */
    private long previousTransferMillis;

    private long completedBytes;

    public DeltaSender(
            PrimaryContext context, PeerChannel channel, LongSupplier ageMillis, TransferScheduler transfers) {
        this.context = context;
        this.transfers = transfers;
        this.channel = channel;
        this.damage = new SourceDamage(context);
        this.ageMillis = ageMillis;
        this.deltaCounter = new ChangeCounter(
                context, () -> context.getCommitted().getChain().getOldest().layerId());
        this.fullCopyCounter = new ChangeCounter(context, () -> Layers.EMPTY);
    }

    public long getRemainingBytes() {
        return transfer == null ? 0 : transfer.getRemainingBytes();
    }

    /** Returns the data of all this primary's deltas that the standby has confirmed. */
    long getConfirmedBytes() {
        return transfer == null ? completedBytes : completedBytes + transferBytes - getRemainingBytes();
    }

    boolean isWaitingForLinkCredit() {
        return transfer != null && transfer.getInFlightBytes() == 0 && transfer.getSendableBytes() > 0;
    }

    /** Returns an upper bound on the data written since {@code baseLayerId}. Only a resync needs a close one. */
    public long estimateDataBytes(long baseLayerId) {
        GroupState state = context.getCommitted();
        long headLayerId = state.getChain().getHeadLayerId();
        PeerRecord peer = state.getCustody().peer();
        return state.getCustody().splitBrainRisk() || (peer != null && peer.atFork())
                ? ChangeSize.computeDataBytes(context.getLayers(), baseLayerId, headLayerId)
                : ChangeSize.estimateChanges(context.getLayers(), baseLayerId, headLayerId)
                        .dataBytes();
    }

    /** Counts the data since {@code forkSnapshotId}, unless that is null. {@code callback} receives a report's correction. */
    public void countData(@Nullable UUID forkSnapshotId, Consumer<UnaryOperator<PeerReport>> callback) {
        if (forkSnapshotId == null) {
            callback.accept(UnaryOperator.identity());
            return;
        }
        boolean isFullCopy = forkSnapshotId.equals(Snapshot.INITIAL.id());
        (isFullCopy ? fullCopyCounter : deltaCounter)
                .countChanges(
                        COUNT_TIMEOUT,
                        size -> callback.accept(report ->
                                size == null ? report : report.withCountedBytes(isFullCopy, size.dataBytes())));
    }

    /**
     * Returns whether the next delta will be about as large as the current one, both in bytes and in the time that it
     * covers. Bytes alone would mislead after a cut, when a small resumed delta precedes the backlog.
     */
    public boolean isFallingBehind() {
        if (transfer == null) {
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
        return transfer != null && transfer.isBlockedByDamage();
    }

    public WriteThrottle.Sample sampleProgress(long nowMillis, long rpoMillis) {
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
        if (transfer != null) {
            if (transfer.bypassesLog()) {
                context.yieldToBulkTransfer();
            }
            transfer.handleFeedback(feedback);
        }
    }

    /** Returns whether the peer is a reachable standby at a retained snapshot, with room for a delta. */
    public boolean canMirror(@Nullable PeerReport report) {
        GroupState state = context.getCommitted();
        PeerRecord peer = state.getCustody().peer();
        return report != null
                && report.hasSpace()
                && peer != null
                && peer.custody().isStandby()
                && peer.custody().epoch() <= state.getCustody().current().epoch()
                && findBase() != null
                && !state.isMirrorSuspended()
                && !context.getProposed().isMirrorSuspended()
                && holdsCustody(state)
                && holdsCustody(context.getProposed())
                && channel.findReachablePeer() != null;
    }

    public void advance(long nowMillis, @Nullable PeerReport report) {
        String peerNode = channel.findReachablePeer();
        if (report == null || peerNode == null || !canMirror(report)) {
            closeTransfer();
            forgetPreviousTransfer();
            return;
        }

        Retained staged = context.getCommitted().getChain().findSnapshot(report.stagedTargetId());
        if (transfer != null) {
            // The standby refuses a delta older than the one it is staging, which an earlier primary may have begun.
            boolean isOvertaken =
                    staged != null && staged.layerId() > transfer.getPlan().targetLayerId();
            if (isOvertaken
                    || damage.isAbandoned(transfer.getPlan().targetLayerId())
                    || !transfer.getPlan().peerNode().equals(peerNode)) {
                closeTransfer();
            }
        }
        if (transfer == null) {
            startNextTransfer(report, staged, peerNode);
            return;
        }
        transfer.setPrecedence(computePrecedence(report));
        transfer.sampleWaitReason();
        if (transfer.probeIfStalled(nowMillis)) {
            channel.verifyContact();
        }
    }

    /** Closes a transfer that is complete, whose custody has changed or whose layers are no longer retained. */
    public void dropOutdatedTransfer() {
        GroupState state = context.getCommitted();
        if (state.getCustody().isSplit()) {
            // The resync may come hours later, and then needs a new snapshot.
            preparedSnapshotId = null;
        }
        if (transfer == null) {
            return;
        }
        DeltaTransfer.Plan plan = transfer.getPlan();
        Retained base = findBase();
        if (base != null && base.layerId() == plan.targetLayerId()) {
            previousTransferMillis = context.getLoop().getMonotonicMillis() - transferStartMillis + 1;
            completedBytes += transferBytes;
            transfer.complete();
            transfer = null;
        } else if (!holdsCustody(state)
                || plan.delta().epoch() != state.getCustody().current().epoch()
                || base == null
                || base.layerId() != plan.baseLayerId()
                || state.getChain().findSnapshot(plan.target().id()) == null) {
            closeTransfer();
        }
    }

    public void closeTransfer() {
        if (transfer != null) {
            completedBytes += transferBytes - getRemainingBytes();
            transfer.close();
            transfer = null;
        }
    }

    private void startNextTransfer(PeerReport report, @Nullable Retained staged, String peerNode) {
        SnapshotChain chain = context.getCommitted().getChain();
        if (context.getProposed().getChain().getNewest().layerId()
                != chain.getNewest().layerId()) {
            return;
        }
        Retained base = requireNonNull(findBase());
        // An acknowledgement is not committed yet, and the committed base would repeat the delta that it is for.
        PeerRecord proposedPeer =
                requireNonNull(context.getProposed().getCustody().peer());
        if (!proposedPeer.snapshotIds().getLast().equals(base.snapshot().id())) {
            return;
        }
        if (staged != null && !staged.equals(base) && !damage.isAbandoned(staged.layerId())) {
            startTransfer(staged, report.stagedAddress(), report, peerNode);
        } else if (isSnapshotDue()) {
            preparedSnapshotId = context.generateId();
            context.propose(new GroupCommand.TakeSnapshot(
                    preparedSnapshotId, context.getLoop().getWallClockMillis()));
        } else if (!chain.getNewest().equals(base)) {
            if (isSmall(base, chain.getNewest()) || channel.confirmContact(MAX_CONTACT_AGE_MILLIS)) {
                startTransfer(chain.getNewest(), 0, report, peerNode);
            }
        } else {
            forgetPreviousTransfer();
        }
    }

    private boolean isSmall(Retained base, Retained target) {
        return context.getLayers()
                                .estimateChanges(base.layerId(), target.layerId())
                                .dataBlockCount()
                        * BLOCK_BYTES
                < SMALL_DELTA_BYTES;
    }

    private boolean isSnapshotDue() {
        GroupState state = context.getProposed();
        SnapshotChain chain = state.getChain();
        Snapshot newest = chain.getNewest().snapshot();
        if (!state.getCustody().current().isActive() || newest.id().equals(preparedSnapshotId)) {
            return false;
        }
        if (newest.epoch() != state.getCustody().current().epoch()) {
            return true;
        }
        boolean isChainFull = chain.hasUnacknowledgedSnapshot()
                && chain.listSnapshotIds().size() >= MAX_OVERTAKEN_SNAPSHOT_COUNT
                && !damage.isAbandoned(chain.getNewest().layerId());
        if (chain.getOldestHeadWriteMillis() == SnapshotChain.NEVER || isChainFull) {
            return false;
        }
        // A snapshot whose transfer never began is overtaken, so that blocks rewritten since cross the link once.
        long intervalMillis = Math.min(MAX_SNAPSHOT_INTERVAL_MILLIS, getSpec().rpoMillis() / SNAPSHOTS_PER_RPO);
        long waitedMillis = Math.abs(context.getLoop().getWallClockMillis() - chain.getOldestHeadWriteMillis());
        return chain.hasUnacknowledgedSnapshot()
                || waitedMillis >= intervalMillis
                || (waitedMillis * EARLY_SNAPSHOTS_PER_INTERVAL >= intervalMillis
                        && (previousTransferMillis * EARLY_SNAPSHOTS_PER_INTERVAL >= intervalMillis
                                || estimateUnsentBytes() >= EARLY_SNAPSHOT_BYTES));
    }

    /** Returns an upper bound on the data written since the snapshot that is being sent or was sent last. */
    private long estimateUnsentBytes() {
        SnapshotChain chain = context.getCommitted().getChain();
        long sentLayerId = transfer == null
                ? chain.getOldest().layerId()
                : transfer.getPlan().targetLayerId();
        return context.getLayers()
                        .estimateChanges(sentLayerId, chain.getHeadLayerId())
                        .dataBlockCount()
                * BLOCK_BYTES;
    }

    private void forgetPreviousTransfer() {
        previousTransferMillis = 0;
    }

    private void startTransfer(Retained target, long startAddress, PeerReport report, String peerNode) {
        preparedSnapshotId = null;
        Retained base = requireNonNull(findBase());
        long epoch = context.getCommitted().getCustody().current().epoch();
        Delta delta = new Delta(
                epoch, target.layerId(), base.snapshot().id(), target.snapshot().id());
        DeltaTransfer.Plan plan = new DeltaTransfer.Plan(
                context.getGroupId(), delta, base.layerId(), target.layerId(), target.snapshot(), peerNode);
        transfer = transfers.startTransfer(
                plan,
                startAddress,
                computePrecedence(report),
                context.getLayers().markLostBlocks(damage::isLostInBackup),
                exception -> damage.reportDamage(target.layerId(), exception));
        transfer.deductStagedBytes(startAddress == 0 ? 0 : report.stagedBytes());
        transferStartMillis = context.getLoop().getMonotonicMillis();
        transferStartAgeMillis = ageMillis.getAsLong();
        transferBytes = getRemainingBytes();
    }

    private Precedence computePrecedence(PeerReport report) {
        if (context.getCommitted().getCustody().current().failoverOperator() != null) {
            // The group's servers are down until its final snapshot has arrived.
            return Precedence.createProtected(0);
        }
        return isProtected(report)
                ? Precedence.createProtected(getSpec().rpoMillis() - ageMillis.getAsLong())
                : Precedence.createUnprotected(
                        requireNonNullElse(report.resyncPriority(), getSpec().priority()),
                        report.record().atFork());
    }

    /** A group that only reports its lag is never in enforcement, so its age decides. */
    private boolean isProtected(PeerReport report) {
        if (getSpec().rpoPolicy() != GroupSpec.RpoPolicy.REPORT) {
            return context.getProposed().holdsObjective();
        }
        return ageMillis.getAsLong() <= getSpec().rpoMillis()
                && !report.record().atFork()
                && !requireNonNull(findBase()).snapshot().isInitial();
    }

    /** Returns the standby's snapshot, or null if no delta can start from it. */
    private @Nullable Retained findBase() {
        PeerRecord peer = context.getCommitted().getCustody().peer();
        return peer == null
                ? null
                : context.getCommitted().getChain().findBase(peer.snapshotIds().getLast());
    }

    private GroupSpec getSpec() {
        return requireNonNull(context.getCommitted().getChain().getLayout(), "a sender has a spec")
                .spec();
    }

    private static boolean holdsCustody(GroupState state) {
        return !state.getCustody().current().isStandby() && state.getCustody().demotion() == null;
    }
}
