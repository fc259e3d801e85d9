package dev.custody.mirror;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.model.Blocks;
import dev.custody.model.Extent;
import dev.custody.storage.BlockingQueries;
import dev.custody.storage.CacheMissException;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.Layers;
import dev.custody.storage.Layers.ChangeEstimate;
import dev.custody.storage.Layers.ExtentSlice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The size of the changes between two layers.
 *
 * @param changedBytes all the changed ranges
 * @param dataBytes those that are not zeroed or trimmed, and so need space and link time
 */
public record ChangeSize(long changedBytes, long dataBytes) {
    private static final int MAX_COUNTED_EXTENTS = 20_000;

    /** Returns upper bounds, without reading an index. */
    public static ChangeSize estimateChanges(Layers layers, long baseLayerId, long layerId) {
        return convertEstimate(layers.estimateChanges(baseLayerId, layerId));
    }

    /** Returns an upper bound on the data. If zeroes may have replaced some of it, a count from cached indexes lowers that. */
    public static long computeDataBytes(Layers layers, long baseLayerId, long layerId) {
        ChangeEstimate estimate = layers.estimateChanges(baseLayerId, layerId);
        ChangeSize bounds = convertEstimate(estimate);
        try {
            return bounds.mayOverstateData() && !exceedsCountLimit(estimate)
                    ? sumExtents(layers.withoutBlocking(), baseLayerId, layerId, null)
                            .dataBytes()
                    : bounds.dataBytes();
        } catch (CacheMissException | CorruptDataException _) {
            // The store reports damage to its listener, which starts the repair.
            return bounds.dataBytes();
        }
    }

    /** Returns whether the changes have too many ranges to be counted in one step. */
    public static boolean exceedsCountLimit(ChangeEstimate estimate) {
        return estimate.extentCount() > MAX_COUNTED_EXTENTS;
    }

    /** For upper bounds: whether zeroes may have replaced some of the data. */
    public boolean mayOverstateData() {
        return dataBytes > 0 && dataBytes != changedBytes;
    }

    /** Lowers upper bounds to the size of the disks. Without a {@code layout}, only data counts as changed. */
    public ChangeSize limitToDisks(@Nullable Layout layout) {
        long maxBytes = layout == null ? dataBytes : layout.countBlockBytes();
        return new ChangeSize(Math.min(changedBytes, maxBytes), Math.min(dataBytes, maxBytes));
    }

    /** Adds the disks that {@link Layout#isRenumbered}. The result is an upper bound if there are any. */
    public ChangeSize addRenumberedDisks(Layout layout, @Nullable List<String> baseDiskNames) {
        long renumberedBytes = layout.countRenumberedBytes(baseDiskNames);
        return renumberedBytes == 0
                ? this
                : new ChangeSize(changedBytes + renumberedBytes, dataBytes).limitToDisks(layout);
    }

    /** Counts a zero extent only within the disks of {@code layout}. */
    public ChangeSize addExtents(List<Extent> extents, @Nullable Layout layout) {
        long[] endAddresses = layout == null ? new long[0] : layout.listEndAddresses();
        long blockCount = 0;
        long dataBlockCount = 0;
        for (Extent extent : extents) {
            blockCount += extent.zero() ? countBlocksWithinDisks(extent, endAddresses) : extent.countBlocks();
            dataBlockCount += extent.zero() ? 0 : extent.countBlocks();
        }
        return new ChangeSize(changedBytes + blockCount * BLOCK_BYTES, dataBytes + dataBlockCount * BLOCK_BYTES);
    }

    private static long countBlocksWithinDisks(Extent extent, long[] endAddresses) {
        long blockCount = 0;
        int lastDiskNumber = Math.min(endAddresses.length - 1, Blocks.toDiskNumber(extent.endAddress() - 1));
        for (int number = Blocks.toDiskNumber(extent.startAddress()); number <= lastDiskNumber; number++) {
            long startAddress = Math.max(extent.startAddress(), Blocks.toAddress(number, 0));
            blockCount += Math.max(0, Math.min(extent.endAddress(), endAddresses[number]) - startAddress);
        }
        return blockCount;
    }

    public static ChangeSize sumExtents(
            BlockingQueries layers, long baseLayerId, long layerId, @Nullable Layout layout) {
        ChangeSize size = new ChangeSize(0, 0);
        for (long address = 0; address < Blocks.END_ADDRESS; ) {
            ExtentSlice slice =
                    layers.listChanges(baseLayerId, layerId, address, Blocks.END_ADDRESS, MAX_COUNTED_EXTENTS);
            size = size.addExtents(slice.extents(), layout);
            address = slice.endAddress();
        }
        return size;
    }

    public static ChangeSize convertEstimate(ChangeEstimate estimate) {
        return new ChangeSize(estimate.blockCount() * BLOCK_BYTES, estimate.dataBlockCount() * BLOCK_BYTES);
    }
}
