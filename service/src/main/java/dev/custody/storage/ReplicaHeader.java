package dev.custody.storage;

import dev.custody.model.Stored;
import dev.custody.model.Wire;
import java.util.List;

/**
 * The part of a replica's copy that precedes its blocks.
 *
 * @param layers the tree, with each parent before its children
 */
public record ReplicaHeader(
        @Wire(1) long appliedIndex,
        @Wire(2) long appliedTerm,
        @Wire(3) List<LayerLink> layers) {
    /** The root's {@code parentLayerId} is {@link Layers#EMPTY}. */
    public record LayerLink(
            @Wire(1) @Stored("layerId") long layerId,
            @Wire(2) @Stored("parentLayerId") long parentLayerId) {}
}
