package dev.custody.security;

import dev.custody.config.InvalidFileException;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.X509TrustManager;

/** TLS for the witness's port, which accepts only the nodes of its regions. Thread-safe. */
public final class WitnessTls {
    private record Content(List<X509Certificate> authorities, CertifiedKey identity) {}

    private final Supplier<SSLContext> context;

    /** Reads the files now, and again with each run of {@code reloader}. Throws {@link InvalidFileException}. */
    public WitnessTls(Path directory, List<String> regions, FileReloader reloader) {
        context = reloader.watchFiles(
                directory,
                () -> new Content(
                        SslContexts.readAuthorities(directory),
                        CertifiedKey.readFiles(directory, CertifiedKey.Kind.SERVER)),
                content -> buildContext(directory, regions, content));
    }

    public SSLSocket secureAcceptedSocket(Socket socket) throws IOException {
        var secured = (SSLSocket) context.get().getSocketFactory().createSocket(socket, null, true);
        secured.setNeedClientAuth(true);
        return secured;
    }

    /** Throws unless the other end has a current certificate for a node of {@code region}. */
    public static void checkNodeOf(SSLSocket socket, String region) throws IOException {
        try {
            var certificate = (X509Certificate) socket.getSession().getPeerCertificates()[0];
            certificate.checkValidity();
            PeerRule.requireNodeOf(() -> region).checkGrants(CertificateGrants.readGrants(certificate));
        } catch (CertificateException | IllegalArgumentException refusal) {
            throw new IOException(refusal.getMessage(), refusal);
        }
    }

    private static SSLContext buildContext(Path directory, List<String> regions, Content content) {
        X509TrustManager validator = SslContexts.createChainValidator(content.authorities());
        try {
            // The nodes will apply the same check.
            new PeerTrustManager(validator, PeerRule.WITNESS)
                    .checkServer(content.identity().copyChain());
        } catch (CertificateException exception) {
            throw new InvalidFileException(
                    "%s: not a valid certificate for a witness under the CAs in %s: %s"
                            .formatted(
                                    CertifiedKey.Kind.SERVER.getCertificateFile(directory),
                                    SslContexts.AUTHORITIES_FILE_NAME,
                                    exception.getMessage()),
                    exception);
        }
        return SslContexts.createContext(content.identity(), new PeerTrustManager(validator, grants -> {
            if (Collections.disjoint(grants.nodeRegions(), regions)) {
                throw new CertificateException(
                        "the certificate has the grants %s, expected that of a node in regions=%s"
                                .formatted(grants.listUris(), regions));
            }
        }));
    }
}
