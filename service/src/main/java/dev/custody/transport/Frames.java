package dev.custody.transport;

import dev.custody.model.BlockBuffer;
import dev.custody.runtime.ShardLoops;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The framing between nodes: the body's length (4 bytes), a CRC32C of body and length (4 bytes), and the body. If the
 * length's highest bit is set, the body starts with the length (4 bytes) of <i>detached</i> data blocks, which follow it.
 * Their own checksums, which are in the body, protect them.
 *
 * <p>A large frame may travel in <i>fragments</i>, between which other frames pass. A fragment has its length with the
 * second highest bit set (4 bytes), the frame's ID (4 bytes), and the frame's next bytes. The third highest bit marks the
 * last fragment. The frame's own length and checksum protect all of this. If the frame has detached data, its first
 * fragment has the whole body.
 */
final class Frames {
    static final int HEADER_BYTES = 8;
    static final int MAX_BODY_BYTES = 40 << 20;

    static final int MAX_DETACHED_BYTES = BlockBuffer.MAX_POOLED_BYTES;

    static final int FRAGMENT_BYTES = 64 << 10;

    private static final int DETACHED_DATA_FLAG = 1 << 31;
    private static final int FRAGMENT_FLAG = 1 << 30;
    private static final int LAST_FRAGMENT_FLAG = 1 << 29;

    private Frames() {}

    static ByteBuf encodeFrame(byte[] body) {
        return finishFrame(allocateFrame(body.length).writeBytes(body));
    }

    /** Returns pooled native memory, ready for the socket. Write the body to it, then call {@link #finishFrame}. */
    static ByteBuf allocateFrame(int bodyBytes) {
        return ShardLoops.ALLOCATOR.ioBuffer(HEADER_BYTES + bodyBytes).writeLong(0);
    }

    /** Like {@link #allocateFrame}. Write the rest of the body, then call {@link #appendDetachedData}. */
    static ByteBuf allocateFrameWithData(int bodyBytes, int detachedBytes) {
        return allocateFrame(Integer.BYTES + bodyBytes)
                .setInt(0, DETACHED_DATA_FLAG)
                .writeInt(detachedBytes);
    }

    /** The result replaces {@code frame}, and closes {@code data} when it is released. */
    static ByteBuf appendDetachedData(ByteBuf frame, List<BlockBuffer> data) {
        ByteBuf[] parts = new ByteBuf[1 + data.size()];
        Arrays.setAll(
                parts,
                index -> index == 0
                        ? frame
                        : Unpooled.wrappedBuffer(data.get(index - 1).getContent()));
        return new FrameWithData(data, parts);
    }

    static ByteBuf finishFrame(ByteBuf frame) {
        int flag = frame.getInt(0) & DETACHED_DATA_FLAG;
        int bodyBytes = frame.writerIndex() - HEADER_BYTES - (flag == 0 ? 0 : frame.getInt(HEADER_BYTES));
        return frame.setInt(0, flag | bodyBytes).setInt(Integer.BYTES, computeChecksum(frame, 0, bodyBytes));
    }

    static boolean canFragment(ByteBuf frame) {
        int lengthField = frame.getInt(0);
        return frame.readableBytes() > FRAGMENT_BYTES
                && ((lengthField & DETACHED_DATA_FLAG) == 0
                        || HEADER_BYTES + (lengthField & ~DETACHED_DATA_FLAG) <= FRAGMENT_BYTES);
    }

