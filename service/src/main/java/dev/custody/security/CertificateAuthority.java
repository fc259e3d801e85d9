package dev.custody.security;

import dev.custody.config.InvalidFileException;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectKeyIdentifier;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** Signs certificates with {@code issuer}, which is a root or an intermediate CA. */
record CertificateAuthority(CertifiedKey issuer) {
    private static final Duration ROOT_VALIDITY = Duration.ofDays(3650);

    /** Certificates start this early, so that a machine whose clock is behind accepts them. */
    private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(1);

    private static final int SERIAL_NUMBER_BITS = 127;
    private static final SecureRandom RANDOM = new SecureRandom();

    /** What a certificate says about its holder. Only one with {@code server} set can accept connections. */
    record Profile(X500Principal subject, GeneralNames alternativeNames, boolean server) {
        static Profile createProfile(String name, CertificateGrants grants, List<String> hosts) {
            GeneralName[] names = Stream.concat(
                            hosts.stream()
                                    .map(host -> new GeneralName(
                                            IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName,
                                            host)),
                            grants.listUris().stream()
                                    .map(uri -> new GeneralName(GeneralName.uniformResourceIdentifier, uri)))
                    .toArray(GeneralName[]::new);
            return new Profile(new X500Principal("CN=" + name), new GeneralNames(names), !hosts.isEmpty());
        }

        static Profile copyProfile(X509Certificate certificate, boolean server) {
            try {
                return new Profile(
                        certificate.getSubjectX500Principal(),
                        GeneralNames.fromExtensions(
                                new JcaX509CertificateHolder(certificate).getExtensions(),
                                Extension.subjectAlternativeName),
                        server);
            } catch (GeneralSecurityException exception) {
                throw new IllegalStateException("a parsed certificate cannot be encoded", exception);
            }
        }
    }

    /** Throws {@link InvalidFileException} unless the files hold a CA whose chain leads to one in {@code rootsFile}. */
    static CertificateAuthority readFiles(Path rootsFile, Path certificateFile, Path keyFile) {
        var authority = new CertificateAuthority(CertifiedKey.readFiles(certificateFile, keyFile));
        if (authority.issuer.getCertificate().getBasicConstraints() < 0
                || PemFiles.readCertificates(rootsFile).stream().noneMatch(authority::isAnchoredAt)) {
            throw new InvalidFileException(
                    "%s: expected a CA certificate, followed by its chain up to one in %s"
                            .formatted(certificateFile, rootsFile),
                    null);
        }
        return authority;
    }

    /** Its subject is unique, so that the old and the new root of a rotation cannot be confused. */
    static CertificateAuthority generateRoot() {
        KeyPair keys = generateKeyPair();
        var subject = new X500Principal("CN=Custody CA %08x".formatted(RANDOM.nextInt()));
        try {
            X509v3CertificateBuilder builder = startCertificate(
                            subject, subject, keys.getPublic(), Instant.now().plus(ROOT_VALIDITY))
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
            return new CertificateAuthority(
                    new CertifiedKey(List.of(signCertificate(builder, keys.getPrivate())), keys.getPrivate()));
        } catch (IOException | GeneralSecurityException | OperatorCreationException exception) {
            throw new IllegalStateException("cannot create a root certificate", exception);
        }
    }

    static KeyPair generateKeyPair() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            return generator.generateKeyPair();
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("the JDK provides P-256", exception);
        }
    }

    /** Returns the new certificate, followed by the issuer's intermediate certificates. */
    List<X509Certificate> issueCertificate(Profile profile, KeyPair keys, Instant expiry) {
        KeyPurposeId[] purposes = profile.server()
                ? new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth}
                : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth};
        try {
            X509v3CertificateBuilder builder = startCertificate(
                            issuer.getCertificate().getSubjectX500Principal(),
                            profile.subject(),
                            keys.getPublic(),
                            expiry)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                    // If this were critical, qemu would require keyEncipherment, which an EC key cannot have.
                    .addExtension(Extension.keyUsage, false, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                    .addExtension(Extension.subjectAlternativeName, false, profile.alternativeNames());
            var issuerKeyId = SubjectKeyIdentifier.fromExtensions(
                    new JcaX509CertificateHolder(issuer.getCertificate()).getExtensions());
            if (issuerKeyId != null) {
                builder.addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new AuthorityKeyIdentifier(issuerKeyId.getKeyIdentifier()));
            }
            List<X509Certificate> chain = new ArrayList<>(List.of(signCertificate(builder, issuer.key())));
            issuer.chain().stream().filter(link -> !isSignedBy(link, link)).forEach(chain::add);
            return chain;
        } catch (IOException | GeneralSecurityException | OperatorCreationException exception) {
            throw new IllegalArgumentException("%s cannot sign: %s".formatted(issuer, exception), exception);
        }
    }

    /** Returns whether trusting {@code anchor} makes this authority's certificates valid. */
    boolean isAnchoredAt(X509Certificate anchor) {
        return issuer.chain().stream().anyMatch(link -> link.equals(anchor) || isSignedBy(link, anchor));
    }

    boolean hasIssued(X509Certificate certificate) {
        return isSignedBy(certificate, issuer.getCertificate());
    }

    private static boolean isSignedBy(X509Certificate certificate, X509Certificate signer) {
        try {
            certificate.verify(signer.getPublicKey());
            return true;
        } catch (GeneralSecurityException _) {
            return false;
        }
    }

    private static X509v3CertificateBuilder startCertificate(
            X500Principal issuerName, X500Principal subject, PublicKey key, Instant expiry)
            throws IOException, GeneralSecurityException {
        return new JcaX509v3CertificateBuilder(
                        issuerName,
                        new BigInteger(SERIAL_NUMBER_BITS, RANDOM),
                        Date.from(Instant.now().minus(CLOCK_SKEW_ALLOWANCE)),
                        Date.from(expiry),
                        subject,
                        key)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
    }

    private static X509Certificate signCertificate(X509v3CertificateBuilder builder, PrivateKey key)
            throws GeneralSecurityException, OperatorCreationException {
        return new JcaX509CertificateConverter()
                .getCertificate(
                        builder.build(new JcaContentSignerBuilder(PrivateKeys.getSignatureAlgorithm(key)).build(key)));
    }
}
