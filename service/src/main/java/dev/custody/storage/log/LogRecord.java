package dev.custody.storage.log;

import dev.custody.model.BlockBatch;
import dev.custody.model.BlockBuffer;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.LogEntry;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.UUID;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;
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

    /** Suffices for every chunk's command, except for a last one with a large spec. */
    private static final int RESERVED_COMMAND_BYTES = 1024;

    private static final byte[] NO_BYTES = new byte[0];
    private static final UUID NO_GROUP = new UUID(0, 0);

    public enum Type {
        /** A {@link LogEntry}; the payload is its command. */
        ENTRY('F'),

        /** An entry of 0.2.0 or earlier, whose body has a plain CRC32C. */
        CRC32C_ENTRY('E'),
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
        /** The payload is the durable part of an incomplete import, or empty once that is discarded. */
        STAGE_COPY('C'),
        /** Exists only for its header, which proves that the records before it were durable. */
        SYNC_MARKER('M'),
        END_OF_SEGMENT('Z');

        final int code;

        Type(int code) {
            this.code = code;
        }

        public boolean isLoggedEntry() {
            return this == ENTRY || this == CRC32C_ENTRY;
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

    /** Returns a record with index 0, whose header and command are later replaced with those of an entry. */
    static LogRecord createPlaceholder(UUID groupId, BlockBatch blocks) {
        return new LogRecord(Type.INDEXED_ENTRY, groupId, 0, 0, new byte[RESERVED_COMMAND_BYTES], blocks);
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
        int bodyChecksum = computeOwnChecksum();
        return new RecordHeader(
                stamp, durableBytes, type, groupId, term, index, payload.length, countBlockBytes(), bodyChecksum);
    }

    /**
     * A torn write can leave a stale block of a reused segment in an entry. If both blocks end in their own CRC32C, the
     * body's CRC32C stays the same, so an entry adds a checksum with another polynomial.
     */
    static int computeBodyChecksum(Type type, ByteBuffer... parts) {
        return computeChecksum(new CRC32C(), parts) ^ (type == Type.ENTRY ? computeChecksum(new CRC32(), parts) : 0);
    }

    private int computeOwnChecksum() {
        ByteBuffer index = ByteBuffer.wrap(blocks == null ? NO_BYTES : blocks.copyIndex());
        if (blocks == null || type == Type.INDEXED_ENTRY) {
            return computeBodyChecksum(type, ByteBuffer.wrap(payload), index);
        }
        try (BlockBuffer data = blocks.retainData()) {
            return computeBodyChecksum(type, ByteBuffer.wrap(payload), index, data.getContent());
        }
    }

    private static int computeChecksum(Checksum checksum, ByteBuffer[] parts) {
        for (ByteBuffer part : parts) {
            checksum.update(part.duplicate());
        }
        return (int) checksum.getValue();
    }

    private int countBlockBytes() {
        return blocks == null ? 0 : blocks.getByteCount();
    }
}
