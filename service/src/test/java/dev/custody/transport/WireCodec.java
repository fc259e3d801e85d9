package dev.custody.transport;

import dev.custody.transport.wire.UnknownVariantException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.DecoderException;
import java.util.List;

/** The production encoding of messages, between byte arrays. */
public final class WireCodec {
    private final MessageCodec codec;

    public WireCodec(List<Class<?>> messageTypes) {
        codec = new MessageCodec(messageTypes);
    }

    public byte[] encodeMessage(Message message) {
        ByteBuf frame = codec.encodeFrame(message);
        byte[] body = ByteBufUtil.getBytes(frame.skipBytes(Frames.HEADER_BYTES));
        frame.release();
        return body;
    }

    public Message decodeMessage(byte[] body) {
        try {
            return codec.decodeBody(Unpooled.wrappedBuffer(body));
        } catch (UnknownVariantException exception) {
            throw new DecoderException(exception);
        }
    }
}
