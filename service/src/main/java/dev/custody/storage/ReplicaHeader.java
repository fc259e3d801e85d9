package dev.custody.storage;

import java.util.List;

/**
 * The part of a replica's copy that precedes its blocks.
 *
 * @param layers the tree, with each parent before its children
 */
public record ReplicaHeader(long appliedIndex, long appliedTerm, List<LayerLink> layers) {
    /** The root's {@code parentLayerId} is {@link Layers#EMPTY}. */
    public record LayerLink(long layerId, long parentLayerId) {}
}
