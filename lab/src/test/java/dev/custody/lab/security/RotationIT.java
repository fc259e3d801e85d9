package dev.custody.lab.security;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.custody.cli.nbd.NbdClient;
import dev.custody.lab.harness.TestCluster;
import dev.custody.lab.local.ClusterOptions;
import dev.custody.lab.local.LocalNode;
import dev.custody.security.CredentialDirectory;
import dev.custody.security.PemFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Replaces the CA twice, the second time with the operator's own, while clients write, reconnect and call the API. */
class RotationIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final String EXPORT_NAME = "orders/data";
    private static final int WRITE_BYTES = 64 << 10;

    @RegisterExtension
    final TestCluster cluster = new TestCluster(ClusterOptions.DEFAULT.withTls(true));

    private final AtomicLong lastWrittenValue = new AtomicLong();
    private final FutureTask<Void> load = new FutureTask<>(this::runLoad);
    private volatile boolean stopping;

    @Test
    void noRequestFailsAndEveryLaterConnectionUsesTheNewCertificates() throws Exception {
        cluster.createGroup("orders", NORTH, "1GiB", "data");
        Thread.startVirtualThread(load);
        try {
            rotateAuthority(() -> runCredentials("add-ca"));
            rotateAuthority(this::installOwnAuthority);
            installOwnNodeCertificates();
        } finally {
            stopping = true;
        }
        load.get();

        // The restarted nodes must make new ZooKeeper, region and link connections with the others.
        cluster.getLocalCluster().killNodes(List.of("north-2", "south-1"));
        cluster.getLocalCluster().startNode("north-2");
        cluster.getLocalCluster().startNode("south-1");
        cluster.runCustody("release", "orders", "--region=north", "-y").assertSuccess();
        await().atMost(TIMEOUT)
                .untilAsserted(() -> cluster.runCustody("takeover", "orders", "--region=south", "-y")
                        .assertSuccess());
        try (NbdClient disk = cluster.connectExport(SOUTH, EXPORT_NAME)) {
            assertThat(readValue(disk)).isPositive().isEqualTo(lastWrittenValue.get());
        }
    }

    /** One connection stays open throughout. Each round also makes a new NBD and a new HTTPS connection. */
    private Void runLoad() throws IOException {
        List<LocalNode> nodes = cluster.getLocalCluster().listNodes(NORTH);
        try (NbdClient writer = cluster.connectExport(NORTH, EXPORT_NAME)) {
            for (long value = 1; !stopping; value++) {
                writer.write(0, ByteBuffer.allocate(WRITE_BYTES).putLong(value).array());
                lastWrittenValue.set(value);
                LocalNode node = nodes.get((int) (value % nodes.size()));
                try (NbdClient reader = NbdClient.connect(node.nbdUrl(), EXPORT_NAME)) {
                    assertThat(readValue(reader)).isEqualTo(value);
                }
                var api = cluster.getLocalCluster().createClient().getRegion(NORTH);
                assertThat(api.isReady(node.apiUrl())).isTrue();
            }
        }
        return null;
    }

    /** Follows docs/operating/security.md. The nodes read the credential directory itself, so nothing has to be copied. */
    private void rotateAuthority(Step addAuthority) throws Exception {
        Path oldClient = issueProbeCertificate("old");

        addAuthority.runStep();
        TlsProbe newProbe = createProbe(issueProbeCertificate("new"));
        waitForAllNodes(node -> newProbe.isAccepted(node.nbdUrl().getPort(), true));

        TlsProbe oldProbe = createProbe(oldClient);
        runCredentials("renew");
        waitForAllNodes(node -> isPresentingItsFile(node, newProbe));
        assertThat(oldProbe.isAccepted(listNodes().getFirst().nbdUrl().getPort(), true))
                .isTrue();

        runCredentials("retire-ca");

        waitForAllNodes(node -> !oldProbe.isAccepted(node.nbdUrl().getPort(), true));
        assertThat(PemFiles.readCertificates(getCredentials().getAuthoritiesFile()))
                .hasSize(1);
    }

    private void installOwnAuthority() throws Exception {
        Path script = Path.of(getClass().getResource("create_own_ca.sh").toURI());
        cluster.runProgram("bash", script.toString()).assertSuccess();
        runCredentials(
                "add-ca",
                "--root=" + getOwnFile("root-cert.pem"),
                "--issuer=" + getOwnFile("issuer-cert.pem"),
                "--issuer-key=" + getOwnFile("issuer-key.pem"));
    }

    /** These come from openssl alone. Each key is in place before its certificate, so the pair is invalid for a time. */
    private void installOwnNodeCertificates() throws Exception {
        for (String name : List.of("north-1", "north-2")) {
            Path directory = getCredentials().getNodeDirectory(NORTH, name);
            Files.copy(getOwnFile(name + "-key.pem"), directory.resolve("server-key.pem"), REPLACE_EXISTING);
            Path log = cluster.getLocalCluster().getLayout().getLogFile(name);
            await().atMost(TIMEOUT).until(() -> Files.readString(log).contains("the key does not belong"));
            Files.copy(getOwnFile(name + "-cert.pem"), directory.resolve("server-cert.pem"), REPLACE_EXISTING);
        }
        TlsProbe probe = createProbe(null);
        waitForAllNodes(node -> isPresentingItsFile(node, probe));
    }

    private boolean isPresentingItsFile(LocalNode node, TlsProbe probe) throws IOException {
        X509Certificate expected = PemFiles.readCertificates(getCredentials()
                        .getNodeDirectory(node.region(), node.name())
                        .resolve("server-cert.pem"))
                .getFirst();
        return probe.fetchServerCertificate(node.apiUrl().getPort()).equals(expected);
    }

    /** Then waits for two more rounds of the load, so that one runs entirely in the new state. */
    private void waitForAllNodes(NodeCondition condition) throws Exception {
        for (LocalNode node : listNodes()) {
            await().atMost(TIMEOUT).until(() -> condition.isMet(node));
        }
        long expectedValue = lastWrittenValue.get() + 2;
        await().atMost(TIMEOUT).until(() -> load.isDone() || lastWrittenValue.get() >= expectedValue);
        if (load.isDone()) {
            load.get();
        }
    }

    private Path issueProbeCertificate(String name) {
        runCredentials("create", "--nbd-client=" + name + "=orders");
        return getCredentials().getNbdClientDirectory(name).resolve("client");
    }

    private TlsProbe createProbe(Path filePrefix) throws Exception {
        return TlsProbe.createProbe(getCredentials().getAuthoritiesFile(), filePrefix);
    }

    private void runCredentials(String... arguments) {
        cluster.runCustody(Stream.concat(Stream.of("credentials"), Stream.of(arguments))
                        .toArray(String[]::new))
                .assertSuccess();
    }

    private List<LocalNode> listNodes() {
        return cluster.getLocalCluster().readState().nodes();
    }

    private Path getOwnFile(String name) {
        return cluster.getWorkingDirectory().resolve(name);
    }

    private CredentialDirectory getCredentials() {
        return cluster.getLocalCluster().getLayout().getCredentials();
    }

    private static long readValue(NbdClient disk) throws IOException {
        return ByteBuffer.wrap(disk.read(0, WRITE_BYTES)).getLong();
    }

    private interface Step {
        void runStep() throws Exception;
    }

    private interface NodeCondition {
        boolean isMet(LocalNode node) throws Exception;
    }
}
