package dev.custody.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Builds one frame in pooled native memory, ready for the socket. It grows by adding segments, so a large body is never
 * copied to a larger buffer.
 */
final class FrameWriter extends OutputStream {
    private static final int MAX_SEGMENT_BYTES = 256 << 10;

    private final ByteBufAllocator allocator;
    private final List<ByteBuf> segments = new ArrayList<>(1);
    private final CRC32C checksum = new CRC32C();
    private int bodyBytes;

    FrameWriter(ByteBufAllocator allocator) {
        this.allocator = allocator;
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        if (length > Frames.MAX_BODY_BYTES - bodyBytes) {
            throw new IllegalArgumentException(
                    "a message exceeds the limit of %d bytes".formatted(Frames.MAX_BODY_BYTES));
        }
        if (segments.isEmpty()) {
            segments.add(allocator.ioBuffer(Frames.HEADER_BYTES + length).writerIndex(Frames.HEADER_BYTES));
        }
        int fittingBytes = Math.min(length, segments.getLast().writableBytes());
        segments.getLast().writeBytes(bytes, offset, fittingBytes);
        if (fittingBytes < length) {
            int capacity = Math.max(length - fittingBytes, Math.min(bodyBytes, MAX_SEGMENT_BYTES));
            segments.add(allocator.ioBuffer(capacity).writeBytes(bytes, offset + fittingBytes, length - fittingBytes));
        }
        checksum.update(bytes, offset, length);
        bodyBytes += length;
    }

    /** Returns the frame, which the caller must send or release. At least one write must precede it. */
    ByteBuf finishFrame() {
        segments.getFirst().setInt(0, bodyBytes).setInt(Integer.BYTES, Frames.finishChecksum(checksum, bodyBytes));
        return segments.size() == 1
                ? segments.getFirst()
                : allocator.compositeDirectBuffer(segments.size()).addComponents(true, segments);
    }
}
