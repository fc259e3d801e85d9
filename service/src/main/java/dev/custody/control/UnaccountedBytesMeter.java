package dev.custody.control;

import dev.custody.model.Placement;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.ToLongFunction;

/**
 * Estimates the used bytes of each node's volume that its copies do not account for, beyond the overhead that all nodes have. A
 * measurement only bounds them, and an estimate changes only to the nearest value within the bounds, so that a move of a replica
 * does not disturb it. See journal/placement-by-bytes.md.
 */
final class UnaccountedBytesMeter {
    /** Free space and copies are reported separately, and a deleted copy is freed after it has left the report. */
    static final Duration CONFIRMATION_DELAY = Duration.ofMinutes(5);

    /** The fraction of a volume that may be the copies' logs and metadata, which move with them. */
    private static final double TOLERANCE_FRACTION = 0.05;

    /** {@code pinnedGroupIds} arrived on the node while its estimate rose, so the bytes may be theirs, and would move with them. */
    record Result(long byteCount, Set<UUID> pinnedGroupIds) {
        static final Result NONE = new Result(0, Set.of());
    }

    private record Bounds(NodeStatus node, long minBytes, long maxBytes) {}

    /** Every measurement since {@code sinceNanos} has required a correction of at least {@code correctionBytes}, with that sign. */
    private record Estimate(long byteCount, long correctionBytes, long sinceNanos) {
        Estimate applyBounds(long minBytes, long maxBytes, long nowNanos) {
            long requiredBytes = Math.clamp(byteCount, minBytes, maxBytes) - byteCount;
            if (Long.signum(requiredBytes) != Long.signum(correctionBytes)) {
                return new Estimate(byteCount, requiredBytes, nowNanos);
            }
            long confirmedBytes = Math.abs(requiredBytes) < Math.abs(correctionBytes) ? requiredBytes : correctionBytes;
            return nowNanos - sinceNanos < CONFIRMATION_DELAY.toNanos()
                    ? new Estimate(byteCount, confirmedBytes, sinceNanos)
                    : new Estimate(byteCount + confirmedBytes, requiredBytes - confirmedBytes, nowNanos);
        }
    }

    private Map<String, Estimate> estimatesByNode = Map.of();
    private Map<String, Result> resultsByNode = Map.of();

    /** The groups that each node had in sync when its estimate last needed no increase, and that had never left it. */
    private final Map<String, Set<UUID>> settledIdsByNode = new HashMap<>();

    private final Map<String, Set<UUID>> departedIdsByNode = new HashMap<>();

    /** Returns the estimates of the live candidates that have reported, by name. A node's first measurement counts at once. */
    Map<String, Result> measureBytes(
            List<NodeStatus> nodes, List<Placement> placements, CopyTable copies, long nowNanos) {
        List<Bounds> allBounds = computeBounds(nodes, placements, copies);
        var minCommonBytes = computeCommonBytes(allBounds, Bounds::minBytes, NodeStatus::capacityBytes);
        // An overhead of each copy or stored byte would move with a replica.
        List<ToLongFunction<NodeStatus>> overheads = List.of(
                computeCommonBytes(allBounds, Bounds::maxBytes, NodeStatus::capacityBytes),
                computeCommonBytes(allBounds, Bounds::maxBytes, node -> copies.countCopies(node.name())),
                computeCommonBytes(allBounds, Bounds::maxBytes, node -> copies.sumStoredBytes(node.name())));
        Map<String, Estimate> estimates = new HashMap<>();
        Map<String, Result> results = new HashMap<>();
        Map<String, Set<UUID>> inSyncIdsByNode = new HashMap<>();
        placements.forEach(placement -> placement
                .inSync()
                .forEach(member -> inSyncIdsByNode
                        .computeIfAbsent(member.name(), _ -> new HashSet<>())
                        .add(placement.groupId())));
        for (Bounds bounds : allBounds) {
            NodeStatus node = bounds.node();
            long overheadBytes = overheads.stream()
                    .mapToLong(overhead -> overhead.applyAsLong(node))
                    .max()
                    .orElseThrow();
            long minBytes =
                    Math.max(0, bounds.minBytes() - overheadBytes - (long) (TOLERANCE_FRACTION * node.capacityBytes()));
            long maxBytes = Math.max(0, bounds.maxBytes() - minCommonBytes.applyAsLong(node));
            Estimate estimate = estimatesByNode
                    .getOrDefault(node.name(), new Estimate(minBytes, 0, nowNanos))
                    .applyBounds(minBytes, maxBytes, nowNanos);
            estimates.put(node.name(), estimate);
            results.put(node.name(), updateResult(node.name(), estimate.byteCount(), placements));
            // An arriving image widens the bounds, which can hide an increase.
            if (estimate.correctionBytes() <= 0 && bounds.minBytes() == bounds.maxBytes()) {
                recordSettledGroups(node.name(), inSyncIdsByNode.getOrDefault(node.name(), Set.of()));
            }
        }
        estimatesByNode = estimates;
        resultsByNode = results;
        return results;
    }

