package dev.custody.transport;

import dev.custody.model.NodeId;
import dev.custody.runtime.NettyEventLoop;
import dev.custody.runtime.flow.Flow;
import dev.custody.security.ChannelSecurity;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One outgoing connection, and the frames that wait for it.
 *
 * <p>Dial attempts overlap, and the first to finish its handshake wins. An attempt made during a silent cut never
 * finishes, and waiting for its timeout would delay recovery; a shorter timeout would fail on a slow link.
 */
final class Dialer {
    private final NettyEventLoop loop;
    private final NettyEventLoop channelLoop;
    private final Transport.Scope scope;
    private final ChannelSecurity security;
    private final Runnable onEstablished;
    private final Function<NodeId, Connection.FrameDecoder> decoderFactory;
    private final List<Channel> attempts = new ArrayList<>();
    private final List<QueuedFrame> queuedFrames = new ArrayList<>();
    private long queuedBytes;
    private int queueAgeTicks;
    private long ticksSinceDial = Integer.MAX_VALUE;
    private @Nullable Connection connection;

    private record QueuedFrame(ByteBuf frame, Flow flow) {}

    /** The only handler of an attempt until it connects. A read of its socket can fail meanwhile. */
    private static final class ConnectFailureHandler extends ChannelInboundHandlerAdapter {
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }

    /** Whom to dial, and the handshake to send. */
    record Target(InetSocketAddress address, RegionIds regionIds, Handshake handshake) {}

    Dialer(
            NettyEventLoop loop,
            NettyEventLoop channelLoop,
            Transport.Scope scope,
            ChannelSecurity security,
            Runnable onEstablished,
            Function<NodeId, Connection.FrameDecoder> decoderFactory) {
        this.loop = loop;
        this.channelLoop = channelLoop;
        this.scope = scope;
        this.security = security;
        this.onEstablished = onEstablished;
        this.decoderFactory = decoderFactory;
    }

    /** Returns the node at the other end, or null if there is no connection. */
    @Nullable
    NodeId findRemoteNode() {
        return connection != null && connection.isOpen() ? connection.getRemoteNode() : null;
    }

    @Nullable
    Connection findConnection() {
        return isConnected() ? connection : null;
    }

    boolean usesBulkLoop() {
        return !channelLoop.equals(loop);
    }

    boolean isConnected() {
        return findRemoteNode() != null;
    }

    boolean isStalled() {
        Connection current = findConnection();
        return current != null && current.isStalled();
    }

    void sendFrame(ByteBuf frame, Flow flow) {
        if (connection != null && connection.isOpen()) {
            connection.sendFrame(frame, flow);
            return;
        }
        if (queuedBytes + frame.readableBytes() > Connection.MAX_QUEUED_BYTES) {
            clearQueue();
        }
        queuedFrames.add(new QueuedFrame(frame, flow));
        queuedBytes += frame.readableBytes();
    }

    /** See {@link Connection#handleTick}. */
    void handleTick(int remoteSilentTicks) {
        ticksSinceDial++;
        if (connection != null && connection.isOpen()) {
            connection.handleTick(remoteSilentTicks);
        }
        // The next connection raises the generation, which tells the protocols that messages were lost.
        if (!queuedFrames.isEmpty() && ++queueAgeTicks > Ticks.TIMEOUT) {
            clearQueue();
        }
    }

    /**
     * A TLS handshake costs kilobytes, and overlapping ones can fill a slow link until no heartbeat passes. So no attempt
     * starts beside one whose TCP connection is established, which shows that the path is slow rather than cut.
     */
    boolean isDialDue(int nodeCount) {
        return !isConnected() && ticksSinceDial >= Ticks.computeDialInterval(nodeCount) && !isHandshaking();
    }

    boolean isHandshaking() {
        return security.isEncrypted() && attempts.stream().anyMatch(Channel::isActive);
    }

    void dialTarget(Target target) {
        ticksSinceDial = 0;
        Bootstrap bootstrap = channelLoop.createBootstrap();
        if (scope == Transport.Scope.REGION) {
            CongestionControl.configureForRegion(bootstrap);
        }
        ChannelFuture connecting = bootstrap
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, Math.toIntExact(Handshake.TIMEOUT_MILLIS))
                .handler(new ConnectFailureHandler())
                .connect(target.address());
        Channel channel = connecting.channel();
        // A socket that could not be created, for lack of descriptors, has no channel to track.
        if (!connecting.isDone() || connecting.isSuccess()) {
            attempts.add(channel);
            channel.closeFuture().addListener(_ -> loop.runOnLoop(() -> attempts.remove(channel)));
        }
        connecting.addListener(_ -> {
            if (channel.isActive()) {
                loop.runOnLoop(this::closeUnconnectedAttempts);
                startHandshake(channel, target);
            }
        });
    }

    /** After a heal the retransmitted SYNs of all attempts succeed, and each would cost both nodes a TLS handshake. */
    private void closeUnconnectedAttempts() {
        List.copyOf(attempts).stream().filter(attempt -> !attempt.isActive()).forEach(Channel::close);
    }

    /** Runs on {@code channelLoop} once TCP is established, so that the attempts during a cut allocate no TLS engine. */
    private void startHandshake(Channel channel, Target target) {
        channel.pipeline().replace(ConnectFailureHandler.class, null, new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel connectedChannel) {
                security.secureDialedChannel(connectedChannel);
                HandshakeReader.initializeChannel(connectedChannel, reply -> {
                    connectedChannel.config().setAutoRead(false);
                    loop.runOnLoop(() -> finishHandshake(connectedChannel, target, reply));
                });
            }
        });
        channel.writeAndFlush(Frames.encodeFrame(target.handshake().encodeBody()));
    }

    /** Closes the connection and all attempts. Queued frames stay. */
    void closeChannels() {
        List.copyOf(attempts).forEach(Channel::close);
        if (connection != null) {
            connection.closeChannel();
            connection = null;
        }
    }

    private void finishHandshake(Channel channel, Target target, Handshake reply) {
        Handshake request = target.handshake();
        Handshake.Replacement replacement = reply.replacement();
        if (replacement != null
                && replacement.survivorId().equals(target.regionIds().remote())) {
            target.regionIds().replacementListener().accept(replacement.replacementId());
        }
        if (!attempts.contains(channel)
                || reply.findRefusal(target.regionIds(), request.sender().name()) != null
                || !reply.sender().name().equals(request.receiverName())) {
            channel.close();
            return;
        }
        attempts.remove(channel);
        closeChannels();
        var established = new Connection(loop, channelLoop, channel, reply, true, decoderFactory.apply(reply.sender()));
        connection = established;
        established.startReading();
        established.sendHeartbeat();
        queuedFrames.forEach(queued -> established.sendFrame(queued.frame().retain(), queued.flow()));
        clearQueue();
        onEstablished.run();
    }

    private void clearQueue() {
        queuedFrames.forEach(queued -> queued.frame().release());
        queuedFrames.clear();
        queuedBytes = 0;
        queueAgeTicks = 0;
    }
}
