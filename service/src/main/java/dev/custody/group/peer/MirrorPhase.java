package dev.custody.group.peer;

import dev.custody.custody.PeerRecord;
import dev.custody.custody.RegionCustody;
import dev.custody.group.state.GroupState;
import dev.custody.mirror.Snapshot;

/** What the two regions' logged records say of a group's mirror. */
enum MirrorPhase {
    STANDING_DOWN,
    SPLIT,
    PAUSED,
    /** The group still copies its data from a backup. */
    RESTORING,
    NO_PEER_RECORD,
    /** This region has stood down, and has completed no delta since. */
    AT_FORK,
    /** This region is the standby. */
    RECEIVING,
    NO_COMMON_SNAPSHOT,
    STANDBY_AT_FORK,
    STANDBY_EMPTY,
    /** The peer has released custody, and does not follow this region yet. */
    HANDOVER,
    STANDBY_AT_EARLIER_EPOCH,
    STANDBY_AT_CURRENT_EPOCH;

    static MirrorPhase classifyState(GroupState state, boolean isDrill) {
        RegionCustody custody = state.getCustody();
        PeerRecord peer = custody.peer();
        if (custody.demotion() != null) {
            return STANDING_DOWN;
        }
        if (custody.isSplit()) {
            return SPLIT;
        }
        if (state.isMirrorSuspended()) {
            return state.getOrigin() == null || isDrill ? PAUSED : RESTORING;
        }
        if (peer == null) {
            return NO_PEER_RECORD;
        }
        if (custody.current().isStandby() || state.getChain().getLayout() == null) {
            return custody.atFork() || peer.atFork() ? AT_FORK : RECEIVING;
        }
        if (peer.custody().isStandby() && state.findDeltaBase() == null) {
            return NO_COMMON_SNAPSHOT;
        }
        if (peer.atFork()) {
            return STANDBY_AT_FORK;
        }
        if (peer.snapshotIds().getLast().equals(Snapshot.INITIAL.id())) {
            return STANDBY_EMPTY;
        }
        if (!peer.custody().isStandby()) {
            return HANDOVER;
        }
        return state.getChain().getOldest().snapshot().epoch()
                        == custody.current().epoch()
                ? STANDBY_AT_CURRENT_EPOCH
                : STANDBY_AT_EARLIER_EPOCH;
    }
}
