package dev.custody.control;

import dev.custody.model.Names;
import dev.custody.model.Placement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Counts the replicas and preferred primaries assigned to each node, and chooses the nodes for further ones. */
final class LoadTable {
    static final int REPLICA_COUNT = 3;

    /** A node with less than this fraction of its capacity free is chosen only if no other node can be. */
    private static final double MIN_AVAILABLE_FRACTION = 0.05;

    private final Map<String, NodeStatus> candidates = new TreeMap<>();
    private final Map<String, Integer> replicaCounts = new HashMap<>();
    private final Map<String, Integer> primaryCounts = new HashMap<>();

    LoadTable(List<NodeStatus> nodes, Collection<Placement> placements) {
        nodes.stream().filter(LoadTable::isCandidate).forEach(node -> candidates.put(node.name(), node));
        placements.forEach(placement -> countReplicas(placement.replicas(), 1));
    }

    static boolean isCandidate(NodeStatus node) {
        return node.storage() && !node.draining();
    }

    static boolean hasSpace(NodeStatus node) {
        return computeAvailableFraction(node) >= MIN_AVAILABLE_FRACTION;
    }

    static double computeAvailableFraction(NodeStatus node) {
        return node.availableBytes() / (double) Math.max(1, node.capacityBytes());
    }

    /** Returns the storage nodes that are not draining, live or not. */
    List<NodeStatus> listCandidates() {
        return List.copyOf(candidates.values());
    }

    Placement placeGroup(String groupName) {
        List<String> replicas = orderByPrimaryCount(rankCandidates(groupName).stream()
                .limit(REPLICA_COUNT)
                .map(NodeStatus::name)
                .toList());
        countReplicas(replicas, 1);
        return new Placement(
                Names.deriveGroupId(groupName), groupName, 0, replicas.getFirst(), replicas, 0, null, List.of());
    }

    /**
     * Sorts the candidates, best first. Ties are broken differently for each group, so that a node shares its groups
     * with many others and is rebuilt from all of them.
     */
    List<NodeStatus> rankCandidates(String groupName) {
        List<NodeStatus> ranking = new ArrayList<>(candidates.values());
        Collections.shuffle(ranking, new SplittableRandom(groupName.hashCode()));
        ranking.sort(Comparator.comparing((NodeStatus node) -> !node.live())
                .thenComparing(node -> !hasSpace(node))
                .thenComparingDouble(node -> computeLoad(node, 1)));
        return ranking;
    }

    /** Returns the node's replicas per byte of capacity if it had {@code addedCount} more. */
    double computeLoad(NodeStatus node, int addedCount) {
        return (replicaCounts.getOrDefault(node.name(), 0) + addedCount) / (double) Math.max(1, node.capacityBytes());
    }

    int getPrimaryCount(String nodeName) {
        return primaryCounts.getOrDefault(nodeName, 0);
    }

    /** Puts first the live node that is the preferred primary of the fewest groups. */
    List<String> orderByPrimaryCount(List<String> replicas) {
        return replicas.stream()
                .sorted(Comparator.comparing((String name) -> !isLiveCandidate(name))
                        .thenComparingInt(this::getPrimaryCount))
                .toList();
    }

    /** A node that is not a candidate counts as the most loaded. */
    List<String> orderByDescendingLoad(List<String> nodeNames) {
        return nodeNames.stream()
                .sorted(Comparator.comparingDouble((String name) -> {
                            NodeStatus node = candidates.get(name);
                            return node == null ? Double.MAX_VALUE : computeLoad(node, 0);
                        })
                        .reversed())
                .toList();
    }

    void countReplicas(List<String> replicas, int increment) {
        replicas.forEach(name -> replicaCounts.merge(name, increment, Integer::sum));
        primaryCounts.merge(replicas.getFirst(), increment, Integer::sum);
    }

    private boolean isLiveCandidate(String nodeName) {
        NodeStatus node = candidates.get(nodeName);
        return node != null && node.live();
    }
}
