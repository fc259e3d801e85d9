package dev.custody.mirror;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictContentType;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.model.Wire;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A chunk's blocks as they cross the link: either {@code blocks}, or {@code zstdFrame} with their encoded form.
 *
 * @param baseExtents if not empty, the frame's dictionary is the batch of these extents in the delta's base
 */
public record ChunkPayload(
        @Wire(1) BlockBatch blocks,
        @Wire(2) byte @Nullable [] zstdFrame,
        @Wire(3) List<Extent> baseExtents) {
    public static final ChunkPayload EMPTY = createUncompressed(BlockBatch.EMPTY);

    /** On database pages, level 3 saves 4% more at half the speed. */
    private static final int ZSTD_LEVEL = 1;

    /** A smaller saving is not worth the receiver's time. */
    private static final double MAX_COMPRESSED_FRACTION = 0.95;

    /** Above the size of any chunk. A payload must not make its receiver allocate or read more. */
    private static final int MAX_DECOMPRESSED_BYTES = 4 << 20;

    /** About what one of {@code baseExtents} takes in a message. */
    private static final int EXTENT_WIRE_BYTES = 16;

    public ChunkPayload {
        long previousEndAddress = 0;
        for (Extent extent : baseExtents) {
            if (extent.startAddress() < previousEndAddress) {
                throw new IllegalArgumentException(extent + " starts before previousEndAddress=" + previousEndAddress);
            }
            previousEndAddress = extent.endAddress();
        }
        long baseBytes = Extent.countBlocks(baseExtents) * BLOCK_BYTES;
        if (baseBytes > (zstdFrame == null ? 0 : MAX_DECOMPRESSED_BYTES)) {
            throw new IllegalArgumentException(
                    "baseExtents of %d bytes exceed the payload's limit".formatted(baseBytes));
        }
    }

    public ChunkPayload(BlockBatch blocks, byte @Nullable [] zstdFrame) {
        this(blocks, zstdFrame, List.of());
    }

    /** Loads the native library and links its functions, which would otherwise delay a node's first large chunk by 0.1 to 1 s. */
    public static void loadCompressor() {
        Native.load();
        BlockBatch block = BlockBatch.create(List.of(new Extent(0, 1, false)), new byte[BLOCK_BYTES]);
        compressBlocks(block, block).decompressBlocks(block);
    }

    public static ChunkPayload createUncompressed(BlockBatch blocks) {
        return new ChunkPayload(blocks, null);
    }

    public static ChunkPayload compressBlocks(BlockBatch blocks) {
        return compressBlocks(blocks, BlockBatch.EMPTY);
    }

    /**
     * Takes 3 to 6 ms per MiB, so it must not run on an event loop. The result is uncompressed unless it pays.
     *
     * @param base data blocks that the receiver can read too
     */
    public static ChunkPayload compressBlocks(BlockBatch blocks, BlockBatch base) {
        try (var context = new ZstdCompressCtx()) {
            context.setLevel(ZSTD_LEVEL);
            if (base.getExtentCount() > 0) {
                loadBase(context, base, blocks.getByteCount());
            }
            var payload = new ChunkPayload(BlockBatch.EMPTY, context.compress(blocks.getBytes()), base.listExtents());
            return payload.getByteCount() <= blocks.getByteCount() * MAX_COMPRESSED_FRACTION
                    ? payload
                    : createUncompressed(blocks);
        }
    }

    public boolean isCompressed() {
        return zstdFrame != null;
    }

    public int getByteCount() {
        return zstdFrame == null ? blocks.getByteCount() : zstdFrame.length + baseExtents.size() * EXTENT_WIRE_BYTES;
    }

    /**
     * Returns the uncompressed payload, or null if the frame is malformed or a checksum fails, as it does if {@code base}
     * differs from the sender's.
     */
    public @Nullable ChunkPayload decompressBlocks(BlockBatch base) {
        if (zstdFrame == null) {
            return this;
        }
        try (var context = new ZstdDecompressCtx()) {
            long byteCount = zstdFrame.length == 0 ? 0 : Zstd.getFrameContentSize(zstdFrame);
            if (byteCount <= 0 || byteCount > MAX_DECOMPRESSED_BYTES) {
                return null;
            }
            if (!baseExtents.isEmpty()) {
                context.loadDict(base.getBytes(), ZstdDictContentType.RAW_CONTENT);
            }
            BlockBatch decompressed = BlockBatch.wrap(context.decompress(zstdFrame, (int) byteCount));
            return decompressed.hasValidChecksums() ? createUncompressed(decompressed) : null;
        } catch (ZstdException | IllegalArgumentException _) {
            return null;
        }
    }

    private static void loadBase(ZstdCompressCtx context, BlockBatch base, int contentBytes) {
        int sizeLog = Integer.SIZE - Integer.numberOfLeadingZeros(contentBytes);
        // The level's default window and hash table do not reach back as far as a block's previous version.
        context.setWindowLog(sizeLog + 1).setHashLog(sizeLog - 3);
        // Blocks that end in their own CRC32C all have the same CRC32C, so the blocks' checksums cannot detect every
        // wrong base.
        context.setChecksum(true);
        context.loadDict(base.getBytes(), ZstdDictContentType.RAW_CONTENT);
    }
}
