package dev.custody.cli.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.custody.cli.files.FileLister.Extent;
import dev.custody.model.Digests;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Reads every file's data streams from the master file table. fiwalk omits alternate streams, and all data of a file
 * with a hole that is larger than the volume.
 */
final class NtfsStreams {
    /**
     * All streams of one file, concatenated.
     *
     * @param summary their names and sizes, and the digests of those that are stored in the table
     */
    record Content(String summary, long sizeBytes, List<Extent> extents) {}

    private static final class Stream {
        private final List<Extent> extents = new ArrayList<>();
        private String residentDigest = "";
        private long sizeBytes;

        /** The extents' bytes from this offset on are not part of the content. */
        private long validBytes;
    }

    private static final int CHUNK_BYTES = 1 << 20;
    private static final int FIXUP_STRIDE_BYTES = 512;
    private static final int COMPRESSION_UNIT_BYTES = 64 << 10;

    /** "FILE". */
    private static final int RECORD_MAGIC = 0x454c4946;

    private static final int DATA_TYPE = 0x80;
    private static final int END_TYPE = -1;
    private static final int COMPRESSED_OR_ENCRYPTED_FLAGS = 0x40ff;
    private static final long RECORD_NUMBER_MASK = (1L << 48) - 1;

    // Offsets in a record.
    private static final int FIXUP_POINTER = 4;
    private static final int FIRST_ATTRIBUTE_POINTER = 20;
    private static final int RECORD_FLAGS = 22;
    private static final int BASE_RECORD = 32;

    // Offsets in an attribute.
    private static final int ATTRIBUTE_LENGTH = 4;
    private static final int NON_RESIDENT_FLAG = 8;
    private static final int NAME_LENGTH = 9;
    private static final int NAME_POINTER = 10;
    private static final int ATTRIBUTE_FLAGS = 12;
    private static final int VALUE_LENGTH = 16;
    private static final int VALUE_POINTER = 20;
    private static final int FIRST_CLUSTER = 16;
    private static final int RUN_LIST_POINTER = 32;
    private static final int DATA_SIZE = 48;
    private static final int INITIALIZED_SIZE = 56;

    private final Map<Long, SortedMap<String, Stream>> streamsByRecord = new HashMap<>();
    private final long clusterBytes;

    private NtfsStreams(long clusterBytes) {
        this.clusterBytes = clusterBytes;
    }

    /** {@code tableExtents} are in the order of their file offsets. */
    static NtfsStreams readTable(Path image, List<Extent> tableExtents, int recordBytes, long clusterBytes)
            throws IOException {
        var streams = new NtfsStreams(clusterBytes);
        ByteBuffer record = ByteBuffer.allocate(recordBytes).order(ByteOrder.LITTLE_ENDIAN);
        long recordNumber = 0;
        try (FileChannel channel = FileChannel.open(image)) {
            var table = new FileContent(channel, tableExtents);
            for (Extent extent : tableExtents) {
                for (long doneBytes = 0; doneBytes < extent.lengthBytes(); doneBytes += CHUNK_BYTES) {
                    byte[] chunk = table.readChunk(extent.fileOffset() + doneBytes, (int)
                            Math.min(CHUNK_BYTES, extent.lengthBytes() - doneBytes));
                    // A record can span two extents.
                    for (int offset = 0; offset < chunk.length; offset += FIXUP_STRIDE_BYTES) {
                        if (!record.put(chunk, offset, FIXUP_STRIDE_BYTES).hasRemaining()) {
                            streams.addRecord(recordNumber, record.clear());
                            recordNumber++;
                        }
                    }
                }
            }
        } catch (IndexOutOfBoundsException | IllegalArgumentException exception) {
            throw new IOException(
                    "record %d of the master file table is malformed: %s"
                            .formatted(recordNumber, exception.getMessage()),
                    exception);
        }
        return streams;
    }

    Content describeContent(long recordNumber) {
        var summary = new StringBuilder();
        List<Extent> extents = new ArrayList<>();
        long startOffset = 0;
        for (var entry :
                streamsByRecord.getOrDefault(recordNumber, new TreeMap<>()).entrySet()) {
            Stream stream = entry.getValue();
            summary.append(List.of(entry.getKey(), stream.sizeBytes, stream.residentDigest));
            for (Extent extent : stream.extents) {
                long lengthBytes = Math.min(extent.lengthBytes(), stream.validBytes - extent.fileOffset());
                if (lengthBytes > 0) {
                    extents.add(new Extent(startOffset + extent.fileOffset(), extent.volumeOffset(), lengthBytes));
                }
            }
            startOffset += roundUpToUnit(stream.sizeBytes);
        }
        return new Content(summary.toString(), startOffset, extents);
    }

