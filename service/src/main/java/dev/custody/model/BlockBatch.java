package dev.custody.model;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Immutable sorted extents with their data and one CRC32C per data block. It is the payload of a write, a log record,
 * an overlay file and a delta, so a block's checksum is computed once and travels with it.
 *
 * <p>Layout, big-endian: extent count (4 bytes), data block count (4), for each extent its start address (8) and block
 * count (8, negated for a zero extent), the checksums (4 each), then the data blocks. All but
 * the data blocks is the <i>index</i>.
 *
 * <p>A chunk or a write keeps its data blocks in a {@link BlockBuffer}, until {@link #moveToHeap} or {@link #releaseData}.
 */
public final class BlockBatch {
    private static final int PREFIX_BYTES = 8;
    private static final int EXTENT_BYTES = 16;
    public static final BlockBatch EMPTY = create(List.of(), new byte[0]);

    /** Starts with the index. */
    private final ByteBuffer buffer;

    private final @Nullable BlockBuffer detachedData;

    /** The encoded form. It is null while only {@link #detachedData} has the data blocks. */
    private volatile byte @Nullable [] bytes;

    /** A data race can only repeat the verification. */
    private boolean isVerified;

    private BlockBatch(byte[] bytes, @Nullable BlockBuffer detachedData) {
        this.bytes = detachedData == null ? bytes : null;
        this.buffer = ByteBuffer.wrap(bytes);
        this.detachedData = detachedData;
    }

    /** Creates a batch whose data extents take their content, in order, from {@code data}. */
    public static BlockBatch create(List<Extent> extents, byte[] data) {
        int[] checksums = new int[data.length / BLOCK_BYTES];
        for (int blockIndex = 0; blockIndex < checksums.length; blockIndex++) {
            checksums[blockIndex] = computeChecksum(data, blockIndex * BLOCK_BYTES);
        }
        return create(extents, checksums, data);
    }

    /** Creates a batch from blocks whose checksums are already known. */
    public static BlockBatch create(List<Extent> extents, int[] checksums, byte[] data) {
        return wrap(encodeIndex(extents, checksums, data.length).put(data).array());
    }

    /** Creates a batch whose data the caller fills in, through {@link #getBytes}, before anything else uses it. */
    public static BlockBatch allocate(List<Extent> extents, int[] checksums) {
        return wrap(encodeIndex(extents, checksums, Math.multiplyExact(checksums.length, BLOCK_BYTES))
                .array());
    }

    /** Returns the encoding up to the data, in a buffer with {@code dataLength} bytes remaining. */
    public static ByteBuffer encodeIndex(List<Extent> extents, int[] checksums, int dataLength) {
        ByteBuffer output = ByteBuffer.allocate(
                PREFIX_BYTES + extents.size() * EXTENT_BYTES + checksums.length * Integer.BYTES + dataLength);
        output.putInt(extents.size()).putInt(checksums.length);
        for (Extent extent : extents) {
            output.putLong(extent.startAddress()).putLong(extent.zero() ? -extent.countBlocks() : extent.countBlocks());
        }
        for (int checksum : checksums) {
            output.putInt(checksum);
        }
        return output;
    }

    /** Takes ownership of encoded {@code bytes}; throws {@link IllegalArgumentException} if they are malformed. */
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static BlockBatch wrap(byte[] bytes) {
        BlockBatch batch = new BlockBatch(bytes, null);
        batch.checkStructure(bytes.length);
        return batch;
    }

    /** Like {@link #wrap}, for an index and its data blocks. */
    public static BlockBatch joinParts(byte[] index, BlockBuffer data) {
        BlockBatch batch = new BlockBatch(index, data);
        int dataBytes = data.getContent().remaining();
        batch.checkStructure((long) index.length + dataBytes);
        if (dataBytes != batch.getDataBlockCount() * BLOCK_BYTES) {
            throw new IllegalArgumentException("block data of length=" + dataBytes + " contradicts its index");
        }
        return batch;
    }

    /** Takes ownership of {@code data}, whose blocks get consecutive addresses from 0 on. */
    public static BlockBatch indexBlocks(BlockBuffer data) {
        ByteBuffer content = data.getContent();
        int[] checksums = new int[content.remaining() / BLOCK_BYTES];
        CRC32C crc = new CRC32C();
        for (int blockIndex = 0; blockIndex < checksums.length; blockIndex++) {
            crc.reset();
            crc.update(content.limit((blockIndex + 1) * BLOCK_BYTES));
            checksums[blockIndex] = (int) crc.getValue();
        }
        return joinParts(
                encodeIndex(List.of(new Extent(0, checksums.length, false)), checksums, 0)
                        .array(),
                data);
    }

    /** Returns a batch with its own reference to the data blocks, at consecutive addresses from {@code startAddress} on. */
    public BlockBatch retainAt(long startAddress) {
        int[] checksums = new int[getDataBlockCount()];
        Arrays.setAll(checksums, this::getChecksum);
        var extent = new Extent(startAddress, startAddress + checksums.length, false);
        return joinParts(encodeIndex(List.of(extent), checksums, 0).array(), retainData());
    }

    public byte[] copyData() {
        byte[] copy = new byte[getDataByteCount()];
        try (BlockBuffer data = retainData()) {
            data.getContent().get(copy);
        }
        return copy;
    }

    /** Returns the length of the encoded form. */
    public static long computeByteCount(long extentCount, long dataBlockCount) {
        return PREFIX_BYTES + extentCount * EXTENT_BYTES + dataBlockCount * (Integer.BYTES + BLOCK_BYTES);
    }

    /** Returns the length of the data blocks that the unverified encoded form at {@code position} claims. */
    public static long readDataByteCount(ByteBuffer content, int position) {
        return Integer.toUnsignedLong(content.getInt(position + Integer.BYTES)) * BLOCK_BYTES;
    }

    public static int computeChecksum(byte[] data, int blockOffset) {
        CRC32C crc = new CRC32C();
        crc.update(data, blockOffset, BLOCK_BYTES);
        return (int) crc.getValue();
    }

    /** Returns whether the block is what was stored with {@code checksum}, which may be a {@link LostBlockMarker}. */
    public static boolean matchesChecksum(byte[] data, int blockOffset, int checksum) {
        return computeChecksum(data, blockOffset) == checksum || LostBlockMarker.isMarker(data, blockOffset, checksum);
    }

    /** Returns the encoded form, after {@link #moveToHeap}. The caller must not modify it. */
    @JsonValue
    public byte[] getBytes() {
        if (bytes == null) {
            moveToHeap();
        }
        return requireNonNull(bytes);
    }

    /** Returns the length of the encoded form. */
    public int getByteCount() {
        return getDataOffset(getDataBlockCount());
    }

    public int getDataByteCount() {
        return getDataBlockCount() * BLOCK_BYTES;
    }

    public byte[] copyIndex() {
        return Arrays.copyOf(buffer.array(), getDataOffset(0));
    }

    /** Returns the data blocks without copying them. They stay valid until the caller closes the result. */
    public synchronized BlockBuffer retainData() {
        byte[] encoded = bytes;
        return encoded == null
                ? requireNonNull(detachedData).createReference()
                : BlockBuffer.wrapUnpooled(ByteBuffer.wrap(encoded).position(getDataOffset(0)));
    }

    /** Copies the data blocks out of their {@link BlockBuffer}, if any, so that they outlive {@link #releaseData}. */
    public synchronized void moveToHeap() {
        if (bytes == null) {
            try (BlockBuffer data = requireNonNull(detachedData)) {
                bytes = ByteBuffer.allocate(getByteCount())
                        .put(buffer.array())
                        .put(data.getContent())
                        .array();
            }
        }
    }

    /** Closes the batch's {@link BlockBuffer}, if it has one. Any later access to its data throws; the index stays valid. */
    public synchronized void releaseData() {
        if (detachedData != null) {
            detachedData.close();
        }
    }

    public int getExtentCount() {
        return buffer.getInt(0);
    }

    public int getDataBlockCount() {
        return buffer.getInt(Integer.BYTES);
    }

    public Extent getExtent(int extentIndex) {
        int position = PREFIX_BYTES + extentIndex * EXTENT_BYTES;
        long startAddress = buffer.getLong(position);
        long signedCount = buffer.getLong(position + Long.BYTES);
        return new Extent(startAddress, startAddress + Math.abs(signedCount), signedCount < 0);
    }

    public List<Extent> listExtents() {
        List<Extent> extents = new ArrayList<>(getExtentCount());
        for (int extentIndex = 0; extentIndex < getExtentCount(); extentIndex++) {
            extents.add(getExtent(extentIndex));
        }
        return extents;
    }

    public boolean containsAddress(long address) {
        for (int extentIndex = 0; extentIndex < getExtentCount(); extentIndex++) {
            Extent extent = getExtent(extentIndex);
            if (extent.startAddress() <= address && address < extent.endAddress()) {
                return true;
            }
        }
        return false;
    }

    public long[] listDataAddresses() {
        return listExtents().stream()
                .filter(extent -> !extent.zero())
                .flatMapToLong(extent -> LongStream.range(extent.startAddress(), extent.endAddress()))
                .toArray();
    }

    /** Requires that nothing shares this batch's bytes. */
    public void setChecksum(int dataBlockIndex, int checksum) {
        buffer.putInt(getChecksumOffset(dataBlockIndex), checksum);
    }

    public int getChecksum(int dataBlockIndex) {
        return buffer.getInt(getChecksumOffset(dataBlockIndex));
    }

    public boolean isLostBlock(int dataBlockIndex) {
        int checksum = getChecksum(dataBlockIndex);
        return checksum == LostBlockMarker.CHECKSUM
                && LostBlockMarker.isMarker(getBytes(), getDataOffset(dataBlockIndex), checksum);
    }

    /** Lists the addresses of the {@link LostBlockMarker}s, in order. */
    public List<Long> listLostAddresses() {
        int[] blockIndexes = IntStream.range(0, getDataBlockCount())
                .filter(this::isLostBlock)
                .toArray();
        if (blockIndexes.length == 0) {
            return List.of();
        }
        long[] addresses = listDataAddresses();
        return Arrays.stream(blockIndexes)
                .mapToObj(blockIndex -> addresses[blockIndex])
                .toList();
    }

    /** Returns a copy with a {@link LostBlockMarker} in place of each data block at {@code lostAddresses}. */
    public BlockBatch withLostBlocks(List<Long> lostAddresses) {
        BlockBatch copy = new BlockBatch(getBytes().clone(), null);
        long[] addresses = listDataAddresses();
        for (long address : lostAddresses) {
            int blockIndex = Arrays.binarySearch(addresses, address);
            copy.buffer.putInt(
                    getChecksumOffset(blockIndex),
                    LostBlockMarker.writeMarker(copy.getBytes(), getDataOffset(blockIndex)));
        }
        return copy;
    }

    /** Returns the position in {@link #getBytes} of a data block. */
    public int getDataOffset(int dataBlockIndex) {
        return getChecksumOffset(getDataBlockCount()) + dataBlockIndex * BLOCK_BYTES;
    }

    /** A batch is immutable, so only the first successful call reads the data. */
    public boolean hasValidChecksums() {
        if (isVerified) {
            return true;
        }
        try (BlockBuffer data = retainData()) {
            ByteBuffer content = data.getContent();
            CRC32C crc = new CRC32C();
            for (int blockIndex = 0; blockIndex < getDataBlockCount(); blockIndex++) {
                crc.reset();
                crc.update(content.limit((blockIndex + 1) * BLOCK_BYTES));
                if ((int) crc.getValue() != getChecksum(blockIndex) && !isLostBlock(blockIndex)) {
                    return false;
                }
            }
        }
        isVerified = true;
        return true;
    }

    /**
     * Overlays this batch on {@code target}, whose first byte is {@code skippedBytes} into the block at
     * {@code startAddress}. Bytes that no extent covers stay unchanged.
     */
    public void copyTo(long startAddress, int skippedBytes, byte[] target) {
        int dataBlockIndex = 0;
        for (int extentIndex = 0; extentIndex < getExtentCount(); extentIndex++) {
            Extent extent = getExtent(extentIndex);
            long extentStart = (extent.startAddress() - startAddress) * BLOCK_BYTES - skippedBytes;
            int from = Math.clamp(extentStart, 0, target.length);
            int to = Math.clamp(extentStart + extent.countBlocks() * BLOCK_BYTES, 0, target.length);
            if (extent.zero()) {
                Arrays.fill(target, from, to, (byte) 0);
                continue;
            }
            if (from < to) {
                try (BlockBuffer data = retainData()) {
                    data.getContent()
                            .get(dataBlockIndex * BLOCK_BYTES + (int) (from - extentStart), target, from, to - from);
                }
            }
            dataBlockIndex += (int) extent.countBlocks();
        }
    }

    private int getChecksumOffset(int dataBlockIndex) {
        return PREFIX_BYTES + getExtentCount() * EXTENT_BYTES + dataBlockIndex * Integer.BYTES;
    }

    private void checkStructure(long byteCount) {
        if (buffer.limit() < PREFIX_BYTES
                || getExtentCount() < 0
                || getDataBlockCount() < 0
                || byteCount != computeByteCount(getExtentCount(), getDataBlockCount())
                || buffer.limit() < getDataOffset(0)) {
            throw new IllegalArgumentException("block batch of length=" + byteCount + " contradicts its counts");
        }
        long previousEnd = 0;
        long dataBlockCount = 0;
        for (int extentIndex = 0; extentIndex < getExtentCount(); extentIndex++) {
            Extent extent = getExtent(extentIndex);
            if (extent.startAddress() < previousEnd) {
                throw new IllegalArgumentException(extent + " starts before previousEnd=" + previousEnd);
            }
            previousEnd = extent.endAddress();
            dataBlockCount += extent.zero() ? 0 : extent.countBlocks();
        }
        if (dataBlockCount != getDataBlockCount()) {
            throw new IllegalArgumentException(
                    "extents hold %d data blocks, expected %d".formatted(dataBlockCount, getDataBlockCount()));
        }
    }
}
