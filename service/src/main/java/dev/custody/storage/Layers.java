package dev.custody.storage;

import dev.custody.model.BlockBatch;
import dev.custody.model.Blocks;
import dev.custody.model.Extent;
import dev.custody.model.Stored;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * A group's blocks as a tree of layers. A layer's content is its parent's content with its own writes on top. Only
 * leaves are written, so a layer with a child is a snapshot. The mutators are called only while a committed entry is
 * applied; they do no I/O and their cost does not depend on the amount of data.
 *
 * <p>The changes between two retained layers are the ranges written on either side of their common ancestor, with the
 * content that they have in {@code layerId}. Against {@link #EMPTY} they are the layer's whole content, and zero extents
 * are omitted.
 *
 * <p>A background query answers for the moment of its call, even if the layers change before it completes. Exactly one
 * of its result and damage callbacks runs, on the event loop and never inside the call.
 */
public interface Layers extends BlockingQueries {
    /** Stands for a group of zeroes. It is not a layer of the tree. */
    long EMPTY = -1;

    /** The root of a new group's tree, which holds only zeroes. */
    long INITIAL_LAYER_ID = 0;

    /** All the changed extents below {@code endAddress}, where the next query continues. */
    record ExtentSlice(List<Extent> extents, long endAddress) {}

    /** All the changed blocks below {@code endAddress}, where the next query continues. */
    record BlockSlice(BlockBatch blocks, long endAddress) {}

    /** Upper bounds on the changes between two layers: a block overwritten after a checkpoint may count twice. */
    record ChangeEstimate(
            @Stored("blockCount") long blockCount,
            @Stored("dataBlockCount") long dataBlockCount,
            @Stored("extentCount") long extentCount) {}

    /** The parameters of {@link #readChanges}, with separate limits for data blocks and extents. */
    record Query(
            long baseLayerId, long layerId, long startAddress, long endAddress, int maxBlockCount, int maxExtentCount) {
        public static Query createUnlimited(long baseLayerId, long layerId) {
            return new Query(baseLayerId, layerId, 0, Blocks.END_ADDRESS, Integer.MAX_VALUE, Integer.MAX_VALUE);
        }
    }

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
     * Runs {@code work}, whose queries depend on each other, as one background query. It may list the changes of {@code query}
     * from its start address, read {@code layerId} within those, and read {@code baseLayerId} anywhere. In a view of {@link
     * #markLostBlocks}, the first read of a lost block aborts {@code work}; {@code onEnd} then runs, and the next call gets a marker.
     */
    void runQueriesInBackground(
            Query query, Consumer<BlockingQueries> work, Runnable onEnd, Consumer<CorruptDataException> onDamage);

    boolean containsLayer(long layerId);

    /** Returns a view whose synchronous queries throw {@link CacheMissException} instead of waiting for the disk. */
    Layers withoutBlocking();

    /** Like {@link #listChanges} for two layers of the tree, but all extents are zero extents. It reads only the indexes of runs. */
    ExtentSlice listChangedAddresses(Query query);

    /** Like {@link #listChanges}, without blocking. It ignores the query's {@code maxBlockCount}. */
    void listChangesInBackground(Query query, Consumer<ExtentSlice> onSlice, Consumer<CorruptDataException> onDamage);

    /**
     * Like {@link #readChanges}, without blocking. {@code onScanned} receives the slice's end address before its data
     * has been read, so that {@link ChangeReader} can start the next query.
     */
    void readChangesInBackground(
            Query query, LongConsumer onScanned, Consumer<BlockSlice> onSlice, Consumer<CorruptDataException> onDamage);

    /**
     * Reads a layer's verified content, zeroes included, without blocking. It is a background query, except that the
     * callback runs inside this call if the range is short and in memory.
     */
    void readBlocks(
            long layerId,
            long startAddress,
            int blockCount,
            Consumer<byte[]> onContent,
            Consumer<CorruptDataException> onDamage);

    /**
     * Reads a layer's data blocks within {@code extents}, which are sorted, disjoint and not empty, as one background query.
     * Ranges without data are omitted, so equal layers give equal batches however they are stored.
     */
    void readExtents(
            long layerId, List<Extent> extents, Consumer<BlockBatch> onBlocks, Consumer<CorruptDataException> onDamage);

    /**
     * Returns a view of these layers whose reads of changes have a {@link dev.custody.model.LostBlockMarker} in place of
     * each damaged block that {@code isLost} accepts. That runs on the event loop, for one block at a time.
     * A block whose read has failed gets one only with {@code marksUnreadBlocks}.
     */
    Layers markLostBlocks(Predicate<CorruptDataException.DamagedBlocks> isLost, boolean marksUnreadBlocks);

    /** Sets how to find the layer of an incomplete delta, or {@link #EMPTY}. Its bulk data is not rewritten. */
    void setStagingLayerSource(LongSupplier source);

    /**
     * Sets how to find the oldest layer of the live history, or {@link #EMPTY} for none. The store keeps that layer's
     * content in its most compact form, and other layers as differences from it. No query's result depends on it. If it
     * is the staging layer, a delta is folded while it arrives, provided that it is large and nearly all of the data.
     */
    void setFoldTargetSource(LongSupplier source);

    /** Estimates the size of all the blocks that this replica stores, overwritten ones included, without any I/O. */
    long estimateStoredBytes();

    /** Estimates the part of that which is stored for {@code layerIds}, and that {@code liveLayerId} does not read. */
    long estimateStoredBytes(List<Long> layerIds, long liveLayerId);

    /**
     * Returns whether the changes from {@code baseLayerId} to {@code layerId} include all those from {@code forkLayerId},
     * judged by the tree alone. None of them is {@link #EMPTY}.
     */
    boolean includesChanges(long baseLayerId, long forkLayerId, long layerId);

    /** Estimates the changes without reading any index, in time independent of their number. */
    ChangeEstimate estimateChanges(long baseLayerId, long layerId);
}
