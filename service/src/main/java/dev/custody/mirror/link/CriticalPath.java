package dev.custody.mirror.link;

import java.util.List;

/** On a link that is faster than a flow, a strict order would leave the largest flows for the end, where they cannot fill it. */
final class CriticalPath {
    private static final double SMOOTHING_MILLIS = 1_000;

    /** A few slow flows among many that the link limits are weak evidence that the others are as slow. */
    private static final double MAX_EXTRAPOLATION_FACTOR = 4;

    private double limitedFlowCount;
    private double limitedBytesPerSecond;

    /** {@code nodeLimitedRates} holds the bytes per second of each flow that its own nodes limit. */
    void recordRates(List<Long> nodeLimitedRates, long elapsedMillis) {
        double weight = Math.min(1, elapsedMillis / SMOOTHING_MILLIS);
        limitedFlowCount += weight * (nodeLimitedRates.size() - limitedFlowCount);
        limitedBytesPerSecond += weight
                * (nodeLimitedRates.stream().mapToDouble(Long::doubleValue).sum() - limitedBytesPerSecond);
    }

    /** Returns how many flows at the mean recorded rate fill the link. A single slow flow gives 1. */
    double estimateParallelFlowCount(long linkBytesPerSecond) {
        double extrapolationFactor =
                Math.clamp(linkBytesPerSecond / Math.max(1, limitedBytesPerSecond), 1, MAX_EXTRAPOLATION_FACTOR);
        return limitedFlowCount <= 1 ? 1 : limitedFlowCount * extrapolationFactor;
    }

    /**
     * Returns what one flow sends while the link sends the whole backlog. A flow with that much left goes first.
     *
     * @param parallelFlowCount how many flows fill the link, each at the limit of its own nodes
     */
    static long computeCriticalBytes(long backlogBytes, double parallelFlowCount) {
        return parallelFlowCount <= 1 ? Long.MAX_VALUE : (long) (backlogBytes / parallelFlowCount);
    }

    /** Critical flows go largest first, and then the others smallest first. */
    static long computeSortKey(long unsentBytes, boolean isCritical) {
        return isCritical ? -unsentBytes : unsentBytes;
    }
}
