package dev.custody.witness.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.custody.security.CredentialDirectory;
import dev.custody.security.CredentialRequest;
import dev.custody.security.FileReloader;
import dev.custody.security.NodeTls;
import dev.custody.witness.RegionWitness;
import dev.custody.witness.WitnessReply;
import dev.custody.witness.WitnessRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class WitnessServerTest {
    private static final String HOST = "127.0.0.1";

    @TempDir
    Path directory;

    @AutoClose
    private WitnessServer server;

    private CredentialDirectory credentials;
    private int port;

    @BeforeEach
    void createCredentials() throws IOException {
        credentials = new CredentialDirectory(directory.resolve("credentials"));
        credentials.createCredentials(
                List.of(
                        new CredentialRequest.Witness(HOST),
                        new CredentialRequest.Node("north", "node", List.of(HOST)),
                        new CredentialRequest.Node("west", "node", List.of(HOST))),
                Instant.now().plus(Duration.ofDays(1)));
    }

    @Test
    void keepsItsRecordAcrossARestartAndReplacesADamagedOne() throws IOException {
        startServer();
        assertThat(sendRequest("north", "north", 5).join().refusal()).isNull();

        server.close();
        startServer();
        assertThat(sendRequest("north", "north", 4).join().refusal()).contains("the witness has 5");

        server.close();
        Files.writeString(directory.resolve("data/record.cbor"), "damaged");
        startServer();
        assertThat(sendRequest("north", "north", 4).join().refusal()).isNull();
    }

    @Test
    void acceptsARegionsRequestOnlyWithThatRegionsCertificate() throws IOException {
        startServer();

        assertThat(sendRequest("north", "south", 9)).isCompletedExceptionally();
        assertThat(sendRequest("west", "north", 9)).isCompletedExceptionally();
        assertThat(sendRequest(null, "north", 9)).isCompletedExceptionally();
        assertThat(sendRequest("north", "north", 5).join().record().settingsVersion())
                .isEqualTo(5);
    }

    @Test
    void servesWithARecordThatItCanNeitherReadNorReplace() throws IOException {
        Files.createDirectories(directory.resolve("data/record.cbor/child"));
        startServer();

        assertThat(sendRequest("north", "north", 5).join().refusal()).isNull();
        assertThat(sendRequest("north", "north", 4).join().refusal()).contains("the witness has 5");
    }

    @Test
    void closesTheConnectionOfARequestWithAnInvalidRegionName() throws IOException {
        startServer();
        List<Throwable> uncaughtFailures = new CopyOnWriteArrayList<>();
        Thread.UncaughtExceptionHandler previousHandler = Thread.getDefaultUncaughtExceptionHandler();
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> uncaughtFailures.add(failure));
        try {
            assertThat(sendRequest("north", "not a name", 9)).isCompletedExceptionally();
            assertThat(sendRequest("north", "north", 5).join().refusal()).isNull();
        } finally {
            Thread.setDefaultUncaughtExceptionHandler(previousHandler);
        }

        assertThat(uncaughtFailures).isEmpty();
    }

    @Test
    void refusesToRunWithANodesCertificate() {
        assertThatThrownBy(() -> new WitnessServer(
                        createConfiguration(credentials.getNodeDirectory("north", "node")), new FileReloader()))
                .hasMessageContaining("urn:custody:witness");
    }

    @Test
    void listensOnlyOnLoopbackWithoutTls() throws IOException {
        Path file = Files.writeString(
                directory.resolve("witness.yaml"),
                "regions: [north, south]\nbind_host: 0.0.0.0\nport: 7110\ndata_directory: data\n");

        assertThatThrownBy(() -> WitnessConfiguration.load(file))
                .hasMessageContainingAll("witness.yaml:2", "without TLS");
    }

    private WitnessConfiguration createConfiguration(Path tlsDirectory) throws IOException {
        try (var probe = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port = probe.getLocalPort();
        }
        return new WitnessConfiguration(List.of("north", "south"), HOST, port, directory.resolve("data"), tlsDirectory);
    }

    private void startServer() throws IOException {
        var started = new WitnessServer(createConfiguration(credentials.getWitnessDirectory()), new FileReloader());
        server = started;
        Thread.startVirtualThread(new FutureTask<>(() -> {
            started.acceptConnections();
            return null;
        }));
    }

    /** A null {@code certifiedRegion} turns TLS off. */
    private CompletableFuture<WitnessReply> sendRequest(String certifiedRegion, String region, long settingsVersion) {
        NodeTls tls = certifiedRegion == null
                ? null
                : new NodeTls(
                        credentials.getNodeDirectory(certifiedRegion, "node"), certifiedRegion, new FileReloader());
        String address = HOST + ":" + port;
        var request = new WitnessRequest(
                region,
                region.equals("north") ? "south" : "north",
                RegionWitness.createSettings(settingsVersion, address),
                true,
                null,
                null);
        return new WitnessConnection(Runnable::run, tls).sendRequest(address, request);
    }
}
