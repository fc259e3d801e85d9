package dev.custody.storage.log;

import dev.custody.model.BlockBatch;
import dev.custody.model.Stored;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.LogEntry;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.file.Volume;
import java.nio.ByteBuffer;
import java.util.UUID;

/** Where an entry's record is stored: in a segment of the write-ahead log, in a bulk file or in an archive. */
public record EntryLocation(
        @Stored("term") long term,
        @Stored("fileName") String fileName,
        @Stored("position") int position,
        @Stored("length") int length) {
    public LogEntry readEntry(Volume volume, UUID groupId, long index) {
        ByteBuffer content = volume.readBytes(fileName, position, length);
        RecordHeader header = RecordHeader.decode(content, 0);
        if (header == null
                || !header.groupId().equals(groupId)
                || header.index() != index
                || header.term() != term
                || !header.hasValidBody(content, 0)) {
            throw describeDamage(groupId, index);
        }
        BlockBatch blocks = header.blocksLength() == 0 ? null : BlockBatch.wrap(header.copyBlocks(content, 0));
        if (blocks != null && header.type() == LogRecord.Type.INDEXED_ENTRY && !blocks.hasValidChecksums()) {
            throw describeDamage(groupId, index);
        }
        return new LogEntry(term, index, header.copyPayload(content, 0), blocks, FileKind.BULK.matchesName(fileName));
    }

    private CorruptDataException describeDamage(UUID groupId, long index) {
        return new CorruptDataException("entry with index=%d of groupId=%s in file=%s at position=%d is damaged"
                .formatted(index, groupId, fileName, position));
    }
}
