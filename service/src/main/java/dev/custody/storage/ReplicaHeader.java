package dev.custody.storage;

import dev.custody.model.Stored;
import dev.custody.model.Wire;
import dev.custody.storage.CopyBasis.LayerOrigin;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a replica's copy that precedes its blocks.
 *
 * @param layers the tree, with each parent before its children
 * @param basis what the copy omits, or null for a full copy
 * @param origins the origin of each layer among those of {@code basis}
 */
public record ReplicaHeader(
        @Wire(1) long appliedIndex,
        @Wire(2) long appliedTerm,
        @Wire(3) List<LayerLink> layers,
        @Wire(4) @Nullable CopyBasis basis,
        @Wire(5) List<LayerOrigin> origins) {
    /** Lists the origins in the receiver's first tree. See {@link CopyBasis#layers}. */
    public List<LayerOrigin> listFirstOrigins() {
        return basis == null ? CopyBasis.listInitialOrigins(layers) : basis.resolveOrigins(origins);
    }
    /** The root's {@code parentLayerId} is {@link Layers#EMPTY}. */
    public record LayerLink(
            @Wire(1) @Stored("layerId") long layerId,
            @Wire(2) @Stored("parentLayerId") long parentLayerId) {}
}
