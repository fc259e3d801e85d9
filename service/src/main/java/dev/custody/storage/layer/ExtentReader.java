package dev.custody.storage.layer;

import static dev.custody.model.Blocks.END_ADDRESS;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.storage.file.StorageContext;
import java.util.List;

/** Reads the data that a layer has within scattered extents, in one pass over its indexes. */
public final class ExtentReader {
    private final StorageContext context;
    private final List<Extent> extents;
    private final BlockSource.Cursor cursor;
    private int extentIndex;

    /** {@code sources} are ordered oldest first. {@code extents} are sorted, disjoint and not empty. */
    public ExtentReader(StorageContext context, List<BlockSource> sources, List<Extent> extents) {
        this.context = context;
        this.extents = extents;
        cursor = new MergedCursor(context, sources, extents.getLast().endAddress());
    }

    /** Blocks, and may be called once. {@code layerId} only describes damage. */
    public BlockBatch readBlocks(long layerId) {
        // With one extent allowed per block, a single step covers all the extents.
        int blockCount = Math.toIntExact(Extent.countBlocks(extents));
        MergeScan.Step step = new MergeScan(this::findMapping).advance(blockCount, blockCount);
        return new BlockReader(context).readVerified(step, layerId);
    }

    private Mapping findMapping(long address) {
        while (extentIndex < extents.size() && extents.get(extentIndex).endAddress() <= address) {
            extentIndex++;
        }
        if (extentIndex == extents.size()) {
            return new Mapping.Gap(address, END_ADDRESS);
        }
        Extent extent = extents.get(extentIndex);
        if (address < extent.startAddress()) {
            return new Mapping.Gap(address, extent.startAddress());
        }
        Mapping mapping = cursor.findMapping(address);
        long endAddress = Math.min(mapping.endAddress(), extent.endAddress());
        return mapping instanceof Mapping.Data
                ? mapping.slice(address, endAddress)
                : new Mapping.Gap(address, endAddress);
    }
}
