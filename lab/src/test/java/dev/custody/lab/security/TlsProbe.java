package dev.custody.lab.security;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.security.PemFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedKeyManager;

/** A TLS client on loopback that presents its certificate whichever CAs the server asks for. */
record TlsProbe(SSLContext context) {
    private static final int TIMEOUT_MILLIS = 30_000;
    private static final int NBD_OPT_STARTTLS = 5;
    private static final int NBD_REP_ACK = 1;

    /** {@code filePrefix} is such as DIR/client for DIR/client-cert.pem and DIR/client-key.pem, or null for none. */
    static TlsProbe createProbe(Path authoritiesFile, Path filePrefix) throws IOException, GeneralSecurityException {
        KeyStore authorities = KeyStore.getInstance("JKS");
        authorities.load(null, null);
        for (X509Certificate authority : PemFiles.readCertificates(authoritiesFile)) {
            authorities.setCertificateEntry("ca-" + authorities.size(), authority);
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(authorities);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(
                filePrefix == null ? new KeyManager[0] : new KeyManager[] {new FixedKey(filePrefix)},
                trust.getTrustManagers(),
                null);
        return new TlsProbe(context);
    }

    static Socket connectPort(int port) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout(TIMEOUT_MILLIS);
        return socket;
    }

    /** It uses TLS 1.2, whose handshake completes only after the server has accepted the client's certificate. */
    boolean isAccepted(int port, boolean nbd) throws IOException {
        try (SSLSocket socket = openSocket(port, nbd, "TLSv1.2")) {
            socket.startHandshake();
            socket.getSession().invalidate();
            return true;
        } catch (SSLException | SocketException _) {
            return false;
        }
    }

    /** With TLS 1.3 a refusal arrives after the handshake. An accepted client would read data or a clean end. */
    boolean isRefusedWithTls13(int port, boolean nbd) throws IOException {
        try (SSLSocket socket = openSocket(port, nbd, "TLSv1.3")) {
            socket.startHandshake();
            socket.getInputStream().read();
            return false;
        } catch (SSLException | SocketException _) {
            return true;
        }
    }

    X509Certificate fetchServerCertificate(int httpsPort) throws IOException {
        try (SSLSocket socket = openSocket(httpsPort, false, "TLSv1.2")) {
            socket.startHandshake();
            socket.getSession().invalidate();
            return (X509Certificate) socket.getSession().getPeerCertificates()[0];
        }
    }

    private SSLSocket openSocket(int port, boolean nbd, String protocol) throws IOException {
        Socket plain = connectPort(port);
        if (nbd) {
            requestNbdTls(plain);
        }
        var socket = (SSLSocket) context.getSocketFactory().createSocket(plain, "127.0.0.1", port, true);
        socket.setEnabledProtocols(new String[] {protocol});
        return socket;
    }

    private static void requestNbdTls(Socket socket) throws IOException {
        assertThat(socket.getInputStream().readNBytes(18)).startsWith("NBDMAGIC".getBytes(US_ASCII));
        socket.getOutputStream()
                .write(ByteBuffer.allocate(20)
                        .putInt(1)
                        .put("IHAVEOPT".getBytes(US_ASCII))
                        .putInt(NBD_OPT_STARTTLS)
                        .array());
        assertThat(ByteBuffer.wrap(socket.getInputStream().readNBytes(20)).getInt(12))
                .isEqualTo(NBD_REP_ACK);
    }

    private static final class FixedKey extends X509ExtendedKeyManager {
        private static final String ALIAS = "probe";

        private final X509Certificate[] chain;
        private final PrivateKey key;

        FixedKey(Path filePrefix) throws IOException, GeneralSecurityException {
            chain = PemFiles.readCertificates(Path.of(filePrefix + "-cert.pem")).toArray(X509Certificate[]::new);
            String base64 = Files.readString(Path.of(filePrefix + "-key.pem")).replaceAll("-----.*-----", "");
            key = KeyFactory.getInstance("EC")
                    .generatePrivate(
                            new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(base64)));
        }

        @Override
        public String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
            return ALIAS;
        }

        @Override
        public String[] getClientAliases(String keyType, Principal[] issuers) {
            return new String[] {ALIAS};
        }

        @Override
        public String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
            return null;
        }

        @Override
        public String[] getServerAliases(String keyType, Principal[] issuers) {
            return null;
        }

        @Override
        public X509Certificate[] getCertificateChain(String alias) {
            return chain.clone();
        }

        @Override
        public PrivateKey getPrivateKey(String alias) {
            return key;
        }
    }
}
