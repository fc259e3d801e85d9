package dev.custody.transport;

import dev.custody.model.NodeId;
import dev.custody.runtime.NettyEventLoop;
import dev.custody.runtime.flow.Flow;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A channel after its handshake. Messages flow from the dialing node only. Heartbeats, which are empty frames, flow in
 * both directions, so the dialing node hears from the other end however much it has queued. An unused connection relies on
 * those of the {@link HeartbeatPeer} instead.
 *
 * <p>TLS, checksums, copying and decoding run on the channel's loop, which for a transfer is not the shard's.
 */
final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
    /** The limit of unsent bytes, above what any protocol keeps in flight to one node. */
    static final int MAX_QUEUED_BYTES = 256 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

    private final NettyEventLoop shardLoop;
    private final NettyEventLoop channelLoop;
    private final Channel channel;
    private final Handshake remote;
    private final boolean isDialed;
    private final FrameDecoder decoder;
    private final FrameQueue unsentFrames;
    private final AtomicInteger ticksSinceReceive = new AtomicInteger();
    private int ticksSinceSend;

    /** Whether bytes have passed from the dialing node since the last heartbeat of the accepting node. */
    private volatile boolean isAnswerDue;

    private int unansweredTicks;

    interface FrameDecoder {
        /** Returns what the shard's loop must do for a body or a heartbeat. An exception closes the connection. */
        Runnable decodeFrame(ByteBuf body);
    }

    /** Takes over {@code channel}, which is on {@code channelLoop}. */
    Connection(
            NettyEventLoop shardLoop,
            NettyEventLoop channelLoop,
            Channel channel,
            Handshake remote,
            boolean isDialed,
            FrameDecoder decoder) {
        this.shardLoop = shardLoop;
        this.channelLoop = channelLoop;
        this.channel = channel;
        this.remote = remote;
        this.isDialed = isDialed;
        this.decoder = decoder;
        unsentFrames = new FrameQueue(channelLoop, channel, isDialed && remote.carriesClientData());
    }

    void startReading() {
        channelLoop.runOnLoop(this::replaceHandshakeReader);
    }

    private void replaceHandshakeReader() {
        if (!isOpen()) {
            return;
        }
        channel.closeFuture().addListener(_ -> unsentFrames.discardFrames());
        channel.pipeline().get(Frames.Decoder.class).setMaxBodyBytes(Frames.MAX_BODY_BYTES);
        channel.pipeline().replace(HandshakeReader.class, "connection", this);
        // Part of a frame resets the timeout: a large one can take many seconds on a congested link.
        channel.pipeline().addFirst(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object bytes) {
                ticksSinceReceive.set(0);
                isAnswerDue = !isDialed;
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

    /** Returns whether no byte of the frames that were sent seems to have arrived within the timeout. */
    boolean isStalled() {
        return unansweredTicks > (remote.carriesClientData() ? Ticks.TIMEOUT : Ticks.BULK_STALL_TIMEOUT);
    }

    void closeChannel() {
        channel.close();
    }

    void sendHeartbeat() {
        sendFrame(Frames.allocateFrame(0), Flow.CONTROL);
    }

    /** Takes ownership of {@code frame}, and finishes it. */
    void sendFrame(ByteBuf frame, Flow flow) {
        ticksSinceSend = 0;
        if (isAnswerDue != isDialed) {
            isAnswerDue = isDialed;
            unansweredTicks = 0;
        }
        channelLoop.runOnLoop(() -> queueFrame(frame, flow));
    }

    private void queueFrame(ByteBuf frame, Flow flow) {
        if (!isOpen() || unsentFrames.getByteCount() > MAX_QUEUED_BYTES) {
            frame.release();
            if (isOpen()) {
                LOG.warn("closing the connection to {}: over {} bytes are unsent", remote.sender(), MAX_QUEUED_BYTES);
                closeChannel();
            }
            return;
        }
        unsentFrames.addFrame(Frames.finishFrame(frame), flow);
    }

    /** {@code remoteSilentTicks} have passed since the remote shard last ran, according to its node's heartbeats. */
    void handleTick(int remoteSilentTicks) {
        int silentTicks = ticksSinceReceive.incrementAndGet();
        unansweredTicks = isDialed && isAnswerDue ? unansweredTicks + 1 : 0;
        int unexplainedTicks = Math.min(silentTicks, Math.max(remoteSilentTicks, unansweredTicks));
        if (unexplainedTicks > (remote.bulk() ? Ticks.BULK_TIMEOUT : Ticks.TIMEOUT)
                || silentTicks > Ticks.IDLE_TIMEOUT) {
            closeChannel();
        } else if (++ticksSinceSend >= computeHeartbeatInterval(remoteSilentTicks)) {
            sendHeartbeat();
        }
    }

    /** Replaces {@link #handleTick} where both ends send frames regularly by themselves. */
    void closeIfSilent() {
        if (ticksSinceReceive.incrementAndGet() > Ticks.TIMEOUT) {
            closeChannel();
        }
    }

    private int computeHeartbeatInterval(int remoteSilentTicks) {
        if (remoteSilentTicks > Ticks.MAX_NODE_HEARTBEAT_AGE || (isAnswerDue && !isDialed)) {
            return remote.usesBulkLoop() ? Ticks.BULK_HEARTBEAT_INTERVAL : Ticks.HEARTBEAT_INTERVAL;
        }
        return isDialed ? Ticks.IDLE_HEARTBEAT_INTERVAL : Ticks.IDLE_TIMEOUT;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf body) {
        if (isOpen()) {
            Runnable delivery = decoder.decodeFrame(body);
            shardLoop.runOnLoop(() -> {
                if (isOpen()) {
                    delivery.run();
                }
            });
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        unsentFrames.scheduleFlush();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof Error) {
            shardLoop.reportFatal(cause);
        } else if (isOpen() && !(cause instanceof IOException)) {
            LOG.warn("closing the connection with {} after a malformed frame: {}", remote.sender(), cause.toString());
        }
        closeChannel();
    }
}
