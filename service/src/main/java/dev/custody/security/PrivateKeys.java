package dev.custody.security;

import dev.custody.config.InvalidFileException;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.interfaces.ECPrivateKey;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.bouncycastle.openssl.PEMEncryptedKeyPair;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.pkcs.PKCS8EncryptedPrivateKeyInfo;
import org.bouncycastle.util.io.pem.PemObject;

/** RSA and EC private keys. */
final class PrivateKeys {
    private static final String PKCS8_LABEL = "PRIVATE KEY";

    private PrivateKeys() {}

    /** Reads PKCS #8, PKCS #1 or SEC 1 in PEM. A failure is an {@link InvalidFileException} that omits the content. */
    static PrivateKey readKey(Path file) {
        String text = PemFiles.readText(file);
        PrivateKey key;
        try (PEMParser parser = new PEMParser(new StringReader(text))) {
            key = new JcaPEMKeyConverter()
                    .setAlgorithmMapping(X9ObjectIdentifiers.id_ecPublicKey, "EC")
                    .getPrivateKey(findKey(file, parser));
        } catch (InvalidFileException exception) {
            throw exception;
        } catch (IOException | RuntimeException _) {
            // Bouncy Castle reports some malformed input with unchecked exceptions.
            throw new InvalidFileException(file + ": the PEM private key is incomplete or malformed", null);
        }
        if (!key.getAlgorithm().equals("RSA") && !key.getAlgorithm().equals("EC")) {
            throw new InvalidFileException(
                    "%s: the key's algorithm is %s, expected RSA or EC".formatted(file, key.getAlgorithm()), null);
        }
        return key;
    }

    /** Returns PKCS #8. The JDK's encoding of an EC key omits the public key, without which GnuTLS cannot read it. */
    static PemObject encodeKeyPair(KeyPair keys) throws IOException {
        if (!(keys.getPrivate() instanceof ECPrivateKey privateKey)) {
            return new PemObject(PKCS8_LABEL, keys.getPrivate().getEncoded());
        }
        var publicKey = SubjectPublicKeyInfo.getInstance(keys.getPublic().getEncoded());
        var content = new org.bouncycastle.asn1.sec.ECPrivateKey(
                privateKey.getParams().getOrder().bitLength(), privateKey.getS(), publicKey.getPublicKeyData(), null);
        return new PemObject(PKCS8_LABEL, new PrivateKeyInfo(publicKey.getAlgorithm(), content).getEncoded());
    }

    static String getSignatureAlgorithm(Key key) {
        return key.getAlgorithm().equals("RSA") ? "SHA256withRSA" : "SHA256withECDSA";
    }

    static boolean isKeyPair(PrivateKey privateKey, PublicKey publicKey) {
        try {
            Signature signature = Signature.getInstance(getSignatureAlgorithm(privateKey));
            signature.initSign(privateKey);
            byte[] signatureOfEmptyMessage = signature.sign();
            signature.initVerify(publicKey);
            return signature.verify(signatureOfEmptyMessage);
        } catch (GeneralSecurityException _) {
            return false;
        }
    }

    /** Skips other blocks, such as the parameters that {@code openssl ecparam} writes first. */
    private static PrivateKeyInfo findKey(Path file, PEMParser parser) throws IOException {
        while (true) {
            switch (parser.readObject()) {
                case PrivateKeyInfo key -> {
                    return key;
                }
                case PEMKeyPair pair -> {
                    return pair.getPrivateKeyInfo();
                }
                case PEMEncryptedKeyPair _, PKCS8EncryptedPrivateKeyInfo _ ->
                    throw new InvalidFileException(
                            file + ": the key is encrypted; decrypt it with: openssl pkey -in FILE -out NEW_FILE",
                            null);
                case null -> throw new InvalidFileException(file + ": the file holds no PEM private key", null);
                default -> {}
            }
        }
    }
}
