package dev.custody.mirror;

import static dev.custody.mirror.SegmentMasks.ALL_SEGMENTS;
import static dev.custody.model.Blocks.BLOCK_BYTES;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictContentType;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import dev.custody.model.BlockBatch;
import dev.custody.model.BlockBuffer;
import dev.custody.model.Extent;
import dev.custody.runtime.BlockBufferPool;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a chunk as its differences from <i>sources</i>, which are blocks that the receiver has too: a block's previous
 * version in the base, or an equal block elsewhere. Only the segments that differ reach zstd. Those that they replace are
 * its dictionary, which finds the bytes that have moved.
 *
 * <p>An encoding is the length of its first zstd frame (4 bytes), a frame with the {@link ChunkHeader}, and a frame with the
 * segments. Both directions take about 1 to 3 ms per MiB, so they must not run on an event loop.
 */
public final class ChunkCodec {
    /** A payload must not make its receiver allocate or read more than a full chunk. */
    static final int MAX_BLOCK_COUNT = BlockBuffer.MAX_POOLED_BYTES / BLOCK_BYTES;

    /** Level 3 saves nothing on the differences of database pages, and level -1 sends a third to a half more. */
    private static final int ZSTD_LEVEL = 1;

    private static final int MIN_HASH_LOG = 13;
    private static final int MAX_HASH_LOG = 18;

    /** A smaller saving is not worth the receiver's time. */
    private static final double MAX_COMPRESSED_FRACTION = 0.95;

    private static final byte[] NO_DICTIONARY = {};

    /** The data of the base blocks and of the referenced blocks, which are numbered in that order. */
    private record Sources(ByteBuffer base, ByteBuffer referenced) {
        int countBaseBlocks() {
            return base.limit() / BLOCK_BYTES;
        }

        ByteBuffer sliceBlock(int sourceIndex) {
            int referenceIndex = sourceIndex - countBaseBlocks();
            if (sourceIndex < 0 || referenceIndex >= referenced.limit() / BLOCK_BYTES) {
                throw new IllegalArgumentException("no block has sourceIndex=" + sourceIndex);
            }
            return referenceIndex < 0
                    ? base.slice(sourceIndex * BLOCK_BYTES, BLOCK_BYTES)
                    : referenced.slice(referenceIndex * BLOCK_BYTES, BLOCK_BYTES);
        }

        byte[] buildDictionary(ChunkHeader header) {
            ByteBuffer dictionary = ByteBuffer.allocate(header.countReplacedBytes());
            for (int blockIndex = 0; blockIndex < header.masks().length; blockIndex++) {
                if (header.hasSource(blockIndex)) {
                    SegmentMasks.gatherSegments(
                            sliceBlock(header.sourceIndexes()[blockIndex]), 0, header.masks()[blockIndex], dictionary);
                }
            }
            return dictionary.array();
        }
    }

    private ChunkCodec() {}

    /** Loads the native library and links its functions, which would otherwise delay a node's first large chunk by 0.1 to 1 s. */
    public static void loadCompressor() {
        Native.load();
        List<Extent> extents = List.of(new Extent(0, 1, false));
        BlockBatch base = BlockBatch.create(extents, new byte[BLOCK_BYTES]);
        BlockBatch blocks = BlockBatch.create(extents, Arrays.copyOf(new byte[] {1}, BLOCK_BYTES));
        decodeBlocks(encodeBlocks(blocks, base, BlockBatch.EMPTY), base, BlockBatch.EMPTY);
    }

    /**
     * Returns a value for each data block that is the same for equal blocks, and seldom for others. Its second half separates
     * the blocks that end in their own CRC32C.
     */
    public static long[] computeFingerprints(BlockBatch blocks) {
        long[] fingerprints = new long[blocks.getDataBlockCount()];
        try (BlockBuffer data = blocks.retainData()) {
            ByteBuffer content = data.getContent();
            for (int blockIndex = 0; blockIndex < fingerprints.length; blockIndex++) {
                int lastWord = content.getInt((blockIndex + 1) * BLOCK_BYTES - Integer.BYTES);
                fingerprints[blockIndex] =
                        ((long) blocks.getChecksum(blockIndex) << Integer.SIZE) | Integer.toUnsignedLong(lastWord);
            }
        }
        return fingerprints;
    }

