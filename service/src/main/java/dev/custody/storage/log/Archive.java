package dev.custody.storage.log;

import dev.custody.model.Stored;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.UnreadableSectorException;
import dev.custody.storage.file.Checksums;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.file.OutputFiles;
import dev.custody.storage.file.Volume;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A file with consecutive entries of one group and one term, moved out of the shared log. A sparse table of slots, one
 * per entry, precedes the records, so entries can be appended and none of them costs heap or manifest space. A record in a
 * bulk file, or one that could not be read, stays there, and the archive has only a reference to it.
 *
 * @param bulkRecords null if there are none
 */
public record Archive(
        @Stored("fileName") String fileName,
        @Stored("term") long term,
        @Stored("firstIndex") long firstIndex,
        @Stored("lastIndex") long lastIndex,
        @Stored("endPosition") int endPosition,
        @Stored("bulkRecords") @Nullable BulkRecords bulkRecords) {
    record BulkRecords(
            @Stored("fileNames") List<String> fileNames,
            @Stored("byteCount") long byteCount) {
        static final BulkRecords EMPTY = new BulkRecords(List.of(), 0);

        BulkRecords addRecord(EntryLocation location) {
            return new BulkRecords(
                    Stream.concat(fileNames.stream(), Stream.of(location.fileName()))
                            .distinct()
                            .toList(),
                    byteCount + location.length());
        }
    }

    private static final int SLOT_COUNT = 16_384;

    /** A slot holds the record's position, its length and a checksum of the two. */
    private static final int SLOT_BYTES = 12;

    private static final int RECORDS_POSITION = FileKind.HEADER_BYTES + SLOT_COUNT * SLOT_BYTES;

    public static Archive create(OutputFiles output, long term, long firstIndex) {
        return new Archive(
                output.createFileWithHeader(FileKind.ARCHIVE),
                term,
                firstIndex,
                firstIndex - 1,
                RECORDS_POSITION,
                null);
    }

    long countRecordBytes() {
        return getBulkRecords().byteCount() + countOwnBytes();
    }

    /** Returns what the archive's deletion frees. Its bulk files count only if none is among {@code layerFileNames}. */
    public long countExclusiveBytes(Set<String> layerFileNames) {
        return getBulkRecords().fileNames().stream().anyMatch(layerFileNames::contains)
                ? countOwnBytes()
                : countRecordBytes();
    }

    /** Omits the records in bulk files. */
    private long countOwnBytes() {
        return (long) endPosition - RECORDS_POSITION;
    }

    Stream<String> streamFileNames() {
        return Stream.concat(Stream.of(fileName), getBulkRecords().fileNames().stream());
    }

    public boolean canAppend(EntryLocation location, int maxBytes) {
        return location.term() == term && lastIndex - firstIndex + 1 < SLOT_COUNT && countRecordBytes() < maxBytes;
    }

    /**
     * Copies a record unchanged, so that damage to it stays detectable. An unreadable one stays in its segment.
     *
     * @throws UnreadableSectorException if a page of this archive is unreadable
     */
    public Archive appendEntry(Volume volume, OutputFiles output, EntryLocation source) {
        if (FileKind.BULK.matchesName(source.fileName())) {
            return appendReference(output, source);
        }
        ByteBuffer record;
        try {
            record = volume.readBytes(source.fileName(), source.position(), source.length());
        } catch (CorruptDataException _) {
            return appendReference(output, source);
        }
        return appendContent(output, record, bulkRecords);
    }

    public Archive truncateAfter(long index) {
        return new Archive(fileName, term, firstIndex, Math.min(lastIndex, index), endPosition, bulkRecords);
    }

    public EntryLocation locateEntry(Volume volume, long index) {
        ByteBuffer slot = readVerified(volume, getSlotPosition(index), SLOT_BYTES, index);
        int position = slot.getInt();
        int length = slot.getInt();
        boolean isReference = length < RecordHeader.BYTES;
        return isReference
                ? BulkFiles.decodeReference(
                        term, readVerified(volume, position, length, index).array())
                : new EntryLocation(term, fileName, position, length);
    }

    /** Locates at least one entry, and no more once {@code maxBytes} is reached. */
    public List<EntryLocation> locateEntries(Volume volume, long startIndex, int maxBytes) {
        List<EntryLocation> locations = new ArrayList<>();
        long byteCount = 0;
        for (long index = startIndex; index <= lastIndex && byteCount < maxBytes; index++) {
            locations.add(locateEntry(volume, index));
            byteCount += locations.getLast().length();
        }
        return locations;
    }

    private BulkRecords getBulkRecords() {
        return Objects.requireNonNullElse(bulkRecords, BulkRecords.EMPTY);
    }

    private Archive appendReference(OutputFiles output, EntryLocation source) {
        byte[] reference = BulkFiles.encodeReference(source);
        ByteBuffer content =
                ByteBuffer.allocate(reference.length + Integer.BYTES).put(reference);
        return appendContent(
                output, Checksums.appendChecksum(content), getBulkRecords().addRecord(source));
    }

    private Archive appendContent(OutputFiles output, ByteBuffer content, @Nullable BulkRecords newBulkRecords) {
        int length = content.remaining();
        output.write(fileName, endPosition, content);
        ByteBuffer slot = ByteBuffer.allocate(SLOT_BYTES).putInt(endPosition).putInt(length);
        output.write(fileName, getSlotPosition(lastIndex + 1), Checksums.appendChecksum(slot));
        return new Archive(fileName, term, firstIndex, lastIndex + 1, endPosition + length, newBulkRecords);
    }

    private ByteBuffer readVerified(Volume volume, long position, int length, long index) {
        ByteBuffer content = volume.readBytes(fileName, position, length);
        if (!Checksums.endsWithChecksum(content)) {
            throw new CorruptDataException("slot of index=%d in file=%s fails its checksum".formatted(index, fileName));
        }
        return content;
    }

    private long getSlotPosition(long index) {
        return FileKind.HEADER_BYTES + (index - firstIndex) * SLOT_BYTES;
    }
}
