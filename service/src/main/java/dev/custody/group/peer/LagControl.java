package dev.custody.group.peer;

import dev.custody.custody.PeerRecord;
import dev.custody.custody.RegionCustody;
import dev.custody.group.delta.DeltaSender;
import dev.custody.group.delta.TransferScheduler;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.mirror.Layout;
import dev.custody.mirror.WriteThrottle;
import dev.custody.model.GroupSpec;
import dev.custody.model.Names;
import dev.custody.model.Protection;
import dev.custody.model.WriteRestriction;
import dev.custody.runtime.flow.WaitMeter;
import dev.custody.runtime.flow.WaitReason;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Holds a group's recovery point objective. While the group is in enforcement, a logged mode, the throttle slows heavy
 * writers well before the objective is at risk, and no write is acknowledged that would take the lag past it.
 */
public final class LagControl {
    /** A node that has just started or resumed has not heard the peer's heartbeats yet. */
    private static final long START_GRACE_MILLIS = 3_000;

    /** A new primary is silent until its first commit, which a slow disk delays by two syncs of up to 20 s each. */
    private static final long MAX_SLOW_FAILOVER_MILLIS = 50_000;

    /** Covers the time from the decision until the client has the reply. */
    private static final int ACKNOWLEDGEMENT_MARGINS_PER_RPO = 30;

    /** Enforcement begins with this much to spare, which covers the next delta's round trips and a failover. */
    private static final int START_MARGINS_PER_RPO = 6;

    /** After a cut, all groups' backlogs compete, and the link's rate for this one is unknown until its first delta. */
    private static final int UNMEASURED_START_MARGINS_PER_RPO = 2;

    /** Outlasts a large write on a busy node. */
    private static final long IMMINENT_HOLD_MILLIS = 8_000;

    private static final double QUEUED_LINK_SHARE = 0.02;

    private final PrimaryContext context;
    private final TransferScheduler transfers;
    private final GroupMirror mirror;
    private final WriteThrottle throttle;
    private final WaitMeter holdMeter;
    private final Queue<Runnable> heldAcknowledgements = new ArrayDeque<>();

    /** A drill inherits its policy, and has no standby. */
    private final boolean isDrill;

    private long startMillis;

    /** Stays set until enforcement starts, because pacing itself makes the deltas shrink. */
    private boolean isPacingCatchUp;

    public LagControl(PrimaryContext context, GroupMirror mirror, TransferScheduler transfers) {
        this.context = context;
        this.transfers = transfers;
        this.mirror = mirror;
        this.isDrill = Names.isDrillName(context.getGroupName());
        this.startMillis = context.getLoop().getMonotonicMillis();
        this.throttle = new WriteThrottle(startMillis);
        this.holdMeter = context.createWriteMeter();
    }

    /** Returns whether the throttle allows a write now. */
    public boolean requestWrite() {
        return throttle.requestWrite();
    }

    /** Records a write that adds {@code byteCount} to the mirror's backlog. */
    public void chargeWrite(long byteCount) {
        throttle.chargeWrite(byteCount);
    }

    /** Acknowledges a committed write, once doing so keeps the lag within the objective. */
    public void acknowledgeWrite(Runnable acknowledgement) {
        heldAcknowledgements.add(acknowledgement);
        releaseAcknowledgements();
    }

    public WriteRestriction computeRestriction() {
        if (!context.getCommitted().getCustody().current().isActive()) {
            return WriteRestriction.NONE;
        }
        if (!isWithinObjective()) {
            return WriteRestriction.HELD;
        }
        return throttle.isPacing() ? WriteRestriction.PACED : WriteRestriction.NONE;
    }

    public void advance(long nowMillis) {
        startMillis = Math.max(startMillis, mirror.computeResumeMillis(nowMillis));
        GroupSpec spec = findEnforcedSpec(context.getProposed());
        boolean isEnforcing = context.getProposed().isEnforcing();
        updateThrottle(nowMillis, spec, context.getProposed().holdsObjective());
        boolean shouldEnforce = isEnforcing
                ? (spec != null || isReleasedWithEnforcedPolicy()) && mayKeepEnforcing(nowMillis)
                : spec != null && mayStartEnforcing(spec);
        if (shouldEnforce != isEnforcing) {
            context.propose(new GroupCommand.SetEnforcement(shouldEnforce));
        }
        releaseAcknowledgements();
    }

