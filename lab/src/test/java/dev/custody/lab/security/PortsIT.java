package dev.custody.lab.security;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.custody.config.Tokens;
import dev.custody.config.YamlFiles;
import dev.custody.control.ensemble.ZooKeeperMember;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.local.ClusterLayout;
import dev.custody.lab.local.ClusterOptions;
import dev.custody.lab.local.LocalNode;
import dev.custody.node.NodeConfiguration;
import dev.custody.security.CredentialDirectory;
import dev.custody.security.CredentialRequest;
import dev.custody.security.Role;
import dev.custody.security.TokenFile;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Offers each kind of credential to each port on which north's nodes listen, and then searches their debug logs. */
class PortsIT {
    private static final String WRONG_TOKEN = "a-token-of-another-deployment";
    private static final String EXPIRED_TOKEN = "a-token-that-has-expired";
    private static final int TLS_ALERT_RECORD = 21;

    private enum Certificate {
        NONE,
        NORTH_NODE,
        SOUTH_NODE,
        UNPAIRED_REGION_NODE,
        NBD_CLIENT,
        EXPIRED_NORTH_NODE,
        EXPIRED_SOUTH_NODE,
        EXPIRED_NBD_CLIENT,
        OTHER_CA_NORTH_NODE,
        OTHER_CA_SOUTH_NODE,
        OTHER_CA_NBD_CLIENT
    }

    private enum Port {
        API(null),
        NBD(Certificate.NBD_CLIENT),
        NODE(Certificate.NORTH_NODE),
        LINK(Certificate.SOUTH_NODE),
        ZOOKEEPER_CLIENT(Certificate.NORTH_NODE),
        ZOOKEEPER_QUORUM(Certificate.NORTH_NODE),
        ZOOKEEPER_ELECTION(Certificate.NORTH_NODE),
        ZOOKEEPER_RECOVERY(Certificate.NORTH_NODE);

        /** Null for a port that takes tokens. */
        final Certificate acceptedCertificate;

        Port(Certificate acceptedCertificate) {
            this.acceptedCertificate = acceptedCertificate;
        }
    }

    @RegisterExtension
    final TestCluster cluster = new TestCluster(
            ClusterOptions.DEFAULT.withTls(true).withNodeJvmOptions(List.of("-DCUSTODY_LOG_LEVEL=DEBUG")));

    private final Map<Certificate, TlsProbe> probes = new EnumMap<>(Certificate.class);

    @Test
    void everyPortAcceptsOnlyItsOwnCredential() throws Exception {
        createProbes();
        String viewerToken = addTokens();
        Set<Port> testedPorts = EnumSet.noneOf(Port.class);

        for (LocalNode node : cluster.getLocalCluster().listNodes(NORTH)) {
            Map<Integer, Port> knownPorts = listConfiguredPorts(node);
            for (int number : ListeningPorts.listPorts(node.pid())) {
                assertThat(knownPorts)
                        .as("%s listens on a port that this test does not cover", node.name())
                        .containsKey(number);
                Port port = knownPorts.get(number);
                if (port.acceptedCertificate == null) {
                    assertOnlyValidTokenIsAccepted(number, viewerToken);
                } else {
                    assertOnlyOwnCertificateIsAccepted(number, port);
                }
                assertPlaintextIsRefused(number, port);
                testedPorts.add(port);
            }
        }

        // Only ZooKeeper's leader opens the quorum port.
        assertThat(testedPorts).containsExactly(Port.values());
        cluster.createGroup("orders", NORTH, "1GiB", "data");
        assertLogsHoldNoSecret(viewerToken);
    }

    private void assertOnlyOwnCertificateIsAccepted(int number, Port port) throws IOException {
        for (Certificate certificate : Certificate.values()) {
            TlsProbe probe = probes.get(certificate);
            boolean expected = certificate == port.acceptedCertificate;
            assertThat(probe.isAccepted(number, port == Port.NBD))
                    .as("%s accepts %s with TLS 1.2", port, certificate)
                    .isEqualTo(expected);
            if (!expected) {
                assertThat(probe.isRefusedWithTls13(number, port == Port.NBD))
                        .as("%s refuses %s with TLS 1.3", port, certificate)
                        .isTrue();
            }
        }
    }

    private void assertOnlyValidTokenIsAccepted(int number, String viewerToken) throws IOException {
        await().atMost(Duration.ofMinutes(1)).until(() -> requestStatus(number, viewerToken) == 200);
        assertThat(requestStatus(number, null)).isEqualTo(401);
        assertThat(requestStatus(number, WRONG_TOKEN)).isEqualTo(401);
        assertThat(requestStatus(number, EXPIRED_TOKEN)).isEqualTo(401);
    }

    /** The request holds a valid token, as if a client had been given the wrong URL. */
    private void assertPlaintextIsRefused(int number, Port port) throws IOException {
        try (Socket socket = TlsProbe.connectPort(number)) {
            if (port == Port.NBD) {
                assertThat(socket.getInputStream().readNBytes(18)).hasSize(18);
            }
            socket.getOutputStream()
                    .write("GET /v1/status HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n\r\n"
                            .formatted(cluster.getLocalCluster().readToken())
                            .getBytes(ISO_8859_1));
            assertThat(socket.getInputStream().read()).as("%s", port).isIn(-1, TLS_ALERT_RECORD);
        } catch (SocketException reset) {
            assertThat(reset).hasMessageContaining("reset");
        }
    }

