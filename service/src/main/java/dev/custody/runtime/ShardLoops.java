package dev.custody.runtime;

import dev.custody.model.Shards;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A node's threads: one event loop per shard, one that accepts connections, one for heartbeats, loops for bulk connections, and a shared pool for blocking work. */
public final class ShardLoops implements AutoCloseable {
    /** Netty's default allocator does not pool a buffer of over 1 MiB, such as a 1 MiB read with its header. */
    public static final ByteBufAllocator ALLOCATOR = PooledByteBufAllocator.DEFAULT;

    // The pool has no queue, so a log sync never waits behind a fold. Callers bound the work they have in flight.
    private final ExecutorService backgroundPool =
            Executors.newCachedThreadPool(new DefaultThreadFactory("background", true));

    private final List<IoEventLoopGroup> threadGroups = new ArrayList<>();
    private final ConnectionLimit<Channel> clientLimit =
            new ConnectionLimit<>("nbd_port", DescriptorBudget.MAX_NBD_CONNECTION_COUNT, Channel::close);
    private final IoEventLoop acceptorThread;
    private final NettyEventLoop acceptorLoop;
    private final NettyEventLoop heartbeatLoop;
    private final List<NettyEventLoop> shardLoops;
    private final List<NettyEventLoop> bulkLoops;
    private final AtomicInteger bulkLoopCounter = new AtomicInteger();
    private final Consumer<Throwable> fatalHandler;

    /** {@code fatalHandler} receives, on any thread, each exception that escapes a task. It should halt the node. */
    public ShardLoops(Consumer<Throwable> fatalHandler) {
        this.fatalHandler = fatalHandler;
        acceptorThread = createThread("acceptor");
        acceptorLoop = new NettyEventLoop(acceptorThread, backgroundPool, fatalHandler);
        heartbeatLoop = createLoop("heartbeat");
        shardLoops = IntStream.range(0, Shards.COUNT)
                .mapToObj(index -> createLoop("shard" + index))
                .toList();
        bulkLoops = IntStream.range(
                        0,
                        Math.clamp(
                                DescriptorBudget.MAX_BULK_LOOP_COUNT,
                                1,
                                Runtime.getRuntime().availableProcessors()))
                .mapToObj(index -> createLoop("bulk" + index))
                .toList();
    }

    /** Adds a loop on a thread of its own, which is closed with the others. */
    public NettyEventLoop createLoop(String threadName) {
        return new NettyEventLoop(createThread(threadName), backgroundPool, fatalHandler);
    }

    public NettyEventLoop getLoop(int shardIndex) {
        return shardLoops.get(shardIndex);
    }

    /** Returns the loops for bulk connections in turn. Each starts its thread when it is first used. */
    public NettyEventLoop selectBulkLoop() {
        return bulkLoops.get(Math.floorMod(bulkLoopCounter.getAndIncrement(), bulkLoops.size()));
    }

    public NettyEventLoop getHeartbeatLoop() {
        return heartbeatLoop;
    }

    public NettyEventLoop getAcceptorLoop() {
        return acceptorLoop;
    }

    /**
     * Listens for nodes on {@code address}. Accepted channels start on the acceptor thread, where {@code initializer} runs, and
     * move to a shard with {@link NettyEventLoop#adoptChannel}.
     *
     * @throws UncheckedIOException if the address cannot be bound
     */
    public Channel openListener(InetSocketAddress address, Consumer<Channel> initializer) {
        var limit = new ConnectionLimit<Channel>(
                "port " + address.getPort(), DescriptorBudget.MAX_HANDSHAKE_COUNT, Channel::close);
        // The connections of authenticated nodes are bounded by the regions' sizes, and must never be refused.
        return bindListener(address, limit, limit::removeConnection, initializer);
    }

    /** Like {@link #openListener}, but for clients, whose connections are limited after their handshake too. */
    public Channel openClientListener(SocketAddress address, Consumer<Channel> initializer) {
        return bindListener(address, clientLimit, clientLimit::markEstablished, initializer);
    }

    private Channel bindListener(
            SocketAddress address,
            ConnectionLimit<Channel> limit,
            Consumer<Channel> onAdopted,
            Consumer<Channel> initializer) {
        ChannelFuture binding = Sockets.createServerBootstrap(acceptorThread, address)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (!limit.tryAddConnection(channel)) {
                            return;
                        }
                        channel.closeFuture().addListener(_ -> limit.removeConnection(channel));
                        channel.pipeline().addLast(new ChannelInboundHandlerAdapter() {
                            @Override
                            public void channelUnregistered(ChannelHandlerContext context) {
                                onAdopted.accept(channel);
                                context.pipeline().remove(this);
                                context.fireChannelUnregistered();
                            }
                        });
                        initializer.accept(channel);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new UncheckedIOException(
                    "cannot listen on "
                            + (address instanceof InetSocketAddress inet
                                    ? inet.getHostString() + ":" + inet.getPort()
                                    : address),
                    new IOException(binding.cause().getMessage(), binding.cause()));
        }
        return binding.channel();
    }

    /** Closes all channels, stops the loops and waits for running background work. Later tasks are dropped. */
    @Override
    public void close() {
        threadGroups.forEach(group -> group.shutdownGracefully(0, 5, TimeUnit.SECONDS));
        threadGroups.forEach(group -> group.terminationFuture().awaitUninterruptibly());
        backgroundPool.close();
    }

    private IoEventLoop createThread(String name) {
        var group =
                new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory(name), Sockets.createIoHandlerFactory()) {
                    @Override
                    protected IoEventLoop newChild(Executor executor, IoHandlerFactory factory, Object... arguments) {
                        return new ShortTurnEventLoop(this, executor, factory);
                    }
                };
        threadGroups.add(group);
        return group.next();
    }
}
