package dev.custody.api.model;

import dev.custody.model.Blocks;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Decodes and verifies what {@link SparseStreamWriter} wrote. A truncated, corrupt or failed stream throws
 * {@link IOException}; the download can then resume with {@code ?offset=} at the end of the last chunk.
 */
public final class SparseStreamReader {
    /** The content of the disk at {@code offset}. If {@code isLost}, {@code data} is zeroes in place of that content. */
    public record Chunk(long offset, long length, byte[] data, boolean isLost) {
        public Chunk(long offset, byte[] data, boolean isLost) {
            this(offset, data.length, data, isLost);
        }

        /** Returns whether the chunk is an increment's range of zeroes, which has no {@code data}. */
        public boolean isZeroRange() {
            return data.length < length;
        }
    }

    private record Frame(byte type, long value, byte[] payload) {}

    private final DataInputStream input;
    private final long sizeBytes;
    private long endOffset;
    private long dataBytes;

    public SparseStreamReader(InputStream input) throws IOException {
        this.input = new DataInputStream(input);
        if (ByteBuffer.wrap(readBytes(Long.BYTES)).getLong() != SparseStreamWriter.MAGIC) {
            throw new IOException("the response is not a sparse stream of version 1");
        }
        Frame start = readFrame();
        if (start.type() != SparseStreamWriter.START) {
            throw new IOException("sparse stream begins with frame type=" + start.type());
        }
        sizeBytes = start.value();
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    /** Returns the next chunk, or null at the end marker. */
    public @Nullable Chunk readChunk() throws IOException {
        Frame frame = readFrame();
        if (frame.type() == SparseStreamWriter.ERROR) {
            throw new IOException(new String(frame.payload(), StandardCharsets.UTF_8));
        }
        if (frame.type() == SparseStreamWriter.END && frame.value() == dataBytes) {
            return null;
        }
        if (frame.type() == SparseStreamWriter.LOST && frame.value() >= endOffset && frame.value() < sizeBytes) {
            endOffset = Math.min(sizeBytes, frame.value() + Blocks.BLOCK_BYTES);
            return new Chunk(frame.value(), new byte[(int) (endOffset - frame.value())], true);
        }
        if (frame.type() == SparseStreamWriter.ZEROES && frame.payload().length == Long.BYTES) {
            long length = ByteBuffer.wrap(frame.payload()).getLong();
            if (frame.value() >= endOffset && length > 0 && length <= sizeBytes - frame.value()) {
                endOffset = frame.value() + length;
                return new Chunk(frame.value(), length, new byte[0], false);
            }
        }
        if (frame.type() != SparseStreamWriter.DATA
                || frame.value() < endOffset
                || frame.value() > sizeBytes - frame.payload().length) {
            throw new IOException(
                    "sparse stream has an unexpected frame (type=%d, value=%d) after offset=%d, data_bytes=%d"
                            .formatted(frame.type(), frame.value(), endOffset, dataBytes));
        }
        endOffset = frame.value() + frame.payload().length;
        dataBytes += frame.payload().length;
        return new Chunk(frame.value(), frame.payload(), false);
    }

    private Frame readFrame() throws IOException {
        ByteBuffer header = ByteBuffer.wrap(readBytes(SparseStreamWriter.FRAME_HEADER_BYTES));
        byte type = header.get();
        long value = header.getLong();
        int length = header.getInt();
        if (length < 0 || length > SparseStreamWriter.MAX_PAYLOAD_BYTES) {
            throw new IOException(
                    "sparse stream has a frame of length=%d after offset=%d".formatted(length, endOffset));
        }
        byte[] payload = readBytes(length);
        int checksum = ByteBuffer.wrap(readBytes(Integer.BYTES)).getInt();
        if (checksum != SparseStreamWriter.computeChecksum(header.array(), payload, 0, length)) {
            throw new IOException("sparse stream has a checksum mismatch after offset=" + endOffset);
        }
        return new Frame(type, value, payload);
    }

    private byte[] readBytes(int length) throws IOException {
        byte[] bytes = new byte[length];
        if (input.readNBytes(bytes, 0, length) < length) {
            throw new EOFException("sparse stream ended without an end marker after offset=" + endOffset);
        }
        return bytes;
    }
}
