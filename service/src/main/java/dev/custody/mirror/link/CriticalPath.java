package dev.custody.mirror.link;

/** On a link that is faster than a flow, a strict order would leave the largest flows for the end, where they cannot fill it. */
final class CriticalPath {
    /** A cautious figure for what one shard of a standby commits, which is the most that one flow can reach. */
    private static final double FLOW_BYTES_PER_SECOND = 150e6;

    private CriticalPath() {}

    /** Returns what one flow sends while the link sends the whole backlog. A flow with that much left goes first. */
    static long computeCriticalBytes(long backlogBytes, long linkBytesPerSecond) {
        return linkBytesPerSecond <= FLOW_BYTES_PER_SECOND
                ? Long.MAX_VALUE
                : (long) (FLOW_BYTES_PER_SECOND * backlogBytes / linkBytesPerSecond);
    }

    /** Critical flows go largest first, and then the others smallest first. */
    static long computeSortKey(long unsentBytes, long criticalBytes) {
        return unsentBytes >= criticalBytes ? -unsentBytes : unsentBytes;
    }
}
