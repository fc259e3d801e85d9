package dev.custody.storage.layer;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.model.BlockBatch;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.CorruptDataException.DamagedBlocks;
import dev.custody.storage.file.StorageContext;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Rewrites damaged blocks where they are stored. The recorded checksum identifies the right content of that location,
 * so the repair holds for every layer that shares it. No fold writes there meanwhile: a fold writes only blocks that no
 * layer reads from the base.
 */
public final class BlockRepair {
    private static final int STEP_BLOCK_COUNT = 256;

    private final StorageContext context;
    private final List<BlockSource> sources;
    private final DamagedBlocks range;

    /** {@code sources} make up the whole content of the range's layer. */
    public BlockRepair(StorageContext context, List<BlockSource> sources, DamagedBlocks range) {
        this.context = context;
        this.sources = sources;
        this.range = range;
    }

    /** Returns whether the range is intact afterwards. */
    public boolean repairFrom(BlockBatch replacement) {
        try {
            Set<String> changedFileNames = new TreeSet<>();
            for (MergeScan scan = startScan(); !scan.isFinished(); ) {
                for (Mapping.Data data :
                        scan.advance(STEP_BLOCK_COUNT, STEP_BLOCK_COUNT).data()) {
                    if (writeMatchingBlocks(data, replacement)) {
                        changedFileNames.add(data.fileName());
                    }
                }
            }
            context.volume().syncFiles(changedFileNames);
            for (MergeScan scan = startScan(); !scan.isFinished(); ) {
                new BlockReader(context)
                        .readVerified(scan.advance(STEP_BLOCK_COUNT, STEP_BLOCK_COUNT), range.layerId());
            }
            return true;
        } catch (CorruptDataException _) {
            return false;
        }
    }

    private MergeScan startScan() {
        return new MergeScan(context, sources, range.startAddress(), range.endAddress());
    }

    private boolean writeMatchingBlocks(Mapping.Data data, BlockBatch replacement) {
        byte[] content = new byte[(int) data.countBlocks() * BLOCK_BYTES];
        replacement.copyTo(data.startAddress(), 0, content);
        boolean changed = false;
        for (int blockIndex = 0; blockIndex < data.countBlocks(); blockIndex++) {
            int offset = blockIndex * BLOCK_BYTES;
            if (BlockBatch.matchesChecksum(content, offset, data.getChecksum(blockIndex))) {
                context.volume()
                        .write(
                                data.fileName(),
                                data.position() + offset,
                                ByteBuffer.wrap(content, offset, BLOCK_BYTES));
                changed = true;
            }
        }
        return changed;
    }
}
