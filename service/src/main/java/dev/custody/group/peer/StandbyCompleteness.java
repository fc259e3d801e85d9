package dev.custody.group.peer;

import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.mirror.PeerReport;

/**
 * Tracks the last time at which a standby was known to hold every write of its peer. An idle group takes no snapshots,
 * so its routine custody exchanges are the evidence. The time is logged only when contact is lost, so they cost no entry.
 */
final class StandbyCompleteness {
    private final PrimaryContext context;
    private long confirmedMillis;

    StandbyCompleteness(PrimaryContext context) {
        this.context = context;
    }

    /** Returns a wall-clock time before which the standby lacks no acknowledged write. */
    long getCompleteUntilMillis() {
        return Math.max(confirmedMillis, getLoggedMillis());
    }

    /** The peer made {@code answer} under its lease, for a query that was first sent {@code queryAgeMillis} ago. */
    void recordAnswer(PeerReport answer, long queryAgeMillis) {
        GroupState state = context.getCommitted();
        boolean isFollowing = state.getCustody().current().isStandby()
                && !answer.record().custody().isStandby()
                && answer.record()
                        .snapshotIds()
                        .contains(state.getChain().getNewest().snapshot().id());
        if (isFollowing) {
            confirmedMillis = context.getLoop().getWallClockMillis() - queryAgeMillis - answer.ageMillis();
        }
    }

    void advance(boolean hasContact) {
        if (!context.getProposed().getCustody().current().isStandby()) {
            confirmedMillis = 0;
        } else if (!hasContact && confirmedMillis > getLoggedMillis()) {
            context.propose(new GroupCommand.RecordCompleteness(confirmedMillis));
        }
    }

    private long getLoggedMillis() {
        GroupState state = context.getProposed();
        return Math.max(
                state.getCompleteUntilMillis(),
                state.getChain().getNewest().snapshot().timeMillis());
    }
}
