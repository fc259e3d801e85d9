package dev.custody.replication;

import java.util.Comparator;

/**
 * Orders the copies that wait for a permit: the fewest intact replicas first, then the paced ones, and then the smallest.
 *
 * @param replicaCount the group's running, undamaged in-sync members
 * @param isPaced whether the copy is a further round under a {@link CopyPacer}. The rounds shrink only if none of them waits
 */
record CopyPriority(int replicaCount, long byteCount, boolean isPaced) implements Comparable<CopyPriority> {
    /** For activities that start in order of arrival, and get no extra permit. */
    static final CopyPriority NONE = new CopyPriority(Integer.MAX_VALUE, Long.MAX_VALUE, false);

    /** Such a copy takes seconds, and must not wait for others that take hours. */
    private static final long MAX_SMALL_BYTES = 2L << 30;

    /** Another copy can take the permit between two rounds, so more rebuilds can be under way than there are ordinary permits. */
    private static final int PACED_PERMIT_COUNT = 6;

    private static final Comparator<CopyPriority> ORDER = Comparator.comparingInt(CopyPriority::replicaCount)
            .thenComparing(priority -> !priority.isPaced())
            .thenComparingLong(CopyPriority::byteCount);

    /**
     * No running copy is preempted, so one permit is reserved for small copies, and one more for groups that cannot write.
     * Those never wait for the {@code runningPacedCount} paced copies.
     */
    int countExtraPermits(int runningPacedCount) {
        if (replicaCount < Placements.MIN_COPY_COUNT) {
            return 2 + runningPacedCount;
        } else if (isPaced) {
            return PACED_PERMIT_COUNT;
        }
        return byteCount <= MAX_SMALL_BYTES ? 1 : 0;
    }

    @Override
    public int compareTo(CopyPriority other) {
        return ORDER.compare(this, other);
    }
}
