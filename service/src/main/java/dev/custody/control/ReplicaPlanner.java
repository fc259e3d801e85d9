package dev.custody.control;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.replication.WaitingCopy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One round of the controller's policy, as a pure function. It only names the nodes that should hold a group;
 * replication copies the data, and keeps a replaced node in the in-sync set until its successor has caught up.
 */
final class ReplicaPlanner {
    /** Bounds the optional copies to one node, so that a repair never queues behind many of them. */
    static final int MAX_INCOMING_COPY_COUNT = 16;

    /** A move must leave its target this much less loaded than its source was. Smaller gains do not pay for it. */
    private static final double IMBALANCE_FACTOR = 1.1;

    private static final double LOW_SPACE_FRACTION = 0.1;
    private static final double AMPLE_SPACE_FRACTION = 0.2;

    /** Nodes publish their free space at different times, so equal values can differ by about this much. */
    private static final double SPACE_TOLERANCE_FRACTION = 0.02;

    /** A primary sends an image only to a node that has this much space beside it. */
    private static final long JOIN_MARGIN_BYTES = 32 << 20;

    private final Map<UUID, Long> copyBytesByGroup;
    private final Map<String, Map<UUID, Long>> storedBytesByNode;
    private final Set<UUID> largeGroups;
    private final Map<UUID, Set<String>> waitingNodesByGroup = new HashMap<>();
    private final Map<String, NodeStatus> nodesByName;
    private final Set<String> overdueNodes;
    private final Set<String> fullNodes;
    private final LoadTable loads;
    private final List<Placement> unchanged;
    private final List<Placement> changed = new ArrayList<>();
    private final Map<String, Integer> incomingCounts = new HashMap<>();
    private final Map<String, Long> incomingBytes = new HashMap<>();
    private final Map<String, Integer> outgoingCounts = new HashMap<>();

    private ReplicaPlanner(
            List<NodeStatus> nodes,
            Set<String> overdueNodes,
            List<Placement> placements,
            Map<UUID, Long> copyBytesByGroup,
            List<WaitingCopy> waitingCopies,
            Map<String, Map<UUID, Long>> storedBytesByNode) {
        this.overdueNodes = overdueNodes;
        this.storedBytesByNode = storedBytesByNode;
        this.copyBytesByGroup = new HashMap<>(copyBytesByGroup);
        largeGroups = copyBytesByGroup.keySet();
        for (WaitingCopy copy : waitingCopies) {
            this.copyBytesByGroup.put(copy.groupId(), copy.copyBytes());
            waitingNodesByGroup
                    .computeIfAbsent(copy.groupId(), _ -> new HashSet<>())
                    .add(copy.nodeName());
        }
        nodesByName = nodes.stream().collect(toMap(NodeStatus::name, Function.identity()));
        fullNodes = nodes.stream()
                .filter(node -> node.live() && !LoadTable.hasSpace(node))
                .map(NodeStatus::name)
                .collect(toSet());
        loads = new LoadTable(nodes, placements);
        unchanged = new ArrayList<>(placements);
        placements.forEach(placement -> countCopies(placement, 1));
    }

    /**
     * Returns the placements to store, each with at most one change.
     *
     * @param overdueNodes the registered nodes that have been absent for longer than the repair delay
     * @param copyBytesByGroup the sizes of the large groups
     * @param waitingCopies the reports of the groups' primaries
     * @param storedBytesByNode the sizes of each node's large copies, including those that are out of sync
     */
    static List<Placement> planChanges(
            List<NodeStatus> nodes,
            Set<String> overdueNodes,
            List<Placement> placements,
            Map<UUID, Long> copyBytesByGroup,
            List<WaitingCopy> waitingCopies,
            Map<String, Map<UUID, Long>> storedBytesByNode) {
        ReplicaPlanner planner =
                new ReplicaPlanner(nodes, overdueNodes, placements, copyBytesByGroup, waitingCopies, storedBytesByNode);
        planner.applyRule(planner::replaceLostReplica);
        planner.applyRule(planner::replaceFullReplica);
        planner.applyRule(planner::replaceWaitingReplica);
        planner.applyRule(planner::reuseStoredCopy);
        planner.applyRule(planner::replaceRemovedHome);
        planner.applyRule(planner::replaceDrainingReplica);
        planner.applyRule(planner::separateRacks);
        if (planner.hasImbalancedPair()) {
            planner.applyRule(planner::balanceReplicas);
        }
        planner.applyRule(planner::balancePrimaries);
        return planner.changed;
    }

