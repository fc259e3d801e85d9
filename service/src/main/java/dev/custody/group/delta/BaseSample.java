package dev.custody.group.delta;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.mirror.ChunkPayload;
import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A few evenly spaced data blocks of a chunk, which predict whether compressing it against the base gains. */
final class BaseSample {
    private static final int MAX_BLOCK_COUNT = 8;
    private static final int MIN_STRIDE = 8;

    /** A smaller saving over plain compression is not worth a read of the base in both regions. */
    private static final double MAX_SIZE_RATIO = 0.95;

    private final BlockBatch blocks;
    private final List<Extent> extents = new ArrayList<>();

    /** {@code blocks} has at least one data block. */
    BaseSample(BlockBatch blocks) {
        this.blocks = blocks;
        // An odd stride reaches every position within database pages of 2 or 4 blocks.
        int stride = Math.max(MIN_STRIDE, Math.ceilDiv(blocks.getDataBlockCount(), MAX_BLOCK_COUNT)) | 1;
        long offset = Math.min(stride, blocks.getDataBlockCount()) / 2;
        for (Extent extent : blocks.listExtents()) {
            if (!extent.zero()) {
                for (; offset < extent.countBlocks(); offset += stride) {
                    extents.add(new Extent(extent.startAddress() + offset, extent.startAddress() + offset + 1, false));
                }
                offset -= extent.countBlocks();
            }
        }
    }

    List<Extent> listExtents() {
        return extents;
    }

    /** Compresses the sample both ways, so it must not run on an event loop. */
    boolean showsGain(BlockBatch base) {
        ByteBuffer data = ByteBuffer.allocate(extents.size() * BLOCK_BYTES);
        byte[] block = new byte[BLOCK_BYTES];
        for (Extent extent : extents) {
            blocks.copyTo(extent.startAddress(), 0, block);
            data.put(block);
        }
        BlockBatch sample = BlockBatch.create(extents, data.array());
        return ChunkPayload.compressBlocks(sample, base).getByteCount()
                <= ChunkPayload.compressBlocks(sample).getByteCount() * MAX_SIZE_RATIO;
    }
}
