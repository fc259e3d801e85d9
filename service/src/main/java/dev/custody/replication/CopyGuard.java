package dev.custody.replication;

import dev.custody.model.FeatureLevels;
import dev.custody.model.LogPosition;
import dev.custody.model.Placement;
import dev.custody.model.RecoveryState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a copy that may be the only holder of committed entries from being truncated, rebuilt or deleted, and names it in
 * the placement. Only an operator's {@code group recover} uses such a copy or gives it up.
 */
final class CopyGuard {
    private static final Logger LOG = LoggerFactory.getLogger(CopyGuard.class);

    private final ReplicationContext context;
    private final Replica replica;

    /** The term of a copy whose history the placement does not know, because it was rolled back or created anew. */
    private long unknownTerm;

    /** The term that this boot found on its disk, until a placement has accounted for it. */
    private long unverifiedTerm;

    /** Whether this boot's first placement was older than the one that the copy had stored, and no comparison has followed. */
    private boolean isPlacementRolledBack;

    private boolean hasHeardPrimary;

    /** The gaps up to this term say nothing about the entries that its primary has sent, which can lie in a merged one. */
    private long followedTerm;

    CopyGuard(ReplicationContext context, Replica replica) {
        this.context = context;
        this.replica = replica;
        unverifiedTerm = replica.getCopy().getTerm();
        Lineage lineage = replica.getCopy().findLineage();
        isPlacementRolledBack = lineage != null
                && lineage.placementVersion() > replica.getPlacement().version();
    }

    /** Call it with each placement, before the copy's term is raised. A pending comparison may still adopt the copy. */
    void verifyTerm() {
        Placement placement = replica.getPlacement();
        LocalCopy copy = replica.getCopy();
        long lastTerm = copy.getLastPosition().term();
        isPlacementRolledBack &= !isRegistered()
                && !placement.recovery().awaitsAllNodes()
                && !placement.inSync().contains(context.localNode())
                && placement.recovery().gaps().stream().noneMatch(gap -> gap.resumedTerm() > lastTerm);
        if (unverifiedTerm == 0
                || placement.recovery().awaitsAllNodes()
                || (unverifiedTerm > placement.term()
                        && Placements.listParticipants(placement).contains(getNodeName()))) {
            return;
        }
        boolean isAhead = unverifiedTerm > placement.term();
        if (copy.getLastPosition().index() > 0) {
            unknownTerm = isAhead || hasAmbiguousTerm(placement) ? unverifiedTerm : 0;
        } else if (isAhead && copy.getTerm() == unverifiedTerm) {
            // An empty copy has nothing to keep, and would follow no primary of a lower term.
            copy.setTerm(placement.term());
        }
        unverifiedTerm = 0;
    }

    /** Stores the history of a copy that belongs to the placement's, from which a later comparison can restore it. */
    void saveLineage() {
        Placement placement = replica.getPlacement();
        LocalCopy copy = replica.getCopy();
        var lineage = new Lineage(placement.groupName(), placement.recovery().gaps(), placement.version());
        if (!lineage.equals(copy.findLineage())
                && context.catalog().getFeatureLevel() >= FeatureLevels.SECOND
                && !placement.recovery().hasGapAt(copy.getLastPosition())) {
            copy.setLineage(lineage);
        }
    }

    /** A primary's message can precede its node's first heartbeat. */
    void recordPrimaryMessage() {
        hasHeardPrimary = true;
    }

    void recordFollowedTerm(long term) {
        followedTerm = term;
    }

    boolean isCopyKept() {
        Placement placement = replica.getPlacement();
        if (placement.inSync().contains(context.localNode())) {
            return false;
        }
        return isRegistered() || hasPassedOverEntries(placement);
    }

    void reconcileState() {
        Placement placement = replica.getPlacement();
        LocalCopy copy = replica.getCopy();
        copy.setKept((isRegistered() || copy.isKept()) && copy.getLastPosition().index() > 0 && isCopyKept());
        if (isRegistered()) {
            unknownTerm = 0;
            if (replica.getPendingProposal() == null && copy.getLastPosition().index() == 0) {
                // The node's disk has been replaced.
                replica.proposePlacement(
                        placement.withRecovery(placement.recovery().forgetCopy(getNodeName())));
            }
        } else if (replica.getPendingProposal() == null && isCopyKept()) {
            LOG.error(
                    "group={}: keeping the copy that ends at {}, which may hold acknowledged writes that the group lacks; see `custody status`",
                    placement.groupName(),
                    copy.getLastPosition());
            replica.proposePlacement(
                    placement.withRecovery(placement.recovery().keepCopy(getNodeName(), copy.getTerm())));
        }
    }

    boolean isRegistered() {
        return replica.getPlacement().recovery().keptTerms().containsKey(getNodeName());
    }

    /** Releases up to 0.4.0 started every history in term 1, so the terms before a group's first restart prove no ancestry. */
    private boolean hasAmbiguousTerm(Placement placement) {
        long lastTerm = replica.getCopy().getLastPosition().term();
        return replica.getCopy().findLineage() == null
                && !placement.listHolders().contains(getNodeName())
                && placement.recovery().gaps().stream()
                        .noneMatch(gap -> gap.resumedTerm() > 1 && gap.resumedTerm() <= lastTerm);
    }

    private boolean hasPassedOverEntries(Placement placement) {
        RecoveryState recovery = placement.recovery();
        LocalCopy copy = replica.getCopy();
        LogPosition lastPosition = copy.getLastPosition();
        long abandonedTerm = recovery.abandonedTerms().getOrDefault(getNodeName(), 0L);
        if (lastPosition.index() == 0 || Math.max(lastPosition.term(), unknownTerm) < abandonedTerm) {
            return false;
        }
        // An ordinary comparison passes over a damaged member's longer log if two intact members lack its tail.
        return unknownTerm > 0
                || copy.isKept()
                || mayFollowOutdatedMember(placement)
                || recovery.gaps().stream()
                        .filter(gap -> gap.resumedTerm() > followedTerm)
                        .filter(gap -> gap.containsPosition(lastPosition))
                        .anyMatch(gap -> gap.followsRecovery()
                                || !copy.isDamaged()
                                || recovery.hasGapAt(copy.getAppliedPosition()));
    }

    /** A running member of a placement from old media leads without a comparison, although it may have left the in-sync set. */
    private boolean mayFollowOutdatedMember(Placement placement) {
        return isPlacementRolledBack
                && (hasHeardPrimary
                        || placement.inSync().stream()
                                .anyMatch(member ->
                                        member.equals(context.detector().findLiveBoot(member.name()))));
    }

    private String getNodeName() {
        return context.localNode().name();
    }
}
