package dev.custody.group.peer;

import dev.custody.custody.PeerRecord;
import dev.custody.group.delta.TransferScheduler;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.RpoSuspension;
import dev.custody.model.FeatureLevels;
import dev.custody.model.SuspensionReason;
import org.jspecify.annotations.Nullable;

/** Logs the changes of a {@link RpoSuspension} that no other entry implies: a cut, and a catch-up that has ended or is blocked. */
final class SuspensionControl {
    /** A suspension ends with this much to spare, which covers the next delta's round trips and a failover. */
    private static final int END_MARGINS_PER_RPO = 6;

    /** After a cut, all groups' backlogs compete, and the link's rate for this one is unknown until its first delta. */
    private static final int UNMEASURED_END_MARGINS_PER_RPO = 2;

    /** Outlasts a checkpoint's shortage of space, a block's repair and a handover, none of which may hold a whole catch-up's writes. */
    private static final long MIN_BLOCKED_MILLIS = 10_000;

    /** A catch-up that is blocked for more than one part in five of the time reaches {@link #MIN_BLOCKED_MILLIS} too. */
    private static final int UNBLOCKED_MILLIS_PER_BLOCKED = 4;

    /** Outlasts the placement of thousands of groups that were created during a cut. */
    private static final long MIN_UNPLACED_MILLIS = 30_000;

    /** 0.5 Mb/s. */
    private static final long MIN_LINK_BYTES_PER_MILLISECOND = 64;

    private static final long MAX_QUEUE_DELAY_MILLIS = 30_000;

    private final PrimaryContext context;
    private final GroupMirror mirror;
    private final TransferScheduler transfers;

    /** The time for which the present catch-up has been blocked, less a part of the time for which it has not. */
    private double blockedMillis;

    private long sampleMillis;
    private boolean wasBlocked;

    SuspensionControl(PrimaryContext context, GroupMirror mirror, TransferScheduler transfers) {
        this.context = context;
        this.mirror = mirror;
        this.transfers = transfers;
    }

    /** Returns the highest age at which a group that has just completed a delta becomes protected. */
    static long computeMaxEndAgeMillis(GroupState state) {
        long rpoMillis = state.getRpoMillis();
        return state.findSuspensionInEffect() == null ? rpoMillis : rpoMillis - rpoMillis / END_MARGINS_PER_RPO;
    }

    /** {@code backlogMillis} is the time that the link needs for the unmirrored data. */
    void updateSuspension(long backlogMillis) {
        GroupState state = context.getProposed();
        if (state.getCustody().current().isStandby()) {
            return;
        }
        if (confirmBlockedCatchUp(state)) {
            endBlockedSuspension(state);
        } else if (isStandbyUnplaced(state)) {
            context.propose(new GroupCommand.SetSuspension(null));
        }
        SuspensionReason reason = decideReason(state, backlogMillis);
        if (reason != state.getSuspension().findReason()
                || !state.getSuspension().isConfirmed()) {
            context.propose(new GroupCommand.SetSuspension(reason));
        }
    }

    private @Nullable SuspensionReason decideReason(GroupState state, long backlogMillis) {
        SuspensionReason reason = state.getSuspension().findReason();
        if (reason == null) {
            return mirror.getContact().isCutConfirmed() && !mayBeQueueDelay(state) ? SuspensionReason.CUT : null;
        }
        return hasCauseEnded(state, reason) && hasCaughtUp(state, backlogMillis) ? null : reason;
    }

    /**
     * A link that has just become slow delivers no heartbeat until the region's own chunks have left its queue. The wait for
     * that ends before it would hold a write, so it costs nothing in a real cut.
     */
    private boolean mayBeQueueDelay(GroupState state) {
        long drainMillis = Math.min(
                MAX_QUEUE_DELAY_MILLIS, transfers.getLinkStatus().peakInFlightBytes() / MIN_LINK_BYTES_PER_MILLISECOND);
        long rpoMillis = state.getRpoMillis();
        return !mirror.getContact().isSilenceConfirmed(drainMillis)
                && mirror.measureStandbyAgeMillis() < rpoMillis - rpoMillis / END_MARGINS_PER_RPO;
    }

