package dev.custody.control;

import dev.custody.model.Placement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * Estimates the used bytes of each node's volume that its copies do not account for, beyond the fraction that all nodes have. A
 * measurement only bounds them, and an estimate changes only to the nearest value within the bounds, so that a move of a replica
 * does not disturb it. See journal/placement-by-bytes.md.
 */
final class UnaccountedBytesMeter {
    /** Free space and copies are reported separately, and a deleted copy is freed after it has left the report. */
    static final Duration CONFIRMATION_DELAY = Duration.ofMinutes(5);

    /** The fraction of a volume that may be the copies' logs and metadata, which move with them. */
    private static final double TOLERANCE_FRACTION = 0.05;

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

    /** Returns the estimates of the live candidates that have reported, by name. A node's first measurement counts at once. */
    Map<String, Long> measureBytes(
            List<NodeStatus> nodes, List<Placement> placements, CopyTable copies, long nowNanos) {
        List<Bounds> allBounds = computeBounds(nodes, placements, copies);
        double minCommonFraction = findLowestFraction(allBounds, Bounds::minBytes);
        double maxCommonFraction = findLowestFraction(allBounds, Bounds::maxBytes) + TOLERANCE_FRACTION;
        Map<String, Estimate> estimates = new HashMap<>();
        Map<String, Long> bytesByNode = new HashMap<>();
        for (Bounds bounds : allBounds) {
            NodeStatus node = bounds.node();
            long minBytes = Math.max(0, bounds.minBytes() - (long) (maxCommonFraction * node.capacityBytes()));
            long maxBytes = Math.max(0, bounds.maxBytes() - (long) (minCommonFraction * node.capacityBytes()));
            Estimate estimate = estimatesByNode
                    .getOrDefault(node.name(), new Estimate(minBytes, 0, nowNanos))
                    .applyBounds(minBytes, maxBytes, nowNanos);
            estimates.put(node.name(), estimate);
            bytesByNode.put(node.name(), estimate.byteCount());
        }
        estimatesByNode = estimates;
        return bytesByNode;
    }

    /** Returns whether an estimate will change although the measurements do not. */
    boolean hasPendingCorrection() {
        return estimatesByNode.values().stream().anyMatch(estimate -> estimate.correctionBytes() != 0);
    }

    void clearEstimates() {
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

    private static double findLowestFraction(List<Bounds> allBounds, ToLongFunction<Bounds> getBytes) {
        return allBounds.stream()
                .mapToDouble(bounds -> getBytes.applyAsLong(bounds)
                        / (double) Math.max(1, bounds.node().capacityBytes()))
                .min()
                .orElse(0);
    }
}
