package dev.custody.group.peer;

import dev.custody.custody.PeerRecord;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.RpoSuspension;
import dev.custody.model.SuspensionReason;
import org.jspecify.annotations.Nullable;

/** Logs the two changes of a {@link RpoSuspension} that no other entry implies: a cut, and the end of a catch-up. */
record SuspensionControl(PrimaryContext context, GroupMirror mirror) {
    /** A suspension ends with this much to spare, which covers the next delta's round trips and a failover. */
    private static final int END_MARGINS_PER_RPO = 6;

    /** After a cut, all groups' backlogs compete, and the link's rate for this one is unknown until its first delta. */
    private static final int UNMEASURED_END_MARGINS_PER_RPO = 2;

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
        SuspensionReason reason = decideReason(state, backlogMillis);
        if (reason != state.getSuspension().findReason()
                || !state.getSuspension().isConfirmed()) {
            context.propose(new GroupCommand.SetSuspension(reason));
        }
    }

    private @Nullable SuspensionReason decideReason(GroupState state, long backlogMillis) {
        SuspensionReason reason = state.getSuspension().findReason();
        if (reason == null) {
            return mirror.getContact().isCutConfirmed() ? SuspensionReason.CUT : null;
        }
        return hasCauseEnded(state, reason) && hasCaughtUp(state, backlogMillis) ? null : reason;
    }

    private boolean hasCauseEnded(GroupState state, SuspensionReason reason) {
        PeerRecord peer = state.getCustody().peer();
        // The age is that of the committed state, so both must have the same records.
        return mirror.isPeerReachable()
                && peer != null
                && peer.custody().isStandby()
                && state.getCustody().equals(context.getCommitted().getCustody())
                && RpoSuspension.findCause(state) == null
                && (!reason.needsNewSnapshot()
                        || MirrorPhase.classifyState(state, false) == MirrorPhase.STANDBY_AT_CURRENT_EPOCH);
    }

    /** If the backlog cannot cross the link before the age reaches the RPO, the bound would resume with a stall. */
    private boolean hasCaughtUp(GroupState state, long backlogMillis) {
        long rpoMillis = state.getRpoMillis();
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
