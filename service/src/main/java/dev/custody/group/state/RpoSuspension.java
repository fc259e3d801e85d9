package dev.custody.group.state;

import dev.custody.custody.PeerRecord;
import dev.custody.custody.RegionCustody;
import dev.custody.mirror.Layout;
import dev.custody.model.GroupSpec.RpoPolicy;
import dev.custody.model.Stored;
import dev.custody.model.SuspensionReason;
import org.jspecify.annotations.Nullable;

/**
 * The only exception to a group's RPO. The entry that logs a cause also begins the suspension, so no crash separates them.
 * A cut, and the end of any suspension, are entries of their own.
 */
public final class RpoSuspension {
    /** It is kept under every policy, because the policy can change meanwhile. */
    @Stored("reason")
    private @Nullable SuspensionReason reason;

    /** Whether the strict policy behaves as enforce, from a pause or a takeover until the standby follows again. */
    @Stored("suspended")
    private boolean isStrictPolicySuspended;

    /** False until the first {@link GroupCommand.SetSuspension}. */
    @Stored("confirmed")
    private boolean isConfirmed;

    /** True from {@link GroupCommand.EndReseedSuspension} until the standby has a snapshot or another suspension begins; otherwise null. */
    @Stored("reseedBlocked")
    private @Nullable Boolean isReseedBlocked;

    /** Returns the logged reason, even if the group's policy disregards it. */
    public @Nullable SuspensionReason findReason() {
        return reason;
    }

    /** Until this is true, replicas may have derived different reasons from an earlier release's checkpoints and entries. */
    public boolean isConfirmed() {
        return isConfirmed;
    }

    /** Also true after a release, which must not acknowledge the writes that were held. */
    boolean holdsObjective(GroupState state) {
        return !state.getCustody().current().isStandby()
                && switch (getPolicy(state)) {
                    case REPORT -> false;
                    case ENFORCE -> reason == null;
                    case STRICT -> reason == null || !isStrictPolicySuspended;
                };
    }

    @Nullable
    SuspensionReason findReasonInEffect(GroupState state) {
        return getPolicy(state) == RpoPolicy.REPORT || holdsObjective(state) ? null : reason;
    }

    /** Follows a command that has been applied to {@code state}. */
    void applyCommand(GroupCommand command, GroupState state) {
        switch (command) {
            case GroupCommand.WriteBlocks _ -> {
                return;
            }
            case GroupCommand.Create _, GroupCommand.CreateClone _ -> {
                reason = null;
                isStrictPolicySuspended = false;
            }
            case GroupCommand.SetSuspension suspension -> {
                reason = suspension.reason();
                isConfirmed = true;
            }
            case GroupCommand.EndReseedSuspension _ -> {
                reason = null;
                isReseedBlocked = true;
            }
            case GroupCommand.TakeOver takeOver -> isStrictPolicySuspended |= !takeOver.keepsStrictPolicy();
            case GroupCommand.SetEnforcement(boolean enforcing) -> convertEnforcement(enforcing, state);
            case GroupCommand.RestoreInPlace restore
            when !restore.keepsEnforcement() -> convertEnforcement(false, state);
            default -> {}
        }
        recordCause(state);
    }

    /** Maps the mode that releases before 0.4.0 stored and logged. */
    void convertEnforcement(boolean isEnforcing, GroupState state) {
        if (isEnforcing) {
            reason = null;
        } else if (reason == null) {
            reason = SuspensionReason.UPGRADE;
        }
        recordCause(state);
    }

    private void recordCause(GroupState state) {
        RegionCustody custody = state.getCustody();
        if (reason != null || state.isMirrorSuspended() || !state.hasStandbyLostSnapshot()) {
            isReseedBlocked = null;
        }
        if (custody.current().isStandby()) {
            reason = null;
            isStrictPolicySuspended = false;
            return;
        }
        SuspensionReason cause = findCause(state);
        // A pause must not shorten the suspension of a copy that is under way.
        if (cause != null && (reason == null || cause.needsNewSnapshot() || !reason.needsNewSnapshot())) {
            reason = cause;
        }
        boolean isMirroring = reason == null
                && custody.peer() != null
                && custody.peer().custody().isStandby();
        isStrictPolicySuspended = getPolicy(state) == RpoPolicy.STRICT
                && (state.isPaused() || custody.splitBrainRisk() || (isStrictPolicySuspended && !isMirroring));
    }

    /** Returns the cause of a suspension that still holds in {@code state}, whose region must hold custody. */
    public static @Nullable SuspensionReason findCause(GroupState state) {
        PeerRecord peer = state.getCustody().peer();
        if (state.getCustody().needsResync(state.getChain().listSnapshotIds())) {
            return SuspensionReason.SPLIT;
        }
        if (state.hasWritableOrigin()) {
            return SuspensionReason.SEEDING;
        }
        if (peer != null && state.hasStandbyLostSnapshot() && state.getSuspension().isReseedBlocked == null) {
            return peer.atFork() ? SuspensionReason.RESEED : SuspensionReason.PEER_REPLACED;
        }
        return state.isPaused() ? SuspensionReason.PAUSE : null;
    }

    private static RpoPolicy getPolicy(GroupState state) {
        Layout layout = state.getChain().getLayout();
        return layout == null ? RpoPolicy.REPORT : layout.spec().rpoPolicy();
    }
}
