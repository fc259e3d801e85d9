package dev.custody.storage.engine;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.model.Blocks.END_ADDRESS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.storage.Layers;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Builds batches whose every block is determined by its address and a nonzero version. */
public final class TestBlocks {
    private TestBlocks() {}

    public static BlockBatch createData(long startAddress, int blockCount, long version) {
        return createBatch(List.of(new Extent(startAddress, startAddress + blockCount, false)), version);
    }

    public static BlockBatch createZeroes(long startAddress, long endAddress) {
        return createBatch(List.of(new Extent(startAddress, endAddress, true)), 0);
    }

    static BlockBatch createBatch(List<Extent> extents, long version) {
        long blockCount = extents.stream()
                .filter(extent -> !extent.zero())
                .mapToLong(Extent::countBlocks)
                .sum();
        ByteBuffer data = ByteBuffer.allocate((int) blockCount * BLOCK_BYTES);
        for (Extent extent : extents) {
            for (long address = extent.startAddress(); !extent.zero() && address < extent.endAddress(); address++) {
                data.put(createBlock(address, version));
            }
        }
        return BlockBatch.create(extents, data.array());
    }

    /** Returns the version of each data block, having checked that the block is complete and at its own address. */
    static NavigableMap<Long, Long> decodeVersions(BlockBatch blocks) {
        NavigableMap<Long, Long> versions = new TreeMap<>();
        for (Extent extent : blocks.listExtents()) {
            for (long address = extent.startAddress(); !extent.zero() && address < extent.endAddress(); address++) {
                ByteBuffer block =
                        ByteBuffer.wrap(blocks.getBytes()).slice(blocks.getDataOffset(versions.size()), BLOCK_BYTES);
                long version = block.getLong(0);
                assertThat(block.mismatch(createBlock(address, version)))
                        .as("first wrong byte at address=%d", address)
                        .isEqualTo(-1);
                versions.put(address, version);
            }
        }
        return versions;
    }

    /** Returns the version of every data block of a layer. */
    static NavigableMap<Long, Long> readVersions(Layers layers, long layerId) {
        NavigableMap<Long, Long> versions = new TreeMap<>();
        for (long address = 0; address < END_ADDRESS; ) {
            Layers.BlockSlice slice = layers.readChanges(Layers.EMPTY, layerId, address, END_ADDRESS, 256);
            versions.putAll(decodeVersions(slice.blocks()));
            address = slice.endAddress();
        }
        return versions;
    }

    private static ByteBuffer createBlock(long address, long version) {
        ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
        while (block.hasRemaining()) {
            block.putLong(version).putLong(address + block.position());
        }
        return block.flip();
    }
}
