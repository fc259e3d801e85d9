package dev.custody.control;

import dev.custody.model.Names;
import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.storage.StorageOptions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/**
 * Sums the bytes, write rates and unfinished copies that are assigned to each node, and chooses the nodes for further replicas. A
 * node's <em>load</em> is its assigned and {@linkplain UnaccountedBytesMeter unaccounted} bytes divided by its capacity. A move
 * changes it when it starts, and not again.
 */
final class LoadTable {
    static final int REPLICA_COUNT = 3;

    /** Bounds the optional copies to one node, so that a repair never queues behind many of them. */
    static final int MAX_INCOMING_COPY_COUNT = 16;

    /** A node with less than this fraction of its capacity free beyond its reserve is chosen only as a last resort. */
    private static final double MIN_AVAILABLE_FRACTION = 0.05;

    /** The load of a region of empty groups. Each group counts as at least its share of this, so that they spread before they grow. */
    private static final double MIN_REGION_LOAD = 0.1;

    /** What an idle group costs its primary, in bytes per second. */
    private static final long IDLE_WRITE_RATE = 64 << 10;

    /** A primary sends an image only to a node that has this much space beside it. */
    private static final long JOIN_MARGIN_BYTES = 32 << 20;

    private static final class Totals {
        long assignedBytes;
        long primaryWriteRate;
        long incomingBytes;
        int incomingCount;
    }

    private final Map<String, NodeStatus> nodesByName = new HashMap<>();
    private final Map<String, Totals> totalsByNode = new HashMap<>();
    private final Map<String, UnaccountedBytesMeter.Result> unaccountedBytesByNode;
    private final List<NodeStatus> candidates;
    private final CopyTable copies;
    private final Racks racks;
    private final long minGroupBytes;
    private final long unknownGroupBytes;

    private LoadTable(
            List<NodeStatus> nodes,
            List<Placement> placements,
            CopyTable copies,
            Map<String, UnaccountedBytesMeter.Result> unaccountedBytesByNode,
            boolean assumesMeanSize) {
        this.unaccountedBytesByNode = unaccountedBytesByNode;
        this.copies = copies;
        racks = new Racks(nodes);
        nodes.forEach(node -> nodesByName.put(node.name(), node));
        candidates = nodes.stream().filter(LoadTable::isCandidate).toList();
        double capacityBytes =
                candidates.stream().mapToDouble(NodeStatus::capacityBytes).sum();
        minGroupBytes =
                (long) Math.ceil(capacityBytes * MIN_REGION_LOAD / REPLICA_COUNT / Math.max(1, placements.size()));
        unknownGroupBytes = assumesMeanSize
                ? (long) placements.stream()
                        .filter(copies::isSizeKnown)
                        .mapToLong(this::getCountedBytes)
                        .average()
                        .orElse((double) minGroupBytes)
                : minGroupBytes;
        placements.forEach(placement -> countPlacement(placement, 1));
    }

    /** A group of unknown size counts as empty, so that it causes no move. */
    static LoadTable createForMoves(
            List<NodeStatus> nodes,
            List<Placement> placements,
            CopyTable copies,
            Map<String, UnaccountedBytesMeter.Result> unaccountedBytesByNode) {
        return new LoadTable(nodes, placements, copies, unaccountedBytesByNode, false);
    }

    /** A group of unknown size counts as the mean, so that many new groups do not all go to the emptiest nodes. */
    static LoadTable createForNewGroups(List<NodeStatus> nodes, List<Placement> placements, CopyTable copies) {
        return new LoadTable(
                nodes,
                placements,
                copies,
                new UnaccountedBytesMeter().measureBytes(nodes, placements, copies, 0),
                true);
    }

    /** See {@link UnaccountedBytesMeter.Result}. */
    boolean isPinned(Placement placement, String nodeName) {
        return unaccountedBytesByNode
                .getOrDefault(nodeName, UnaccountedBytesMeter.Result.NONE)
                .pinnedGroupIds()
                .contains(placement.groupId());
    }

    static boolean isCandidate(NodeStatus node) {
        return node.storage() && !node.draining();
    }

    static boolean isLiveCandidate(NodeStatus node) {
        return node.live() && isCandidate(node);
    }

    static boolean hasSpace(NodeStatus node) {
        return hasSpaceAfter(node, 0);
    }

    static boolean hasSpaceAfter(NodeStatus node, long addedBytes) {
        return computeUsableBytes(node) - addedBytes >= node.capacityBytes() * MIN_AVAILABLE_FRACTION;
    }

    /** Returns the node's free space beyond its reserve. */
    static long computeUsableBytes(NodeStatus node) {
        return node.availableBytes() - StorageOptions.DEFAULT.computeReservedBytes(node.capacityBytes());
    }

    /** Returns the storage nodes that are not draining, live or not. */
    List<NodeStatus> listCandidates() {
        return candidates;
    }

    /** Returns false for a node that is not registered. */
    boolean testNode(String nodeName, Predicate<NodeStatus> condition) {
        NodeStatus node = nodesByName.get(nodeName);
        return node != null && condition.test(node);
    }

    Racks getRacks() {
        return racks;
    }

    Placement placeGroup(String groupName) {
        var unplaced =
                new Placement(Names.deriveGroupId(groupName), groupName, 0, "", List.of(), 0, 0, null, List.of());
        List<String> chosen = new ArrayList<>();
        while (chosen.size() < Math.min(REPLICA_COUNT, candidates.size())) {
            chosen.add(chooseLeastLoaded(unplaced, listBestTargets(unplaced, chosen))
                    .name());
        }
        List<String> replicas = orderByPrimaryLoad(chosen);
        Placement placement = unplaced.withReplicas(replicas.getFirst(), replicas);
        countPlacement(placement, 1);
        return placement;
    }

