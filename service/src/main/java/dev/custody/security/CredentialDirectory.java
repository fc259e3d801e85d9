package dev.custody.security;

import static java.util.Objects.requireNonNull;

import dev.custody.config.Directories;
import dev.custody.config.TextFiles;
import dev.custody.security.CertificateAuthority.Profile;
import dev.custody.security.CertifiedKey.Kind;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;

/**
 * The operator's directory with a deployment's CA and all that it has issued; docs/operating/security.md shows the layout. The
 * methods that change it return the paths to distribute. Each file is replaced atomically.
 */
public record CredentialDirectory(Path path) {
    /** One certificate and its key. */
    record Holder(Path directory, Kind kind) {
        CertifiedKey readFiles() {
            return CertifiedKey.readFiles(directory, kind);
        }

        void writeKey(KeyPair keys) throws IOException {
            writePem(kind.getKeyFile(directory), List.of(PrivateKeys.encodeKeyPair(keys)));
        }

        void writeChain(List<X509Certificate> chain) throws IOException {
            writePem(kind.getCertificateFile(directory), chain);
        }
    }

    public Path getAuthoritiesFile() {
        return getIssuerDirectory().resolve(SslContexts.AUTHORITIES_FILE_NAME);
    }

    public Path getNodeDirectory(String region, String nodeName) {
        return path.resolve("nodes", region, nodeName);
    }

    public Path getWitnessDirectory() {
        return path.resolve("witness");
    }

    public Path getNbdClientDirectory(String clientName) {
        return path.resolve("nbd-clients", clientName);
    }

    public Path getTokenListFile() {
        return path.resolve("tokens.yaml");
    }

    public Path getTokenFile(String tokenName) {
        return path.resolve("tokens", tokenName + ".token");
    }

    /** Creates a CA if there is none. Existing keys and tokens stay, so a repeated call invalidates nothing. */
    public List<Path> createCredentials(List<CredentialRequest> requests, Instant expiry) throws IOException {
        var tokens = new TokenIssuer(getTokenListFile());
        requests.stream()
                .filter(CredentialRequest.Token.class::isInstance)
                .forEach(request -> tokens.addToken((CredentialRequest.Token) request));
        List<Path> paths = new ArrayList<>();
        if (!Files.exists(getIssuerDirectory())) {
            paths.addAll(addGeneratedAuthority());
        }
        for (CredentialRequest request : requests) {
            switch (request) {
                case CredentialRequest.Node node -> paths.add(issueNodeCertificate(node, expiry));
                case CredentialRequest.Witness(String host) -> {
                    issueCertificate(
                            new Holder(getWitnessDirectory(), Kind.SERVER),
                            Profile.createProfile("witness", CertificateGrants.WITNESS, List.of(host)),
                            expiry);
                    paths.add(getWitnessDirectory());
                }
                case CredentialRequest.NbdClient(String name, List<String> groupPatterns) -> {
                    var grants = CertificateGrants.createForNbdClient(groupPatterns);
                    var holder = new Holder(getNbdClientDirectory(name), Kind.CLIENT);
                    issueCertificate(holder, Profile.createProfile(name, grants, List.of()), expiry);
                    paths.add(holder.directory());
                }
                case CredentialRequest.Token token ->
                    Directories.createDurably(
                            requireNonNull(getTokenFile(token.name()).getParent()));
            }
        }
        paths.addAll(tokens.writeFiles(this::getTokenFile));
        return paths;
    }

    /** Reissues every certificate under the current CA, with the same names and key. */
    public List<Path> renewCertificates(Instant expiry) throws IOException {
        readIssuer();
        List<Holder> holders = listHolders();
        List<CertifiedKey> current = holders.stream().map(Holder::readFiles).toList();
        for (int index = 0; index < holders.size(); index++) {
            Holder holder = holders.get(index);
            X509Certificate certificate = current.get(index).getCertificate();
            issueCertificate(holder, Profile.copyProfile(certificate, holder.kind() == Kind.SERVER), expiry);
        }
        return listHolderDirectories();
    }

    /** Creates the CA that issues from now on, and makes everyone trust it as well as the earlier ones. */
    public List<Path> addGeneratedAuthority() throws IOException {
        CertifiedKey root = CertificateAuthority.generateRoot().issuer();
        return addAuthority(root.chain(), root);
    }

