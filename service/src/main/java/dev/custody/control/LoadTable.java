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

/** Counts the replicas and preferred primaries assigned to each node, and chooses the nodes for further ones. */
final class LoadTable {
    static final int REPLICA_COUNT = 3;

    /** A node with less than this fraction of its capacity free is chosen only if no other node can be. */
    private static final double MIN_AVAILABLE_FRACTION = 0.05;

    private final List<NodeStatus> candidates;
    private final Map<String, Integer> replicaCounts = new HashMap<>();
    private final Map<String, Integer> primaryCounts = new HashMap<>();

    LoadTable(List<NodeStatus> nodes, Collection<Placement> placements) {
        candidates = nodes.stream()
                .filter(node -> node.storage() && !node.draining())
                .toList();
        placements.forEach(placement -> countReplicas(placement.replicas(), 1));
    }

    static boolean hasSpace(NodeStatus node) {
        return node.availableBytes() >= node.capacityBytes() * MIN_AVAILABLE_FRACTION;
    }

    /** Returns the storage nodes that are not draining, live or not. */
    List<NodeStatus> listCandidates() {
        return candidates;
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
        List<NodeStatus> ranking = new ArrayList<>(candidates);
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

    void countReplicas(List<String> replicas, int increment) {
        replicas.forEach(name -> replicaCounts.merge(name, increment, Integer::sum));
        primaryCounts.merge(replicas.getFirst(), increment, Integer::sum);
    }

    private boolean isLiveCandidate(String nodeName) {
        return candidates.stream().anyMatch(node -> node.live() && node.name().equals(nodeName));
    }
}
