package dev.custody.control;

import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * One round of the controller's policy, as a pure function. It only names the nodes that should hold a group;
 * replication copies the data, and keeps a replaced node in the in-sync set until its successor has caught up.
 */
final class ReplicaPlanner {
    private final PlanningRound round;
    private final CopyTable copies;
    private final LoadTable loads;

    private ReplicaPlanner(PlanningRound round) {
        this.round = round;
        copies = round.getCopies();
        loads = round.getLoads();
    }

    /** Returns the placements to store, each with at most one change. */
    static List<Placement> planChanges(PlanningRound.Input input) {
        var round = new PlanningRound(input);
        var planner = new ReplicaPlanner(round);
        round.applyRule(planner::reuseFormerReplica);
        round.applyRule(planner::replaceLostReplica);
        round.applyRule(planner::restoreSecondCopy);
        round.applyRule(planner::cancelUselessMove);
        round.applyRule(planner::replaceFullReplica);
        round.applyRule(planner::replaceWaitingReplica);
        round.applyRule(planner::replaceRemovedHome);
        round.applyRule(planner::replaceDrainingReplica);
        round.applyRule(planner::separateRacks);
        new LoadBalancer(round, input.isGrowing()).balanceLoads();
        return round.listChanges();
    }

    /** A former replica needs only the changes that it missed, whereas its successor needs the whole group. */
    private Placement reuseFormerReplica(Placement placement) {
        return returnToFormerReplica(placement, (source, former) -> {
            if (!hasReportingMember(placement) || !copies.hasCompleteCopy(placement, former.name())) {
                return false;
            } else if (round.isLost(source)) {
                return canCatchUp(placement, former);
            } else if (placement.hasMember(source) || placement.hasMember(former.name()) || !lacksCopy(placement)) {
                return false;
            } else if (canCatchUp(placement, former)) {
                return loads.testNode(
                        source, node -> !node.live() || (copies.hasReported(source) && !canCatchUp(placement, node)));
            }
            return isBlockedBySpace(placement, source) && loads.fitsCopy(placement, former);
        });
    }

    /** A kept copy does not count as a replica. */
    private Placement replaceLostReplica(Placement placement) {
        return replaceReplica(
                placement,
                name -> round.isLost(name) || placement.recovery().keptTerms().containsKey(name),
                (_, _) -> true);
    }

    /**
     * A group with one copy acknowledges no write, so one absent replica is replaced without delay. The survivor must not have
     * restarted, or it could not be copied.
     */
    private Placement restoreSecondCopy(Placement placement) {
        List<NodeId> members = listLiveMembers(placement);
        if (members.size() != 1 || !copies.isRunning(members.getFirst())) {
            return placement;
        }
        // The replica that has left the in-sync set has the older copy.
        List<String> others = placement.replicas().stream()
                .filter(name -> !name.equals(members.getFirst().name()))
                .sorted(Comparator.comparing(placement::hasMember))
                .toList();
        return others.stream().anyMatch(round::isLive)
                ? placement
                : replaceReplica(placement, name -> others.indexOf(name) == 0, (_, _) -> true);
    }

    /** Ends a move whose origin is still in sync, if it cannot finish or gains nothing. No rule would start it again. */
    private Placement cancelUselessMove(Placement placement) {
        return returnToFormerReplica(
                placement,
                (joiner, origin) -> placement.hasMember(origin.name())
                        && !placement.hasMember(joiner)
                        && (isBlockedBySpace(placement, joiner) || isMoveWithoutGain(placement, origin, joiner)));
    }

    private boolean isMoveWithoutGain(Placement placement, NodeStatus origin, String joiner) {
        return copies.hasCompleteCopy(placement, origin.name())
                && round.compareRackSharing(placement, joiner, origin) <= 0
                && loads.testNode(
                        joiner,
                        node -> node.live() && loads.computeGain(node, origin, loads.getCountedBytes(placement)) >= 0);
    }

    /** Replication removes a full node from the in-sync set, which leaves the group one copy short. */
    private Placement replaceFullReplica(Placement placement) {
        return replaceReplica(
                placement,
                name -> placement.primary() != null
                        && hasReportingMember(placement)
                        && loads.testNode(name, node -> node.live() && !LoadTable.hasSpace(node))
                        && !placement.hasMember(name),
                (_, target) -> loads.acceptsCopy(placement, target));
    }

