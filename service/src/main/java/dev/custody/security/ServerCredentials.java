package dev.custody.security;

import dev.custody.config.InvalidFileException;
import dev.custody.security.CertificateAuthority.Profile;
import dev.custody.security.CertifiedKey.Kind;
import dev.custody.security.CredentialDirectory.Holder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The NBD client certificates of a node's managed servers, one for each group. They come from a CA of the node's own, which only
 * that node's NBD port trusts. The CA is stored, so that a server reconnects after the node's restart. Thread-safe.
 */
public final class ServerCredentials {
    private static final Logger LOG = LoggerFactory.getLogger(ServerCredentials.class);

    private final Path groupsDirectory;
    private final String nodeName;
    private final CertificateAuthority authority;
    private final Set<X509Certificate> adoptedIssuers = new LinkedHashSet<>();
    private List<X509Certificate> trustedAuthorities = List.of();

    private ServerCredentials(Path groupsDirectory, String nodeName, CertificateAuthority authority) {
        this.groupsDirectory = groupsDirectory;
        this.nodeName = nodeName;
        this.authority = authority;
    }

    /** Creates a CA unless {@code directory} has a valid one. */
    public static ServerCredentials open(Path directory, String nodeName) throws IOException {
        var holder = new Holder(directory, Kind.ISSUER);
        CertifiedKey issuer = findValidKey(holder);
        if (issuer == null) {
            issuer = CertificateAuthority.generateRoot().issuer();
            holder.writeKey(issuer.toKeyPair());
            holder.writeChain(issuer.chain());
        }
        return new ServerCredentials(directory.resolve("groups"), nodeName, new CertificateAuthority(issuer));
    }

    /** Returns the TLS directory of the group's servers, and issues its certificate if necessary. */
    public synchronized Path prepareDirectory(String groupName) throws IOException {
        try {
            Path directory = ensureCertificate(groupName);
            writeAuthorities(directory);
            return directory;
        } catch (UncheckedIOException exception) {
            throw new IOException(exception.getMessage(), exception);
        }
    }

    /** Returns the certificate of the node's CA, for {@link #adoptServer}. */
    public byte[] encodeIssuer() throws IOException {
        try {
            return authority.issuer().getCertificate().getEncoded();
        } catch (CertificateException exception) {
            throw new IOException(exception.getMessage(), exception);
        }
    }

    /**
     * Lets a running server reconnect although the data directory has lost its files or its CA: it may read the files again, or
     * have its certificate in memory. Call it before {@link NodeTls#createNbdSecurity}.
     */
    public synchronized void adoptServer(String groupName, byte[] encodedIssuer) {
        try {
            adoptedIssuers.add((X509Certificate) CertificateFactory.getInstance("X.509")
                    .generateCertificate(new ByteArrayInputStream(encodedIssuer)));
            ensureCertificate(groupName);
        } catch (CertificateException | IOException | UncheckedIOException exception) {
            LOG.warn("the servers of group={} may be unable to reconnect until they restart", groupName, exception);
        }
    }

    private Path ensureCertificate(String groupName) throws IOException {
        var holder = new Holder(groupsDirectory.resolve(groupName), Kind.CLIENT);
        CertifiedKey stored = findValidKey(holder);
        if (stored == null || !authority.hasIssued(stored.getCertificate())) {
            KeyPair keys = CertificateAuthority.generateKeyPair();
            var grants = CertificateGrants.createForNbdClient(List.of(groupName));
            holder.writeKey(keys);
            holder.writeChain(authority.issueCertificate(
                    Profile.createProfile("servers on " + nodeName, grants, List.of()),
                    keys,
                    authority.issuer().getCertificate().getNotAfter().toInstant()));
        }
        return holder.directory();
    }

    /** Makes every group's directory trust the deployment's {@code authorities}. Returns those and the node's own CAs. */
    synchronized List<X509Certificate> updateAuthorities(List<X509Certificate> authorities) {
        trustedAuthorities = Stream.of(authorities, authority.issuer().chain(), adoptedIssuers)
                .flatMap(Collection::stream)
                .distinct()
                .toList();
        if (Files.isDirectory(groupsDirectory)) {
            try (DirectoryStream<Path> directories = Files.newDirectoryStream(groupsDirectory)) {
                for (Path directory : directories) {
                    writeAuthorities(directory);
                }
            } catch (IOException | UncheckedIOException exception) {
                LOG.warn(
                        "servers with credentials in directory={} keep their CAs until they restart",
                        groupsDirectory,
                        exception);
            }
        }
        return trustedAuthorities;
    }

    private void writeAuthorities(Path directory) throws IOException {
        if (!readAuthorities(directory).equals(trustedAuthorities)) {
            CredentialDirectory.writePem(directory.resolve(SslContexts.AUTHORITIES_FILE_NAME), trustedAuthorities);
        }
    }

    private static List<X509Certificate> readAuthorities(Path directory) {
        try {
            return SslContexts.readAuthorities(directory);
        } catch (InvalidFileException _) {
            return List.of();
        }
    }

    /** Returns null if the files are absent, damaged or expired. */
    private static @Nullable CertifiedKey findValidKey(Holder holder) {
        try {
            CertifiedKey key = holder.readFiles();
            return key.getCertificate().getNotAfter().toInstant().isAfter(Instant.now()) ? key : null;
        } catch (InvalidFileException _) {
            return null;
        }
    }
}
