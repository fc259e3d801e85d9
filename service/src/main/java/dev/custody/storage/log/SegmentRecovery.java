package dev.custody.storage.log;

import dev.custody.storage.CorruptDataException;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.file.Volume;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Replays one segment of the write-ahead log after a restart, telling a torn tail from damage to durable records. */
public final class SegmentRecovery {
    public interface RecordHandler {
        /** {@code payload} is empty for an entry, whose body is verified whenever it is read from {@code location}. */
        void replayRecord(RecordHeader header, EntryLocation location, byte[] payload);
    }

    private final Volume volume;
    private final long salt;
    private final long segmentNumber;
    private final boolean isLastSegment;
    private final String fileName;
    private final ByteBuffer content;

    /** The length that the records replayed so far prove to have been synced. */
    private int provenDurableBytes;

    public SegmentRecovery(Volume volume, long salt, long segmentNumber, boolean isLastSegment) {
        this.volume = volume;
        this.salt = salt;
        this.segmentNumber = segmentNumber;
        this.isLastSegment = isLastSegment;
        fileName = FileKind.SEGMENT.formatName(segmentNumber);
        content = volume.readFile(fileName);
    }

    /** Replays the records, leaves the segment durable and properly ended, and returns its length. */
    public int replayRecords(RecordHandler handler) {
        int position = FileKind.HEADER_BYTES;
        if (!FileKind.SEGMENT.matchesHeader(content)) {
            return endTornSegment(0);
        }
        for (RecordHeader header = findHeader(position); header != null; header = findHeader(position)) {
            boolean isEntry = header.type().isLoggedEntry();
            // A durable entry with a damaged body stays in its log, so that it affects no other group.
            if (!header.hasValidBody(content, position) && !(isEntry && wasDurable(position))) {
                break;
            }
            provenDurableBytes = header.durableBytes();
            if (header.type() == LogRecord.Type.END_OF_SEGMENT) {
                rewriteUnprovenBytes(position + header.countRecordBytes());
                return position;
            }
            var location = new EntryLocation(header.term(), fileName, position, header.countRecordBytes());
            handler.replayRecord(header, location, isEntry ? new byte[0] : header.copyPayload(content, position));
            position += header.countRecordBytes();
        }
        return endTornSegment(position);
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
            volume.write(
                    fileName, provenDurableBytes, content.slice(provenDurableBytes, endPosition - provenDurableBytes));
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
        boolean hasStamp = position <= content.limit() - RecordHeader.BYTES
                && content.getLong(position) == RecordHeader.computeStamp(salt, segmentNumber, position);
        return hasStamp ? RecordHeader.decode(content, position) : null;
    }
}
