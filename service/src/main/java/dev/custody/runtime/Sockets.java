package dev.custody.runtime;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.epoll.EpollServerDomainSocketChannel;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.DomainSocketAddress;
import java.net.SocketAddress;

/** Sets the options that all of a node's sockets share. */
final class Sockets {

    private Sockets() {}

    static IoHandlerFactory createIoHandlerFactory() {
        return PersistentEpollHandler.createFactory();
    }

    static Bootstrap createClientBootstrap(EventLoopGroup loop) {
        return new Bootstrap()
                .group(loop)
                .channel(EpollSocketChannel.class)
                // Netty's default resolver blocks the event loop.
                .disableResolver()
                .option(ChannelOption.ALLOCATOR, ShardLoops.ALLOCATOR)
                .option(ChannelOption.TCP_NODELAY, true)
                .option(ChannelOption.RECVBUF_ALLOCATOR, createReceiveAllocator());
    }

    static ServerBootstrap createServerBootstrap(EventLoopGroup loop, SocketAddress address) {
        ServerBootstrap bootstrap = new ServerBootstrap()
                .group(loop)
                .childOption(ChannelOption.ALLOCATOR, ShardLoops.ALLOCATOR)
                .childOption(ChannelOption.RECVBUF_ALLOCATOR, createReceiveAllocator());
        if (address instanceof DomainSocketAddress) {
            return bootstrap.channel(EpollServerDomainSocketChannel.class);
        }
        return bootstrap
                .channel(EpollServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true);
    }

    /** Netty's default maximum of 64 KiB would take 16 system calls for each 1 MiB request. */
    private static RecvByteBufAllocator createReceiveAllocator() {
        return new AdaptiveRecvByteBufAllocator(1 << 10, 8 << 10, 1 << 20);
    }
}
