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
        var writer = new FrameWriter(ShardLoops.ALLOCATOR);
        writer.write(body, 0, body.length);
        return writer.finishFrame();
    }

    /** Covering the length keeps a run of zero bytes from passing as empty frames. */
    static int finishChecksum(CRC32C bodyChecksum, int bodyBytes) {
        bodyChecksum.update(ByteBuffer.allocate(Integer.BYTES).putInt(bodyBytes).array());
        return (int) bodyChecksum.getValue();
    }

    /** Emits each verified body as a byte array. Its memory follows the bytes received, not the claimed length. */
    static final class Decoder extends ByteToMessageDecoder {
        private int maxBodyBytes;
        private boolean failed;

        Decoder(int maxBodyBytes) {
            this.maxBodyBytes = maxBodyBytes;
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
            int expectedChecksum = input.skipBytes(Integer.BYTES).readInt();
            byte[] body = new byte[(int) bodyBytes];
            input.readBytes(body);
            var checksum = new CRC32C();
            checksum.update(body);
            if (finishChecksum(checksum, body.length) != expectedChecksum) {
                throw recordFailure("checksum mismatch in a frame of length=%d".formatted(bodyBytes));
            }
            output.add(body);
        }

        /** Frames after a bad one must not be delivered, or the receiver would see a gap within one connection. */
        private CorruptedFrameException recordFailure(String message) {
            failed = true;
            return new CorruptedFrameException(message);
        }
    }
}