    /** A rule returns its argument to leave a placement unchanged. */
    private void applyRule(UnaryOperator<Placement> rule) {
        unchanged.removeIf(placement -> {
            Placement result = rule.apply(placement);
            if (result.equals(placement)) {
                return false;
            }
            loads.countReplicas(placement.replicas(), -1);
            loads.countReplicas(result.replicas(), 1);
            countCopies(placement, -1);
            countCopies(result, 1);
            return changed.add(result);
        });
    }

    /** A kept copy does not count as a replica, and its node cannot take another copy of that group. */
    private Placement replaceLostReplica(Placement placement) {
        return replaceReplica(
                placement,
                name -> isLost(name) || placement.recovery().keptTerms().containsKey(name),
                (_, _) -> true);
    }

    /** Replication removes a full node from the in-sync set, which leaves the group one copy short. */
    private Placement replaceFullReplica(Placement placement) {
        if (placement.primary() == null || Collections.disjoint(fullNodes, placement.replicas())) {
            return placement;
        }
        Set<String> inSyncNames = listInSyncNames(placement);
        return replaceReplica(
                placement,
                name -> fullNodes.contains(name) && !inSyncNames.contains(name),
                (_, target) -> acceptsOptionalCopy(target) && fitsCopy(placement, target));
    }

    /**
     * Only the primary can tell a copy that does not fit from one that is partly stored. Each target has more space than the
     * last, so a copy cannot alternate between two nodes whose space the controller overestimates.
     */
    private Placement replaceWaitingReplica(Placement placement) {
        if (!waitingNodesByGroup.containsKey(placement.groupId())) {
            return placement;
        }
        List<String> holders = placement.inSync().stream()
                .map(NodeId::name)
                .filter(name -> testNode(name, node -> node.live() && LoadTable.isCandidate(node)))
                .toList();
        if (holders.size() >= placement.replicas().size()) {
            return cancelWaitingMove(placement, holders);
        }
        return replaceReplica(
                placement,
                name -> isWaiting(placement, name),
                (sourceName, target) -> acceptsOptionalCopy(target)
                        && fitsCopy(placement, target)
                        && testNode(
                                sourceName,
                                source -> LoadTable.computeUsableBytes(source) < LoadTable.computeUsableBytes(target)));
    }

    /**
     * Moves a waiting replica of an under-replicated group to a node that stores an outdated copy. The group must fit on the
     * target and not on the source, so {@link #replaceWaitingReplica} cannot reverse the move.
     */
    private Placement reuseStoredCopy(Placement placement) {
        if (!waitingNodesByGroup.containsKey(placement.groupId())
                || placement.inSync().size() >= placement.replicas().size()) {
            return placement;
        }
        for (String source : placement.replicas()) {
            if (isWaiting(placement, source) && testNode(source, node -> !fitsReplacementCopy(placement, node))) {
                return loads.listCandidates().stream()
                        .filter(node -> !placement.replicas().contains(node.name())
                                && !placement.recovery().keptTerms().containsKey(node.name())
                                && node.live()
                                && getStoredBytes(placement, node) > 0
                                && acceptsOptionalCopy(node)
                                && fitsReplacementCopy(placement, node))
                        .findFirst()
                        .map(target -> substituteNode(placement, source, target.name()))
                        .orElse(placement);
            }
        }
        return placement;
    }

    /** Returns a replica to the in-sync member that it was to leave, unless the next round could start the same move again. */
    private Placement cancelWaitingMove(Placement placement, List<String> holders) {
        List<String> sources = holders.stream()
                .filter(name -> !placement.replicas().contains(name))
                .toList();
        if (sources.isEmpty() || !largeGroups.contains(placement.groupId())) {
            return placement;
        }
        for (String target : placement.replicas()) {
            if (isWaiting(placement, target) && testNode(target, node -> !fitsCopy(placement, node))) {
                return substituteNode(placement, target, sources.getFirst());
            }
        }
        return placement;
    }

