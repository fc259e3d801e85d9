package dev.custody.group.state;

import dev.custody.custody.PeerRecord;
import dev.custody.custody.RegionCustody;
import dev.custody.mirror.SnapshotChain;
import dev.custody.mirror.SnapshotChain.Retained;
import org.jspecify.annotations.Nullable;

/** Finds the local snapshots that the peer holds too, by its last record. */
record SharedHistory(RegionCustody custody, SnapshotChain chain) {

    @Nullable
    Retained findDeltaBase() {
        PeerRecord peer = custody.peer();
        if (peer == null) {
            return null;
        }
        return peer.custody().isStandby()
                ? chain.findBase(peer.snapshotIds().getLast())
                : chain.findSnapshot(peer.branchSnapshotId());
    }

    /**
     * Returns the fork by the last peer record or, if that may be too old to show it, the oldest candidate. Returns null
     * if the region holds custody and the peer is known to retain none of its snapshots.
     */
    @Nullable
    Retained findLikelyFork() {
        PeerRecord peer = custody.peer();
        Retained oldest = chain.getOldest();
        if (peer == null || custody.current().isStandby()) {
            return oldest;
        }
        // A sender's record from the epoch of the oldest snapshot may predate that snapshot.
        boolean mayBeOutdated = !peer.custody().isStandby()
                && !peer.atFork()
                && peer.custody().epoch() <= oldest.snapshot().epoch();
        Retained fork = chain.findSnapshot(peer.findFork(chain.listSnapshotIds()));
        return fork == null && mayBeOutdated ? oldest : fork;
    }
}
