package dev.custody.replication;

import dev.custody.model.BlockBatch;
import dev.custody.model.LogPosition;
import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.model.RepairProgress;
import dev.custody.replication.ReplicationMessage.FollowerMessage;
import dev.custody.replication.ReplicationMessage.LogReport;
import dev.custody.replication.ReplicationMessage.PayloadRequest;
import dev.custody.replication.ReplicationMessage.PrimaryMessage;
import dev.custody.runtime.CoalescedTask;
import dev.custody.storage.ReplicaImport;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's replica of one group: its copy, its view of the placement, and its role in the highest term it knows. */
final class Replica {
    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

    private final ReplicationContext context;
    private final CoalescedTask reconcileTask;
    private final Failover failover;
    private final BlockRepairer repairer;
    private final CopyGuard guard;
    private final HoleVerifier holeVerifier;
    private final DamageVerifier damageVerifier;
    private final GapFiller gapFiller;
    private boolean closed;
    private LocalCopy copy;
    private Placement placement;
    private @Nullable Placement pendingProposal;
    private @Nullable Role role;
    private @Nullable LogComparison comparison;

    Replica(ReplicationContext context, Placement placement, StateMachine.Factory factory) {
        this.context = context;
        this.placement = placement;
        reconcileTask = new CoalescedTask(context.loop(), this::reconcileState);
        copy = new LocalCopy(
                placement.groupId(),
                context.store().openGroup(placement.groupId()),
                factory,
                reconcileTask::scheduleRun);
        failover = new Failover(context, this);
        repairer = new BlockRepairer(context, this);
        guard = new CopyGuard(context, this);
        holeVerifier = new HoleVerifier(context, this, reconcileTask::scheduleRun);
        damageVerifier = new DamageVerifier(context, this);
        gapFiller = new GapFiller(context, this);
    }

    UUID getGroupId() {
        return placement.groupId();
    }

    Placement getPlacement() {
        return placement;
    }

    LocalCopy getCopy() {
        return copy;
    }

    BlockRepairer getRepairer() {
        return repairer;
    }

    GapFiller getGapFiller() {
        return gapFiller;
    }

    boolean isComparisonStalled() {
        return comparison != null && pendingProposal == null && comparison.isStalled();
    }

    HoleVerifier getHoleVerifier() {
        return holeVerifier;
    }

    boolean isCopyKept() {
        return guard.isCopyKept();
    }

    List<WaitingCopy> listWaitingCopies() {
        return role instanceof Primary primary ? primary.getFollowers().listWaitingCopies() : List.of();
    }

    /** Returns null unless this replica is the primary, which need not serve yet. */
    @Nullable
    List<RepairProgress> findRepairs() {
        return role instanceof Primary primary ? primary.listRepairs() : null;
    }

    boolean leadsQuorumWithoutSpace() {
        return role instanceof Primary primary && primary.hasQuorumWithoutSpace();
    }

    LogReport createReport() {
        LogPosition lastPosition = copy.getLastPosition();
        return new LogReport(
                getGroupId(),
                placement.version(),
                copy.getTerm(),
                lastPosition.term(),
                lastPosition.index(),
                copy.isComplete(),
                copy.isDamaged(),
                role instanceof Primary primary && primary.isWritable(),
                copy.getAppliedIndex());
    }

    /**
     * Returns whether the group has moved to other nodes. Only the answer of its primary's boot shows that the placement is
     * not from old media.
     */
    boolean isObsolete() {
        NodeId primary = placement.primary();
        return !Placements.listInvolvedNodes(placement)
                        .contains(context.localNode().name())
                && Placements.coversReplicas(placement, placement.inSync())
                && primary != null
                && primary.equals(context.detector().findLiveBoot(primary.name()))
                && !guard.isCopyKept();
    }

    /** Returns the proposal that may or may not have been stored, until a newer placement shows the outcome. */
    @Nullable
    Placement getPendingProposal() {
        return pendingProposal;
    }

    void proposePlacement(Placement proposal) {
        LOG.debug("proposing {}", proposal);
        pendingProposal = proposal;
        context.catalog().proposePlacement(proposal);
    }

    void updatePlacement(Placement newPlacement) {
        placement = newPlacement;
        if (pendingProposal != null && pendingProposal.version() < placement.version()) {
            pendingProposal = null;
        }
        if (comparison != null) {
            comparison.close();
            comparison = null;
        }
        guard.verifyTerm();
        raiseTerm(placement.term());
        updateLogRetention();
        if (placement.inSync().contains(context.localNode())) {
            // The log has made any interrupted copy unnecessary.
            copy.getStore().getStaging().discardCopy();
        }
        updatePrimaryRole();
        reconcileState();
    }

    /** Stops acknowledging, committing and reading in every term below {@code term}. */
    void raiseTerm(long term) {
        if (term <= copy.getTerm()) {
            return;
        }
        if (role instanceof Follower follower) {
            context.leases().revokeLease(follower.getPrimaryNode(), getGroupId(), term);
        }
        closeRole();
        copy.setTerm(term);
    }

    void reconcileState() {
        guard.reconcileState();
        if (role != null || placement.inSync().contains(context.localNode())) {
            guard.saveLineage();
        }
        repairer.reconcileState();
        holeVerifier.reconcileState();
        damageVerifier.reconcileState();
        if (role != null) {
            role.reconcileState();
        }
        if (placement.inSync().contains(context.localNode())) {
            failover.reconcileState();
        } else if (LogComparison.isDue(context, placement)) {
            getComparison().reconcileState();
        }
        if (isIdle()) {
            context.unsettledReplicas().remove(this);
        } else {
            markUnsettled();
        }
    }

    /** Has the next tick reconcile this replica. Call it on every event that can leave work to be retried. */
    void markUnsettled() {
        context.unsettledReplicas().add(this);
    }

