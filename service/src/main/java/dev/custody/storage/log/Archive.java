package dev.custody.storage.log;

import dev.custody.model.Stored;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.LogEntry;
import dev.custody.storage.file.Checksums;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.file.OutputFiles;
import dev.custody.storage.file.Volume;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * A file with consecutive entries of one group and one term, moved out of the shared log. A sparse table of slots, one
 * per entry, precedes the records, so entries can be appended and none of them costs heap or manifest space.
 */
public record Archive(
        @Stored("fileName") String fileName,
        @Stored("term") long term,
        @Stored("firstIndex") long firstIndex,
        @Stored("lastIndex") long lastIndex,
        @Stored("endPosition") int endPosition) {
    private static final int SLOT_COUNT = 16_384;

    /** A slot holds the record's position, its length and a checksum of the two. */
    private static final int SLOT_BYTES = 12;

    private static final int RECORDS_POSITION = FileKind.HEADER_BYTES + SLOT_COUNT * SLOT_BYTES;

    public static Archive create(OutputFiles output, long term, long firstIndex) {
        return new Archive(
                output.createFileWithHeader(FileKind.ARCHIVE), term, firstIndex, firstIndex - 1, RECORDS_POSITION);
    }

    int countRecordBytes() {
        return endPosition - RECORDS_POSITION;
    }

    public boolean canAppend(EntryLocation location, int maxBytes) {
        return location.term() == term && lastIndex - firstIndex + 1 < SLOT_COUNT && countRecordBytes() < maxBytes;
    }

    /** Copies a record unchanged, so that damage to it stays detectable. */
    public Archive appendEntry(Volume volume, OutputFiles output, EntryLocation source) {
        ByteBuffer record = ByteBuffer.allocate(source.length());
        volume.readIfPresent(source.fileName(), source.position(), record);
        output.write(fileName, endPosition, record.clear());
        ByteBuffer slot = ByteBuffer.allocate(SLOT_BYTES).putInt(endPosition).putInt(source.length());
        output.write(fileName, getSlotPosition(lastIndex + 1), Checksums.appendChecksum(slot));
        return new Archive(fileName, term, firstIndex, lastIndex + 1, endPosition + source.length());
    }

    public Archive truncateAfter(long index) {
        return new Archive(fileName, term, firstIndex, Math.min(lastIndex, index), endPosition);
    }

    public EntryLocation locateEntry(Volume volume, long index) {
        ByteBuffer slot = volume.readBytes(fileName, getSlotPosition(index), SLOT_BYTES);
        if (!Checksums.endsWithChecksum(slot)) {
            throw new CorruptDataException("slot of index=%d in file=%s fails its checksum".formatted(index, fileName));
        }
        return new EntryLocation(term, fileName, slot.getInt(), slot.getInt());
    }

    /** Returns at least one entry, and no more once {@code maxBytes} is reached. */
    public List<LogEntry> readEntries(Volume volume, UUID groupId, long startIndex, int maxBytes) {
        List<LogEntry> entries = new ArrayList<>();
        long byteCount = 0;
        for (long index = startIndex; index <= lastIndex && byteCount < maxBytes; index++) {
            EntryLocation location = locateEntry(volume, index);
            entries.add(location.readEntry(volume, groupId, index));
            byteCount += location.length();
        }
        return entries;
    }

    private long getSlotPosition(long index) {
        return FileKind.HEADER_BYTES + (index - firstIndex) * SLOT_BYTES;
    }
}
