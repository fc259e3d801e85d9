package dev.custody.storage.log;

import dev.custody.storage.CorruptDataException;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.file.PagedContent;
import dev.custody.storage.file.Volume;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Replays one segment of the write-ahead log after a restart, telling a torn tail from damage to durable records. */
public final class SegmentRecovery {
    public interface RecordHandler {
        /** {@code payload} is empty for an entry, whose body is verified whenever it is read from {@code location}. */
        void replayRecord(RecordHeader header, EntryLocation location, byte[] payload);

        /** Unreadable sectors hide the record at {@code position} and perhaps others, which may have been synced. */
        void recordGap(long segmentNumber, int position);

        /** Like {@link #recordGap}, for one entry whose header is readable. */
        void recordUnreadableEntry(UUID groupId, long segmentNumber, int position);
    }

    private final Volume volume;
    private final long salt;
    private final long segmentNumber;
    private final boolean isLastSegment;
    private final String fileName;
    private final PagedContent pages;
    private final ByteBuffer content;

    /** The length that the records replayed so far prove to have been synced. */
    private int provenDurableBytes;

    public SegmentRecovery(Volume volume, long salt, long segmentNumber, boolean isLastSegment) {
        this.volume = volume;
        this.salt = salt;
        this.segmentNumber = segmentNumber;
        this.isLastSegment = isLastSegment;
        fileName = FileKind.SEGMENT.formatName(segmentNumber);
        pages = new PagedContent(volume, fileName);
        content = pages.getBytes();
    }

    /**
     * Replays the records from {@code startPosition} on, leaves the segment durable and returns its length. It ends the
     * segment properly, unless that ends in a gap.
     */
    public int replayRecords(int startPosition, RecordHandler handler) {
        if (pages.isReadable(0, FileKind.HEADER_BYTES) && !FileKind.SEGMENT.matchesHeader(content)) {
            return endTornSegment(0);
        }
        int position = startPosition;

        while (true) {
            RecordHeader header = findHeader(position);
            if (header != null
                    && header.type().isLoggedEntry()
                    && !pages.isReadable(position, position + header.countRecordBytes())) {
                handler.recordUnreadableEntry(header.groupId(), segmentNumber, position);
                position += header.countRecordBytes();
                continue;
            }

            if (header == null || !isReplayable(header, position)) {
                if (!mayHideSyncedRecord(header, position)) {
                    return endTornSegment(position);
                }
                handler.recordGap(segmentNumber, position);

                int nextPosition = findNextHeaderPosition(position);
                if (nextPosition < 0) {
                    rewriteUnprovenBytes(position);
                    return position;
                }
                position = nextPosition;
                continue;
            }
            provenDurableBytes = header.durableBytes();
            if (header.type() == LogRecord.Type.END_OF_SEGMENT) {
                rewriteUnprovenBytes(position + header.countRecordBytes());
                return position;
            }
            var location = new EntryLocation(header.term(), fileName, position, header.countRecordBytes());
            handler.replayRecord(
                    header,
                    location,
                    header.type().isLoggedEntry() ? new byte[0] : header.copyPayload(content, position));
            position += header.countRecordBytes();
        }
    }

    /** A durable entry with a damaged body stays in its log, so that it affects no other group. */
    private boolean isReplayable(RecordHeader header, int position) {
        return header.hasValidBody(content, position) || (header.type().isLoggedEntry() && wasDurable(position));
    }

    /**
     * Records have no space between them, so readable bytes without a stamp end the log, whatever the later sectors hold. After
     * an invalid record, those may hold the proof that it had been synced.
     */
    private boolean mayHideSyncedRecord(@Nullable RecordHeader header, int position) {
        int endPosition = position + (header == null ? RecordHeader.BYTES : header.countRecordBytes());
        return !pages.isReadable(position, endPosition)
                || (hasStamp(position) && !pages.isReadable(position, content.limit()) && !wasDurable(position));
    }

    /** Returns -1 if no record follows. */
    private int findNextHeaderPosition(int position) {
        for (int laterPosition = position + 1; laterPosition < content.limit(); laterPosition++) {
            if (findHeader(laterPosition) != null) {
                return laterPosition;
            }
        }
        return -1;
    }

    private int endTornSegment(int position) {
        if (wasDurable(position)) {
            throw new CorruptDataException("write-ahead log file=%s is damaged at position=%d, which had been synced"
                    .formatted(fileName, position));
        }
        rewriteUnprovenBytes(position);
        int endPosition = Math.max(position, FileKind.HEADER_BYTES);
        new SegmentWriter(volume, salt, ByteBuffer.allocate(FileKind.HEADER_BYTES + RecordHeader.BYTES), 0)
                .endRecoveredSegment(segmentNumber, endPosition);
        return endPosition;
    }

    /**
     * Makes the last batch durable. A sync alone would not: after a failed one, Linux keeps the data in its page cache
     * as clean, and later syncs succeed without writing it.
     */
    private void rewriteUnprovenBytes(int endPosition) {
        if (isLastSegment) {
            pages.rewriteRange(provenDurableBytes, Math.min(endPosition, content.limit()));
            volume.syncFiles(List.of(fileName));
        }
    }

    /** Returns whether a later segment or record proves that the byte at {@code position} had been synced. */
    private boolean wasDurable(int position) {
        if (!isLastSegment) {
            return true;
        }
        for (int laterPosition = position + 1; laterPosition < content.limit(); laterPosition++) {
            RecordHeader header = findHeader(laterPosition);
            if (header != null && header.durableBytes() > position) {
                return true;
            }
        }
        return false;
    }

    private @Nullable RecordHeader findHeader(int position) {
        return hasStamp(position) ? RecordHeader.decode(content, position) : null;
    }

    private boolean hasStamp(int position) {
        return position <= content.limit() - RecordHeader.BYTES
                && content.getLong(position) == RecordHeader.computeStamp(salt, segmentNumber, position);
    }
}
