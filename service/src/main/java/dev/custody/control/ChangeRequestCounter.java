package dev.custody.control;

import org.jspecify.annotations.Nullable;

/**
 * Counts the requests for a change that the region has begun. A client reads the count and sends it with its request,
 * which is refused if another has begun since. Only a client that still waits reads the count again, so a request that
 * a paused node executes after its client has left cannot undo a later one. Methods block, and throw
 * {@link RegionException}.
 */
public interface ChangeRequestCounter {
    int readCount();

    /** Increments the count if it is {@code expectedCount}, or if that is null, and returns whether it did. */
    boolean tryIncrement(@Nullable Integer expectedCount);

    /** Returns whether the count is still {@code expectedCount}, as of a moment during this call. */
    boolean hasCount(int expectedCount);
}
