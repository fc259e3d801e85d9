package dev.custody.storage;

import dev.custody.model.Extent;
import dev.custody.model.Wire;
import org.jspecify.annotations.Nullable;

/**
 * Releases up to 0.2.0 recorded no length for a base's files, so only another replica can show that they were truncated.
 * This compares each layer's extents beyond the ends that those files had at the upgrade.
 */
public interface TailCheck {
    /** Asks for a layer's data extents in {@code range}, at {@code minAppliedIndex} or later. */
    record Query(
            @Wire(1) long layerId,
            @Wire(2) Extent range,
            @Wire(3) long minAppliedIndex) {}

    boolean isPending();

    /**
     * Returns the unanswered query, or null once the check is complete.
     *
     * @throws CorruptDataException if the local extents are unreadable
     */
    @Nullable
    Query findQuery();

    /**
     * Takes the answer to the current query, from a replica whose applied entry has been applied here too.
     *
     * @throws CorruptDataException if that replica has data where this one has none
     */
    void compareExtents(Layers.ExtentSlice remote);
}
