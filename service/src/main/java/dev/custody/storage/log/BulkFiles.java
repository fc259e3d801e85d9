package dev.custody.storage.log;

import dev.custody.storage.file.FileKind;
import dev.custody.storage.file.FileRegistry;
import dev.custody.storage.file.StorageContext;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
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
    /** A file number, negated for a log segment, a position and a length. */
    private static final int REFERENCE_BYTES = Long.BYTES + 2 * Integer.BYTES;

    /** Where the next record of a file starts. At position 0, the file does not exist yet. */
    record FileEnd(String fileName, int position) {}

    private final StorageContext context;
    private final FileRegistry.Hold hold;
    private final Map<String, Long> lastSegmentNumbersByFileName = new HashMap<>();

    private final NavigableMap<Long, Long> byteCountsBySegmentNumber = new TreeMap<>();
    private long heldBytes;

    /** The files that no job is writing. A file is never extended after a restart, because its end may be torn. */
    private final Map<UUID, Deque<FileEnd>> idleFilesByGroupId = new HashMap<>();

    /** Counts the records whose references are not yet in the log. */
    private final Map<String, Integer> pendingCountsByFileName = new HashMap<>();

    BulkFiles(StorageContext context) {
        this.context = context;
        hold = context.files().holdFiles(List.of());
    }

    public static LogRecord createReference(LogRecord record, EntryLocation location) {
        byte[] payload = encodeReference(location);
        return new LogRecord(LogRecord.Type.BULK_ENTRY, record.groupId(), record.term(), record.index(), payload, null);
    }

    static byte[] encodeReference(EntryLocation location) {
        long number = FileKind.parseNumber(location.fileName());
        return ByteBuffer.allocate(REFERENCE_BYTES)
                .putLong(FileKind.SEGMENT.matchesName(location.fileName()) ? -number : number)
                .putInt(location.position())
                .putInt(location.length())
                .array();
    }

    public static EntryLocation decodeReference(long term, byte[] payload) {
        ByteBuffer input = ByteBuffer.wrap(payload);
        long number = input.getLong();
        String fileName = number < 0 ? FileKind.SEGMENT.formatName(-number) : FileKind.BULK.formatName(number);
        return new EntryLocation(term, fileName, input.getInt(), input.getInt());
    }

    /** Reserves a file until {@link #returnFile}, and holds it for {@code recordCount} calls of {@link #completeRecord}. */
    FileEnd acquireFile(UUID groupId, int recordCount) {
        Deque<FileEnd> idleFiles = idleFilesByGroupId.get(groupId);
        FileEnd file = idleFiles == null || idleFiles.isEmpty()
                ? new FileEnd(FileKind.BULK.formatName(context.files().allocateFileNumber()), 0)
                : idleFiles.pop();
        hold.addFiles(List.of(file.fileName()));
        pendingCountsByFileName.merge(file.fileName(), recordCount, Integer::sum);
        return file;
    }

    /** Lets another job append after {@code lastLocation}, unless its file is full. */
    void returnFile(UUID groupId, EntryLocation lastLocation) {
        int position = lastLocation.position() + lastLocation.length();
        if (position < context.options().checkpointBytes()) {
            idleFilesByGroupId
                    .computeIfAbsent(groupId, _ -> new ArrayDeque<>())
                    .push(new FileEnd(lastLocation.fileName(), position));
        }
    }

    /** Notes that the log segment with {@code segmentNumber} refers to {@code location}. */
    void holdRecord(EntryLocation location, long weightedBytes, long segmentNumber) {
        hold.addFiles(List.of(location.fileName()));
        lastSegmentNumbersByFileName.put(location.fileName(), segmentNumber);
        byteCountsBySegmentNumber.merge(segmentNumber, weightedBytes, Long::sum);
        heldBytes += weightedBytes;
    }

    void completeRecord(EntryLocation location) {
        pendingCountsByFileName.computeIfPresent(location.fileName(), (_, count) -> count == 1 ? null : count - 1);
        if (!isNeeded(location.fileName())) {
            releaseUnneededFiles();
        }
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
        releaseUnneededFiles();
    }

    private void releaseUnneededFiles() {
        idleFilesByGroupId.values().forEach(files -> files.removeIf(file -> !isNeeded(file.fileName())));
        idleFilesByGroupId.values().removeIf(Deque::isEmpty);
        hold.releaseFiles(name -> !isNeeded(name));
    }

    private boolean isNeeded(String fileName) {
        return lastSegmentNumbersByFileName.containsKey(fileName) || pendingCountsByFileName.containsKey(fileName);
    }
}
