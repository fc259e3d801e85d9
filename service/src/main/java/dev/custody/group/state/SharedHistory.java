package dev.custody.group.state;

import dev.custody.custody.PeerRecord;
import dev.custody.custody.RegionCustody;
import dev.custody.mirror.Snapshot;
import dev.custody.mirror.SnapshotChain;
import dev.custody.mirror.SnapshotChain.Retained;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Finds the local snapshots that the peer holds too, by its last record. */
record SharedHistory(
        RegionCustody custody,
        SnapshotChain chain,
        @Nullable UUID ruledOutForkId) {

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
        Retained fork = chain.findSnapshot(peer.findFork(chain.listSnapshotIds()));
        return fork == null && findAssumedForkId() != null ? oldest : fork;
    }

    /** Returns the oldest snapshot's ID if the last peer record shows no fork, but may predate that snapshot. */
    @Nullable
    UUID findAssumedForkId() {
        PeerRecord peer = custody.peer();
        Snapshot oldest = chain.getOldest().snapshot();
        boolean mayBeOutdated = peer != null
                && !custody.current().isStandby()
                && !peer.custody().isStandby()
                && !peer.atFork()
                && peer.custody().epoch() <= oldest.epoch()
                && !oldest.id().equals(ruledOutForkId)
                && peer.findFork(chain.listSnapshotIds()) == null;
        return mayBeOutdated ? oldest.id() : null;
    }
}
