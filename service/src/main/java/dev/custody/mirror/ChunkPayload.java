package dev.custody.mirror;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.model.Wire;
import dev.custody.replication.PayloadEncoding;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A chunk's blocks as they cross the link: either {@code blocks}, or their {@code encoding} by {@link ChunkCodec}.
 * A payload that its receiver has decoded has both.
 *
 * @param baseExtents the blocks of the delta's base that the decoder needs
 * @param referencedExtents the blocks of the delta's target that the decoder needs. The receiver has acknowledged them.
 */
public record ChunkPayload(
        @Wire(1) BlockBatch blocks,
        @Wire(2) byte @Nullable [] encoding,
        @Wire(3) List<Extent> baseExtents,
        @Wire(4) List<Extent> referencedExtents) {
    public static final ChunkPayload EMPTY = createUncompressed(BlockBatch.EMPTY);

    /** About what an extent takes in a message. */
    private static final int EXTENT_WIRE_BYTES = 16;

    public ChunkPayload {
        int maxBlockCount = encoding == null ? 0 : ChunkCodec.MAX_BLOCK_COUNT;
        checkExtents(baseExtents, maxBlockCount);
        checkExtents(referencedExtents, maxBlockCount);
    }

    public static ChunkPayload createUncompressed(BlockBatch blocks) {
        return new ChunkPayload(blocks, null, List.of(), List.of());
    }

    public static ChunkPayload fromEncoding(PayloadEncoding shared) {
        return new ChunkPayload(BlockBatch.EMPTY, shared.bytes(), shared.baseExtents(), shared.referencedExtents());
    }

    /** Returns the form in which other replicas can decode the blocks, or null if those arrived uncompressed. */
    public @Nullable PayloadEncoding toEncoding(long baseLayerId, long stagingLayerId) {
        return encoding == null
                ? null
                : new PayloadEncoding(encoding, baseLayerId, baseExtents, stagingLayerId, referencedExtents);
    }

    public ChunkPayload withBlocks(BlockBatch decodedBlocks) {
        return new ChunkPayload(decodedBlocks, encoding, baseExtents, referencedExtents);
    }

    /** Returns whether the blocks are still to be decoded. */
    public boolean isCompressed() {
        return encoding != null && blocks.getExtentCount() == 0;
    }

    public int getByteCount() {
        return encoding == null || !isCompressed()
                ? blocks.getByteCount()
                : encoding.length + (baseExtents.size() + referencedExtents.size()) * EXTENT_WIRE_BYTES;
    }

    private static void checkExtents(List<Extent> extents, int maxBlockCount) {
        long previousEndAddress = 0;
        for (Extent extent : extents) {
            if (extent.startAddress() < previousEndAddress) {
                throw new IllegalArgumentException(extent + " starts before previousEndAddress=" + previousEndAddress);
            }
            previousEndAddress = extent.endAddress();
        }
        if (Extent.countBlocks(extents) > maxBlockCount) {
            throw new IllegalArgumentException("extents of %d blocks exceed the payload's limit of %d"
                    .formatted(Extent.countBlocks(extents), maxBlockCount));
        }
    }
}