    /** Returns whether only the catch-up remains of a suspension, and has been unable to proceed for too long. */
    private boolean confirmBlockedCatchUp(GroupState state) {
        boolean isCatchingUp = state.getSuspension().findReason() != null
                && isStandbyAnswering(state)
                && !state.isMirrorSuspended()
                && state.findDeltaBase() != null;
        boolean losesLargePackets = isCatchingUp && isBulkPathStalled();
        long nowMillis = context.getLoop().getMonotonicMillis();
        double elapsedMillis = nowMillis - sampleMillis;
        blockedMillis += wasBlocked ? elapsedMillis : -elapsedMillis / UNBLOCKED_MILLIS_PER_BLOCKED;
        blockedMillis = isCatchingUp ? Math.max(0, blockedMillis) : 0;
        sampleMillis = nowMillis;
        wasBlocked = isCatchingUp && (losesLargePackets || isBlockedByStorage());
        // After a second stalled receiver this primary hands over, and its successor would start to measure again.
        return (wasBlocked && blockedMillis >= MIN_BLOCKED_MILLIS)
                || (losesLargePackets
                        && mirror.getChannel().listStalledReplicas().size() > 1);
    }

    /** Such a standby answers probes, and has no primary that could report. */
    private boolean isStandbyUnplaced(GroupState state) {
        return state.getSuspension().findReason() != null
                && state.getCustody().peer() == null
                && RpoSuspension.findCause(state) == null
                && mirror.getContact().hasProbeRepliesFor(MIN_UNPLACED_MILLIS);
    }

    private boolean isBlockedByStorage() {
        return (mirror.isStandbyFull() && !mirror.canSendDeltas())
                || mirror.getSender().isBlockedByDamage();
    }

    private boolean isBulkPathStalled() {
        String peerNode = mirror.getChannel().findReachablePeer();
        return peerNode != null && transfers.getLink().isBulkPathStalled(peerNode);
    }

    /** Below the second feature level, a standby that lacks its snapshot keeps the suspension. */
    private void endBlockedSuspension(GroupState state) {
        if (RpoSuspension.findCause(state) == null) {
            context.propose(new GroupCommand.SetSuspension(null));
        } else if (context.getRegions().featureLevel() >= FeatureLevels.SECOND) {
            context.propose(new GroupCommand.EndReseedSuspension());
        }
    }

    private boolean hasCauseEnded(GroupState state, SuspensionReason reason) {
        return isStandbyAnswering(state)
                && RpoSuspension.findCause(state) == null
                && (!reason.needsNewSnapshot()
                        || MirrorPhase.classifyState(state, false) == MirrorPhase.STANDBY_AT_CURRENT_EPOCH);
    }

    private boolean isStandbyAnswering(GroupState state) {
        PeerRecord peer = state.getCustody().peer();
        // The age is that of the committed state, so both must have the same records.
        return mirror.isPeerReachable()
                && peer != null
                && peer.custody().isStandby()
                && state.getCustody().equals(context.getCommitted().getCustody());
    }

    /** If the backlog cannot cross the link before the age reaches the RPO, the bound would resume with a stall. */
    private boolean hasCaughtUp(GroupState state, long backlogMillis) {
        long rpoMillis = state.getRpoMillis();
        if (state.findSuspensionInEffect() == null && !state.holdsObjective()) {
            // Under the policy report, a group may be behind for good, whatever the cause did.
            return true;
        }
        if (mirror.isStandbyFull()) {
            // No delta can shorten the backlog, or replace an estimated age by a known one.
            return mirror.measureAgeMillis() <= rpoMillis;
        }
        if (state.findSuspensionInEffect() == null) {
            return mirror.measureMaxAgeMillis() <= rpoMillis;
        }
        long marginMillis = rpoMillis
                / (mirror.getSender().hasJustCompletedTransfer()
                        ? END_MARGINS_PER_RPO
                        : UNMEASURED_END_MARGINS_PER_RPO);
        return mirror.canSendDeltas() && mirror.measureMaxAgeMillis() <= rpoMillis - backlogMillis - marginMillis;
    }
}
