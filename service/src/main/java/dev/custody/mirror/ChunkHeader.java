package dev.custody.mirror;

import java.nio.ByteBuffer;

/**
 * Tells the decoder where each data block of an encoded chunk comes from.
 *
 * @param index the index of the chunk's {@link dev.custody.model.BlockBatch}
 * @param checksum the CRC-32 of the index and the data. Blocks that end in their own CRC32C all have the same CRC32C, so
 *     the checksums in the index cannot detect every wrong source.
 * @param masks for each block, the segments that the chunk carries. The others are in the block's <i>source</i>.
 * @param sourceIndexes for each block with a source, its index among the payload's base blocks and then its referenced blocks
 */
record ChunkHeader(byte[] index, int checksum, long[] masks, int[] sourceIndexes) {
    /** Throws {@link IllegalArgumentException} unless the length of {@code bytes} fits their block count. */
    static ChunkHeader parseBytes(byte[] bytes) {
        ByteBuffer input = ByteBuffer.wrap(bytes);
        int blockCount = bytes.length < Integer.BYTES ? -1 : input.getInt();
        if (blockCount < 0
                || blockCount > ChunkCodec.MAX_BLOCK_COUNT
                || bytes.length < computeIndexOffset(blockCount)) {
            throw new IllegalArgumentException(
                    "chunk header of length=%d has blockCount=%d".formatted(bytes.length, blockCount));
        }
        var header = new ChunkHeader(
                new byte[bytes.length - computeIndexOffset(blockCount)],
                input.getInt(),
                new long[blockCount],
                new int[blockCount]);
        int sourceIndex = 0;
        for (int blockIndex = 0; blockIndex < blockCount; blockIndex++) {
            header.masks[blockIndex] = input.getLong();
            sourceIndex += input.getShort();
            header.sourceIndexes[blockIndex] = sourceIndex;
        }
        input.get(header.index);
        return header;
    }

    /** Source indexes are mostly consecutive, so they are stored as differences, which compress. */
    byte[] encodeBytes() {
        ByteBuffer output = ByteBuffer.allocate(computeIndexOffset(masks.length) + index.length);
        output.putInt(masks.length).putInt(checksum);
        int previousIndex = 0;
        for (int blockIndex = 0; blockIndex < masks.length; blockIndex++) {
            output.putLong(masks[blockIndex]).putShort((short) (sourceIndexes[blockIndex] - previousIndex));
            previousIndex = sourceIndexes[blockIndex];
        }
        return output.put(index).array();
    }

    boolean hasSource(int blockIndex) {
        return masks[blockIndex] != SegmentMasks.ALL_SEGMENTS;
    }

    int countCarriedBytes() {
        int byteCount = 0;
        for (long mask : masks) {
            byteCount += SegmentMasks.countBytes(mask);
        }
        return byteCount;
    }

    /** Returns the size of the sources' segments that the chunk replaces. */
    int countReplacedBytes() {
        int byteCount = 0;
        for (int blockIndex = 0; blockIndex < masks.length; blockIndex++) {
            byteCount += hasSource(blockIndex) ? SegmentMasks.countBytes(masks[blockIndex]) : 0;
        }
        return byteCount;
    }

    private static int computeIndexOffset(int blockCount) {
        return 2 * Integer.BYTES + blockCount * (Long.BYTES + Short.BYTES);
    }
}
