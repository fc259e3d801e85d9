package dev.custody.nbd;

import dev.custody.runtime.HalfCloseFilter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Feeds a client's bytes to the current {@link Phase}, and reads from the socket only while that needs input. */
final class ClientConnection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);

    /** A paused connection keeps its last read, which no {@link ShardMemory} counts. */
    private static final int MAX_READ_BYTES = 32 << 10;

    private static final int MAX_READ_COUNT_PER_TURN = 32;

    private final Channel channel;
    private final String clientAddress;
    private ByteBuf input = Unpooled.EMPTY_BUFFER;
    private @Nullable Phase phase;
    private boolean inputEnded;
    private boolean hasReceivedDisconnect;

    /** Null during the negotiation, in which a half-close ends the connection. */
    private @Nullable HalfClosedInput halfClosedInput;

    /** This connection's part of {@link #halfClosedInput}. */
    private int halfClosedBytes;

    /** Completes when no more requests or replies can pass. The socket may stay open for a while. */
    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();

    ClientConnection(Channel channel) {
        this.channel = channel;
        channel.config()
                .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(1 << 10, 8 << 10, MAX_READ_BYTES)
                        .maxMessagesPerRead(MAX_READ_COUNT_PER_TURN));
        channel.attr(HalfCloseFilter.MAY_DRAIN_SOCKET)
                .set(() -> halfClosedInput == null || halfClosedInput.isBelowLimit());
        clientAddress = channel.remoteAddress() instanceof InetSocketAddress address
                ? NetUtil.toSocketAddressString(address)
                : "local";
    }

    /** Returns HOST:PORT, or "local" for a Unix socket. */
    String getClientAddress() {
        return clientAddress;
    }

    /** Returns the subject of the client's certificate, or null without TLS. */
    @Nullable
    String findCertificateSubject() {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        try {
            return tls == null
                    ? null
                    : tls.engine().getSession().getPeerPrincipal().getName();
        } catch (SSLPeerUnverifiedException exception) {
            throw new IllegalStateException("no verified certificate from " + clientAddress, exception);
        }
    }

    Channel getChannel() {
        return channel;
    }

    /** Call it on the shard's loop, once the channel has moved there. */
    void setHalfClosedInput(HalfClosedInput halfClosedInput) {
        this.halfClosedInput = halfClosedInput;
    }

    /** {@code listener} learns whether the client sent DISC, with no error before it. Any other end may be a proxy's, and the client may reconnect. */
    void addEndListener(Consumer<Boolean> listener) {
        ended.thenAccept(listener);
    }

    /** Returns false if the connection has already ended. */
    boolean recordEnd() {
        return ended.complete(hasReceivedDisconnect);
    }

    /** Call it once the last reply has been written to the socket. */
    void closeAfterReplies() {
        if (!recordEnd()) {
            return;
        }
        if (inputEnded) {
            channel.close();
        } else {
            LingeringClose.closeChannel(channel);
        }
    }

    void recordDisconnect() {
        hasReceivedDisconnect = true;
    }

    boolean hasFinalRequest() {
        return phase != null && phase.hasFinalRequest(input);
    }

    /** Input that the previous phase left unread goes to {@code nextPhase}. */
    void startPhase(Phase nextPhase) {
        phase = nextPhase;
        processInput();
    }

    /** Parses as much as possible. It must not be called from within {@link Phase#parseNext}. */
    void processInput() {
        if (phase == null) {
            return;
        }
        Phase.Step step = Phase.Step.CONTINUE;
        try {
            while (step == Phase.Step.CONTINUE && channel.isOpen()) {
                step = phase.parseNext(input);
            }
        } catch (RuntimeException exception) {
            // A defect in a parser affects one connection, and must not let a client halt the node.
            channel.pipeline().fireExceptionCaught(exception);
        }
        if (!input.isReadable()) {
            releaseInput();
        }
        if (inputEnded && step == Phase.Step.NEED_INPUT) {
            channel.close();
        }
        channel.config().setAutoRead(step == Phase.Step.NEED_INPUT || ended.isDone());
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        // The buffer of a busy client may never become empty, so its consumed prefix is dropped here.
        input.discardSomeReadBytes();
        input = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(context.alloc(), input, (ByteBuf) bytes);
        processInput();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent || event instanceof SslCloseCompletionEvent) {
            inputEnded = true;
            if (hasFinalRequest()) {
                setHalfClosedBytes(input.capacity());
            } else {
                channel.close();
            }
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        releaseInput();
        if (phase != null) {
            phase.handleClose();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // Only TLS has a decoder here, and it logs its own failures.
        if (!(cause instanceof IOException || cause instanceof DecoderException)) {
            LOG.error("closing the NBD connection from {}", channel.remoteAddress(), cause);
        }
        channel.close();
    }

    private void releaseInput() {
        input.release();
        input = Unpooled.EMPTY_BUFFER;
        setHalfClosedBytes(0);
    }

    private void setHalfClosedBytes(int byteCount) {
        if (halfClosedInput != null) {
            halfClosedInput.addBytes(byteCount - halfClosedBytes);
            halfClosedBytes = byteCount;
        }
    }
}
