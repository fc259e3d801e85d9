package dev.custody.replication;

import dev.custody.model.FeatureLevels;
import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * A primary's record of the copies that a move would delete, although their nodes were absent or could not read a lost block, and
 * may have the only intact copy of that block or of a damaged range. The placement names those nodes, because a restart forgets the lost blocks.
 */
final class UnreadCopies {
    private final ReplicationContext context;
    private final Replica replica;
    private final Collection<FollowerProgress> followers;
    private final PrimaryVerifier verifier;

    UnreadCopies(ReplicationContext context, Replica replica, Collection<FollowerProgress> followers) {
        this.context = context;
        this.replica = replica;
        this.followers = followers;
        verifier = new PrimaryVerifier(context, replica.getCopy().getStore());
    }

    /** Lists the members outside {@code replicas} whose last read of a lost block has failed. */
    List<String> listFailingMembers() {
        Placement placement = replica.getPlacement();
        return placement.inSync().stream()
                .filter(member -> !placement.replicas().contains(member.name()))
                .filter(member -> getLostBlocks().hasUnreadBlock(member.name(), member.equals(context.localNode())))
                .map(NodeId::name)
                .toList();
    }

    /** Lists the failing members, and the nodes that the placement names. */
    List<String> listNodes() {
        return Stream.concat(
                        replica.getPlacement().recovery().listUnreadNodes().stream(), listFailingMembers().stream())
                .distinct()
                .toList();
    }

    /** Returns the nodes that the next placement should name. A node that was removed or wiped has nothing to supply. */
    List<String> planStoredNodes(boolean hasUndamagedMember) {
        List<String> nodeNames = Stream.concat(listNodes().stream(), listAbsentNodes(hasUndamagedMember).stream())
                .distinct()
                .toList();
        if (nodeNames.isEmpty() || context.catalog().getFeatureLevel() < FeatureLevels.SECOND) {
            return replica.getPlacement().recovery().listUnreadNodes();
        } else if (tryConfirmRepair()) {
            return List.of();
        }
        return nodeNames.stream()
                .filter(context.catalog().listStorageNodes()::contains)
                .filter(name -> followers.stream()
                        .noneMatch(follower ->
                                follower.isEmpty() && follower.getNode().name().equals(name)))
                .toList();
    }

    /**
     * Lists the former replicas that are no running members, if there is a lost block or no undamaged member. A block counts as
     * lost without their answers. A kept copy is never deleted automatically, and needs no record. Nor does the source of a requested
     * rebuild, for which the move waits ({@link FollowerSet#awaitsIntactSource}).
     */
    private List<String> listAbsentNodes(boolean hasUndamagedMember) {
        LocalCopy copy = replica.getCopy();
        boolean mayLackRanges = copy.isDamaged() && !copy.isRebuildRequested() && !hasUndamagedMember;
        if (getLostBlocks().isEmpty() && !mayLackRanges) {
            return List.of();
        }
        Placement placement = replica.getPlacement();
        List<String> runningNames = Placements.listNames(
                placement.inSync().stream().filter(context.detector()::isAlive).toList());
        return placement.formerReplicas().stream()
                .filter(name -> !runningNames.contains(name))
                .filter(name -> !placement.recovery().keptTerms().containsKey(name))
                .filter(context.catalog().listStorageNodes()::contains)
                .toList();
    }

    void close() {
        verifier.close();
    }

    /** Returns whether the local copy outlasts the move, and has every block intact. */
    private boolean tryConfirmRepair() {
        return replica.getPlacement().replicas().contains(context.localNode().name())
                && !replica.getCopy().isDamaged()
                && replica.getRepairer().isIdle()
                && verifier.tryConfirmIntact();
    }

    private LostBlocks getLostBlocks() {
        return replica.getRepairer().getLostBlocks();
    }
}
