package dev.custody.storage.log;

import dev.custody.storage.file.FileKind;
import dev.custody.storage.file.FileRegistry;
import dev.custody.storage.file.StorageContext;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;

/**
 * Places the records of bulk entries in files of their own group, where their blocks can stay. The shared log gets only
 * a reference to each, and holds the file for as long as recovery may replay that reference.
 */
public final class BulkFiles {
    /** A file number, a position and a length. */
    private static final int REFERENCE_BYTES = Long.BYTES + 2 * Integer.BYTES;

    private final StorageContext context;
    private final FileRegistry.Hold hold;
    private final Map<String, Long> lastSegmentNumbersByFileName = new HashMap<>();

    private final NavigableMap<Long, Long> byteCountsBySegmentNumber = new TreeMap<>();
    private long heldBytes;

    /** A file is never extended after a restart, because its end may be torn. */
    private final Map<UUID, EntryLocation> lastLocationsByGroupId = new HashMap<>();

    private List<BulkWriter.PlacedRecord> pendingRecords = new ArrayList<>();

    BulkFiles(StorageContext context) {
        this.context = context;
        hold = context.files().holdFiles(List.of());
    }

    static LogRecord createReference(LogRecord record, EntryLocation location) {
        byte[] payload = ByteBuffer.allocate(REFERENCE_BYTES)
                .putLong(FileKind.parseNumber(location.fileName()))
                .putInt(location.position())
                .putInt(location.length())
                .array();
        return new LogRecord(
                LogRecord.Type.BULK_ENTRY, record.groupId(), record.term(), record.index(), payload, new byte[0]);
    }

    public static EntryLocation decodeReference(long term, byte[] payload) {
        ByteBuffer input = ByteBuffer.wrap(payload);
        return new EntryLocation(term, FileKind.BULK.formatName(input.getLong()), input.getInt(), input.getInt());
    }

    EntryLocation placeRecord(LogRecord record) {
        EntryLocation last = lastLocationsByGroupId.get(record.groupId());
        int position = last == null ? 0 : BulkWriter.alignPosition(last.position() + last.length());
        EntryLocation location = last != null && position < context.options().checkpointBytes()
                ? new EntryLocation(record.term(), last.fileName(), position, record.countBytes())
                : new EntryLocation(
                        record.term(),
                        FileKind.BULK.formatName(context.files().allocateFileNumber()),
                        FileKind.HEADER_BYTES,
                        record.countBytes());
        lastLocationsByGroupId.put(record.groupId(), location);
        pendingRecords.add(new BulkWriter.PlacedRecord(record, location));
        return location;
    }

    /** Returns the records placed since the previous call. They must be durable before their references are written. */
    List<BulkWriter.PlacedRecord> takePendingRecords() {
        List<BulkWriter.PlacedRecord> records = pendingRecords;
        pendingRecords = new ArrayList<>();
        return records;
    }

    /** Notes that the log segment with {@code segmentNumber} refers to {@code location}. */
    void holdRecord(EntryLocation location, long weightedBytes, long segmentNumber) {
        hold.addFiles(List.of(location.fileName()));
        lastSegmentNumbersByFileName.put(location.fileName(), segmentNumber);
        byteCountsBySegmentNumber.merge(segmentNumber, weightedBytes, Long::sum);
        heldBytes += weightedBytes;
    }

    /** Returns the weighted size of the records that recovery would read. */
    long getHeldBytes() {
        return heldBytes;
    }

    /** Leaves to their groups the files that no segment from {@code firstSegmentNumber} on refers to, and ends them. */
    void releaseFiles(long firstSegmentNumber) {
        Collection<Long> byteCounts =
                byteCountsBySegmentNumber.headMap(firstSegmentNumber).values();
        heldBytes -= byteCounts.stream().mapToLong(Long::longValue).sum();
        byteCounts.clear();
        lastSegmentNumbersByFileName.values().removeIf(number -> number < firstSegmentNumber);
        lastLocationsByGroupId.values().removeIf(last -> !lastSegmentNumbersByFileName.containsKey(last.fileName()));
        hold.releaseFiles(name -> !lastSegmentNumbersByFileName.containsKey(name));
    }
}
