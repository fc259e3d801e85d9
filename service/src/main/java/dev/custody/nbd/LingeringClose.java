package dev.custody.nbd;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Ends a channel's output, and discards its input until the client closes. Linux resets a socket that is closed with
 * unread input, which drops the replies in its send buffer.
 */
final class LingeringClose extends ChannelInboundHandlerAdapter {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private LingeringClose() {}

    static void closeChannel(Channel channel) {
        channel.pipeline().addFirst(new LingeringClose());
        channel.config().setAutoRead(true);
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        (tls == null ? channel.newSucceededFuture() : tls.closeOutbound())
                .addListener(_ -> ((DuplexChannel) channel).shutdownOutput());
        Runnable close = channel::close;
        var timeout = channel.eventLoop().schedule(close, TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        channel.closeFuture().addListener(_ -> timeout.cancel(false));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        ReferenceCountUtil.release(bytes);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            context.channel().close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.channel().close();
    }
}
