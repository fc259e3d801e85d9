package dev.custody.security;

import io.netty.handler.ssl.ResumableX509ExtendedTrustManager;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/**
 * Validates a chain, and then applies a {@link PeerRule}. It compares no host names: nodes are identified by their
 * grants, and a link address may belong to a relay.
 */
final class PeerTrustManager extends X509ExtendedTrustManager implements ResumableX509ExtendedTrustManager {
    /** What the JDK passes for TLS 1.3. It requires a key that may sign, as do all the cipher suites in use. */
    private static final String AUTHENTICATION_TYPE = "UNKNOWN";

    private final X509TrustManager chainValidator;
    private final PeerRule rule;

    PeerTrustManager(X509TrustManager chainValidator, PeerRule rule) {
        this.chainValidator = chainValidator;
        this.rule = rule;
    }

    void checkClient(X509Certificate[] chain) throws CertificateException {
        chainValidator.checkClientTrusted(chain, AUTHENTICATION_TYPE);
        checkHolder(chain[0]);
    }

    void checkServer(X509Certificate[] chain) throws CertificateException {
        chainValidator.checkServerTrusted(chain, AUTHENTICATION_TYPE);
        checkHolder(chain[0]);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        checkClient(chain);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        checkClient(chain);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        checkClient(chain);
    }

    @Override
    public void resumeClientTrusted(X509Certificate[] chain, SSLEngine engine) throws CertificateException {
        checkClient(chain);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        checkServer(chain);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        checkServer(chain);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        checkServer(chain);
    }

    @Override
    public void resumeServerTrusted(X509Certificate[] chain, SSLEngine engine) throws CertificateException {
        checkServer(chain);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return chainValidator.getAcceptedIssuers();
    }

    private void checkHolder(X509Certificate certificate) throws CertificateException {
        // The JDK skips the dates of a certificate that is itself a trust anchor.
        certificate.checkValidity();
        rule.checkGrants(CertificateGrants.readGrants(certificate));
    }
}
