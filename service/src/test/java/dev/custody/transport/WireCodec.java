package dev.custody.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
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
        return codec.decodeBody(Unpooled.wrappedBuffer(body));
    }
}
