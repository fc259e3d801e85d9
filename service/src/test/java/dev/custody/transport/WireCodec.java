package dev.custody.transport;

import dev.custody.model.BlockBatch;
import dev.custody.model.BlockBuffer;
import dev.custody.node.NodeMessages;
import dev.custody.replication.ReplicationMessage.AppendEntries;
import dev.custody.replication.ReplicationMessage.ReplicationBatch;
import dev.custody.storage.LogEntry;
import dev.custody.transport.wire.UnknownVariantException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.DecoderException;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;

/** The production encoding of messages, between byte arrays. */
public final class WireCodec {
    private static final WireCodec NODE_CODEC = new WireCodec(NodeMessages.TYPES);

    private final MessageCodec codec;

    public WireCodec(List<Class<?>> messageTypes) {
        codec = new MessageCodec(messageTypes);
    }

    /** Gives a receiver its own copy of detached blocks, which become invalid when it releases them. */
    public static Message copyIfDetached(Message message, IntFunction<BlockBuffer> allocateBuffer) {
        if (message.listDetachedBlocks().isEmpty()) {
            if (message instanceof ReplicationBatch batch) {
                batch.messages().forEach(WireCodec::moveEntriesToHeap);
            }
            return message;
        }
        ByteBuf frame = NODE_CODEC.codec.encodeFrame(message);
        int dataBytes = MessageCodec.countDetachedBytes(message.listDetachedBlocks());
        try {
            frame.skipBytes(Frames.HEADER_BYTES + (dataBytes == 0 ? 0 : Integer.BYTES));
            ByteBuf body = frame.readRetainedSlice(frame.readableBytes() - dataBytes);
            if (dataBytes == 0) {
                return NODE_CODEC.decodeBody(body);
            }
            BlockBuffer data = allocateBuffer.apply(dataBytes);
            frame.readBytes(data.getContent());
            return NODE_CODEC.decodeBody(new FrameWithData(List.of(data), body));
        } finally {
            frame.release();
        }
    }

    /** Encoding does the same to the blocks that are not detached. */
    private static void moveEntriesToHeap(Message message) {
        if (message instanceof AppendEntries append) {
            append.entries().stream()
                    .map(LogEntry::blocks)
                    .filter(Objects::nonNull)
                    .forEach(BlockBatch::moveToHeap);
        }
    }

    public byte[] encodeMessage(Message message) {
        return codec.encodeBody(message);
    }

    public Message decodeMessage(byte[] body) {
        return decodeBody(Unpooled.wrappedBuffer(body));
    }

    private Message decodeBody(ByteBuf body) {
        try {
            return codec.decodeBody(body);
        } catch (UnknownVariantException exception) {
            throw new DecoderException(exception);
        } finally {
            body.release();
        }
    }
}