    private void assertLogsHoldNoSecret(String viewerToken) throws IOException {
        List<String> secrets = new ArrayList<>();
        for (String token : List.of(cluster.getLocalCluster().readToken(), viewerToken, WRONG_TOKEN, EXPIRED_TOKEN)) {
            secrets.add(token);
            secrets.add(HexFormat.of().formatHex(token.getBytes(ISO_8859_1)));
        }
        try (Stream<Path> files = Files.walk(getLayout().getCredentials().path())) {
            for (Path keyFile :
                    files.filter(file -> file.toString().endsWith("-key.pem")).toList()) {
                secrets.add(Files.readAllLines(keyFile).get(1));
            }
        }
        for (LocalNode node : cluster.getLocalCluster().listNodes(NORTH)) {
            assertThat(Files.readString(getLayout().getLogFile(node.name()), ISO_8859_1))
                    .contains("DEBUG", "nbd_port: TLS handshake with")
                    .doesNotContain(secrets);
        }
        assertThat(cluster.runCustody("audit", "list", "--json").assertSuccess().stdout())
                .contains("apply_groups")
                .doesNotContain(secrets);
    }

    private int requestStatus(int number, String token) throws IOException {
        var connection = (HttpsURLConnection) URI.create("https://127.0.0.1:%d/v1/status".formatted(number))
                .toURL()
                .openConnection();
        connection.setSSLSocketFactory(probes.get(Certificate.NONE).context().getSocketFactory());
        if (token != null) {
            connection.setRequestProperty("Authorization", "Bearer " + token);
        }
        try {
            return connection.getResponseCode();
        } finally {
            connection.disconnect();
        }
    }

    private Map<Integer, Port> listConfiguredPorts(LocalNode node) {
        NodeConfiguration configuration = NodeConfiguration.load(getLayout().getConfigurationFile(node.name()));
        ZooKeeperMember member = configuration.zookeeperMembers().stream()
                .filter(candidate -> candidate.name().equals(node.name()))
                .findFirst()
                .orElseThrow();
        return Map.of(
                configuration.apiPort(), Port.API,
                configuration.nbdPort(), Port.NBD,
                configuration.nodePort(), Port.NODE,
                configuration.linkPort(), Port.LINK,
                member.clientPort(), Port.ZOOKEEPER_CLIENT,
                member.quorumPort(), Port.ZOOKEEPER_QUORUM,
                member.electionPort(), Port.ZOOKEEPER_ELECTION,
                member.recoveryPort(), Port.ZOOKEEPER_RECOVERY);
    }

    /** Lists the expired token first, so a node that accepts the returned viewer token knows both. */
    private String addTokens() throws IOException {
        CredentialDirectory credentials = getLayout().getCredentials();
        List<TokenFile.Entry> entries =
                new ArrayList<>(TokenFile.load(credentials.getTokenListFile()).tokens());
        entries.add(new TokenFile.Entry(
                "old", Role.OPERATOR, TokenFile.digestToken(EXPIRED_TOKEN), "2020-01-01T00:00Z", null));
        YamlFiles.write(credentials.getTokenListFile(), new TokenFile(entries, null));
        cluster.runCustody("credentials", "create", "--viewer=dashboard").assertSuccess();
        return Tokens.readToken(credentials.getTokenFile("dashboard"));
    }

    private void createProbes() throws Exception {
        CredentialDirectory own = getLayout().getCredentials();
        var other = new CredentialDirectory(cluster.getWorkingDirectory().resolve("other-ca"));
        Instant tomorrow = Instant.now().plus(Duration.ofDays(1));
        Instant anHourAgo = Instant.now().minus(Duration.ofHours(1));
        addProbe(Certificate.NONE, null);
        addProbe(Certificate.NORTH_NODE, issueForNode(own, NORTH, tomorrow));
        addProbe(Certificate.SOUTH_NODE, issueForNode(own, SOUTH, tomorrow));
        addProbe(Certificate.UNPAIRED_REGION_NODE, issueForNode(own, "west", tomorrow));
        addProbe(Certificate.NBD_CLIENT, issueForClient(own, tomorrow));
        addProbe(Certificate.EXPIRED_NORTH_NODE, issueForNode(own, NORTH, anHourAgo));
        addProbe(Certificate.EXPIRED_SOUTH_NODE, issueForNode(own, SOUTH, anHourAgo));
        addProbe(Certificate.EXPIRED_NBD_CLIENT, issueForClient(own, anHourAgo));
        addProbe(Certificate.OTHER_CA_NORTH_NODE, issueForNode(other, NORTH, tomorrow));
        addProbe(Certificate.OTHER_CA_SOUTH_NODE, issueForNode(other, SOUTH, tomorrow));
        addProbe(Certificate.OTHER_CA_NBD_CLIENT, issueForClient(other, tomorrow));
    }

    private void addProbe(Certificate certificate, Path filePrefix) throws Exception {
        probes.put(
                certificate, TlsProbe.createProbe(getLayout().getCredentials().getAuthoritiesFile(), filePrefix));
    }

    private static Path issueForNode(CredentialDirectory directory, String region, Instant expiry) throws IOException {
        directory.createCredentials(List.of(new CredentialRequest.Node(region, "probe", List.of("127.0.0.1"))), expiry);
        return directory.getNodeDirectory(region, "probe").resolve("server");
    }

    private static Path issueForClient(CredentialDirectory directory, Instant expiry) throws IOException {
        directory.createCredentials(List.of(new CredentialRequest.NbdClient("probe", List.of("*"))), expiry);
        return directory.getNbdClientDirectory("probe").resolve("client");
    }

    private ClusterLayout getLayout() {
        return cluster.getLocalCluster().getLayout();
    }
}