    /** A group that is still catching up is slowed only if it would otherwise never get there. */
    private void updateThrottle(long nowMillis, @Nullable GroupSpec spec, boolean isEnforcing) {
        DeltaSender sender = mirror.getSender();
        WriteThrottle.Sample sample = spec == null ? null : sender.sampleProgress(nowMillis, spec.rpoMillis());
        boolean isCatchingUp = !isEnforcing && sample != null && sample.transferMillis() > 0;
        isPacingCatchUp = isCatchingUp && (isPacingCatchUp || sender.isFallingBehind());
        long minBytesPerSecond = isEnforcing ? 0 : WriteThrottle.UNLIMITED;
        if (isPacingCatchUp && sample != null) {
            minBytesPerSecond = computeQueuedBytesPerSecond(sample.rpoMillis());
        }
        throttle.advance(nowMillis, sample, minBytesPerSecond);
    }

    /**
     * Unprotected groups are served one after another, so a queued one has almost no delivery rate. Its writers keep a
     * small part of the link, which falls with the age so that any number of such groups still catch up.
     */
    private long computeQueuedBytesPerSecond(long rpoMillis) {
        long linkBytesPerSecond = transfers.getLinkStatus().deliveredBytesPerSecond();
        double ageInRpos = Math.max(1, (double) mirror.measureAgeMillis() / rpoMillis);
        return Math.round(linkBytesPerSecond * QUEUED_LINK_SHARE / ageInRpos);
    }

    /** Returns the spec if the region is active and the group's policy is enforce or strict. */
    static @Nullable GroupSpec findEnforcedSpec(GroupState state) {
        Layout layout = state.getChain().getLayout();
        return layout != null
                        && state.getCustody().current().isActive()
                        && layout.spec().rpoPolicy() != GroupSpec.RpoPolicy.REPORT
                ? layout.spec()
                : null;
    }

    /** A release is no split: it must not acknowledge the held writes, and the region may take custody back. */
    private boolean isReleasedWithEnforcedPolicy() {
        Layout layout = context.getProposed().getChain().getLayout();
        return context.getProposed().getCustody().current().isReleased()
                && layout != null
                && layout.spec().rpoPolicy() != GroupSpec.RpoPolicy.REPORT;
    }

    /** Returns the highest age at which a group that has just completed a delta becomes protected. */
    static long computeMaxStartAgeMillis(GroupState state) {
        Layout layout = state.getChain().getLayout();
        long rpoMillis = layout == null ? 0 : layout.spec().rpoMillis();
        return findEnforcedSpec(state) == null ? rpoMillis : rpoMillis - rpoMillis / START_MARGINS_PER_RPO;
    }

    /** If the backlog cannot cross the link before the age reaches the RPO, enforcement would begin with a stall. */
    private boolean mayStartEnforcing(GroupSpec spec) {
        // The committed protection says nothing of a takeover that is in flight.
        if (!context.getProposed()
                .getCustody()
                .current()
                .equals(context.getCommitted().getCustody().current())) {
            return false;
        }
        boolean isStandbyFull = mirror.computeMirrorState() == Protection.STANDBY_FULL;
        if (mirror.computeStateIgnoringSpace() != Protection.PROTECTED
                && !isSeedingNewGroup()
                && !(isStandbyFull && isCatchingUpWithStandby())) {
            return false;
        }
        if (isStandbyFull) {
            // No delta can shorten the backlog, so a later start would only be closer to the RPO. Nor can one
            // replace an estimated age by a known one.
            return mirror.measureAgeMillis() <= spec.rpoMillis();
        }
        long marginMillis = spec.rpoMillis()
                / (mirror.getSender().hasJustCompletedTransfer()
                        ? START_MARGINS_PER_RPO
                        : UNMEASURED_START_MARGINS_PER_RPO);
        return mirror.canSendDeltas()
                && mirror.measureMaxAgeMillis() <= spec.rpoMillis() - throttle.getBacklogMillis() - marginMillis;
    }

