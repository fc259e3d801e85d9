package dev.custody.security;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** Builds the JDK's TLS contexts from PEM files. */
public final class SslContexts {
    /** The trusted CA certificates within a TLS directory. */
    public static final String AUTHORITIES_FILE_NAME = "ca-cert.pem";

    private static final char[] NO_PASSWORD = new char[0];

    private SslContexts() {}

    /** Returns a context that trusts only the CAs in {@code authoritiesFile}, and presents no certificate. */
    public static SSLContext createForHttpsClient(Path authoritiesFile) {
        return createContext(null, createChainValidator(PemFiles.readCertificates(authoritiesFile)));
    }

    /** Returns a context that presents the client certificate in {@code directory}, and trusts only its CAs. */
    public static SSLContext createForNbdClient(Path directory) {
        return createContext(
                CertifiedKey.readFiles(directory, CertifiedKey.Kind.CLIENT),
                createChainValidator(readAuthorities(directory)));
    }

    static List<X509Certificate> readAuthorities(Path directory) {
        return PemFiles.readCertificates(directory.resolve(AUTHORITIES_FILE_NAME));
    }

    static SSLContext createContext(@Nullable CertifiedKey identity, TrustManager trustManager) {
        try {
            KeyStore store = createKeyStore();
            if (identity != null) {
                store.setKeyEntry("identity", identity.key(), NO_PASSWORD, identity.copyChain());
            }
            KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            keys.init(store, NO_PASSWORD);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(keys.getKeyManagers(), new TrustManager[] {trustManager}, null);
            return context;
        } catch (GeneralSecurityException | IOException exception) {
            throw new IllegalArgumentException(
                    "cannot use the key of %s: %s".formatted(identity, exception), exception);
        }
    }

    static X509TrustManager createChainValidator(List<X509Certificate> authorities) {
        try {
            KeyStore store = createKeyStore();
            for (X509Certificate authority : authorities) {
                store.setCertificateEntry("ca-" + store.size(), authority);
            }
            TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
            factory.init(store);
            return (X509TrustManager) factory.getTrustManagers()[0];
        } catch (GeneralSecurityException | IOException exception) {
            throw new IllegalStateException("the JDK provides PKIX and JKS", exception);
        }
    }

    /** It never leaves memory. PKCS #12 would run a key derivation for each entry. */
    private static KeyStore createKeyStore() throws GeneralSecurityException, IOException {
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        return store;
    }
}