    /** A node that keeps a copy of the group cannot take another. */
    static boolean canAddReplica(Placement placement, NodeStatus node) {
        return !placement.replicas().contains(node.name())
                && !placement.recovery().keptTerms().containsKey(node.name());
    }

    /**
     * Returns the candidates that are equally the best for a further replica beside {@code keptReplicas}: live ones first, then
     * those with space, then those on which the copy fits, then those with a healthy disk, then those in the rack that holds the fewest.
     */
    List<NodeStatus> listBestTargets(Placement placement, List<String> keptReplicas) {
        Comparator<NodeStatus> order = Comparator.comparing((NodeStatus node) -> !node.live())
                .thenComparing(node -> !hasSpace(node))
                .thenComparing(node -> !fitsCopy(placement, node))
                .thenComparing(NodeStatus::failingDisk)
                .thenComparingInt(node -> racks.countNodesInSameRack(node.name(), keptReplicas));
        List<NodeStatus> others = candidates.stream()
                .filter(node -> canAddReplica(placement, node) && !keptReplicas.contains(node.name()))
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
    NodeStatus chooseLeastLoaded(Placement placement, List<NodeStatus> targets) {
        List<NodeStatus> shuffled = new ArrayList<>(targets);
        Collections.shuffle(shuffled, new SplittableRandom(placement.groupName().hashCode()));
        long groupBytes = getCountedBytes(placement);
        return Collections.min(shuffled, Comparator.comparingDouble(node -> computeLoad(node, groupBytes / 2)));
    }

    /** Returns what one replica of the group adds to its node's assigned bytes. */
    long getCountedBytes(Placement placement) {
        return copies.isSizeKnown(placement)
                ? Math.max(minGroupBytes, copies.getGroupBytes(placement))
                : unknownGroupBytes;
    }

    double computeLoad(NodeStatus node, long addedBytes) {
        long byteCount = getTotals(node.name()).assignedBytes
                + unaccountedBytesByNode
                        .getOrDefault(node.name(), UnaccountedBytesMeter.Result.NONE)
                        .byteCount();
        return (byteCount + addedBytes) / (double) Math.max(1, node.capacityBytes());
    }

    /**
     * Returns by how much a move of {@code byteCount} lowers the region's imbalance, for each byte moved. The imbalance is half the
     * sum of the nodes' squared loads, each weighted by its capacity.
     */
    double computeGain(NodeStatus source, NodeStatus target, long byteCount) {
        return computeLoad(source, byteCount / 2 - byteCount) - computeLoad(target, byteCount / 2);
    }

    /** Returns what the group adds to its preferred primary's {@link #getPrimaryLoad}. */
    long getCountedWriteRate(Placement placement) {
        return IDLE_WRITE_RATE + copies.getWriteRate(placement);
    }

    /** Returns the write rate of the groups whose preferred primary is the node. */
    long getPrimaryLoad(String nodeName) {
        return getTotals(nodeName).primaryWriteRate;
    }

    /** Puts first the live candidate with the lowest {@link #getPrimaryLoad}. */
    List<String> orderByPrimaryLoad(List<String> replicas) {
        return replicas.stream()
                .sorted(Comparator.comparing((String name) -> !testNode(name, LoadTable::isLiveCandidate))
                        .thenComparingLong(this::getPrimaryLoad))
                .toList();
    }

    /** A node that is not a candidate counts as the most loaded. */
    List<String> orderByDescendingLoad(List<String> nodeNames) {
        return nodeNames.stream()
                .sorted(Comparator.comparingDouble((String name) -> {
                            NodeStatus node = nodesByName.get(name);
                            return node == null || !isCandidate(node) ? Double.MAX_VALUE : computeLoad(node, 0);
                        })
                        .reversed())
                .toList();
    }

    boolean acceptsOptionalCopy(NodeStatus target) {
        return !target.failingDisk()
                && hasSpace(target)
                && getTotals(target.name()).incomingCount < MAX_INCOMING_COPY_COUNT;
    }

    boolean acceptsCopy(Placement placement, NodeStatus target) {
        return acceptsOptionalCopy(target) && fitsCopy(placement, target);
    }

    boolean fitsCopy(Placement placement, NodeStatus target) {
        return computeNeededBytes(placement, target) + JOIN_MARGIN_BYTES <= computeUsableBytes(target);
    }

    /** Returns the space that the copy and the target's unfinished ones need. An image counts whole until it is installed. */
    long computeNeededBytes(Placement placement, NodeStatus target) {
        return copies.computeMissingBytes(placement, target.name()) + getTotals(target.name()).incomingBytes;
    }

    /** Adds the placement to the totals if {@code sign} is 1, and removes it if that is -1. */
    void countPlacement(Placement placement, int sign) {
        getTotals(placement.replicas().getFirst()).primaryWriteRate += sign * getCountedWriteRate(placement);
        NodeId primary = placement.primary();
        boolean hasLivePrimary = primary != null && testNode(primary.name(), NodeStatus::live);
        for (String name : placement.replicas()) {
            Totals totals = getTotals(name);
            totals.assignedBytes += sign * getCountedBytes(placement);
            // A copy without a live primary or without space makes no progress, and must not hold up the others.
            if (hasLivePrimary && !placement.hasMember(name) && !copies.isWaiting(placement, name)) {
                totals.incomingCount += sign;
                totals.incomingBytes += sign * copies.computeMissingBytes(placement, name);
            }
        }
    }

    private Totals getTotals(String nodeName) {
        return totalsByNode.computeIfAbsent(nodeName, _ -> new Totals());
    }
}
