package dev.custody.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.custody.config.Tokens;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CredentialDirectoryTest {
    private final Instant expiry = Instant.now().plus(Duration.ofDays(30));
    private static final List<CredentialRequest> REQUESTS = List.of(
            new CredentialRequest.Node("north", "n1", List.of("n1.example.com", "10.0.0.1", "fd00::1")),
            new CredentialRequest.NbdClient("hv1", List.of("orders", "web-*")),
            new CredentialRequest.Token("alice", Role.OPERATOR));

    private CredentialDirectory directory;

    @BeforeEach
    void createCredentials(@TempDir Path path) throws IOException {
        directory = new CredentialDirectory(path.resolve("new"));
        directory.createCredentials(REQUESTS, expiry);
    }

    @Test
    void writesOnlyOwnerReadableFilesAndNoTokenInTheList() throws Exception {
        try (Stream<Path> files = Files.walk(directory.path()).filter(Files::isRegularFile)) {
            assertThat(files)
                    .hasSize(11)
                    .allSatisfy(file -> assertThat(Files.getPosixFilePermissions(file))
                            .isEqualTo(PosixFilePermissions.fromString("rw-------")));
        }
        assertThat(Files.readString(directory.getTokenListFile())).doesNotContain(readToken());
    }

    @ParameterizedTest
    @CsvSource({"orders, true", "orders2, false", "order, false", "web-, true", "web-1, true", "web, false"})
    void limitsClientToItsGroups(String groupName, boolean expected) throws Exception {
        CertificateGrants grants = CertificateGrants.readGrants(readClientCertificate());

        assertThat(grants.allowsGroup(groupName)).isEqualTo(expected);
        assertThat(grants.nodeRegions()).isEmpty();
    }

    @Test
    void repeatedCreationKeepsTheCaTheKeysAndTheTokens() throws Exception {
        X509Certificate before = readClientCertificate();
        String token = readToken();

        directory.createCredentials(REQUESTS, expiry);

        assertThat(readClientCertificate().getPublicKey()).isEqualTo(before.getPublicKey());
        assertThat(readClientCertificate().getIssuerX500Principal()).isEqualTo(before.getIssuerX500Principal());
        assertThat(AccessTokens.load(directory.getTokenListFile(), new FileReloader())
                        .findCaller("Bearer " + token))
                .isEqualTo(new Caller("alice", Role.OPERATOR, GroupPatterns.ALL));
    }

    @Test
    void conflictingRoleChangesNothing() {
        assertThatThrownBy(() -> directory.createCredentials(
                        List.of(
                                new CredentialRequest.NbdClient("hv2", List.of("*")),
                                new CredentialRequest.Token("alice", Role.VIEWER)),
                        expiry))
                .hasMessageContaining("already has the role operator");
        assertThat(directory.getNbdClientDirectory("hv2")).doesNotExist();
    }

    @Test
    void retiresTheOldCaOnlyAfterRenewal() throws Exception {
        X509Certificate before = readClientCertificate();
        directory.addGeneratedAuthority();
        assertThatThrownBy(directory::retireOldAuthorities).hasMessageContaining("is from an earlier CA");
        assertThat(SslContexts.readAuthorities(directory.getNbdClientDirectory("hv1")))
                .hasSize(2);

        directory.renewCertificates(expiry);
        directory.retireOldAuthorities();

        assertThat(SslContexts.readAuthorities(directory.getNbdClientDirectory("hv1")))
                .singleElement()
                .satisfies(authority -> readClientCertificate().verify(authority.getPublicKey()));
        assertThat(readClientCertificate().getSubjectAlternativeNames())
                .containsExactlyElementsOf(before.getSubjectAlternativeNames());
    }

    @Test
    void refusesAnIssuerThatIsNoCa() throws Exception {
        Path client = directory.getNbdClientDirectory("hv1");
        String authorities = Files.readString(directory.getAuthoritiesFile());

        assertThatThrownBy(() -> directory.addOwnAuthority(
                        directory.getAuthoritiesFile(),
                        client.resolve("client-cert.pem"),
                        client.resolve("client-key.pem")))
                .hasMessageContaining("expected a CA certificate");
        assertThat(directory.getAuthoritiesFile()).hasContent(authorities);
    }

    private X509Certificate readClientCertificate() {
        return CertifiedKey.readFiles(directory.getNbdClientDirectory("hv1"), CertifiedKey.Kind.CLIENT)
                .getCertificate();
    }

    private String readToken() {
        return Tokens.readToken(directory.getTokenFile("alice"));
    }
}
