package dev.custody.mirror;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import dev.custody.model.BlockBatch;
import dev.custody.model.Wire;
import org.jspecify.annotations.Nullable;

/** A chunk's blocks as they cross the link: either {@code blocks}, or {@code zstdFrame} with their encoded form. */
public record ChunkPayload(
        @Wire(1) BlockBatch blocks, @Wire(2) byte @Nullable [] zstdFrame) {
    public static final ChunkPayload EMPTY = createUncompressed(BlockBatch.EMPTY);

    /** On database pages, level 3 saves 4% more at half the speed. */
    private static final int ZSTD_LEVEL = 1;

    /** A smaller saving is not worth the receiver's time. */
    private static final double MAX_COMPRESSED_FRACTION = 0.95;

    /** Above the size of any chunk. A frame must not make its receiver allocate more. */
    private static final int MAX_DECOMPRESSED_BYTES = 4 << 20;

    /** Loads the native library and links its functions, which would otherwise delay a node's first large chunk by 0.1 to 1 s. */
    public static void loadCompressor() {
        Native.load();
        Zstd.decompress(Zstd.compress(new byte[1], ZSTD_LEVEL), 1);
    }

    public static ChunkPayload createUncompressed(BlockBatch blocks) {
        return new ChunkPayload(blocks, null);
    }

    /** Takes about 3 ms per MiB, so it must not run on an event loop. The result is uncompressed unless it pays. */
    public static ChunkPayload compressBlocks(BlockBatch blocks) {
        byte[] frame = Zstd.compress(blocks.getBytes(), ZSTD_LEVEL);
        return frame.length <= blocks.getBytes().length * MAX_COMPRESSED_FRACTION
                ? new ChunkPayload(BlockBatch.EMPTY, frame)
                : createUncompressed(blocks);
    }

    public boolean isCompressed() {
        return zstdFrame != null;
    }

    public int getByteCount() {
        return zstdFrame == null ? blocks.getBytes().length : zstdFrame.length;
    }

    /** Returns the uncompressed payload, or null if the frame is malformed or a block fails its checksum. */
    public @Nullable ChunkPayload decompressBlocks() {
        if (zstdFrame == null) {
            return this;
        }
        try {
            long byteCount = zstdFrame.length == 0 ? 0 : Zstd.getFrameContentSize(zstdFrame);
            if (byteCount <= 0 || byteCount > MAX_DECOMPRESSED_BYTES) {
                return null;
            }
            BlockBatch decompressed = BlockBatch.wrap(Zstd.decompress(zstdFrame, (int) byteCount));
            return decompressed.hasValidChecksums() ? createUncompressed(decompressed) : null;
        } catch (ZstdException | IllegalArgumentException _) {
            return null;
        }
    }
}
