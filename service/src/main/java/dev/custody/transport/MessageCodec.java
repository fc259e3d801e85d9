package dev.custody.transport;

import dev.custody.model.BlockBatch;
import dev.custody.transport.wire.ProtobufCodec;
import dev.custody.transport.wire.UnknownVariantException;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.util.List;

/** Converts between messages and frames. It is thread-safe. */
final class MessageCodec {
    private final ProtobufCodec<Message> codec;

    /** {@code messageTypes} are records or sealed interfaces. Throws if a field has no encoding. */
    MessageCodec(List<Class<?>> messageTypes) {
        codec = new ProtobufCodec<>(Message.class, messageTypes);
    }

    /** Returns an unfinished frame that the caller must send or release. It refers to the large arrays of {@code message}. */
    ByteBuf encodeFrame(Message message) {
        List<BlockBatch> batches = message.listDetachedBlocks();
        int dataBytes = countDetachedBytes(batches);
        if (dataBytes == 0) {
            return codec.encodeValue(message, Frames.MAX_BODY_BYTES, Frames::allocateFrame);
        }
        ByteBuf frame = codec.encodeWithoutBlockData(
                message,
                Frames.MAX_BODY_BYTES - Integer.BYTES,
                bodyBytes -> Frames.allocateFrameWithData(bodyBytes, dataBytes));
        return Frames.appendDetachedData(
                frame, batches.stream().map(BlockBatch::retainData).toList());
    }

    /** Returns 0 if the data of {@code batches} must be part of the frame's body. */
    static int countDetachedBytes(List<BlockBatch> batches) {
        long byteCount = 0;
        for (BlockBatch blocks : batches) {
            byteCount += blocks.getDataByteCount();
        }
        return byteCount > Frames.MAX_DETACHED_BYTES ? 0 : (int) byteCount;
    }

    byte[] encodeBody(Message message) {
        return codec.encodeValue(message);
    }

    /** Throws {@link DecoderException} if {@code body} is malformed. */
    Message decodeBody(ByteBuf body) throws UnknownVariantException {
        try {
            Message message = body instanceof FrameWithData frame
                    ? codec.decodeWithBlockData(body, frame.getReceivedData())
                    : codec.decodeValue(body);
            if (!message.hasValidChecksums()) {
                throw new IOException("a block does not match its checksum");
            }
            return message;
        } catch (UnknownVariantException exception) {
            throw exception;
        } catch (IOException exception) {
            throw new DecoderException("malformed message: " + exception.getMessage(), exception);
        }
    }
}
