package dev.custody.transport;

import dev.custody.model.NodeId;
import dev.custody.runtime.NettyEventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A channel after its handshake. Messages flow from the dialing node only. Heartbeats, which are empty frames, flow in
 * both directions, so the dialing node hears from the other end however much it has queued.
 */
final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
    /** The limit of unsent bytes, above what any protocol keeps in flight to one node. */
    static final int MAX_QUEUED_BYTES = 256 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
    private static final byte[] HEARTBEAT = new byte[0];

    private final NettyEventLoop loop;
    private final Channel channel;
    private final Handshake remote;
    private final Consumer<ByteBuf> onFrame;
    private final FrameQueue unsentFrames;
    private int ticksSinceReceive;
    private int ticksSinceSend;

    /**
     * Takes over {@code channel}, which is on {@code loop}. {@code onFrame} receives every body, heartbeats included,
     * and closes the connection if it throws.
     */
    Connection(NettyEventLoop loop, Channel channel, Handshake remote, Consumer<ByteBuf> onFrame) {
        this.loop = loop;
        this.channel = channel;
        this.remote = remote;
        this.onFrame = onFrame;
        unsentFrames = new FrameQueue(loop, channel);
    }

    void startReading() {
        channel.closeFuture().addListener(_ -> unsentFrames.discardFrames());
        channel.pipeline().get(Frames.Decoder.class).setMaxBodyBytes(Frames.MAX_BODY_BYTES);
        channel.pipeline().replace(HandshakeReader.class, "connection", this);
        // Part of a frame resets the timeout: a large one can take many seconds on a congested link.
        channel.pipeline().addFirst(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object bytes) {
                ticksSinceReceive = 0;
                context.fireChannelRead(bytes);
            }
        });
        channel.config().setAutoRead(true);
    }

    NodeId getRemoteNode() {
        return remote.sender();
    }

    boolean isOpen() {
        return channel.isActive();
    }

    void closeChannel() {
        channel.close();
    }

    void sendHeartbeat() {
        sendFrame(Frames.encodeFrame(HEARTBEAT));
    }

    /** Takes ownership of {@code frame}. */
    void sendFrame(ByteBuf frame) {
        if (!isOpen() || unsentFrames.getByteCount() > MAX_QUEUED_BYTES) {
            frame.release();
            if (isOpen()) {
                LOG.warn("closing the connection to {}: over {} bytes are unsent", remote.sender(), MAX_QUEUED_BYTES);
                closeChannel();
            }
            return;
        }
        ticksSinceSend = 0;
        unsentFrames.addFrame(frame);
    }

    void handleTick() {
        if (++ticksSinceReceive > (remote.bulk() ? Ticks.BULK_TIMEOUT : Ticks.TIMEOUT)) {
            closeChannel();
        } else if (++ticksSinceSend >= (remote.bulk() ? Ticks.BULK_HEARTBEAT_INTERVAL : Ticks.HEARTBEAT_INTERVAL)) {
            sendHeartbeat();
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf body) {
        if (isOpen()) {
            onFrame.accept(body);
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        unsentFrames.scheduleFlush();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof Error) {
            loop.reportFatal(cause);
        } else if (isOpen() && !(cause instanceof IOException)) {
            LOG.warn("closing the connection with {} after a malformed frame: {}", remote.sender(), cause.toString());
        }
        closeChannel();
    }
}
