package dev.custody.transport;

import dev.custody.runtime.ShardLoops;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/** The framing between nodes: the body's length (4 bytes), a CRC32C of body and length (4 bytes), and the body. */
final class Frames {
    static final int HEADER_BYTES = 8;
    static final int MAX_BODY_BYTES = 40 << 20;

    private Frames() {}

    static ByteBuf encodeFrame(byte[] body) {
        return finishFrame(allocateFrame(body.length).writeBytes(body));
    }

    /** Returns pooled native memory, ready for the socket. Write the body to it, then call {@link #finishFrame}. */
    static ByteBuf allocateFrame(int bodyBytes) {
        return ShardLoops.ALLOCATOR.ioBuffer(HEADER_BYTES + bodyBytes).writerIndex(HEADER_BYTES);
    }

    static ByteBuf finishFrame(ByteBuf frame) {
        int bodyBytes = frame.writerIndex() - HEADER_BYTES;
        return frame.setInt(0, bodyBytes).setInt(Integer.BYTES, computeChecksum(frame, 0, bodyBytes));
    }

    /** Covering the length keeps a run of zero bytes from passing as empty frames. */
    private static int computeChecksum(ByteBuf buffer, int frameIndex, int bodyBytes) {
        var checksum = new CRC32C();
        for (ByteBuffer part : buffer.nioBuffers(frameIndex + HEADER_BYTES, bodyBytes)) {
            checksum.update(part);
        }
        checksum.update(buffer.nioBuffer(frameIndex, Integer.BYTES));
        return (int) checksum.getValue();
    }

    /** Emits each verified body as a slice of its input. Its memory follows the bytes received, not the claimed length. */
    static final class Decoder extends ByteToMessageDecoder {
        private static final int MIN_RETAINED_READ_BYTES = 256;

        private int maxBodyBytes;
        private boolean failed;

        Decoder(int maxBodyBytes) {
            this.maxBodyBytes = maxBodyBytes;
            // Tiny reads are merged, because each would otherwise retain a whole receive buffer.
            setCumulator((allocator, pending, read) -> (read.readableBytes() < MIN_RETAINED_READ_BYTES
                            ? MERGE_CUMULATOR
                            : COMPOSITE_CUMULATOR)
                    .cumulate(allocator, pending, read));
            setDiscardAfterReads(1);
        }

        void setMaxBodyBytes(int maxBodyBytes) {
            this.maxBodyBytes = maxBodyBytes;
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
            if (failed) {
                input.skipBytes(input.readableBytes());
                return;
            }
            if (input.readableBytes() < HEADER_BYTES) {
                return;
            }
            long bodyBytes = input.getUnsignedInt(input.readerIndex());
            if (bodyBytes > maxBodyBytes) {
                throw recordFailure("frame length=%d exceeds the limit of %d".formatted(bodyBytes, maxBodyBytes));
            }
            if (input.readableBytes() < HEADER_BYTES + bodyBytes) {
                return;
            }
            int frameIndex = input.readerIndex();
            if (computeChecksum(input, frameIndex, (int) bodyBytes) != input.getInt(frameIndex + Integer.BYTES)) {
                throw recordFailure("checksum mismatch in a frame of length=%d".formatted(bodyBytes));
            }
            output.add(input.skipBytes(HEADER_BYTES).readRetainedSlice((int) bodyBytes));
        }

        /** Frames after a bad one must not be delivered, or the receiver would see a gap within one connection. */
        private CorruptedFrameException recordFailure(String message) {
            failed = true;
            return new CorruptedFrameException(message);
        }
    }
}
