package dev.custody.mirror.link;

/** On a link that is faster than a flow, a strict order would leave the largest flows for the end, where they cannot fill it. */
final class CriticalPath {
    /**
     * A flow's nodes may be this many times slower than the mean. A value that is too high delays the mean group a
     * little; one that is too low leaves the link idle at the end.
     */
    private static final double SAFETY_FACTOR = 1.5;

    private CriticalPath() {}

    /**
     * Returns what one flow sends while the link sends the whole backlog. A flow with that much left goes first.
     *
     * @param parallelFlowCount how many flows run at once, each at the limit of its own nodes
     */
    static long computeCriticalBytes(long backlogBytes, double parallelFlowCount) {
        return parallelFlowCount <= 1
                ? Long.MAX_VALUE
                : (long) (backlogBytes / (1 + SAFETY_FACTOR * (parallelFlowCount - 1)));
    }

    /** Critical flows go largest first, and then the others smallest first. */
    static long computeSortKey(long unsentBytes, long criticalBytes) {
        return unsentBytes >= criticalBytes ? -unsentBytes : unsentBytes;
    }
}