    /**
     * Only the primary can tell a copy that does not fit from one that is partly stored. Each target has more space than the
     * last, and {@link #reuseFormerReplica} would not return to the source, so a copy cannot alternate between two nodes.
     */
    private Placement replaceWaitingReplica(Placement placement) {
        return replaceReplica(
                placement,
                name -> copies.isWaiting(placement, name) && !isMoveOptional(placement),
                (sourceName, target) -> loads.acceptsCopy(placement, target)
                        && loads.testNode(
                                sourceName,
                                source -> !canCatchUp(placement, source)
                                        && LoadTable.computeUsableBytes(source)
                                                < LoadTable.computeUsableBytes(target)));
    }

    /** The managed servers of a group need a host that exists. */
    private Placement replaceRemovedHome(Placement placement) {
        String successor = placement.replicas().getFirst();
        return loads.testNode(placement.homeNode(), _ -> true) || round.isLost(successor)
                ? placement
                : placement.withReplicas(successor, placement.replicas());
    }

    private Placement replaceDrainingReplica(Placement placement) {
        return replaceReplica(
                placement,
                name -> loads.testNode(name, node -> !LoadTable.isCandidate(node)),
                (_, target) -> loads.acceptsCopy(placement, target));
    }

    private Placement separateRacks(Placement placement) {
        if (!loads.getRacks().hasSharedRack(placement.replicas()) || !round.isIdle(placement)) {
            return placement;
        }
        return replaceReplica(
                placement,
                _ -> true,
                (source, target) -> loads.acceptsCopy(placement, target)
                        && round.compareRackSharing(placement, source, target) < 0);
    }

    /**
     * Replaces the most loaded source that has an eligible target. A move waits while the best rack has no eligible node, because a
     * copy to another rack would have to be redone.
     */
    private Placement replaceReplica(
            Placement placement, Predicate<String> isSource, BiPredicate<String, NodeStatus> isEligible) {
        if (placement.replicas().stream().noneMatch(isSource)) {
            return placement;
        }
        for (String source : loads.orderByDescendingLoad(
                placement.replicas().stream().filter(isSource).toList())) {
            List<NodeStatus> targets =
                    loads.listBestTargets(placement, round.listKeptReplicas(placement, source)).stream()
                            .filter(node -> node.live() && isEligible.test(source, node))
                            .toList();
            if (!targets.isEmpty()) {
                return round.substituteNode(
                        placement,
                        source,
                        loads.chooseLeastLoaded(placement, targets).name());
            }
        }
        return placement;
    }

    /** Replaces a replica by a former one. It prefers a lost replica, and then a live one, whose full copy thereby ends. */
    private Placement returnToFormerReplica(Placement placement, BiPredicate<String, NodeStatus> isEligible) {
        if (placement.formerReplicas().isEmpty()) {
            return placement;
        }
        List<String> sources = placement.replicas().stream()
                .sorted(Comparator.comparing(round::isLost)
                        .thenComparing(round::isLive)
                        .reversed())
                .toList();
        for (NodeStatus former : loads.listCandidates()) {
            if (former.live()
                    && placement.formerReplicas().contains(former.name())
                    && LoadTable.canAddReplica(placement, former)) {
                for (String source : sources) {
                    if (isEligible.test(source, former)) {
                        return round.substituteNode(placement, source, former.name());
                    }
                }
            }
        }
        return placement;
    }

    /** Returns whether the node has a complete copy, and space for what the group has grown by. */
    private boolean canCatchUp(Placement placement, NodeStatus node) {
        return copies.hasCompleteCopy(placement, node.name())
                && LoadTable.hasSpaceAfter(node, copies.computeMissingBytes(placement, node.name()));
    }

    private boolean isBlockedBySpace(Placement placement, String nodeName) {
        return copies.isWaiting(placement, nodeName)
                && loads.testNode(nodeName, node -> !loads.fitsCopy(placement, node));
    }

    /** Without one, nothing can be copied, and the group's size is unknown, so that it would seem to fit on any node. */
    private boolean hasReportingMember(Placement placement) {
        return placement.inSync().stream().anyMatch(member -> copies.hasReported(member.name()));
    }

    private boolean lacksCopy(Placement placement) {
        return listLiveMembers(placement).size() < placement.replicas().size();
    }

    /** Returns whether the group has all its copies on live nodes that are not draining. */
    private boolean isMoveOptional(Placement placement) {
        return listLiveMembers(placement).stream()
                        .filter(member -> loads.testNode(member.name(), LoadTable::isLiveCandidate))
                        .count()
                >= placement.replicas().size();
    }

    private List<NodeId> listLiveMembers(Placement placement) {
        return placement.inSync().stream().filter(round::isRunning).toList();
    }
}