    /** Like {@link #addGeneratedAuthority}, with a CA of the operator's. Its key is copied into this directory. */
    public List<Path> addOwnAuthority(Path rootsFile, Path certificateFile, Path keyFile) throws IOException {
        return addAuthority(
                PemFiles.readCertificates(rootsFile),
                CertificateAuthority.readFiles(rootsFile, certificateFile, keyFile)
                        .issuer());
    }

    /** Makes everyone trust only the current CA. It is refused while a certificate depends on another. */
    public List<Path> retireOldAuthorities() throws IOException {
        CertificateAuthority authority = readIssuer();
        for (Holder holder : listHolders()) {
            Path file = holder.kind().getCertificateFile(holder.directory());
            if (!authority.hasIssued(PemFiles.readCertificates(file).getFirst())) {
                throw new IllegalArgumentException(
                        file + " is from an earlier CA; run `custody credentials renew` and distribute it first");
            }
        }
        return writeAuthorities(PemFiles.readCertificates(getAuthoritiesFile()).stream()
                .filter(authority::isAnchoredAt)
                .toList());
    }

    private List<Path> addAuthority(List<X509Certificate> roots, CertifiedKey issuer) throws IOException {
        List<X509Certificate> earlier =
                Files.exists(getAuthoritiesFile()) ? PemFiles.readCertificates(getAuthoritiesFile()) : List.of();
        List<Path> paths = writeAuthorities(
                Stream.concat(earlier.stream(), roots.stream()).distinct().toList());
        var holder = new Holder(getIssuerDirectory(), Kind.ISSUER);
        holder.writeKey(issuer.toKeyPair());
        holder.writeChain(issuer.chain());
        return paths;
    }

    private Path issueNodeCertificate(CredentialRequest.Node node, Instant expiry) throws IOException {
        Path directory = getNodeDirectory(node.region(), node.name());
        issueCertificate(
                new Holder(directory, Kind.SERVER),
                Profile.createProfile(node.name(), CertificateGrants.createForNode(node.region()), node.hosts()),
                expiry);

        return directory;
    }

    private void issueCertificate(Holder holder, Profile profile, Instant expiry) throws IOException {
        CertificateAuthority authority = readIssuer();
        KeyPair keys;
        if (Files.exists(holder.kind().getKeyFile(holder.directory()))
                && Files.exists(holder.kind().getCertificateFile(holder.directory()))) {
            keys = holder.readFiles().toKeyPair();
        } else {
            keys = CertificateAuthority.generateKeyPair();
            holder.writeKey(keys);
        }
        writePem(
                holder.directory().resolve(SslContexts.AUTHORITIES_FILE_NAME),
                PemFiles.readCertificates(getAuthoritiesFile()));
        holder.writeChain(authority.issueCertificate(profile, keys, expiry));
    }

    private CertificateAuthority readIssuer() {
        return CertificateAuthority.readFiles(
                getAuthoritiesFile(),
                Kind.ISSUER.getCertificateFile(getIssuerDirectory()),
                Kind.ISSUER.getKeyFile(getIssuerDirectory()));
    }

    private List<Path> writeAuthorities(List<X509Certificate> authorities) throws IOException {
        List<Path> files = new ArrayList<>(List.of(getAuthoritiesFile()));
        listHolderDirectories().forEach(directory -> files.add(directory.resolve(SslContexts.AUTHORITIES_FILE_NAME)));
        for (Path file : files) {
            writePem(file, authorities);
        }
        return files;
    }

    private List<Path> listHolderDirectories() throws IOException {
        return listHolders().stream().map(Holder::directory).distinct().toList();
    }

    private List<Holder> listHolders() throws IOException {
        List<Holder> holders = new ArrayList<>();
        for (Path root : List.of(path.resolve("nodes"), path.resolve("nbd-clients"), getWitnessDirectory())) {
            try (Stream<Path> paths = Files.exists(root) ? Files.walk(root) : Stream.empty()) {
                paths.sorted()
                        .flatMap(directory ->
                                Stream.of(new Holder(directory, Kind.SERVER), new Holder(directory, Kind.CLIENT)))
                        .filter(holder -> Files.exists(holder.kind().getCertificateFile(holder.directory())))
                        .forEach(holders::add);
            }
        }
        return holders;
    }

    private Path getIssuerDirectory() {
        return path.resolve("ca");
    }

    static void writePem(Path file, List<?> objects) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            for (Object object : objects) {
                writer.writeObject(object);
            }
        }
        Directories.createDurably(requireNonNull(file.getParent()));
        TextFiles.replaceFile(file, text.toString().getBytes(StandardCharsets.UTF_8));
    }
}
