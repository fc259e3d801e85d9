package dev.custody.mirror;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.storage.Layers;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/** Removes from one chunk the blocks that have the same content in the delta's base, which the standby holds. */
final class EqualBlockFilter {
    private final BlockBatch blocks;
    private final Consumer<BlockBatch> callback;
    private final BitSet equalBlockIndexes = new BitSet();
    private int pendingCount = 1;

    EqualBlockFilter(BlockBatch blocks, Consumer<BlockBatch> callback) {
        this.blocks = blocks;
        this.callback = callback;
    }

    void compareWithBase(Layers layers, long baseLayerId) {
        int blockIndex = 0;
        for (Extent extent : blocks.listExtents()) {
            if (!extent.zero() && baseLayerId != Layers.EMPTY) {
                int firstIndex = blockIndex;
                blockIndex += (int) extent.countBlocks();
                pendingCount++;
                layers.readBlocks(
                        baseLayerId,
                        extent.startAddress(),
                        (int) extent.countBlocks(),
                        content -> compareExtent(firstIndex, content),
                        _ -> finishRead());
            }
        }
        finishRead();
    }

    private void compareExtent(int firstIndex, byte[] content) {
        for (int offset = 0; offset < content.length; offset += BLOCK_BYTES) {
            int blockIndex = firstIndex + offset / BLOCK_BYTES;
            int position = blocks.getDataOffset(blockIndex);
            equalBlockIndexes.set(
                    blockIndex,
                    Arrays.equals(
                            content,
                            offset,
                            offset + BLOCK_BYTES,
                            blocks.getBytes(),
                            position,
                            position + BLOCK_BYTES));
        }
        finishRead();
    }

    private void finishRead() {
        if (--pendingCount == 0) {
            callback.accept(equalBlockIndexes.isEmpty() ? blocks : removeEqualBlocks());
        }
    }

    private BlockBatch removeEqualBlocks() {
        List<Extent> extents = new ArrayList<>();
        var data = new ByteArrayOutputStream();
        int blockIndex = 0;
        for (Extent extent : blocks.listExtents()) {
            if (extent.zero()) {
                extents.add(extent);
                continue;
            }
            for (long address = extent.startAddress(); address < extent.endAddress(); address++, blockIndex++) {
                if (!equalBlockIndexes.get(blockIndex)) {
                    extents.add(new Extent(address, address + 1, false));
                    data.write(blocks.getBytes(), blocks.getDataOffset(blockIndex), BLOCK_BYTES);
                }
            }
        }
        return BlockBatch.create(extents, data.toByteArray());
    }
}