    /** A group stays in this state at any age until a snapshot of its epoch crosses, which a full standby prevents. */
    private boolean isCatchingUpWithStandby() {
        PeerRecord peer = context.getProposed().getCustody().peer();
        return mirror.computeStateIgnoringSpace() == Protection.CATCHING_UP
                && peer != null
                && peer.custody().isStandby();
    }

    /** Writers that start before the first delta has arrived could otherwise outrun the link without a bound. */
    private boolean isSeedingNewGroup() {
        GroupState state = context.getCommitted();
        return mirror.computeStateIgnoringSpace() == Protection.SEEDING
                && isAwaitingFirstDelta()
                && state.wasCreatedEmpty()
                && !state.getCustody().splitBrainRisk();
    }

    private boolean isAwaitingFirstDelta() {
        return context.getCommitted().getChain().getOldest().snapshot().isInitial();
    }

    private boolean mayKeepEnforcing(long nowMillis) {
        RegionCustody custody = context.getCommitted().getCustody();
        if (custody.current().isStandby()) {
            // A handover's takeover has not committed yet.
            return true;
        }
        boolean awaitsHandoverEnd =
                custody.peer() != null && custody.peer().custody().isReleased();
        return switch (mirror.computeMirrorState()) {
            case PROTECTED, CATCHING_UP -> mirror.canSendDeltas() || awaitsHandoverEnd;
            case STANDBY_FULL -> true;
            case SEEDING -> isAwaitingFirstDelta();
            case PEER_UNREACHABLE ->
                nowMillis - startMillis < START_GRACE_MILLIS
                        || ((mirror.isLinkUp() || mirror.getLinkHandover().isHandoverExpected())
                                && mirror.measureSilenceMillis(nowMillis)
                                        < (mirror.getChannel().mayReachPeerQuorum()
                                                ? MAX_SLOW_FAILOVER_MILLIS
                                                : PeerSilence.MAX_FAILOVER_MILLIS));
            default -> false;
        };
    }

    private void releaseAcknowledgements() {
        while (!heldAcknowledgements.isEmpty() && isWithinObjective()) {
            mirror.recordAcknowledgement();
            heldAcknowledgements.remove().run();
        }
        holdMeter.recordState(WaitReason.RPO_HOLD, heldAcknowledgements.size());
    }

    /** Returns whether writes are held, or would be so soon that one which starts now may not be acknowledged first. */
    public boolean isHoldImminent() {
        return !isWithinObjective(rpoMillis ->
                Math.min(rpoMillis / 2, rpoMillis / ACKNOWLEDGEMENT_MARGINS_PER_RPO + IMMINENT_HOLD_MILLIS));
    }

    private boolean isWithinObjective() {
        return isWithinObjective(rpoMillis -> rpoMillis / ACKNOWLEDGEMENT_MARGINS_PER_RPO);
    }

    private boolean isWithinObjective(LongUnaryOperator computeMarginMillis) {
        GroupState state = context.getCommitted();
        Layout layout = state.getChain().getLayout();
        if (isDrill || layout == null || !state.holdsObjective()) {
            return true;
        }
        long rpoMillis = layout.spec().rpoMillis();
        return !hasStandbyLostSnapshot(state)
                && mirror.measureMaxAgeMillis() <= rpoMillis - computeMarginMillis.applyAsLong(rpoMillis);
    }

    /** The age counts from the snapshot that was acknowledged last, which a replaced, restored or reseeded standby lacks. */
    private static boolean hasStandbyLostSnapshot(GroupState state) {
        PeerRecord peer = state.getCustody().peer();
        return peer != null
                && peer.custody().isStandby()
                && !peer.snapshotIds()
                        .contains(state.getChain().getOldest().snapshot().id());
    }
}