    /**
     * The result names only the sources that it uses, and is uncompressed unless the encoding pays.
     *
     * @param base previous versions of some of the blocks
     * @param candidates blocks at other addresses that may equal some of the blocks
     */
    public static ChunkPayload encodeBlocks(BlockBatch blocks, BlockBatch base, BlockBatch candidates) {
        try (BlockBuffer data = blocks.retainData();
                BlockBuffer baseData = base.retainData();
                BlockBuffer candidateData = candidates.retainData()) {
            ByteBuffer content = data.getContent();
            var sources = new Sources(baseData.getContent(), candidateData.getContent());
            ChunkHeader header = matchBlocks(blocks, content, base, candidates, sources);
            ByteBuffer segments = ByteBuffer.allocate(header.countCarriedBytes());
            for (int blockIndex = 0; blockIndex < header.masks().length; blockIndex++) {
                SegmentMasks.gatherSegments(content, blockIndex, header.masks()[blockIndex], segments);
            }
            byte[] segmentFrame = compressFrame(segments.array(), sources.buildDictionary(header));
            int[] usedIndexes = renumberSources(header);
            byte[] headerFrame = compressFrame(header.encodeBytes(), NO_DICTIONARY);
            var payload = new ChunkPayload(
                    BlockBatch.EMPTY,
                    ByteBuffer.allocate(Integer.BYTES + headerFrame.length + segmentFrame.length)
                            .putInt(headerFrame.length)
                            .put(headerFrame)
                            .put(segmentFrame)
                            .array(),
                    listUsedExtents(base, usedIndexes, 0),
                    listUsedExtents(candidates, usedIndexes, sources.countBaseBlocks()));
            return payload.getByteCount() <= blocks.getByteCount() * MAX_COMPRESSED_FRACTION
                    ? payload
                    : ChunkPayload.createUncompressed(blocks);
        }
    }

    /**
     * Returns the payload's blocks, or null if it is malformed or a checksum fails, as it does if a source differs from
     * the sender's. {@code base} and {@code referenced} are the content of the payload's extents.
     */
    public static @Nullable BlockBatch decodeBlocks(ChunkPayload payload, BlockBatch base, BlockBatch referenced) {
        byte[] encoding = payload.encoding();
        if (encoding == null) {
            return payload.blocks();
        }
        int headerBytes =
                encoding.length < Integer.BYTES ? -1 : ByteBuffer.wrap(encoding).getInt();
        if (headerBytes < 0 || headerBytes > encoding.length - Integer.BYTES) {
            return null;
        }
        int segmentOffset = Integer.BYTES + headerBytes;
        try (BlockBuffer baseData = base.retainData();
                BlockBuffer referencedData = referenced.retainData()) {
            var sources = new Sources(baseData.getContent(), referencedData.getContent());
            var header = ChunkHeader.parseBytes(decompressFrame(encoding, Integer.BYTES, segmentOffset, NO_DICTIONARY));
            byte[] segments =
                    decompressFrame(encoding, segmentOffset, encoding.length, sources.buildDictionary(header));
            return segments.length == header.countCarriedBytes()
                    ? assembleBlocks(header, sources, ByteBuffer.wrap(segments))
                    : null;
        } catch (ZstdException | IllegalArgumentException _) {
            return null;
        }
    }

    private static ChunkHeader matchBlocks(
            BlockBatch blocks, ByteBuffer content, BlockBatch base, BlockBatch candidates, Sources sources) {
        Map<Long, Integer> candidateIndexes = new HashMap<>();
        long[] candidateFingerprints = computeFingerprints(candidates);
        for (int candidateIndex = 0; candidateIndex < candidateFingerprints.length; candidateIndex++) {
            candidateIndexes.putIfAbsent(candidateFingerprints[candidateIndex], candidateIndex);
        }
        long[] fingerprints = computeFingerprints(blocks);
        long[] addresses = blocks.listDataAddresses();
        long[] baseAddresses = base.listDataAddresses();
        long[] masks = new long[addresses.length];
        int[] sourceIndexes = new int[addresses.length];
        var comparator = new SegmentMasks();
        for (int blockIndex = 0; blockIndex < addresses.length; blockIndex++) {
            Integer candidateIndex = candidateIndexes.get(fingerprints[blockIndex]);
            int baseIndex = Arrays.binarySearch(baseAddresses, addresses[blockIndex]);
            if (candidateIndex != null
                    && comparator.compareBlocks(content, blockIndex, sources.referenced(), candidateIndex) == 0) {
                sourceIndexes[blockIndex] = sources.countBaseBlocks() + candidateIndex;
            } else if (baseIndex >= 0) {
                masks[blockIndex] = comparator.compareBlocks(content, blockIndex, sources.base(), baseIndex);
                sourceIndexes[blockIndex] = baseIndex;
            } else {
                masks[blockIndex] = ALL_SEGMENTS;
            }
        }
        byte[] index = blocks.copyIndex();
        return new ChunkHeader(index, computeChecksum(index, content), masks, sourceIndexes);
    }