    /** A report can be older than the node's admission. */
    private boolean isWaiting(Placement placement, String nodeName) {
        return waitingNodesByGroup.getOrDefault(placement.groupId(), Set.of()).contains(nodeName)
                && !listInSyncNames(placement).contains(nodeName);
    }

    private Placement replaceDrainingReplica(Placement placement) {
        return replaceReplica(
                placement,
                name -> testNode(name, node -> node.draining() || !node.storage()),
                (_, target) -> acceptsOptionalCopy(target) && fitsCopy(placement, target));
    }

    private Placement separateRacks(Placement placement) {
        if (!loads.getRacks().hasSharedRack(placement.replicas()) || !isSettled(placement)) {
            return placement;
        }
        return replaceReplica(
                placement,
                _ -> true,
                (source, target) -> acceptsOptionalCopy(target)
                        && fitsCopy(placement, target)
                        && compareRackSharing(placement, source, target) < 0);
    }

    private Placement balanceReplicas(Placement placement) {
        if (!isSettled(placement)) {
            return placement;
        }
        return replaceReplica(
                placement,
                _ -> true,
                (sourceName, target) -> testNode(sourceName, source -> isWorthMoving(source, target))
                        && fitsCopy(placement, target)
                        && compareRackSharing(placement, sourceName, target) <= 0);
    }

    /** Returns a negative number if {@code target} would share its rack with fewer replicas than {@code source} does. */
    private int compareRackSharing(Placement placement, String source, NodeStatus target) {
        List<String> keptReplicas = listKeptReplicas(placement, source);
        return loads.getRacks().countNodesInSameRack(target.name(), keptReplicas)
                - loads.getRacks().countNodesInSameRack(source, keptReplicas);
    }

    /** The managed servers of a group need a host that exists. */
    private Placement replaceRemovedHome(Placement placement) {
        String successor = placement.replicas().getFirst();
        return nodesByName.containsKey(placement.homeNode()) || isLost(successor)
                ? placement
                : placement.withReplicas(successor, placement.replicas());
    }

    private Placement balancePrimaries(Placement placement) {
        List<String> reordered = loads.orderByPrimaryCount(placement.replicas());
        boolean imbalanced = (loads.getPrimaryCount(reordered.getFirst()) + 1) * IMBALANCE_FACTOR
                < loads.getPrimaryCount(placement.replicas().getFirst());
        return imbalanced && isSettled(placement) ? placement.withReplicas(placement.homeNode(), reordered) : placement;
    }

    /** Replaces the most loaded source that has an eligible target. */
    private Placement replaceReplica(
            Placement placement, Predicate<String> isSource, BiPredicate<String, NodeStatus> isEligible) {
        for (String source : loads.orderByDescendingLoad(
                placement.replicas().stream().filter(isSource).toList())) {
            String target = findTarget(placement, source, node -> isEligible.test(source, node));
            if (target != null) {
                return substituteNode(placement, source, target);
            }
        }
        return placement;
    }

    private Placement substituteNode(Placement placement, String source, String target) {
        List<String> replicas = new ArrayList<>(placement.replicas());
        Collections.replaceAll(replicas, source, target);
        boolean wasPreferredPrimary = placement.replicas().getFirst().equals(source);
        return placement.withReplicas(
                placement.homeNode(),
                wasPreferredPrimary ? loads.orderByPrimaryCount(replicas) : List.copyOf(replicas));
    }

    /** A move waits while the best rack has no eligible node, because a copy to another rack would have to be redone. */
    private @Nullable String findTarget(Placement placement, String source, Predicate<NodeStatus> isEligible) {
        List<String> excludedNames = new ArrayList<>(placement.replicas());
        excludedNames.addAll(placement.recovery().keptTerms().keySet());
        List<NodeStatus> targets = loads
                .listBestTargets(excludedNames, listKeptReplicas(placement, source), node -> fitsCopy(placement, node))
                .stream()
                .filter(node -> node.live() && isEligible.test(node))
                .toList();
        return targets.isEmpty()
                ? null
                : loads.chooseLeastLoaded(placement.groupName(), targets).name();
    }