    /** Every group in a cycle of moves returns to a node, so excluding those ends any cycle. */
    private void recordSettledGroups(String nodeName, Set<UUID> inSyncIds) {
        Set<UUID> departedIds = departedIdsByNode.computeIfAbsent(nodeName, _ -> new HashSet<>());
        Set<UUID> settledIds = settledIdsByNode.computeIfAbsent(nodeName, _ -> new HashSet<>());
        settledIds.stream().filter(id -> !inSyncIds.contains(id)).forEach(departedIds::add);
        settledIds.addAll(inSyncIds);
        settledIds.removeAll(departedIds);
    }

    private Result updateResult(String nodeName, long byteCount, List<Placement> placements) {
        Result previous = resultsByNode.get(nodeName);
        if (previous == null) {
            return new Result(byteCount, Set.of());
        }
        Set<UUID> pinnedIds = new HashSet<>(previous.pinnedGroupIds());
        if (byteCount > previous.byteCount()) {
            Set<UUID> settledIds = settledIdsByNode.getOrDefault(nodeName, Set.of());
            placements.stream()
                    .filter(placement ->
                            placement.replicas().contains(nodeName) && !settledIds.contains(placement.groupId()))
                    .forEach(placement -> pinnedIds.add(placement.groupId()));
        }
        return new Result(byteCount, pinnedIds);
    }

    /** Returns whether an estimate will change although the measurements do not. */
    boolean hasPendingCorrection() {
        return estimatesByNode.values().stream().anyMatch(estimate -> estimate.correctionBytes() != 0);
    }

    void clearEstimates() {
        resultsByNode = Map.of();
        estimatesByNode = Map.of();
    }

    /** A holder that is not in sync may store any part of an image beside the copy that it reports. */
    private static List<Bounds> computeBounds(List<NodeStatus> nodes, List<Placement> placements, CopyTable copies) {
        Map<String, Long> imageBytesByNode = new HashMap<>();
        for (Placement placement : placements) {
            placement.listHolders().stream()
                    .filter(name -> !placement.hasMember(name))
                    .forEach(name -> imageBytesByNode.merge(name, copies.getGroupBytes(placement), Long::sum));
        }
        return nodes.stream()
                .filter(node -> LoadTable.isLiveCandidate(node) && copies.hasReported(node.name()))
                .map(node -> {
                    long maxBytes = Math.max(
                            0, node.capacityBytes() - node.availableBytes() - copies.sumStoredBytes(node.name()));
                    return new Bounds(
                            node, Math.max(0, maxBytes - imageBytesByNode.getOrDefault(node.name(), 0L)), maxBytes);
                })
                .toList();
    }

    /** Returns each node's share of the bytes that all nodes have in proportion to their weights. */
    private static ToLongFunction<NodeStatus> computeCommonBytes(
            List<Bounds> allBounds, ToLongFunction<Bounds> getBytes, ToLongFunction<NodeStatus> getWeight) {
        double lowestRatio = allBounds.stream()
                .mapToDouble(bounds -> getBytes.applyAsLong(bounds) / (double) getWeight.applyAsLong(bounds.node()))
                .filter(Double::isFinite)
                .min()
                .orElse(0);
        return node -> Math.round(lowestRatio * getWeight.applyAsLong(node));
    }
}