    /** Consumes {@code length} bytes of a finished frame: {@link #FRAGMENT_BYTES}, or all that remain. */
    static ByteBuf readFragment(ByteBuf frame, int frameId, int length) {
        int flags = FRAGMENT_FLAG | (length == frame.readableBytes() ? LAST_FRAGMENT_FLAG : 0);
        boolean isCopied = !frame.isDirect();
        ByteBuf header =
                allocateFrame(isCopied ? length : 0).setInt(0, flags | length).setInt(Integer.BYTES, frameId);
        return isCopied
                ? header.writeBytes(frame, length)
                : ShardLoops.ALLOCATOR
                        .compositeDirectBuffer(Integer.MAX_VALUE)
                        .addComponents(true, header, frame.readRetainedSlice(length));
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

    /**
     * Emits each verified body as a slice of its input, in a {@link FrameWithData} if it has detached data. A body's
     * memory follows the bytes received, not the claimed length.
     */
    static final class Decoder extends ByteToMessageDecoder {
        private static final int MIN_RETAINED_READ_BYTES = 256;

        private final FragmentAssembler fragments = new FragmentAssembler();
        private int maxBodyBytes;
        private boolean failed;

        /** Not null while the detached data of a frame without fragments is arriving. */
        private @Nullable IncompleteFrame incompleteFrame;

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
            if (incompleteFrame == null) {
                readFrameOrFragment(input, output);
            }
            if (incompleteFrame != null && incompleteFrame.readData(input)) {
                output.add(incompleteFrame.getFrame());
                incompleteFrame = null;
            }
        }

        @Override
        protected void handlerRemoved0(ChannelHandlerContext context) {
            fragments.discardFragments();
            if (incompleteFrame != null) {
                incompleteFrame.getFrame().release();
                incompleteFrame = null;
            }
        }

        private void readFrameOrFragment(ByteBuf input, List<Object> output) {
            if (input.readableBytes() < HEADER_BYTES) {
                return;
            }
            // No handshake is large enough for fragments.
            if ((input.getInt(input.readerIndex()) & FRAGMENT_FLAG) != 0 && maxBodyBytes > FRAGMENT_BYTES) {
                readFragment(input, output);
            } else {
                incompleteFrame = readBody(input, output);
            }
        }

        private void readFragment(ByteBuf input, List<Object> output) {
            int lengthField = input.getInt(input.readerIndex());
            int length = lengthField & ~(FRAGMENT_FLAG | LAST_FRAGMENT_FLAG);
            boolean isLast = (lengthField & LAST_FRAGMENT_FLAG) != 0;
            if (length < (isLast ? 1 : FRAGMENT_BYTES) || length > FRAGMENT_BYTES) {
                throw recordFailure("fragment length=%d is invalid with isLast=%b".formatted(length, isLast));
            }
            if (input.readableBytes() < HEADER_BYTES + length) {
                return;
            }
            int frameId = input.skipBytes(Integer.BYTES).readInt();
            ByteBuf content = input.readSlice(length);
            if (!isLast && !fragments.containsFrame(frameId) && (content.getInt(0) & DETACHED_DATA_FLAG) != 0) {
                IncompleteFrame started = readBody(content, output);
                if (started == null) {
                    throw recordFailure("the body of frameId=%d exceeds its first fragment".formatted(frameId));
                }
                fragments.addFrameWithData(frameId, started);
            }
            IncompleteFrame frameWithData = fragments.findFrameWithData(frameId);
            if (frameWithData == null) {
                fragments.addFragment(frameId, content);
            } else if (frameWithData.readData(content) != isLast || content.isReadable()) {
                throw recordLengthMismatch(frameId);
            }
            if (!fragments.isWithinLimit()) {
                throw recordFailure(
                        "incomplete frames exceed the limit of %d bytes".formatted(FragmentAssembler.MAX_BYTES));
            }
            if (isLast && frameWithData != null) {
                output.add(fragments.removeFrameWithData(frameId));
            } else if (isLast) {
                readAssembledFrame(frameId, output);
            }
        }

        private void readAssembledFrame(int frameId, List<Object> output) {
            ByteBuf frame = fragments.removeFrame(frameId);
            try {
                if (frame.readableBytes() < HEADER_BYTES || frame.getInt(0) != frame.readableBytes() - HEADER_BYTES) {
                    throw recordLengthMismatch(frameId);
                }
                readBody(frame, output);
            } finally {
                frame.release();
            }
        }

        /** Returns null unless it has read a body with detached data, which is not added to {@code output}. */
        private @Nullable IncompleteFrame readBody(ByteBuf input, List<Object> output) {
            int lengthField = input.getInt(input.readerIndex());
            int bodyBytes = lengthField & ~DETACHED_DATA_FLAG;
            if (bodyBytes > maxBodyBytes) {
                throw recordFailure("frame length=%d exceeds the limit of %d".formatted(bodyBytes, maxBodyBytes));
            }
            if (input.readableBytes() < HEADER_BYTES + bodyBytes) {
                return null;
            }
            int frameIndex = input.readerIndex();
            if (computeChecksum(input, frameIndex, bodyBytes) != input.getInt(frameIndex + Integer.BYTES)) {
                throw recordFailure("checksum mismatch in a frame of length=%d".formatted(bodyBytes));
            }
            ByteBuf body = input.skipBytes(HEADER_BYTES).readSlice(bodyBytes);
            if (lengthField == bodyBytes) {
                output.add(body.retain());
                return null;
            }
            int detachedBytes = bodyBytes > Integer.BYTES ? body.readInt() : 0;
            int maxDetachedBytes = Math.min(maxBodyBytes, MAX_DETACHED_BYTES);
            if (detachedBytes <= 0 || detachedBytes > maxDetachedBytes) {
                throw recordFailure("detachedBytes=%d is outside 1 to %d".formatted(detachedBytes, maxDetachedBytes));
            }
            // A slice would retain a whole receive buffer while the data arrives.
            return new IncompleteFrame(Unpooled.wrappedBuffer(ByteBufUtil.getBytes(body)), detachedBytes);
        }

        private CorruptedFrameException recordLengthMismatch(int frameId) {
            return recordFailure("the fragments of frameId=%d do not match its length".formatted(frameId));
        }

        /** Frames after a bad one must not be delivered, or the receiver would see a gap within one connection. */
        private CorruptedFrameException recordFailure(String message) {
            failed = true;
            return new CorruptedFrameException(message);
        }
    }
}
