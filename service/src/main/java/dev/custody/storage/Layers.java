package dev.custody.storage;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import java.util.List;
import java.util.Set;

/**
 * A group's blocks as a tree of layers. A layer's content is its parent's content with its own writes on top. Only
 * leaves are written, so a layer with a child is a snapshot. The mutators are called only while a committed entry is
 * applied; they do no I/O and their cost does not depend on the amount of data.
 *
 * <p>In queries, {@code baseLayerId} is a retained ancestor of {@code layerId}, the layer itself, or {@link #EMPTY}.
 * Against {@code EMPTY} the result is the layer's whole content, and zero extents are omitted.
 */
public interface Layers {
    /** Stands for a group of zeroes. It is not a layer of the tree. */
    long EMPTY = -1;

    /** The root of a new group's tree, which holds only zeroes. */
    long INITIAL_LAYER_ID = 0;

    /** All the changed extents below {@code endAddress}, where the next query continues. */
    record ExtentSlice(List<Extent> extents, long endAddress) {}

    /** All the changed blocks below {@code endAddress}, where the next query continues. */
    record BlockSlice(BlockBatch blocks, long endAddress) {}

    /** Upper bounds on the changes between two layers: a block overwritten after a checkpoint may count twice. */
    record ChangeEstimate(long blockCount, long dataBlockCount, long extentCount) {}

    /** Adds an empty leaf under an existing layer. {@code layerId} has never been used in this group. */
    void createLayer(long layerId, long parentLayerId);

    /** Writes the blocks of {@code entry}, the entry being applied, to a leaf by referring to them in the log. */
    void writeBlocks(long layerId, LogEntry entry);

    /**
     * Declares the layers whose content must stay readable. Any other layer is never named again: it is dropped, merged
     * into its only child, or kept as a branch point.
     */
    void retainLayers(Set<Long> layerIds);

    /**
     * Lists the extents in {@code [startAddress, endAddress)} written between the two layers, reading no data. It always
     * makes progress, and stops early after {@code maxExtentCount} extents or a comparable amount of work.
     */
    ExtentSlice listChanges(long baseLayerId, long layerId, long startAddress, long endAddress, int maxExtentCount);

    /**
     * Reads the extents of {@link #listChanges} as they are in {@code layerId}, verifying checksums. It always makes
     * progress, and stops early at {@code maxBlockCount} data blocks or extents.
     *
     * @throws CorruptDataException if stored data fails its checksum
     */
    BlockSlice readChanges(long baseLayerId, long layerId, long startAddress, long endAddress, int maxBlockCount);

    /** Estimates the changes without reading any index, in time independent of their number. */
    ChangeEstimate estimateChanges(long baseLayerId, long layerId);
}
