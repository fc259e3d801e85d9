package dev.custody.storage;

import static dev.custody.model.Blocks.END_ADDRESS;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.storage.CorruptDataException.DamagedBlocks;
import dev.custody.storage.ReplicaHeader.LayerLink;
import java.util.List;
import java.util.Set;

/** Answers block queries from a group's {@link LayerTree}, synchronously on the event loop. */
final class DiskLayers implements Layers {
    private final StorageContext context;
    private final DiskGroupStore group;
    private final LayerTree tree;
    private final DiskGroupLog log;

    DiskLayers(StorageContext context, DiskGroupStore group, LayerTree tree, DiskGroupLog log) {
        this.context = context;
        this.group = group;
        this.tree = tree;
        this.log = log;
    }

    @Override
    public void createLayer(long layerId, long parentLayerId) {
        group.markDirty();
        tree.createLayer(layerId, parentLayerId);
    }

    @Override
    public void writeBlocks(long layerId, LogEntry entry) {
        group.markDirty();
        BlockBatch blocks = entry.blocks();
        if (blocks != null && blocks.getExtentCount() > 0) {
            EntryLocation location = log.locateEntry(entry.index());
            long position = (long) location.position() + RecordHeader.BYTES + entry.command().length;
            tree.getWritableMemtable(layerId).writeBlocks(blocks, location.fileName(), position);
        }
    }

    @Override
    public void retainLayers(Set<Long> layerIds) {
        group.markDirty();
        tree.retainLayers(layerIds);
    }

    @Override
    public ExtentSlice listChanges(
            long baseLayerId, long layerId, long startAddress, long endAddress, int maxExtentCount) {
        MergeScan scan = new MergeScan(context, tree.listSources(baseLayerId, layerId), startAddress, endAddress);
        List<Extent> extents = group.readStoredData(() -> new BlockReader(context).listVerified(scan, maxExtentCount));
        return new ExtentSlice(extents, scan.getAddress());
    }

    @Override
    public BlockSlice readChanges(
            long baseLayerId, long layerId, long startAddress, long endAddress, int maxBlockCount) {
        MergeScan scan = new MergeScan(context, tree.listSources(baseLayerId, layerId), startAddress, endAddress);
        BlockBatch blocks =
                group.readStoredData(() -> new BlockReader(context).readVerified(scan, layerId, maxBlockCount));
        return new BlockSlice(blocks, scan.getAddress());
    }

    @Override
    public ChangeEstimate estimateChanges(long baseLayerId, long layerId) {
        long blockCount = 0;
        long dataBlockCount = 0;
        long extentCount = 0;
        for (BlockSource source : tree.listSources(baseLayerId, layerId)) {
            ChangeEstimate changes = source.estimateChanges();
            blockCount = Math.min(blockCount + changes.blockCount(), END_ADDRESS);
            dataBlockCount += changes.dataBlockCount();
            // Each newer extent can also split an older one in two.
            extentCount += changes.extentCount() * (extentCount == 0 ? 1 : 2);
        }
        if (baseLayerId == EMPTY) {
            blockCount = dataBlockCount;
        }
        return new ChangeEstimate(blockCount, dataBlockCount, Math.min(extentCount, blockCount));
    }

    /**
     * Reads one layer's own blocks only so that their damage is reported, and returns the address at which to continue.
     * Damage to an index ends the layer, because the extents behind it are unknown.
     */
    long verifyBlocks(LayerLink layer, long startAddress, long endAddress, int maxBlockCount) {
        try {
            return readChanges(layer.parentLayerId(), layer.layerId(), startAddress, endAddress, maxBlockCount)
                    .endAddress();
        } catch (CorruptDataException damage) {
            DamagedBlocks blocks = damage.getDamagedBlocks();
            return blocks == null ? endAddress : blocks.endAddress();
        }
    }

    /** Reports the blocks that background work found damaged, in whichever layers read them now. */
    void verifyAddresses(List<Long> addresses) {
        for (long address : addresses) {
            tree.listLinks().forEach(layer -> verifyBlocks(layer, address, address + 1, 1));
        }
    }
}
