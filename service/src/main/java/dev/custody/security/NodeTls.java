package dev.custody.security;

import dev.custody.config.InvalidFileException;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * TLS for all the ports of a node, from the files in its {@code tls_directory}. New connections use the files' current
 * content, and established ones are left alone. Thread-safe.
 */
public final class NodeTls {
    /** The JDK resumes a session without checking the certificate again, so this bounds its use past the expiry. */
    private static final int JDK_SESSION_TIMEOUT_SECONDS = 60;

    private record Content(List<X509Certificate> authorities, CertifiedKey identity) {}

    private record Contexts(
            Content content,
            Instant expiry,
            SSLContext sockets,
            SSLContext witness,
            ChannelTls.Contexts region,
            ChannelTls.Contexts link) {}

    private final Path directory;
    private final String region;
    private final FileReloader reloader;
    private final Supplier<Contexts> contexts;
    private volatile @Nullable String peerRegion;

    /** Reads the files now, and again with each run of {@code reloader}. Throws {@link InvalidFileException}. */
    public NodeTls(Path directory, String region, FileReloader reloader) {
        this.directory = directory;
        this.region = region;
        this.reloader = reloader;
        contexts = reloader.watchFiles(directory, this::readContent, this::buildContexts);
    }

    /** Until this is called, the link port accepts no certificate. */
    public void setPeerRegion(String regionName) {
        peerRegion = regionName;
    }

    /** Returns when the first certificate of the node's own chain expires. */
    public Instant getExpiry() {
        return contexts.get().expiry();
    }

    /** Returns a context that presents the node's certificate and, where it verifies one, accepts the region's nodes. */
    public SSLContext createSocketContext() {
        return new DelegatingSslContext(() -> contexts.get().sockets());
    }

    public ChannelSecurity createRegionSecurity() {
        return new ChannelTls(
                "node_port", KeyUsageLimit.MAX_NODE_BYTES, () -> contexts.get().region());
    }

    public ChannelSecurity createLinkSecurity() {
        return new ChannelTls(
                "link_port", KeyUsageLimit.MAX_NODE_BYTES, () -> contexts.get().link());
    }

    /** Also accepts the certificates of {@code servers}, and keeps their trusted CAs equal to the node's. */
    public ChannelSecurity createNbdSecurity(ServerCredentials servers) {
        // Not every client can reconnect.
        return new ChannelTls(
                "nbd_port",
                Long.MAX_VALUE,
                reloader.watchFiles(
                        directory.resolve(SslContexts.AUTHORITIES_FILE_NAME),
                        () -> contexts.get().content(),
                        content -> buildNbdContexts(content, servers)));
    }

    private ChannelTls.Contexts buildNbdContexts(Content content, ServerCredentials servers) {
        X509TrustManager validator = SslContexts.createChainValidator(servers.updateAuthorities(content.authorities()));
        try {
            return ChannelTls.Contexts.buildContexts(
                    content.identity(), new PeerTrustManager(validator, PeerRule.NBD_CLIENT));
        } catch (SSLException exception) {
            throw new InvalidFileException(
                    "%s: not usable for nbd_port: %s".formatted(directory, exception.getMessage()), exception);
        }
    }

    /** Presents the node's certificate on {@code socket}, which is connected, and accepts only the witness's. */
    public Socket secureWitnessSocket(Socket socket) throws IOException {
        return contexts.get().witness().getSocketFactory().createSocket(socket, null, socket.getPort(), true);
    }

    private Content readContent() {
        return new Content(
                SslContexts.readAuthorities(directory), CertifiedKey.readFiles(directory, CertifiedKey.Kind.SERVER));
    }

    private Contexts buildContexts(Content content) {
        CertifiedKey identity = content.identity();
        X509TrustManager validator = SslContexts.createChainValidator(content.authorities());
        var regionTrust = new PeerTrustManager(validator, PeerRule.requireNodeOf(() -> region));
        var linkTrust = new PeerTrustManager(validator, PeerRule.requireNodeOf(() -> peerRegion));
        try {
            // The region's other nodes will apply the same checks.
            regionTrust.checkServer(identity.copyChain());
            regionTrust.checkClient(identity.copyChain());
            SSLContext sockets = SslContexts.createContext(identity, regionTrust);
            sockets.getServerSessionContext().setSessionTimeout(JDK_SESSION_TIMEOUT_SECONDS);
            return new Contexts(
                    content,
                    findExpiry(identity),
                    sockets,
                    SslContexts.createContext(identity, new PeerTrustManager(validator, PeerRule.WITNESS)),
                    ChannelTls.Contexts.buildContexts(identity, regionTrust),
                    ChannelTls.Contexts.buildContexts(identity, linkTrust));
        } catch (CertificateException | SSLException | IllegalArgumentException exception) {
            throw new InvalidFileException(
                    "%s: not a valid certificate for a node of region %s under the CAs in %s (it expires at %s): %s"
                            .formatted(
                                    CertifiedKey.Kind.SERVER.getCertificateFile(directory),
                                    region,
                                    SslContexts.AUTHORITIES_FILE_NAME,
                                    findExpiry(identity),
                                    exception.getMessage()),
                    exception);
        }
    }

    private static Instant findExpiry(CertifiedKey identity) {
        return identity.chain().stream()
                .map(certificate -> certificate.getNotAfter().toInstant())
                .min(Comparator.naturalOrder())
                .orElseThrow();
    }
}