    void receiveFromPrimary(NodeId sender, PrimaryMessage message) {
        raiseTerm(message.term());
        guard.recordPrimaryMessage();
        if (message.term() < copy.getTerm() || hasWonComparisonAfter(message.term()) || !mayFollow(message.term())) {
            return;
        }
        if (role == null) {
            guard.recordFollowedTerm(message.term());
            role = new Follower(context, this, sender, 0, 0);
        }
        if (role instanceof Follower follower && follower.getPrimaryNode().equals(sender)) {
            follower.receive(message);
        }
    }

    void receivePayload(PayloadRequest request, @Nullable BlockBatch blocks) {
        if (role instanceof Follower follower) {
            follower.getPayloads().receiveAnswer(request, blocks);
        }
    }

    void receiveEncoding(PayloadRequest request, PayloadEncoding encoding) {
        if (role instanceof Follower follower) {
            follower.getPayloads().receiveEncoding(request, encoding);
        }
    }

    void receiveFromFollower(NodeId sender, FollowerMessage message) {
        if (role instanceof Primary primary && message.term() == primary.getTerm()) {
            primary.receive(sender, message);
        }
    }

    void receiveHandoverRequest(NodeId sender, long term) {
        if (term == placement.term()
                && term == copy.getTerm()
                && sender.equals(placement.primary())
                && placement.inSync().contains(context.localNode())
                && pendingProposal == null) {
            proposePlacement(Placements.handOver(placement, context.localNode()));
        }
    }

    void receiveReport(NodeId sender, LogReport report) {
        if (report.placementVersion() == placement.version() && LogComparison.isDue(context, placement)) {
            getComparison().receiveReport(sender, report);
        }
    }

    /** Replaces the local copy, and follows {@code primaryNode} from the end of the new one. */
    Follower installImport(ReplicaImport replicaImport, NodeId primaryNode, long sessionId) {
        Follower follower = replaceCopy(copy.installImport(replicaImport), primaryNode, sessionId);
        LOG.info(
                "group={}: rebuilt from node={} at index={}",
                placement.groupName(),
                primaryNode.name(),
                copy.getAppliedIndex());
        return follower;
    }

    /** Replaces the local copy with an empty one, to make room for a rebuild. */
    void discardCopy(NodeId primaryNode, long sessionId) {
        LOG.warn(
                "group={}: discarding the outdated copy at index={} to make room for its rebuild",
                placement.groupName(),
                copy.getAppliedIndex());
        replaceCopy(copy.discardData(context.store()), primaryNode, sessionId);
    }

    boolean isReceivingImage() {
        return role instanceof Follower follower && follower.isReceivingImage();
    }

    void abortImport() {
        if (role instanceof Follower follower) {
            follower.abortImport();
        }
    }

    boolean isClosed() {
        return closed;
    }

    void close() {
        closed = true;
        context.unsettledReplicas().remove(this);
        context.handovers().removeReplica(this);
        reconcileTask.close();
        closeRole();
        if (comparison != null) {
            comparison.close();
        }
    }

    private Follower replaceCopy(LocalCopy newCopy, NodeId primaryNode, long sessionId) {
        copy = newCopy;
        updateLogRetention();
        closeRole();
        var follower = new Follower(context, this, primaryNode, sessionId, copy.getAppliedIndex());
        role = follower;
        return follower;
    }

    /** Only the placement of {@code term} tells whether the copy has entries that must be kept. */
    private boolean mayFollow(long term) {
        return placement.inSync().contains(context.localNode())
                || copy.getLog().getLastIndex() == 0
                || (term <= placement.term() && !guard.isCopyKept());
    }

    /** The winner's log must stay as reported, although the primary of {@code term} may only have been suspected. */
    private boolean hasWonComparisonAfter(long term) {
        return comparison != null && pendingProposal != null && term < pendingProposal.term();
    }

    private boolean isIdle() {
        if (guard.isRegistered() && pendingProposal == null && comparison == null) {
            return true;
        }
        return role != null
                && role.isIdle()
                && pendingProposal == null
                && !copy.isDamaged()
                && repairer.isIdle()
                && !holeVerifier.isPending()
                && placement.term() == copy.getTerm()
                && placement.primary() != null
                && placement.inSync().contains(placement.primary())
                && placement.inSync().contains(context.localNode())
                && placement.inSync().stream().allMatch(context.detector()::isAlive)
                && hasAllLiveReplicasInSync();
    }

    /** An absent replica needs no ticks, because its return makes the failure detector reconcile every group. */
    private boolean hasAllLiveReplicasInSync() {
        List<String> inSyncNames = Placements.listNames(placement.inSync());
        return placement.replicas().containsAll(inSyncNames)
                && placement.replicas().stream()
                        .allMatch(name -> inSyncNames.contains(name)
                                || !context.detector().isAvailable(name));
    }

    private void updatePrimaryRole() {
        boolean designated = placement.term() == copy.getTerm()
                && context.localNode().equals(placement.primary())
                && placement.inSync().contains(context.localNode());
        if (designated && role == null) {
            role = new Primary(context, this);
        } else if (!designated && role instanceof Primary) {
            closeRole();
        }
    }

    /** Followers retain the log too, because one of them may be the primary when the absent replica returns. */
    private void updateLogRetention() {
        copy.setLogRetained(
                Placements.lacksUnreadNode(placement) || !Placements.coversReplicas(placement, placement.inSync()));
    }

    private LogComparison getComparison() {
        if (comparison == null) {
            comparison = new LogComparison(context, this);
        }
        return comparison;
    }

    private void closeRole() {
        Role closingRole = role;
        role = null;
        if (closingRole != null) {
            closingRole.close();
        }
    }
}
