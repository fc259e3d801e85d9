package dev.custody.security;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Mutual TLS on Netty channels, through BoringSSL where its native library loads and through the JDK elsewhere. */
final class ChannelTls implements ChannelSecurity {
    private static final Logger LOG = LoggerFactory.getLogger(ChannelTls.class);
    private static final int WRAP_BYTES = 256 << 10;
    private static final Duration FAILURE_LOG_INTERVAL = Duration.ofMinutes(1);

    /** The NBD protocol requires TLS 1.2, for which this leaves only forward-secret AEAD suites. */
    private static final List<String> CIPHER_SUITES = List.of(
            "TLS_AES_128_GCM_SHA256",
            "TLS_AES_256_GCM_SHA384",
            "TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256",
            "TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256",
            "TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384",
            "TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384");

    record Contexts(SslContext server, SslContext client) {
        static Contexts buildContexts(CertifiedKey identity, PeerTrustManager trust) throws SSLException {
            return new Contexts(
                    SslContextBuilder.forServer(identity.key(), identity.chain())
                            .trustManager(trust)
                            .clientAuth(ClientAuth.REQUIRE)
                            .ciphers(CIPHER_SUITES)
                            .build(),
                    SslContextBuilder.forClient()
                            .keyManager(identity.key(), identity.chain())
                            .trustManager(trust)
                            .endpointIdentificationAlgorithm(null)
                            .ciphers(CIPHER_SUITES)
                            .build());
        }
    }

    private final String portName;
    private final long maxBytesPerKey;
    private final Supplier<Contexts> contexts;
    private final AtomicLong nextFailureLogNanos = new AtomicLong(System.nanoTime());

    ChannelTls(String portName, long maxBytesPerKey, Supplier<Contexts> contexts) {
        this.maxBytesPerKey = maxBytesPerKey;
        this.portName = portName;
        this.contexts = contexts;
    }

    @Override
    public boolean isEncrypted() {
        return true;
    }

    @Override
    public void secureAcceptedChannel(Channel channel) {
        addHandlers(channel, contexts.get().server());
    }

    @Override
    public void secureDialedChannel(Channel channel) {
        addHandlers(channel, contexts.get().client());
    }

    @Override
    public CertificateGrants getPeerGrants(Channel channel) {
        try {
            return CertificateGrants.readGrants((X509Certificate) channel.pipeline()
                    .get(SslHandler.class)
                    .engine()
                    .getSession()
                    .getPeerCertificates()[0]);
        } catch (SSLPeerUnverifiedException | CertificateParsingException exception) {
            throw new IllegalStateException("no verified certificate from " + channel.remoteAddress(), exception);
        }
    }

    private void addHandlers(Channel channel, SslContext context) {
        SslHandler handler = context.newHandler(channel.alloc());
        // By default each 16 KiB record gets a buffer of its own.
        handler.setWrapDataSize(WRAP_BYTES);
        handler.handshakeFuture().addListener(handshake -> {
            // A channel without a remote address never connected.
            if (channel.remoteAddress() != null
                    && handshake.cause() instanceof SSLException failure
                    && !(failure instanceof SslHandshakeTimeoutException)) {
                logFailure(channel, failure);
            }
        });
        channel.pipeline()
                .addFirst(new KeyUsageLimit(maxBytesPerKey))
                .addFirst(new ImmediateClose(handler))
                .addFirst(handler);
    }

    /** A refused node redials several times a second, so most failures are omitted. */
    private void logFailure(Channel channel, SSLException failure) {
        long nowNanos = System.nanoTime();
        long dueNanos = nextFailureLogNanos.get();
        if (nowNanos - dueNanos >= 0
                && nextFailureLogNanos.compareAndSet(dueNanos, nowNanos + FAILURE_LOG_INTERVAL.toNanos())) {
            LOG.warn(
                    "{}: TLS handshake with {} failed: {}",
                    portName,
                    channel.remoteAddress(),
                    describeFailure(failure));
        }
    }

    /** Other exceptions can quote the bytes received, which may hold a token that was sent to the wrong port. */
    private static String describeFailure(SSLException failure) {
        if (!(failure instanceof SSLHandshakeException)) {
            return failure.getClass().getSimpleName();
        }
        return String.valueOf(failure.getCause() == null ? failure.getMessage() : failure.getCause());
    }

    /**
     * Closes the socket at once. {@link SslHandler} would keep the channel active until its close_notify is sent, which
     * on a cut link takes seconds, and the protocols rely on a closed channel delivering nothing more.
     */
    private static final class ImmediateClose extends ChannelOutboundHandlerAdapter {
        private final SslHandler handler;

        ImmediateClose(SslHandler handler) {
            this.handler = handler;
        }

        @Override
        public void close(ChannelHandlerContext context, ChannelPromise promise) {
            ChannelHandlerContext handlerContext = context.pipeline().context(handler);
            if (context.channel().isActive()) {
                handler.closeOutbound();
            }
            (handlerContext == null ? context : handlerContext).close(promise);
        }
    }
}
