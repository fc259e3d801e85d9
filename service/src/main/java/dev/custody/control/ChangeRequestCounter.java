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

    /** Stores {@code table} if the stored count is one below its own, and returns whether it did. */
    boolean tryStoreTable(ChangeTable table);

    /** Returns whether the count is still {@code expectedCount}, as of a moment during this call. */
    boolean hasCount(int expectedCount);
}
