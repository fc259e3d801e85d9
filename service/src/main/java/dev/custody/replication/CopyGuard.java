package dev.custody.replication;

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

    /** The term of a copy that was ahead of the first placement that this boot saw, which was therefore rolled back. */
    private long unknownTerm;

    CopyGuard(ReplicationContext context, Replica replica) {
        this.context = context;
        this.replica = replica;
        Placement placement = replica.getPlacement();
        if (replica.getCopy().getTerm() > placement.term()
                && !placement.recovery().awaitsAllNodes()
                && !Placements.listParticipants(placement).contains(getNodeName())) {
            unknownTerm = replica.getCopy().getTerm();
        }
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
                || recovery.gaps().stream()
                        .anyMatch(gap -> gap.containsPosition(copy.getAppliedPosition())
                                || (gap.containsPosition(lastPosition)
                                        && (gap.followsRecovery() || !copy.isDamaged())));
    }

    private String getNodeName() {
        return context.localNode().name();
    }
}
