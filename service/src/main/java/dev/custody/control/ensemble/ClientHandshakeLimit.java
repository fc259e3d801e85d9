package dev.custody.control.ensemble;

import dev.custody.runtime.ConnectionLimit;
import dev.custody.runtime.DescriptorBudget;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;

/**
 * Limits the TLS handshakes on ZooKeeper's client port, which {@code zookeeper.maxCnxns} does not count. ZooKeeper's own
 * handshake limit refuses the newest connection, so idle sockets would lock out the region's nodes.
 */
final class ClientHandshakeLimit extends ChannelInboundHandlerAdapter {
    private final ConnectionLimit<Channel> limit;

    /** The handler must be the first in the pipeline of {@code listener}. */
    ClientHandshakeLimit(Channel listener) {
        limit = new ConnectionLimit<>("client_port", DescriptorBudget.MAX_HANDSHAKE_COUNT, displaced -> {
            // Another thread closes the channel, and the listener must not outrun it.
            listener.config().setAutoRead(false);
            displaced.close().addListener(_ -> listener.config().setAutoRead(true));
        });
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        var accepted = (Channel) message;
        context.fireChannelRead(accepted);
        limit.tryAddConnection(accepted);
        accepted.closeFuture().addListener(_ -> limit.removeConnection(accepted));
        // The task follows the channel's registration, which builds its pipeline. A closed channel's is empty.
        accepted.eventLoop().execute(() -> {
            SslHandler tls = accepted.pipeline().get(SslHandler.class);
            if (tls != null) {
                tls.handshakeFuture().addListener(_ -> limit.removeConnection(accepted));
            }
        });
    }
}
