package dev.custody.control;

import dev.custody.model.Placement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Evens out the nodes' bytes by moving replicas, and their I/O by moving primaries. Each change lowers a sum of squares that
 * depends only on the placements, the groups' sizes or rates and the nodes' unaccounted bytes, so no sequence of changes can
 * repeat. See journal/placement-by-bytes.md.
 */
final class LoadBalancer {
    /** A replica moves only if its {@link LoadTable#computeGain} exceeds this fraction of the mean load. */
    private static final double MIN_GAIN_FRACTION = 0.05;

    /** While the region grows, only a node with this load gives replicas away, because it could fill up. */
    private static final double MIN_URGENT_LOAD = 0.7;

    /** A new primary must end this much less loaded than the old one was, because a handover interrupts the group's commands. */
    private static final double PRIMARY_IMBALANCE_FACTOR = 1.1;

    private final PlanningRound round;
    private final LoadTable loads;
    private final List<NodeStatus> nodes;
    private final Comparator<NodeStatus> loadOrder;
    private final double meanLoad;
    private final boolean isGrowing;

    LoadBalancer(PlanningRound round, boolean isGrowing) {
        this.isGrowing = isGrowing;
        this.round = round;
        loads = round.getLoads();
        nodes = loads.listCandidates().stream().filter(NodeStatus::live).toList();
        loadOrder = Comparator.comparingDouble(node -> loads.computeLoad(node, 0));
        meanLoad = nodes.stream()
                        .mapToDouble(node -> loads.computeLoad(node, 0) * node.capacityBytes())
                        .sum()
                / Math.max(
                        1, nodes.stream().mapToDouble(NodeStatus::capacityBytes).sum());
    }

    /** Does nothing while a node has not reported, because its groups would look empty, and its former replicas lost. */
    void balanceLoads() {
        if (nodes.stream().allMatch(node -> round.getCopies().hasReported(node.name()))) {
            balanceReplicas();
            round.applyRule(this::balancePrimary);
        }
    }

    /** Always relieves the most loaded node, so that no node gives away what it must then receive again. */
    private void balanceReplicas() {
        Map<String, List<Placement>> placementsByNode = new HashMap<>();
        round.listUnchanged().stream()
                .filter(round::isIdle)
                .sorted(Comparator.comparing(Placement::groupId))
                .forEach(placement -> placement
                        .replicas()
                        .forEach(name -> placementsByNode
                                .computeIfAbsent(name, _ -> new ArrayList<>())
                                .add(placement)));
        List<NodeStatus> sources = new ArrayList<>(nodes);
        while (!sources.isEmpty()) {
            NodeStatus source = Collections.max(sources, loadOrder);
            if (!tryMoveReplica(source, placementsByNode.getOrDefault(source.name(), List.of()))) {
                sources.remove(source);
            }
        }
    }

    private boolean tryMoveReplica(NodeStatus source, List<Placement> placements) {
        List<NodeStatus> targets = nodes.stream()
                .filter(target -> isWorthMoving(source, target, 0) && loads.acceptsOptionalCopy(target))
                .sorted(loadOrder)
                .toList();
        for (NodeStatus target : targets) {
            // Any group that takes neither node past the mean is as good as another. Of the others, the smallest is the
            // best.
            double limitBytes = Math.min(computeExcessBytes(source), -computeExcessBytes(target));
            Placement chosen = placements.stream()
                    .filter(placement -> canMove(placement, source, target))
                    .min(Comparator.comparingDouble(
                            placement -> Math.max(limitBytes, (double) loads.getCountedBytes(placement))))
                    .orElse(null);
            if (chosen != null) {
                round.recordChange(chosen, round.substituteNode(chosen, source.name(), target.name()));
                return true;
            }
        }
        return false;
    }

    private boolean canMove(Placement placement, NodeStatus source, NodeStatus target) {
        return !round.isChanged(placement)
                && !loads.isPinned(placement, source.name())
                && LoadTable.canAddReplica(placement, target)
                && isWorthMoving(source, target, loads.getCountedBytes(placement))
                && round.compareRackSharing(placement, source.name(), target) <= 0
                && loads.fitsCopy(placement, target)
                && LoadTable.hasSpaceAfter(target, loads.computeNeededBytes(placement, target));
    }

    private boolean isWorthMoving(NodeStatus source, NodeStatus target, long byteCount) {
        return (!isGrowing || loads.computeLoad(source, 0) > MIN_URGENT_LOAD)
                && loads.computeGain(source, target, byteCount) > meanLoad * MIN_GAIN_FRACTION;
    }

    private double computeExcessBytes(NodeStatus node) {
        return (loads.computeLoad(node, 0) - meanLoad) * node.capacityBytes();
    }

    private Placement balancePrimary(Placement placement) {
        List<String> reordered = loads.orderByPrimaryLoad(placement.replicas());
        long newLoad = loads.getPrimaryLoad(reordered.getFirst()) + loads.getCountedWriteRate(placement);
        boolean imbalanced = newLoad * PRIMARY_IMBALANCE_FACTOR
                < loads.getPrimaryLoad(placement.replicas().getFirst());
        return imbalanced && round.isIdle(placement)
                ? placement.withReplicas(placement.homeNode(), reordered)
                : placement;
    }
}
