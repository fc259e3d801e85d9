package dev.custody.group.peer;

import dev.custody.group.delta.DeltaSender;
import dev.custody.group.delta.TransferScheduler;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.state.GroupState;
import dev.custody.mirror.Layout;
import dev.custody.mirror.WriteThrottle;
import dev.custody.model.GroupSpec;
import dev.custody.model.SuspensionReason;
import dev.custody.model.WriteRestriction;
import dev.custody.runtime.flow.WaitMeter;
import dev.custody.runtime.flow.WaitReason;
import dev.custody.witness.Leases;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds a group's recovery point objective, unless a logged suspension is in effect. The throttle slows heavy writers well
 * before the objective is at risk, and no write is acknowledged that would take the lag past it, or without a {@link WriteLease}.
 */
public final class LagControl {
    /** Outlasts a large write on a busy node. */
    private static final long IMMINENT_HOLD_MILLIS = 8_000;

    private static final double QUEUED_LINK_SHARE = 0.02;

    private final PrimaryContext context;
    private final TransferScheduler transfers;
    private final GroupMirror mirror;
    private final WriteLease lease;
    private final SuspensionControl suspensionControl;
    private final WriteThrottle throttle;
    private final WaitMeter holdMeter;
    private final Queue<Consumer<@Nullable DiskError>> heldAcknowledgements = new ArrayDeque<>();

    /** Stays set until the suspension ends, because pacing itself makes the deltas shrink. */
    private boolean isPacingCatchUp;

    public LagControl(PrimaryContext context, GroupMirror mirror, TransferScheduler transfers) {
        this.context = context;
        this.transfers = transfers;
        this.mirror = mirror;
        this.lease = mirror.getWriteLease();
        this.suspensionControl = new SuspensionControl(context, mirror, transfers);
        this.throttle = new WriteThrottle(context.getLoop().getMonotonicMillis());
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

    /** Acknowledges a committed write, once doing so keeps the lag within the objective. It fails if the region loses custody first. */
    public void acknowledgeWrite(Consumer<@Nullable DiskError> acknowledgement) {
        heldAcknowledgements.add(acknowledgement);
        releaseAcknowledgements();
    }

    /** Call it inside the commit of each entry other than a write. */
    public void handleStateChange() {
        lease.handleStateChange();
        if (lease.isLost()) {
            // A takeover may commit before the next advance.
            releaseAcknowledgements();
        }
    }

    /** A released group takes no writes, although it may still hold earlier ones. */
    public WriteRestriction computeRestriction() {
        return context.getCommitted().getCustody().current().isActive()
                ? mirror.assessProtection(throttle.isPacing()).restriction()
                : WriteRestriction.NONE;
    }

    /** Returns why writes may pass the RPO although the policy holds it, or null. */
    public @Nullable SuspensionReason findSuspension() {
        return mirror.isDrill() ? null : context.getCommitted().findSuspensionInEffect();
    }

    public void advance(long nowMillis) {
        updateThrottle(
                nowMillis,
                findEnforcedSpec(context.getProposed()),
                context.getProposed().holdsObjective());
        if (!mirror.isDrill()) {
            suspensionControl.updateSuspension(throttle.getBacklogMillis());
        }
        releaseAcknowledgements();
    }

    /** A group that is still catching up is slowed only if it would otherwise never get there. */
    private void updateThrottle(long nowMillis, @Nullable GroupSpec spec, boolean isBounded) {
        DeltaSender sender = mirror.getSender();
        WriteThrottle.Sample sample = spec == null ? null : sender.sampleProgress(nowMillis, spec.rpoMillis());
        boolean isCatchingUp = !isBounded && sample != null && sample.transferMillis() > 0;
        isPacingCatchUp = isCatchingUp && (isPacingCatchUp || sender.isFallingBehind());
        long minBytesPerSecond = isBounded ? 0 : WriteThrottle.UNLIMITED;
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
    private static @Nullable GroupSpec findEnforcedSpec(GroupState state) {
        Layout layout = state.getChain().getLayout();
        return layout != null
                        && state.getCustody().current().isActive()
                        && layout.spec().rpoPolicy() != GroupSpec.RpoPolicy.REPORT
                ? layout.spec()
                : null;
    }

    public void releaseAcknowledgements() {
        while (!heldAcknowledgements.isEmpty() && lease.isLost()) {
            heldAcknowledgements.remove().accept(DiskError.NOT_ACTIVE);
        }
        while (!heldAcknowledgements.isEmpty()
                && !holdsWritesAt(mirror.measureStandbyAgeMillis())
                && lease.confirmLease()) {
            mirror.recordAcknowledgement();
            heldAcknowledgements.remove().accept(null);
        }
        holdMeter.recordState(WaitReason.RPO_HOLD, heldAcknowledgements.size());
    }

    /** Returns whether writes are held, or would be so soon that one which starts now may not be acknowledged first. */
    public boolean isHoldImminent() {
        long rpoMillis = context.getCommitted().getRpoMillis();
        long leadMillis = Math.min(
                IMMINENT_HOLD_MILLIS, rpoMillis / 2 - rpoMillis / ProtectionRules.ACKNOWLEDGEMENT_MARGINS_PER_RPO);
        return lease.isIsolated() || holdsWritesAt(Math.min(rpoMillis, mirror.measureStandbyAgeMillis()) + leadMillis);
    }

    /** Returns whether the write lease is in its last third, and no renewal is expected. */
    public boolean isIsolationImminent() {
        return lease.isIsolatedWithin(Leases.HOLDER_MILLIS / 3);
    }

    private boolean holdsWritesAt(long ageMillis) {
        return ProtectionRules.computeRestriction(
                        mirror.isBounded(), ageMillis, context.getCommitted().getRpoMillis(), false)
                == WriteRestriction.HELD;
    }
}