    private void addRecord(long recordNumber, ByteBuffer record) {
        boolean isInUse = record.getInt(0) == RECORD_MAGIC && (record.getChar(RECORD_FLAGS) & 1) != 0;
        if (!isInUse) {
            return;
        }
        applyFixups(record);
        long baseReference = record.getLong(BASE_RECORD);
        long ownerNumber = baseReference == 0 ? recordNumber : baseReference & RECORD_NUMBER_MASK;
        for (int offset = record.getChar(FIRST_ATTRIBUTE_POINTER); record.getInt(offset) != END_TYPE; ) {
            int length = record.getInt(offset + ATTRIBUTE_LENGTH);
            if (length <= 0) {
                throw new IllegalArgumentException(
                        "the attribute at offset=%d has length=%d".formatted(offset, length));
            }
            if (record.getInt(offset) == DATA_TYPE) {
                addAttribute(ownerNumber, record.slice(offset, length).order(ByteOrder.LITTLE_ENDIAN));
            }
            offset += length;
        }
    }

    /** On disk, each stride ends with the record's sequence number, and the displaced bytes follow that number in the header. */
    private static void applyFixups(ByteBuffer record) {
        int arrayOffset = record.getChar(FIXUP_POINTER);
        for (int strideCount = 1; strideCount <= record.capacity() / FIXUP_STRIDE_BYTES; strideCount++) {
            int offset = strideCount * FIXUP_STRIDE_BYTES - Character.BYTES;
            if (record.getChar(offset) != record.getChar(arrayOffset)) {
                throw new IllegalArgumentException("it is partially written at offset=" + offset);
            }
            record.putChar(offset, record.getChar(arrayOffset + strideCount * Character.BYTES));
        }
    }

    private void addAttribute(long ownerNumber, ByteBuffer attribute) {
        int nameBytes = Byte.toUnsignedInt(attribute.get(NAME_LENGTH)) * Character.BYTES;
        Stream stream = streamsByRecord
                .computeIfAbsent(ownerNumber, _ -> new TreeMap<>())
                .computeIfAbsent(
                        nameBytes == 0 ? "" : readBytes(attribute, attribute.getChar(NAME_POINTER), nameBytes),
                        _ -> new Stream());
        if (attribute.get(NON_RESIDENT_FLAG) == 0) {
            stream.residentDigest = HexFormat.of()
                    .formatHex(Digests.computeSha256(
                            readBytes(attribute, attribute.getChar(VALUE_POINTER), attribute.getInt(VALUE_LENGTH))));
            return;
        }
        // A fragmented stream has several attributes, and only the first has its sizes.
        if (attribute.getLong(FIRST_CLUSTER) == 0) {
            stream.sizeBytes = attribute.getLong(DATA_SIZE);
            stream.validBytes = (attribute.getChar(ATTRIBUTE_FLAGS) & COMPRESSED_OR_ENCRYPTED_FLAGS) == 0
                    ? Math.min(stream.sizeBytes, attribute.getLong(INITIALIZED_SIZE))
                    : roundUpToUnit(stream.sizeBytes);
        }
        addRuns(attribute, stream.extents);
    }

    /** A run's header has the widths of its length, and of its distance from the previous run. A hole has no distance. */
    private void addRuns(ByteBuffer attribute, List<Extent> extents) {
        long fileCluster = attribute.getLong(FIRST_CLUSTER);
        long volumeCluster = 0;
        for (int offset = attribute.getChar(RUN_LIST_POINTER);
                offset < attribute.limit() && attribute.get(offset) != 0; ) {
            int lengthWidth = attribute.get(offset) & 0xf;
            int distanceWidth = (attribute.get(offset) >> 4) & 0xf;
            long clusterCount = readSignedInteger(attribute, offset + 1, lengthWidth);
            if (distanceWidth > 0) {
                volumeCluster += readSignedInteger(attribute, offset + 1 + lengthWidth, distanceWidth);
                extents.add(new Extent(
                        fileCluster * clusterBytes, volumeCluster * clusterBytes, clusterCount * clusterBytes));
            }
            if (clusterCount <= 0 || volumeCluster < 0) {
                throw new IllegalArgumentException(
                        "a run has cluster_count=%d and cluster=%d".formatted(clusterCount, volumeCluster));
            }
            fileCluster += clusterCount;
            offset += 1 + lengthWidth + distanceWidth;
        }
    }

    private static long readSignedInteger(ByteBuffer buffer, int offset, int width) {
        long value = buffer.get(offset + width - 1);
        for (int index = width - 2; index >= 0; index--) {
            value = (value << Byte.SIZE) | Byte.toUnsignedInt(buffer.get(offset + index));
        }
        return value;
    }

    /** Returns one character for each byte. */
    private static String readBytes(ByteBuffer buffer, int offset, int length) {
        return ISO_8859_1.decode(buffer.slice(offset, length)).toString();
    }

    private static long roundUpToUnit(long sizeBytes) {
        return Math.ceilDiv(sizeBytes, COMPRESSION_UNIT_BYTES) * COMPRESSION_UNIT_BYTES;
    }
}