    /** Numbers only the sources that {@code header} uses, so that the receiver reads no others. Returns their old indexes. */
    private static int[] renumberSources(ChunkHeader header) {
        int[] sourceIndexes = header.sourceIndexes();
        int[] usedIndexes = IntStream.range(0, sourceIndexes.length)
                .filter(header::hasSource)
                .map(blockIndex -> sourceIndexes[blockIndex])
                .sorted()
                .distinct()
                .toArray();
        Arrays.setAll(
                sourceIndexes,
                blockIndex ->
                        header.hasSource(blockIndex) ? Arrays.binarySearch(usedIndexes, sourceIndexes[blockIndex]) : 0);
        return usedIndexes;
    }

    private static List<Extent> listUsedExtents(BlockBatch batch, int[] usedIndexes, int firstSourceIndex) {
        long[] addresses = batch.listDataAddresses();
        return Extent.joinAddresses(IntStream.of(usedIndexes)
                .map(sourceIndex -> sourceIndex - firstSourceIndex)
                .filter(blockIndex -> blockIndex >= 0 && blockIndex < addresses.length)
                .mapToLong(blockIndex -> addresses[blockIndex]));
    }

    private static @Nullable BlockBatch assembleBlocks(ChunkHeader header, Sources sources, ByteBuffer segments) {
        try (BlockBuffer data = BlockBufferPool.SHARED.acquireBuffer(header.masks().length * BLOCK_BYTES)) {
            ByteBuffer content = data.getContent();
            for (int blockIndex = 0; blockIndex < header.masks().length; blockIndex++) {
                if (header.hasSource(blockIndex)) {
                    ByteBuffer source = sources.sliceBlock(header.sourceIndexes()[blockIndex]);
                    content.put(blockIndex * BLOCK_BYTES, source, 0, BLOCK_BYTES);
                }
                SegmentMasks.scatterSegments(content, blockIndex, header.masks()[blockIndex], segments);
            }
            if (computeChecksum(header.index(), content) != header.checksum()) {
                return null;
            }
            BlockBatch blocks = BlockBatch.joinParts(header.index(), data.createReference());
            return blocks.hasValidChecksums() ? blocks : null;
        }
    }

    private static int computeChecksum(byte[] index, ByteBuffer content) {
        CRC32 checksum = new CRC32();
        checksum.update(index);
        checksum.update(content.duplicate());
        return (int) checksum.getValue();
    }

    private static byte[] compressFrame(byte[] content, byte[] dictionary) {
        try (var context = new ZstdCompressCtx()) {
            context.setLevel(ZSTD_LEVEL);
            if (dictionary.length > 0) {
                // The level's default window and hash table do not reach back as far as a segment's previous version.
                context.setWindowLog(Math.max(computeLog2(content.length) + 2, Zstd.windowLogMin()))
                        .setHashLog(Math.clamp(computeLog2(dictionary.length), MIN_HASH_LOG, MAX_HASH_LOG))
                        .loadDict(dictionary, ZstdDictContentType.RAW_CONTENT);
            }
            return context.compress(content);
        }
    }

    private static byte[] decompressFrame(byte[] encoding, int startOffset, int endOffset, byte[] dictionary) {
        int frameBytes = endOffset - startOffset;
        long contentBytes = frameBytes == 0 ? -1 : Zstd.getFrameContentSize(encoding, startOffset, frameBytes);
        if (contentBytes < 0 || contentBytes > BlockBuffer.MAX_POOLED_BYTES) {
            throw new IllegalArgumentException("zstd frame has contentBytes=" + contentBytes);
        }
        try (var context = new ZstdDecompressCtx()) {
            if (dictionary.length > 0) {
                context.loadDict(dictionary, ZstdDictContentType.RAW_CONTENT);
            }
            return context.decompress(encoding, startOffset, frameBytes, (int) contentBytes);
        }
    }

    private static int computeLog2(int value) {
        return Integer.SIZE - 1 - Integer.numberOfLeadingZeros(value);
    }
}
