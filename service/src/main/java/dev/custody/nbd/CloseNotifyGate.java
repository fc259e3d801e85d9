package dev.custody.nbd;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * Withholds the TLS record that follows DISC from the TLS handler. That record is the client's close_notify, on which
 * Netty's BoringSSL engine closes both directions, so the outstanding replies could not be sent.
 */
final class CloseNotifyGate extends ChannelInboundHandlerAdapter {
    /** Content type (1), version (2) and length (2), in TLS 1.2 and 1.3. */
    private static final int RECORD_HEADER_BYTES = 5;

    private final BooleanSupplier hasFinalRequest;

    /** The undelivered parts of the newest record. No earlier record can be close_notify, which ends the stream. */
    private final Queue<ByteBuf> withheldBuffers = new ArrayDeque<>();

    private int parsedHeaderBytes;
    private int recordLength;
    private int remainingBodyBytes;

    /** {@code hasFinalRequest} returns whether the plaintext delivered so far contains DISC. */
    CloseNotifyGate(BooleanSupplier hasFinalRequest) {
        this.hasFinalRequest = hasFinalRequest;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        int lastRecordOffset = findLastRecordOffset(bytes);
        if (lastRecordOffset > 0) {
            withheldBuffers.add(bytes.readRetainedSlice(lastRecordOffset));
        }
        if (lastRecordOffset >= 0) {
            deliverBuffers(context);
        }
        withheldBuffers.add(bytes);
        if (!hasFinalRequest.getAsBoolean()) {
            deliverBuffers(context);
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        withheldBuffers.forEach(ByteBuf::release);
        withheldBuffers.clear();
    }

    private void deliverBuffers(ChannelHandlerContext context) {
        // The queue is emptied first, because a delivery can call read().
        ByteBuf[] buffers = withheldBuffers.toArray(ByteBuf[]::new);
        withheldBuffers.clear();
        for (ByteBuf buffer : buffers) {
            context.fireChannelRead(buffer);
        }
    }

    /** Returns the offset in {@code bytes} of the last record that starts there, or -1. Call it once for each buffer. */
    private int findLastRecordOffset(ByteBuf bytes) {
        int lastRecordOffset = -1;
        int offset = 0;
        while (offset < bytes.readableBytes()) {
            if (remainingBodyBytes > 0) {
                int skippedBytes = Math.min(remainingBodyBytes, bytes.readableBytes() - offset);
                remainingBodyBytes -= skippedBytes;
                offset += skippedBytes;
                continue;
            }
            if (parsedHeaderBytes == 0) {
                lastRecordOffset = offset;
            }
            recordLength = ((recordLength << Byte.SIZE) | bytes.getUnsignedByte(bytes.readerIndex() + offset)) & 0xffff;
            offset++;
            if (++parsedHeaderBytes == RECORD_HEADER_BYTES) {
                parsedHeaderBytes = 0;
                remainingBodyBytes = recordLength;
            }
        }
        return lastRecordOffset;
    }
}
