package dev.custody.storage.log;

import dev.custody.storage.CorruptDataException;
import dev.custody.storage.LogEntry;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.UUID;
import java.util.zip.CRC32C;

/** A record of the write-ahead log, before it has a position. A field that its type does not use is 0 or empty. */
public record LogRecord(Type type, UUID groupId, long term, long index, byte[] payload, byte[] blocks) {
    /** A small record or a zero extent costs more heap in a memtable than space in the log, so it is weighted up. */
    private static final int MIN_EXTENT_WEIGHT = 1024;

    private static final byte[] NO_BYTES = new byte[0];
    private static final UUID NO_GROUP = new UUID(0, 0);

    public enum Type {
        /** A {@link LogEntry}; the payload is its command. */
        ENTRY('E'),
        /** An entry whose record is in a bulk file; the payload is its location. */
        BULK_ENTRY('B'),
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
        byte[] blocks = entry.blocks() == null ? NO_BYTES : entry.blocks().getBytes();
        return new LogRecord(Type.ENTRY, groupId, entry.term(), entry.index(), entry.command(), blocks);
    }

    public static LogRecord createWithIndex(Type type, UUID groupId, long index) {
        return new LogRecord(type, groupId, 0, index, NO_BYTES, NO_BYTES);
    }

    public static LogRecord createWithPayload(Type type, UUID groupId, byte[] payload) {
        return new LogRecord(type, groupId, 0, 0, payload, NO_BYTES);
    }

    static LogRecord createMarker(Type type) {
        return createWithIndex(type, NO_GROUP, 0);
    }

    public int countBytes() {
        return RecordHeader.BYTES + payload.length + blocks.length;
    }

    /** Returns the bytes that the record counts as towards a checkpoint. */
    long computeWeight() {
        int extentCount = blocks.length == 0 ? 0 : ByteBuffer.wrap(blocks).getInt();
        return Math.max(countBytes(), (long) MIN_EXTENT_WEIGHT * Math.max(1, extentCount));
    }

    RecordHeader createHeader(long stamp, int durableBytes) {
        CRC32C crc = new CRC32C();
        crc.update(payload);
        crc.update(blocks);
        return new RecordHeader(
                stamp, durableBytes, type, groupId, term, index, payload.length, blocks.length, (int) crc.getValue());
    }
}
