package dev.custody.control;

import dev.custody.model.Placement;
import java.time.Duration;
import java.util.List;

/**
 * Detects that a region's groups grow quickly, as they do under peer branches, resyncs and imports. Moves would then compete
 * with that data, and even out loads that are about to change again.
 */
final class GrowthMeter {
    private static final Duration SETTLING_TIME = Duration.ofMinutes(1);

    /** Of the region's capacity. It is below the imbalance that a move needs. */
    private static final double MIN_GROWTH_FRACTION = 0.001;

    private long baseBytes = Long.MAX_VALUE;
    private long growthNanos;
    private boolean isGrowing;

    /** Returns true for {@link #SETTLING_TIME} after each growth by {@link #MIN_GROWTH_FRACTION}. */
    boolean measureGrowth(List<NodeStatus> nodes, List<Placement> placements, CopyTable copies, long nowNanos) {
        long replicaBytes = LoadTable.REPLICA_COUNT
                * placements.stream().mapToLong(copies::getGroupBytes).sum();
        double capacityBytes = nodes.stream()
                .filter(LoadTable::isCandidate)
                .mapToDouble(NodeStatus::capacityBytes)
                .sum();
        baseBytes = Math.min(baseBytes, replicaBytes);
        if (replicaBytes - baseBytes > MIN_GROWTH_FRACTION * capacityBytes) {
            baseBytes = replicaBytes;
            growthNanos = nowNanos;
            isGrowing = true;
        } else if (nowNanos - growthNanos >= SETTLING_TIME.toNanos()) {
            isGrowing = false;
        }
        return isGrowing;
    }

    void clearHistory() {
        baseBytes = Long.MAX_VALUE;
        isGrowing = false;
    }
}
