package dev.custody.control;

import dev.custody.model.Names;
import dev.custody.model.Placement;
import dev.custody.storage.StorageOptions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Counts the replicas and preferred primaries assigned to each node, and chooses the nodes for further ones. */
final class LoadTable {
    static final int REPLICA_COUNT = 3;

    /** A node with less than this fraction of its capacity free beyond its reserve is chosen only as a last resort. */
    private static final double MIN_AVAILABLE_FRACTION = 0.05;

    private final Map<String, NodeStatus> candidates = new TreeMap<>();
    private final Map<String, Integer> replicaCounts = new HashMap<>();
    private final Map<String, Integer> primaryCounts = new HashMap<>();
    private final Racks racks;

    LoadTable(List<NodeStatus> nodes, Collection<Placement> placements) {
        racks = new Racks(nodes);
        nodes.stream().filter(LoadTable::isCandidate).forEach(node -> candidates.put(node.name(), node));
        placements.forEach(placement -> countReplicas(placement.replicas(), 1));
    }

    static boolean isCandidate(NodeStatus node) {
        return node.storage() && !node.draining();
    }

    static boolean hasSpace(NodeStatus node) {
        return computeUsableBytes(node) >= node.capacityBytes() * MIN_AVAILABLE_FRACTION;
    }

    /** Returns the node's free space beyond its reserve. */
    static long computeUsableBytes(NodeStatus node) {
        return node.availableBytes() - StorageOptions.DEFAULT.computeReservedBytes(node.capacityBytes());
    }

    static double computeAvailableFraction(NodeStatus node) {
        return node.availableBytes() / (double) Math.max(1, node.capacityBytes());
    }

    /** Returns the storage nodes that are not draining, live or not. */
    List<NodeStatus> listCandidates() {
        return List.copyOf(candidates.values());
    }

    Placement placeGroup(String groupName) {
        List<String> chosen = new ArrayList<>();
        while (chosen.size() < Math.min(REPLICA_COUNT, candidates.size())) {
            chosen.add(chooseLeastLoaded(groupName, listBestTargets(chosen, chosen, _ -> true))
                    .name());
        }
        List<String> replicas = orderByPrimaryCount(chosen);
        countReplicas(replicas, 1);
        return new Placement(
                Names.deriveGroupId(groupName), groupName, 0, replicas.getFirst(), replicas, 0, 0, null, List.of());
    }

    /**
     * Returns the candidates outside {@code replicas} that are equally the best for a further replica beside
     * {@code keptReplicas}: live ones first, then those with space, then those that {@code fitsCopy} accepts, then those in the rack that holds the fewest.
     */
    List<NodeStatus> listBestTargets(List<String> replicas, List<String> keptReplicas, Predicate<NodeStatus> fitsCopy) {
        Comparator<NodeStatus> order = Comparator.comparing((NodeStatus node) -> !node.live())
                .thenComparing(node -> !hasSpace(node))
                .thenComparing(node -> !fitsCopy.test(node))
                .thenComparingInt(node -> racks.countNodesInSameRack(node.name(), keptReplicas));
        List<NodeStatus> others = candidates.values().stream()
                .filter(node -> !replicas.contains(node.name()))
                .toList();
        if (others.isEmpty()) {
            return others;
        }
        NodeStatus best = Collections.min(others, order);
        return others.stream().filter(node -> order.compare(node, best) == 0).toList();
    }

    /**
     * Ties are broken differently for each group, so that a node shares its groups with many others and is rebuilt from
     * all of them.
     */
    NodeStatus chooseLeastLoaded(String groupName, List<NodeStatus> targets) {
        List<NodeStatus> shuffled = new ArrayList<>(targets);
        Collections.shuffle(shuffled, new SplittableRandom(groupName.hashCode()));
        return Collections.min(shuffled, Comparator.comparingDouble(node -> computeLoad(node, 1)));
    }

    Racks getRacks() {
        return racks;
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
