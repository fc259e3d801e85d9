package dev.custody.storage.log;

import dev.custody.model.BlockBatch;
import dev.custody.storage.file.Checksums;
import java.nio.ByteBuffer;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The fixed part of a stored {@link LogRecord}. It has its own checksum, so a record with a damaged body is still
 * identified.
 *
 * @param stamp ties the record to its position, so that neither stale records nor block data can pass for it
 * @param durableBytes the length of the segment that had been synced when this record was written
 */
public record RecordHeader(
        long stamp,
        int durableBytes,
        LogRecord.Type type,
        UUID groupId,
        long term,
        long index,
        int payloadLength,
        int blocksLength,
        int bodyChecksum) {
    public static final int BYTES = 64;

    static long computeStamp(long salt, long segmentNumber, int position) {
        return salt + (segmentNumber << Integer.SIZE) + position;
    }

    /** Returns null if no header with a valid checksum starts at {@code position}. */
    static @Nullable RecordHeader decode(ByteBuffer content, int position) {
        if (position > content.limit() - BYTES) {
            return null;
        }
        ByteBuffer input = content.slice(position, BYTES);
        if (!Checksums.endsWithChecksum(input)) {
            return null;
        }
        return new RecordHeader(
                input.getLong(),
                input.getInt(),
                LogRecord.Type.fromCode(input.getInt()),
                new UUID(input.getLong(), input.getLong()),
                input.getLong(),
                input.getLong(),
                input.getInt(),
                input.getInt(),
                input.getInt());
    }

    ByteBuffer encode() {
        return Checksums.appendChecksum(ByteBuffer.allocate(BYTES)
                .putLong(stamp)
                .putInt(durableBytes)
                .putInt(type.code)
                .putLong(groupId.getMostSignificantBits())
                .putLong(groupId.getLeastSignificantBits())
                .putLong(term)
                .putLong(index)
                .putInt(payloadLength)
                .putInt(blocksLength)
                .putInt(bodyChecksum));
    }

    int countRecordBytes() {
        return BYTES + payloadLength + blocksLength;
    }

    /** {@code position} is that of this header in {@code content}, here and below. */
    boolean hasValidBody(ByteBuffer content, int position) {
        if (countRecordBytes() > content.limit() - position) {
            return false;
        }
        long excludedBytes = type == LogRecord.Type.INDEXED_ENTRY
                ? BlockBatch.readDataByteCount(content, position + BYTES + payloadLength)
                : 0;
        return excludedBytes <= blocksLength
                && LogRecord.computeBodyChecksum(
                                type,
                                content.slice(position + BYTES, payloadLength + blocksLength - (int) excludedBytes))
                        == bodyChecksum;
    }

    byte[] copyPayload(ByteBuffer content, int position) {
        return copyBytes(content, position + BYTES, payloadLength);
    }

    byte[] copyBlocks(ByteBuffer content, int position) {
        return copyBytes(content, position + BYTES + payloadLength, blocksLength);
    }

    private static byte[] copyBytes(ByteBuffer content, int position, int length) {
        byte[] bytes = new byte[length];
        content.get(position, bytes);
        return bytes;
    }
}
