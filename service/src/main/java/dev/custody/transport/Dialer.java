package dev.custody.transport;

import dev.custody.model.NodeId;
import dev.custody.runtime.NettyEventLoop;
import dev.custody.runtime.flow.Flow;
import dev.custody.security.ChannelSecurity;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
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
    private int ticksUntilDial;
    private @Nullable Connection connection;

    private record QueuedFrame(ByteBuf frame, Flow flow) {}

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
        ticksUntilDial = Math.max(0, ticksUntilDial - 1);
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
    boolean isDialDue() {
        boolean isHandshaking = security.isEncrypted() && attempts.stream().anyMatch(Channel::isActive);
        return !isConnected() && ticksUntilDial == 0 && !isHandshaking;
    }

    void dialTarget(Target target) {
        ticksUntilDial = Ticks.DIAL_INTERVAL;
        Bootstrap bootstrap = channelLoop.createBootstrap();
        if (scope == Transport.Scope.REGION) {
            CongestionControl.configureForRegion(bootstrap);
        }
        ChannelFuture connecting = bootstrap
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        security.secureDialedChannel(channel);
                        HandshakeReader.initializeChannel(channel, reply -> {
                            channel.config().setAutoRead(false);
                            loop.runOnLoop(() -> finishHandshake(channel, target, reply));
                        });
                    }
                })
                .connect(target.address());
        Channel channel = connecting.channel();
        connecting.addListener(_ -> {
            if (connecting.isSuccess()) {
                channel.writeAndFlush(Frames.encodeFrame(target.handshake().encodeBody()));
            }
        });
        // A socket that could not be created, for lack of descriptors, has no channel to track.
        if (!connecting.isDone() || connecting.isSuccess()) {
            attempts.add(channel);
            channel.closeFuture().addListener(_ -> loop.runOnLoop(() -> attempts.remove(channel)));
        }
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
