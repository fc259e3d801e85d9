package dev.custody.group.io;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.model.BlockBatch;
import dev.custody.model.BlockBuffer;
import dev.custody.model.Blocks;
import dev.custody.model.Extent;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns writes at any alignment into whole blocks. Partly written blocks are completed here, on the primary, so that
 * storage and mirroring never depend on a block's earlier content. Blocks of zeroes become zero extents.
 */
final class WriteEncoder {
    private static final byte[] ZERO_BLOCK = new byte[BLOCK_BYTES];

    private static final int ZERO_CHECKSUM = BlockBatch.computeChecksum(ZERO_BLOCK, 0);

    private record DataBlock(byte[] source, int offset) {}

    private final int diskNumber;
    private final List<Extent> extents = new ArrayList<>();
    private final List<DataBlock> dataBlocks = new ArrayList<>();

    WriteEncoder(int diskNumber) {
        this.diskNumber = diskNumber;
    }

    static boolean mayHaveZeroBlock(BlockBatch blocks) {
        return IntStream.range(0, blocks.getDataBlockCount())
                .anyMatch(index -> blocks.getChecksum(index) == ZERO_CHECKSUM);
    }

    /**
     * Adds a write above the blocks of all earlier ones.
     *
     * @param data the bytes to write, or null for zeroes
     * @param readBlock returns a copy of the current block at an aligned offset
     */
    void addWrite(long offset, long length, byte @Nullable [] data, LongFunction<byte[]> readBlock) {
        long endOffset = offset + length;
        for (long position = offset; position < endOffset; ) {
            long address = Blocks.toAddress(diskNumber, position);
            int skippedBytes = (int) (position % BLOCK_BYTES);
            long byteCount = Math.min(BLOCK_BYTES - skippedBytes, endOffset - position);
            if (byteCount < BLOCK_BYTES) {
                byte[] block = readBlock.apply(position - skippedBytes);
                System.arraycopy(
                        data == null ? ZERO_BLOCK : data,
                        data == null ? 0 : (int) (position - offset),
                        block,
                        skippedBytes,
                        (int) byteCount);
                addBlock(address, block, 0);
            } else if (data != null) {
                addBlock(address, data, (int) (position - offset));
            } else {
                long blockCount = (endOffset - position) / BLOCK_BYTES;
                addExtent(address, address + blockCount, true);
                byteCount = blockCount * BLOCK_BYTES;
            }
            position += byteCount;
        }
    }

    BlockBatch buildBatch(IntFunction<BlockBuffer> allocateBuffer) {
        int[] checksums = new int[dataBlocks.size()];
        for (int index = 0; index < checksums.length; index++) {
            DataBlock block = dataBlocks.get(index);
            checksums[index] = BlockBatch.computeChecksum(block.source(), block.offset());
        }
        int dataBytes = checksums.length * BLOCK_BYTES;
        BlockBatch batch = dataBytes < BlockBuffer.MIN_POOLED_BYTES || dataBytes > BlockBuffer.MAX_POOLED_BYTES
                ? BlockBatch.allocate(extents, checksums)
                : BlockBatch.joinParts(
                        BlockBatch.encodeIndex(extents, checksums, 0).array(), allocateBuffer.apply(dataBytes));
        try (BlockBuffer data = batch.retainData()) {
            ByteBuffer content = data.getContent();
            dataBlocks.forEach(block -> content.put(block.source(), block.offset(), BLOCK_BYTES));
        }
        return batch;
    }

    private void addBlock(long address, byte[] source, int sourceOffset) {
        boolean zero = Arrays.equals(source, sourceOffset, sourceOffset + BLOCK_BYTES, ZERO_BLOCK, 0, BLOCK_BYTES);
        if (!zero) {
            dataBlocks.add(new DataBlock(source, sourceOffset));
        }
        addExtent(address, address + 1, zero);
    }

    private void addExtent(long startAddress, long endAddress, boolean zero) {
        boolean extendsLast = !extents.isEmpty()
                && extents.getLast().zero() == zero
                && extents.getLast().endAddress() == startAddress;
        extents.add(new Extent(extendsLast ? extents.removeLast().startAddress() : startAddress, endAddress, zero));
    }
}
