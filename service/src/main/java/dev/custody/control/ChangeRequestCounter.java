package dev.custody.control;

/**
 * Counts the requests for a change that the region has begun. A client reads the count and sends it with its request,
 * which is refused if one that it could undo has begun since. Only a client that still waits reads the count again, so a request that
 * a paused node executes after its client has left cannot undo a later one. Methods block, and throw
 * {@link RegionException}.
 */
public interface ChangeRequestCounter {
    /** The result may be outdated. */
    ChangeTable readTable();

    /** The result may be outdated. */
    int readCount();

    /** Returns the count as of a moment during this call. */
    int readLatestCount();

    /** Stores {@code table} if the stored count is one below its own, and returns whether it did. */
    boolean tryStoreTable(ChangeTable table);

    /** Like {@link #tryStoreTable(ChangeTable)} and {@link #tryStoreBucket}, in one transaction. */
    boolean tryStoreTable(ChangeTable table, RequestBucket bucket);

    /** The result has every write that was committed before this call. */
    RequestBucket readBucket(int index);

    /** Stores {@code bucket} if the stored one still has its version, and returns whether it did. */
    boolean tryStoreBucket(RequestBucket bucket);

    /** Returns whether the count is still {@code expectedCount}, as of a moment during this call. */
    boolean hasCount(int expectedCount);
}
