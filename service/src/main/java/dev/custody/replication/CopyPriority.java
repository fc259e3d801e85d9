package dev.custody.replication;

import java.util.Comparator;

/**
 * Orders the copies that wait for a permit: the fewest intact replicas first, and then the smallest.
 *
 * @param replicaCount the group's running, undamaged in-sync members
 */
record CopyPriority(int replicaCount, long byteCount) implements Comparable<CopyPriority> {
    /** For activities that start in order of arrival, and get no extra permit. */
    static final CopyPriority NONE = new CopyPriority(Integer.MAX_VALUE, Long.MAX_VALUE);

    /** Such a copy takes seconds, and must not wait for others that take hours. */
    private static final long MAX_SMALL_BYTES = 2L << 30;

    private static final Comparator<CopyPriority> ORDER =
            Comparator.comparingInt(CopyPriority::replicaCount).thenComparingLong(CopyPriority::byteCount);

    /** No running copy is preempted, so one permit is reserved for small copies, and one more for groups that cannot write. */
    int countExtraPermits() {
        if (replicaCount < Placements.MIN_COPY_COUNT) {
            return 2;
        }
        return byteCount <= MAX_SMALL_BYTES ? 1 : 0;
    }

    @Override
    public int compareTo(CopyPriority other) {
        return ORDER.compare(this, other);
    }
}
