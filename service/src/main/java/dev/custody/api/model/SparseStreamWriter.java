package dev.custody.api.model;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;

/**
 * Encodes the response of {@code GET /v1/backups/{id}/disks/{disk}/content[?offset=N]}: the ranges of a disk that hold
 * data, in order. The rest reads as zero or, in an increment, equals the earlier backup.
 *
 * <p>Layout, big-endian: an 8-byte magic number, then frames. A frame is its type (1 byte), a value (8), the payload
 * length (4), the payload, and the CRC32C of all four (4). The first frame is {@code START} and the last is
 * {@code END} or {@code ERROR}, so a truncated stream is never taken for a hole.
 */
public final class SparseStreamWriter {
    /** The request header that identifies the downloads of one reader. */
    public static final String READER_HEADER = "X-Reader-Id";

    public static final String CONTENT_TYPE = "application/vnd.custody.sparse";

    /** "CSPARSE1", whose last byte is the format version. */
    static final long MAGIC = 0x4353504152534531L;

    /** Its value is the disk size. */
    static final byte START = 1;

    /** Its value is the offset of its payload on the disk. */
    static final byte DATA = 2;

    /** Its value is the total payload of the stream's {@code DATA} frames. */
    static final byte END = 3;

    /** Its payload is a UTF-8 message. */
    static final byte ERROR = 4;
    /** Its value is the offset of a block that no replica can supply. It is sent only to a client that asks for it. */
    static final byte LOST = 5;

    /** Its value is the offset of a range of zeroes, and its payload the length. Only an increment has it. */
    static final byte ZEROES = 6;

    static final int FRAME_HEADER_BYTES = 13;
    static final int MAX_PAYLOAD_BYTES = 4 << 20;

    private final DataOutputStream output;
    private long dataBytes;

    public SparseStreamWriter(OutputStream output, long sizeBytes) throws IOException {
        this.output = new DataOutputStream(output);
        this.output.writeLong(MAGIC);
        writeFrame(START, sizeBytes, new byte[0], 0, 0);
    }

    public void writeData(long diskOffset, byte[] source, int sourceOffset, int length) throws IOException {
        for (int position = 0; position < length; position += MAX_PAYLOAD_BYTES) {
            writeFrame(
                    DATA,
                    diskOffset + position,
                    source,
                    sourceOffset + position,
                    Math.min(MAX_PAYLOAD_BYTES, length - position));
        }
        dataBytes += length;
    }

    public void writeZeroes(long diskOffset, long length) throws IOException {
        writeFrame(
                ZEROES,
                diskOffset,
                ByteBuffer.allocate(Long.BYTES).putLong(length).array(),
                0,
                Long.BYTES);
    }

    public void writeLostBlock(long diskOffset) throws IOException {
        writeFrame(LOST, diskOffset, new byte[0], 0, 0);
    }

    public void writeEnd() throws IOException {
        writeFrame(END, dataBytes, new byte[0], 0, 0);
        output.flush();
    }

    public void writeError(String message) throws IOException {
        byte[] payload = message.getBytes(StandardCharsets.UTF_8);
        writeFrame(ERROR, 0, payload, 0, payload.length);
        output.flush();
    }

    static int computeChecksum(byte[] header, byte[] source, int sourceOffset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(header);
        crc.update(source, sourceOffset, length);
        return (int) crc.getValue();
    }

    private void writeFrame(byte type, long value, byte[] source, int sourceOffset, int length) throws IOException {
        byte[] header = ByteBuffer.allocate(FRAME_HEADER_BYTES)
                .put(type)
                .putLong(value)
                .putInt(length)
                .array();
        output.write(header);
        output.write(source, sourceOffset, length);
        output.writeInt(computeChecksum(header, source, sourceOffset, length));
    }
}
