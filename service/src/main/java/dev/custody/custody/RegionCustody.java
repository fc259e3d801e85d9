package dev.custody.custody;

import dev.custody.model.CustodyState;
import dev.custody.model.RegionPair;
import dev.custody.model.Stored;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One region's custody of a group, and its transitions. {@link CustodyRules} decides whether a transition is allowed.
 *
 * @param activeSinceEpoch the first epoch of the current uninterrupted active period; 0 unless active
 * @param heldEpochs the epochs that the region has issued since it was last standby
 * @param atFork whether it has stood down and not yet received the survivor's delta
 * @param peer the last record seen from the peer region
 * @param epochFloor both regions issue epochs above it, because a peer that lost its data may have used any below
 */
public record RegionCustody(
        @Stored("current") CustodyRecord current,
        @Stored("splitBrainRisk") boolean splitBrainRisk,
        @Stored("activeSinceEpoch") long activeSinceEpoch,
        @Stored("heldEpochs") List<Long> heldEpochs,
        @Stored("demotion") @Nullable Demotion demotion,
        @Stored("atFork") boolean atFork,
        @Stored("peer") @Nullable PeerRecord peer,
        @Stored("epochFloor") long epochFloor) {
    /** Covers 500 takeovers that a lost peer made after its last record. */
    private static final long UNSEEN_EPOCH_MARGIN = 1_000;

    public static final RegionCustody UNCREATED =
            new RegionCustody(CustodyRecord.UNCREATED, false, 0, List.of(), null, false, null, 0);

    /**
     * Returns the region's next epoch: above every epoch held or seen, and never one that the peer could issue. It also skips the
     * epochs of each replaced region, which may have created a group of this name that never reached its peer.
     */
    public long computeNextEpoch(RegionPair regions) {
        return computeEpochAbove(
                Math.max(findHighestEpoch(), regions.replacementCount() * UNSEEN_EPOCH_MARGIN),
                regions.issuesOddEpochs());
    }

    /** Call it before the record of a peer that was replaced or restored from old media replaces the last one. */
    public RegionCustody raiseEpochFloor() {
        return new RegionCustody(
                current,
                splitBrainRisk,
                activeSinceEpoch,
                heldEpochs,
                demotion,
                atFork,
                peer,
                findHighestEpoch() + UNSEEN_EPOCH_MARGIN);
    }

    /** Returns whether the peer has called {@link #raiseEpochFloor} since its last logged record. */
    public boolean isRollbackReportedBy(PeerRecord newPeer) {
        return newPeer.epochFloor() > (peer == null ? 0 : peer.epochFloor());
    }

    public long findHighestEpoch() {
        long peerEpoch = peer == null ? 0 : Math.max(peer.custody().epoch(), peer.epochFloor());
        return Math.max(Math.max(current.epoch(), epochFloor), peerEpoch);
    }

    static long computeEpochAbove(long highestEpoch, boolean issuesOddEpochs) {
        long epoch = highestEpoch + 1;
        return (epoch % 2 == 1) == issuesOddEpochs ? epoch : epoch + 1;
    }

    public long getPeerEpoch() {
        return peer == null ? 0 : peer.custody().epoch();
    }

    /** Returns whether both regions are known to hold custody of histories that may differ. */
    public boolean isSplit() {
        return splitBrainRisk && peer != null && !peer.custody().isStandby();
    }

    /** Like {@link #isSplit}, but false if the peer has released and will follow by itself once it sees this region. */
    public boolean needsResync(List<UUID> localSnapshotIds) {
        return isSplit() && peer != null && !isHandover(peer.custody(), peer.snapshotIds(), current, localSnapshotIds);
    }

    /** Returns whether {@code epoch} is one of this region's, and it has been active ever since. */
    public boolean isActiveSince(long epoch) {
        return current.isActive() && epoch >= activeSinceEpoch && heldEpochs.contains(epoch);
    }

    /** Returns whether {@code peerEpoch} is strictly newer custody or, for a standby, the custody that it follows. */
    public boolean canYieldTo(long peerEpoch) {
        return peerEpoch > current.epoch() || (current.isStandby() && peerEpoch == current.epoch());
    }

    /** Returns whether this region is the standby of a released peer, and has all its writes. */
    public boolean holdsFinalSnapshot(UUID newestSnapshotId) {
        return current.isStandby()
                && peer != null
                && peer.custody().isReleased()
                && peer.snapshotIds().getLast().equals(newestSnapshotId);
    }

    /** Returns whether a takeover from {@code newestSnapshotId} completes a planned failover. */
    public boolean isFailoverTarget(UUID newestSnapshotId) {
        return peer != null && peer.custody().failoverOperator() != null && holdsFinalSnapshot(newestSnapshotId);
    }

    /** Returns whether the peer is a standby with a snapshot of the current epoch. */
    public boolean isFollowedByPeer() {
        return peer != null
                && peer.custody().isStandby()
                && !peer.atFork()
                && peer.custody().epoch() >= current.epoch();
    }

    /** A deleted group that was taken over without the peer stays flagged. */
    public RegionCustody create(long epoch, UUID takeoverId) {
        if (current.isActive() && splitBrainRisk) {
            return restart(epoch, takeoverId, "");
        }
        return activate(new CustodyRecord(CustodyState.ACTIVE, epoch, takeoverId, null, ""), false);
    }

    public RegionCustody takeOver(long epoch, UUID takeoverId, String requestId, UUID newestSnapshotId) {
        UUID recoveredFrom = current.isStandby() ? newestSnapshotId : current.recoveredFrom();
        return activate(
                new CustodyRecord(CustodyState.ACTIVE, epoch, takeoverId, recoveredFrom, requestId),
                !holdsFinalSnapshot(newestSnapshotId));
    }

    /** Continues at a new epoch from other content, so the attachments of the earlier epochs end. */
    public RegionCustody restart(long epoch, UUID takeoverId, String requestId) {
        return release(requestId)
                .activate(
                        new CustodyRecord(CustodyState.ACTIVE, epoch, takeoverId, current.recoveredFrom(), requestId),
                        splitBrainRisk);
    }

    public RegionCustody release(String requestId) {
        return release(requestId, null);
    }

    public RegionCustody release(String requestId, @Nullable String failoverOperator) {
        CustodyRecord released = new CustodyRecord(
                CustodyState.RELEASED,
                current.epoch(),
                current.takeoverId(),
                current.recoveredFrom(),
                requestId,
                failoverOperator);
        return new RegionCustody(released, splitBrainRisk, 0, heldEpochs, null, false, peer, epochFloor);
    }

    public RegionCustody beginDemotion(Demotion newDemotion) {
        if (!canYieldTo(newDemotion.peerEpoch())) {
            throw new IllegalStateException(
                    "%s cannot yield to peerEpoch=%d".formatted(current, newDemotion.peerEpoch()));
        }
        return new RegionCustody(
                current, splitBrainRisk, activeSinceEpoch, heldEpochs, newDemotion, false, peer, epochFloor);
    }

    /** Becomes standby at {@code epoch}: at a seal, after a planned handover, or with each delta committed. */
    public RegionCustody follow(long epoch, boolean isAtFork) {
        return new RegionCustody(
                CustodyRecord.createStandby(epoch), false, 0, List.of(), null, isAtFork, peer, epochFloor);
    }

    /** Records a newer peer record, which may set or clear the flag, or complete a planned handover. */
    public RegionCustody observePeer(PeerRecord newPeer, List<UUID> localSnapshotIds) {
        CustodyRecord peerCustody = newPeer.custody();
        boolean flagged = splitBrainRisk;
        if (peerCustody.isStandby()) {
            flagged &= peerCustody.epoch() != current.epoch();
        } else if (!current.isStandby()) {
            flagged |= !isHandover(peerCustody, newPeer.snapshotIds(), current, localSnapshotIds);
        }
        RegionCustody observed = new RegionCustody(
                current, flagged, activeSinceEpoch, heldEpochs, demotion, atFork, newPeer, epochFloor);
        return demotion == null && isHandover(current, localSnapshotIds, peerCustody, newPeer.snapshotIds())
                ? observed.follow(peerCustody.epoch(), false)
                : observed;
    }

    public boolean isResyncing() {
        return demotion != null || atFork;
    }

    /** Returns whether the target holds newer custody of a history that contains the source's final snapshot. */
    private static boolean isHandover(
            CustodyRecord source, List<UUID> sourceSnapshotIds, CustodyRecord target, List<UUID> targetSnapshotIds) {
        return source.isReleased()
                && !target.isStandby()
                && target.epoch() > source.epoch()
                && targetSnapshotIds.contains(sourceSnapshotIds.getLast());
    }

    private RegionCustody activate(CustodyRecord active, boolean flagged) {
        if (active.epoch() <= current.epoch()) {
            throw new IllegalStateException(
                    "new epoch=%d must exceed epoch=%d".formatted(active.epoch(), current.epoch()));
        }
        List<Long> epochs =
                Stream.concat(heldEpochs.stream(), Stream.of(active.epoch())).toList();
        return new RegionCustody(
                active,
                flagged,
                current.isActive() ? activeSinceEpoch : active.epoch(),
                epochs,
                null,
                false,
                peer,
                epochFloor);
    }
}
