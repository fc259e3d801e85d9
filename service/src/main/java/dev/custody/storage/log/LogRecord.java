package dev.custody.storage.log;

import dev.custody.model.BlockBatch;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.LogEntry;
import java.util.Arrays;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A record of the write-ahead log, before it has a position. A field that its type does not use is 0, empty or null. */
public record LogRecord(
        Type type,
        UUID groupId,
        long term,
        long index,
        byte[] payload,
        @Nullable BlockBatch blocks) {
    /** A small record or a zero extent costs more heap in a memtable than space in the log, so it is weighted up. */
    private static final int MIN_EXTENT_WEIGHT = 1024;

    private static final byte[] NO_BYTES = new byte[0];
    private static final UUID NO_GROUP = new UUID(0, 0);

    public enum Type {
        /** A {@link LogEntry}; the payload is its command. */
        ENTRY('E'),
        /** An entry whose record is in a bulk file; the payload is its location. */
        BULK_ENTRY('B'),
        /** An entry in a bulk file. Its checksum ends with the index of its blocks, which has those of the data. */
        INDEXED_ENTRY('I'),
        TRUNCATE_AFTER('T'),
        RETAIN_FROM('K'),
        REPLICA_STATE('S'),
        DELETE_GROUP('D'),
        /** The payload is a {@link GroupImage}. */
        REPLACE_GROUP('R'),
        /** Exists only for its header, which proves that the records before it were durable. */
        SYNC_MARKER('M'),
        END_OF_SEGMENT('Z');

        final int code;

        Type(int code) {
            this.code = code;
        }

        static Type fromCode(int code) {
            return Arrays.stream(values())
                    .filter(type -> type.code == code)
                    .findFirst()
                    .orElseThrow(() -> new CorruptDataException("unknown log record type code=" + code));
        }
    }

    public static LogRecord createForEntry(UUID groupId, LogEntry entry) {
        Type type = entry.isBulk() && entry.blocks() != null ? Type.INDEXED_ENTRY : Type.ENTRY;
        return new LogRecord(type, groupId, entry.term(), entry.index(), entry.command(), entry.blocks());
    }

    public static LogRecord createWithIndex(Type type, UUID groupId, long index) {
        return new LogRecord(type, groupId, 0, index, NO_BYTES, null);
    }

    public static LogRecord createWithPayload(Type type, UUID groupId, byte[] payload) {
        return new LogRecord(type, groupId, 0, 0, payload, null);
    }

    static LogRecord createMarker(Type type) {
        return createWithIndex(type, NO_GROUP, 0);
    }

    public int countBytes() {
        return RecordHeader.BYTES + payload.length + countBlockBytes();
    }

    /** Returns the bytes that the record counts as towards a checkpoint. */
    long computeWeight() {
        int extentCount = blocks == null ? 0 : blocks.getExtentCount();
        return Math.max(countBytes(), (long) MIN_EXTENT_WEIGHT * Math.max(1, extentCount));
    }

    RecordHeader createHeader(long stamp, int durableBytes) {
        CRC32C crc = new CRC32C();
        crc.update(payload);
        if (blocks != null) {
            crc.update(type == Type.INDEXED_ENTRY ? blocks.copyIndex() : blocks.getBytes());
        }
        return new RecordHeader(
                stamp, durableBytes, type, groupId, term, index, payload.length, countBlockBytes(), (int)
                        crc.getValue());
    }

    private int countBlockBytes() {
        return blocks == null ? 0 : blocks.getByteCount();
    }
}
