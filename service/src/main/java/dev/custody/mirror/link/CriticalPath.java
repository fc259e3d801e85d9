package dev.custody.mirror.link;

/** On a link that is faster than a flow, a strict order would leave the largest flows for the end, where they cannot fill it. */
final class CriticalPath {
    /** A cautious figure for what one shard of a standby commits, which is the most that one flow can reach. */
    private static final double MAX_FLOW_BYTES_PER_SECOND = 150e6;

    /** What one flow reached among 64 small machines (journal/real-machines.md). */
    private static final double MIN_FLOW_BYTES_PER_SECOND = 30e6;

    /**
     * Half of what three replicas of a full 10 Gb/s link write. The more nodes share that, the slower each may be. An
     * estimate that is too low delays the mean group a little; one that is too high leaves the link idle at the end.
     */
    private static final double REGION_BYTES_PER_SECOND = 1875e6;

    private CriticalPath() {}

    /** Returns what one flow sends while the link sends the whole backlog. A flow with that much left goes first. */
    static long computeCriticalBytes(long backlogBytes, long linkBytesPerSecond, int nodeCount) {
        double flowBytesPerSecond =
                Math.clamp(REGION_BYTES_PER_SECOND / nodeCount, MIN_FLOW_BYTES_PER_SECOND, MAX_FLOW_BYTES_PER_SECOND);
        return linkBytesPerSecond <= flowBytesPerSecond
                ? Long.MAX_VALUE
                : (long) (flowBytesPerSecond * backlogBytes / linkBytesPerSecond);
    }

    /** Critical flows go largest first, and then the others smallest first. */
    static long computeSortKey(long unsentBytes, long criticalBytes) {
        return unsentBytes >= criticalBytes ? -unsentBytes : unsentBytes;
    }
}
