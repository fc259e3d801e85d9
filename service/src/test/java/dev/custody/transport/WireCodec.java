package dev.custody.transport;

import dev.custody.node.NodeMessages;
import dev.custody.transport.wire.UnknownVariantException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import java.util.List;

/** The production encoding of messages, between byte arrays. */
public final class WireCodec {
    private static final WireCodec NODE_CODEC = new WireCodec(NodeMessages.TYPES);

    private final MessageCodec codec;

    public WireCodec(List<Class<?>> messageTypes) {
        codec = new MessageCodec(messageTypes);
    }

    /** Gives a receiver its own copy of detached blocks, which become invalid when it releases them. */
    public static Message copyIfDetached(Message message) {
        if (message.getDetachedBlocks() == null) {
            return message;
        }
        var channel = new EmbeddedChannel(new Frames.Decoder(Frames.MAX_BODY_BYTES));
        channel.writeInbound(Frames.finishFrame(NODE_CODEC.codec.encodeFrame(message)));
        return NODE_CODEC.decodeBody(channel.readInbound());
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
