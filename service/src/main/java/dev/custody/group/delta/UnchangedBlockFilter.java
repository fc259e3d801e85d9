package dev.custody.group.delta;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.storage.Layers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/** Removes from one chunk the blocks that have the same content in the delta's base, which the standby holds. */
final class UnchangedBlockFilter {
    private final BlockBatch blocks;
    private final Consumer<BlockBatch> callback;

    /** By index among the chunk's data blocks. */
    private final BitSet changedBlocks = new BitSet();

    /** Counts {@link #readBase} too, because a read of cached blocks completes inside its call. */
    private int pendingCount = 1;

    private UnchangedBlockFilter(BlockBatch blocks, Consumer<BlockBatch> callback) {
        this.blocks = blocks;
        this.callback = callback;
        changedBlocks.set(0, blocks.getDataBlockCount());
    }

    /** {@code callback} may run inside this call. A block whose base is damaged counts as changed. */
    static void filterBlocks(Layers layers, long baseLayerId, BlockBatch blocks, Consumer<BlockBatch> callback) {
        if (baseLayerId == Layers.EMPTY) {
            callback.accept(blocks);
        } else {
            new UnchangedBlockFilter(blocks, callback).readBase(layers, baseLayerId);
        }
    }

    private void readBase(Layers layers, long baseLayerId) {
        int blockIndex = 0;
        for (Extent extent : blocks.listExtents()) {
            if (!extent.zero()) {
                int firstIndex = blockIndex;
                int blockCount = (int) extent.countBlocks();
                blockIndex += blockCount;
                pendingCount++;
                layers.readBlocks(
                        baseLayerId,
                        extent.startAddress(),
                        blockCount,
                        content -> compareExtent(firstIndex, content),
                        _ -> finishRead());
            }
        }
        finishRead();
    }

    private void compareExtent(int firstIndex, byte[] baseContent) {
        for (int offset = 0; offset < baseContent.length; offset += BLOCK_BYTES) {
            int blockIndex = firstIndex + offset / BLOCK_BYTES;
            int position = blocks.getDataOffset(blockIndex);
            if (!blocks.isLostBlock(blockIndex)
                    && Arrays.equals(
                            baseContent,
                            offset,
                            offset + BLOCK_BYTES,
                            blocks.getBytes(),
                            position,
                            position + BLOCK_BYTES)) {
                changedBlocks.clear(blockIndex);
            }
        }
        finishRead();
    }

    private void finishRead() {
        if (--pendingCount == 0) {
            callback.accept(changedBlocks.cardinality() == blocks.getDataBlockCount() ? blocks : copyChangedBlocks());
        }
    }

    private BlockBatch copyChangedBlocks() {
        int[] blockIndexes = changedBlocks.stream().toArray();
        BlockBatch copy = BlockBatch.allocate(
                listChangedExtents(),
                Arrays.stream(blockIndexes).map(blocks::getChecksum).toArray());
        for (int index = 0; index < blockIndexes.length; index++) {
            System.arraycopy(
                    blocks.getBytes(),
                    blocks.getDataOffset(blockIndexes[index]),
                    copy.getBytes(),
                    copy.getDataOffset(index),
                    BLOCK_BYTES);
        }
        return copy;
    }

    private List<Extent> listChangedExtents() {
        List<Extent> extents = new ArrayList<>();
        int blockIndex = 0;
        for (Extent extent : blocks.listExtents()) {
            if (extent.zero()) {
                extents.add(extent);
                continue;
            }
            int blockCount = (int) extent.countBlocks();
            BitSet changed = changedBlocks.get(blockIndex, blockIndex + blockCount);
            for (int start = changed.nextSetBit(0);
                    start >= 0;
                    start = changed.nextSetBit(changed.nextClearBit(start))) {
                extents.add(new Extent(
                        extent.startAddress() + start, extent.startAddress() + changed.nextClearBit(start), false));
            }
            blockIndex += blockCount;
        }
        return extents;
    }
}
