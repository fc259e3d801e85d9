package dev.custody.security;

import dev.custody.config.InvalidFileException;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;

/** A private key, and its certificate followed by any intermediate certificates. */
record CertifiedKey(List<X509Certificate> chain, PrivateKey key) {
    /** The file names within a directory. Those of servers and clients are the ones that qemu and libnbd look for. */
    enum Kind {
        SERVER("server"),
        CLIENT("client"),
        ISSUER("issuer");

        private final String prefix;

        Kind(String prefix) {
            this.prefix = prefix;
        }

        Path getCertificateFile(Path directory) {
            return directory.resolve(prefix + "-cert.pem");
        }

        Path getKeyFile(Path directory) {
            return directory.resolve(prefix + "-key.pem");
        }
    }

    /** Throws {@link InvalidFileException}, also if the key does not belong to the certificate. */
    static CertifiedKey readFiles(Path directory, Kind kind) {
        return readFiles(kind.getCertificateFile(directory), kind.getKeyFile(directory));
    }

    static CertifiedKey readFiles(Path certificateFile, Path keyFile) {
        var content = new CertifiedKey(PemFiles.readCertificates(certificateFile), PrivateKeys.readKey(keyFile));
        if (!PrivateKeys.isKeyPair(content.key, content.getCertificate().getPublicKey())) {
            throw new InvalidFileException(
                    "%s: the key does not belong to the first certificate in %s".formatted(keyFile, certificateFile),
                    null);
        }
        return content;
    }

    X509Certificate getCertificate() {
        return chain.getFirst();
    }

    KeyPair toKeyPair() {
        return new KeyPair(getCertificate().getPublicKey(), key);
    }

    X509Certificate[] copyChain() {
        return chain.toArray(X509Certificate[]::new);
    }

    @Override
    public String toString() {
        return getCertificate().getSubjectX500Principal().getName();
    }
}
