package dev.custody.group.peer;

import static java.util.Objects.requireNonNull;

import dev.custody.custody.PeerRecord;
import dev.custody.custody.RegionCustody;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.GroupState;
import dev.custody.mirror.Layout;
import dev.custody.mirror.PeerReport;
import dev.custody.mirror.Snapshot;
import dev.custody.mirror.SnapshotChain;
import dev.custody.model.Names;
import dev.custody.model.Protection;
import org.jspecify.annotations.Nullable;

/** Judges a group's protection from the two regions' records and the age of its unmirrored writes. */
record ProtectionRules(PrimaryContext context, GroupMirror mirror) {
    Protection computeMirrorState(boolean isPeerAvailable, @Nullable PeerReport peerReport) {
        RegionCustody custody = context.getCommitted().getCustody();
        SnapshotChain chain = context.getCommitted().getChain();
        PeerRecord peer = custody.peer();
        Snapshot acknowledged = chain.getOldest().snapshot();
        Layout layout = chain.getLayout();
        if (custody.demotion() != null) {
            return Protection.RESYNCING;
        }
        if (custody.isSplit()) {
            return Protection.SPLIT;
        }
        if (context.getCommitted().isMirrorSuspended()) {
            return context.getCommitted().getOrigin() == null || Names.isDrillName(context.getGroupName())
                    ? Protection.PAUSED
                    : Protection.SEEDING;
        }
        if (peer == null || !isPeerAvailable) {
            return peer == null && mirror.isLinkUp() ? Protection.SEEDING : Protection.PEER_UNREACHABLE;
        }
        if (!custody.current().isStandby()
                && peer.custody().isStandby()
                && context.getCommitted().findDeltaBase() == null) {
            return Protection.NO_COMMON_SNAPSHOT;
        }
        boolean isPeerFull = peerReport != null && !peerReport.hasSpace();
        if (custody.atFork() || peer.atFork()) {
            return peer.atFork() && isPeerFull ? Protection.STANDBY_FULL : Protection.RESYNCING;
        }
        if (custody.current().isStandby() || layout == null) {
            return Protection.UNKNOWN;
        }
        if (peer.snapshotIds().getLast().equals(Snapshot.INITIAL.id())) {
            return isPeerFull ? Protection.STANDBY_FULL : Protection.SEEDING;
        }
        if (!peer.snapshotIds().contains(acknowledged.id()) && peer.custody().isStandby()) {
            return Protection.NO_COMMON_SNAPSHOT;
        }
        if (isPeerFull) {
            return Protection.STANDBY_FULL;
        }
        // A takeover that has been heard of counts at once, before the entry that records it commits.
        PeerRecord latestPeer =
                requireNonNull(context.getProposed().getCustody().peer());
        boolean isProtected = peer.custody().isStandby()
                && latestPeer.custody().isStandby()
                && acknowledged.epoch() == custody.current().epoch()
                && mirror.measureMaxAgeMillis() <= layout.spec().rpoMillis();
        if (isProtected) {
            return Protection.PROTECTED;
        }
        return Protection.CATCHING_UP;
    }

    /** Returns whether the group would be protected if the peer answered, and enforcement keeps it so meanwhile. */
    boolean staysProtectedWithoutContact(@Nullable PeerReport peerReport) {
        return isEnforcedIfRequired(context.getCommitted())
                && isEnforcedIfRequired(context.getProposed())
                && computeMirrorState(true, peerReport) == Protection.PROTECTED;
    }

    private static boolean isEnforcedIfRequired(GroupState state) {
        return state.isEnforcing() || LagControl.findEnforcedSpec(state) == null;
    }
}