    private List<String> listKeptReplicas(Placement placement, String source) {
        return placement.replicas().stream()
                .filter(name -> !name.equals(source) && !isLost(name) && testNode(name, LoadTable::isCandidate))
                .toList();
    }

    private boolean hasImbalancedPair() {
        List<NodeStatus> liveNodes =
                loads.listCandidates().stream().filter(NodeStatus::live).toList();
        return liveNodes.stream()
                .anyMatch(source -> liveNodes.stream().anyMatch(target -> isWorthMoving(source, target)));
    }

    /** The gap between low and ample space keeps a replica from moving back to the node that it has relieved. */
    private boolean isWorthMoving(NodeStatus source, NodeStatus target) {
        double sourceSpace = LoadTable.computeAvailableFraction(source);
        double targetSpace = LoadTable.computeAvailableFraction(target);
        boolean relievesSpace = sourceSpace < LOW_SPACE_FRACTION
                && targetSpace >= AMPLE_SPACE_FRACTION
                && outgoingCounts.getOrDefault(source.name(), 0) == 0;
        boolean evensLoad = loads.computeLoad(target, 1) * IMBALANCE_FACTOR < loads.computeLoad(source, 0)
                && targetSpace >= Math.min(AMPLE_SPACE_FRACTION, sourceSpace - SPACE_TOLERANCE_FRACTION);
        return acceptsOptionalCopy(target) && (relievesSpace || evensLoad);
    }

    private boolean acceptsOptionalCopy(NodeStatus target) {
        return LoadTable.hasSpace(target) && incomingCounts.getOrDefault(target.name(), 0) < MAX_INCOMING_COPY_COUNT;
    }

    private long getStoredBytes(Placement placement, NodeStatus node) {
        return storedBytesByNode.getOrDefault(node.name(), Map.of()).getOrDefault(placement.groupId(), 0L);
    }

    /** A follower catches up from the log, or discards its outdated copy if an image needs that space. */
    private boolean fitsReplacementCopy(Placement placement, NodeStatus target) {
        return fitsCopy(placement, target, getStoredBytes(placement, target));
    }

    private boolean fitsCopy(Placement placement, NodeStatus target) {
        return fitsCopy(placement, target, 0);
    }

    /** Unfinished copies count with their whole size, although a part may already be stored. */
    private boolean fitsCopy(Placement placement, NodeStatus target, long reclaimableBytes) {
        Long copyBytes = copyBytesByGroup.get(placement.groupId());
        return copyBytes == null
                || copyBytes + JOIN_MARGIN_BYTES + incomingBytes.getOrDefault(target.name(), 0L)
                        <= LoadTable.computeUsableBytes(target) + reclaimableBytes;
    }

    private boolean isLost(String nodeName) {
        return !nodesByName.containsKey(nodeName) || overdueNodes.contains(nodeName);
    }

    private boolean isSettled(Placement placement) {
        return listInSyncNames(placement).equals(Set.copyOf(placement.replicas()))
                && placement.replicas().stream().allMatch(name -> testNode(name, NodeStatus::live));
    }

    /** A copy without a live primary or without space makes no progress, and must not hold up the others. */
    private void countCopies(Placement placement, int increment) {
        NodeId primary = placement.primary();
        if (primary == null || !testNode(primary.name(), NodeStatus::live)) {
            return;
        }
        Set<String> inSyncNames = listInSyncNames(placement);
        placement.replicas().stream()
                .filter(name -> !inSyncNames.contains(name) && !isWaiting(placement, name))
                .forEach(name -> {
                    incomingCounts.merge(name, increment, Integer::sum);
                    incomingBytes.merge(
                            name, increment * copyBytesByGroup.getOrDefault(placement.groupId(), 0L), Long::sum);
                });
        inSyncNames.stream()
                .filter(name -> !placement.replicas().contains(name))
                .forEach(name -> outgoingCounts.merge(name, increment, Integer::sum));
    }

    private boolean testNode(String nodeName, Predicate<NodeStatus> condition) {
        NodeStatus node = nodesByName.get(nodeName);
        return node != null && condition.test(node);
    }

    private static Set<String> listInSyncNames(Placement placement) {
        return placement.inSync().stream().map(NodeId::name).collect(toSet());
    }
}
