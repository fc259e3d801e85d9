package dev.custody.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a new channel's handshake, and closes the channel if that is malformed or late. */
final class HandshakeReader extends SimpleChannelInboundHandler<ByteBuf> {
    private static final Logger LOG = LoggerFactory.getLogger(HandshakeReader.class);

    private final Consumer<Handshake> onHandshake;
    private Future<?> timeout;

    private HandshakeReader(Channel channel, Consumer<Handshake> onHandshake) {
        this.onHandshake = onHandshake;
        timeout = scheduleTimeout(channel);
    }

    private static Future<?> scheduleTimeout(Channel channel) {
        Runnable closeChannel = channel::close;
        return channel.eventLoop().schedule(closeChannel, Handshake.TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Builds the initial pipeline of a dialed or accepted channel. */
    static void initializeChannel(Channel channel, Consumer<Handshake> onHandshake) {
        channel.pipeline().addLast(new Frames.Decoder(Handshake.MAX_BYTES), new HandshakeReader(channel, onHandshake));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf body) throws IOException {
        // The timeout is done after the first frame. Another frame here was sent without waiting for the reply.
        if (!timeout.cancel(false)) {
            context.close();
            return;
        }
        onHandshake.accept(Handshake.decodeBody(ByteBufUtil.getBytes(body)));
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent completion
                && completion.isSuccess()
                && timeout.cancel(false)) {
            timeout = scheduleTimeout(context.channel());
        }
        context.fireUserEventTriggered(event);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        timeout.cancel(false);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof ProtocolVersion.IncompatibleException) {
            LOG.warn("refusing the node at {}: {}", context.channel().remoteAddress(), cause.getMessage());
        } else if (!(cause.getCause() instanceof SSLException)) {
            // TLS logs its own failures. Their messages can quote the bytes received.
            LOG.debug("handshake with {} failed: {}", context.channel().remoteAddress(), cause.toString());
        }
        context.close();
    }
}
