package dev.custody.nbd;

import static dev.custody.gateway.InMemoryGroup.EXPORT_NAME;
import static dev.custody.nbd.RawClient.encodeGo;
import static dev.custody.nbd.RawClient.encodeInt;
import static dev.custody.nbd.RawClient.encodeOption;
import static dev.custody.nbd.RawClient.encodeRequest;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.custody.model.Blocks;
import dev.custody.model.DriverType;
import dev.custody.model.ServerSpec;
import dev.custody.security.CredentialDirectory;
import dev.custody.security.CredentialRequest;
import dev.custody.security.FileReloader;
import dev.custody.security.NodeTls;
import dev.custody.security.ServerCredentials;
import dev.custody.security.SslContexts;
import dev.custody.servers.DirectiveVersion;
import dev.custody.servers.ServerInstance;
import dev.custody.servers.process.ProcessDefinition;
import dev.custody.servers.process.ProcessDriver;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rules of the protocol's FORCEDTLS mode. */
final class StartTlsTest {
    private static final byte[] START_TLS = encodeOption(Protocol.OPT_STARTTLS);
    private static final byte[] DISCONNECT = encodeRequest(Protocol.CMD_DISC, 0, 0, 0);

    private final FileReloader reloader = new FileReloader();
    private CredentialDirectory credentials;
    private ServerCredentials servers;

    @AutoClose
    private TestServer server;

    @BeforeEach
    void startServer(@TempDir Path directory) throws IOException {
        credentials = new CredentialDirectory(directory);
        credentials.createCredentials(
                List.of(
                        new CredentialRequest.Node("north", "n1", List.of("127.0.0.1")),
                        new CredentialRequest.NbdClient("allowed", List.of("orders")),
                        new CredentialRequest.NbdClient("other", List.of("billing"))),
                Instant.now().plus(Duration.ofDays(1)));
        var tls = new NodeTls(credentials.getNodeDirectory("north", "n1"), "north", reloader);
        servers = ServerCredentials.open(directory.resolve("server-tls"), "n1");
        server = new TestServer(Duration.ofMinutes(5), tls.createNbdSecurity(servers));
    }

    @Test
    void refusesEveryOtherOptionUntilTlsHasStarted() throws IOException {
        RawClient client = startNegotiation();
        for (byte[] option : List.of(encodeGo(EXPORT_NAME), encodeOption(Protocol.OPT_LIST), encodeOption(999))) {
            assertThat(client.exchangeOptionForType(option)).isEqualTo(Protocol.REP_ERR_TLS_REQD);
        }
        assertThat(client.exchangeOptionForType(encodeOption(Protocol.OPT_STARTTLS, new byte[1])))
                .isEqualTo(Protocol.REP_ERR_INVALID);

        RawClient secured = startTls(client, "allowed");

        assertThat(secured.exchangeOptionForType(START_TLS)).isEqualTo(Protocol.REP_ERR_INVALID);
        assertThat(secured.exchangeOptionForType(encodeGo(EXPORT_NAME))).isEqualTo(Protocol.REP_ACK);
        byte[] data = new byte[(8 << 20) + 1];
        new Random(1).nextBytes(data);
        assertThat(secured.writeData(3, data)).isZero();
        assertThat(secured.readData(3, data.length)).isEqualTo(data);
    }

    /** A read of the maximum length takes the connection's memory, so DISC is unparsed when close_notify arrives. */
    @ParameterizedTest
    @CsvSource({"TLSv1.3, 1", "TLSv1.3, 33554432", "TLSv1.2, 1", "TLSv1.2, 33554432"})
    void answersOutstandingRequestsAfterDisconnect(String protocol, int readBytes) throws IOException {
        RawClient client = attachWithTls(protocol);
        server.setStalled(true);

        client.sendBytes(encodeRequest(Protocol.CMD_READ, 0, 0, readBytes));
        for (int offset = 0; offset < 64; offset++) {
            client.sendBytes(encodeRequest(Protocol.CMD_WRITE, 0, offset, 1), new byte[] {5});
        }
        client.sendBytes(DISCONNECT);
        client.socket.shutdownOutput();
        await().during(Duration.ofMillis(200)).until(() -> server.countStalledCalls() > 0);
        server.setStalled(false);

        assertThat(client.readSimpleReply()).isZero();
        client.input.skipNBytes(readBytes);
        for (int offset = 0; offset < 64; offset++) {
            assertThat(client.readSimpleReply()).isZero();
        }
        assertThat(client.isClosedByServer()).isTrue();
        assertThat(server.group.readContent(0, 64)).containsOnly(5);
    }

    @Test
    void continuesAfterAPayloadThatEndsWithTheBytesOfDisconnect() throws IOException {
        RawClient client = attachWithTls("TLSv1.3");

        client.sendBytes(
                encodeRequest(Protocol.CMD_READ, 0, 0, Blocks.MAX_REQUEST_BYTES),
                encodeRequest(Protocol.CMD_WRITE, 0, 0, DISCONNECT.length),
                DISCONNECT);
        client.sendBytes(encodeRequest(Protocol.CMD_WRITE, 0, 100, 1), new byte[] {5});

        assertThat(client.readSimpleReply()).isZero();
        client.input.skipNBytes(Blocks.MAX_REQUEST_BYTES);
        assertThat(client.readSimpleReply()).isZero();
        assertThat(client.readSimpleReply()).isZero();
        assertThat(client.readData(0, DISCONNECT.length)).isEqualTo(DISCONNECT);
    }

    @Test
    void hidesAndRefusesGroupsOutsideTheCertificate() throws IOException {
        RawClient client = startTls(startNegotiation(), "other");

        assertThat(client.exchangeOption(encodeOption(Protocol.OPT_LIST)))
                .extracting(RawClient.OptionReply::type)
                .containsExactly(Protocol.REP_ACK);
        assertThat(client.exchangeOptionForType(encodeGo(EXPORT_NAME))).isEqualTo(Protocol.REP_ERR_POLICY);
        assertThat(client.exchangeOptionForType(encodeGo("absent/data"))).isEqualTo(Protocol.REP_ERR_POLICY);
        client.sendBytes(encodeOption(Protocol.OPT_EXPORT_NAME, EXPORT_NAME.getBytes(UTF_8)));
        assertThat(client.isClosedByServer()).isTrue();
    }

    @Test
    void opensOnlyItsOwnGroupForManagedServer() throws IOException {
        assertThat(requestExport(servers.prepareDirectory("billing"), EXPORT_NAME))
                .isEqualTo(Protocol.REP_ERR_POLICY);
        assertThat(requestExport(servers.prepareDirectory("orders.drill"), EXPORT_NAME))
                .isEqualTo(Protocol.REP_ERR_POLICY);
        assertThat(requestExport(servers.prepareDirectory("orders"), EXPORT_NAME))
                .isEqualTo(Protocol.REP_ACK);
    }

    @Test
    void keepsManagedServerCertificateThroughRotationAndRestart() throws IOException {
        Path tlsDirectory = servers.prepareDirectory("orders");
        credentials.addGeneratedAuthority();
        credentials.renewCertificates(Instant.now().plus(Duration.ofDays(1)));
        credentials.retireOldAuthorities();
        reloader.reloadFiles();
        assertThat(requestExport(tlsDirectory, EXPORT_NAME)).isEqualTo(Protocol.REP_ACK);

        server.close();
        var tls = new NodeTls(credentials.getNodeDirectory("north", "n1"), "north", new FileReloader());
        server = new TestServer(
                Duration.ofMinutes(5),
                tls.createNbdSecurity(ServerCredentials.open(credentials.path().resolve("server-tls"), "n1")));
        assertThat(requestExport(tlsDirectory, EXPORT_NAME)).isEqualTo(Protocol.REP_ACK);
    }

    /** The server keeps its first credentials in memory, or reads the directory again. */
    @Test
    void acceptsAdoptedServerAfterDataDirectoryWasWiped(@TempDir Path dataDirectory) throws IOException {
        Path firstDirectory = servers.prepareDirectory("orders");
        Supplier<Map<String, ProcessDefinition>> definitions = () -> Map.of(
                "test", new ProcessDefinition(DriverType.PROCESS, List.of("sleep", "60"), Duration.ofSeconds(1)));
        var instance = new ServerInstance(
                UUID.randomUUID(), "orders", "db", "test", 1, new DirectiveVersion(1, 2, 0), List.of(), null);
        ProcessDriver driver = ProcessDriver.open(dataDirectory, "north", "nbd://127.0.0.1:1", servers, definitions);
        driver.startInstance(instance, new ServerSpec("db", 1, "test", Map.of(), Map.of(), List.of()));
        try {
            server.close();
            var newServers = ServerCredentials.open(dataDirectory.resolve("server-tls"), "n1");
            var _ = ProcessDriver.open(dataDirectory, "north", "nbd://127.0.0.1:1", newServers, definitions);
            var tls = new NodeTls(credentials.getNodeDirectory("north", "n1"), "north", new FileReloader());
            server = new TestServer(Duration.ofMinutes(5), tls.createNbdSecurity(newServers));

            assertThat(requestExport(firstDirectory, EXPORT_NAME)).isEqualTo(Protocol.REP_ACK);
            assertThat(requestExport(dataDirectory.resolve("server-tls/groups/orders"), EXPORT_NAME))
                    .isEqualTo(Protocol.REP_ACK);
        } finally {
            driver.killInstance(instance);
        }
    }

    @ParameterizedTest
    @CsvSource({"orders.*, false", "orders, true", "ord*, true", "orders.drill, true"})
    void treatsDrillAsPartOfItsGroup(String pattern, boolean isAllowed) throws IOException {
        credentials.createCredentials(
                List.of(new CredentialRequest.NbdClient("drill", List.of(pattern))),
                Instant.now().plus(Duration.ofDays(1)));

        assertThat(requestExport(credentials.getNbdClientDirectory("drill"), "orders.drill/data")
                        != Protocol.REP_ERR_POLICY)
                .isEqualTo(isAllowed);
    }

    @Test
    void closesOnExportNameWithoutTls() throws IOException {
        RawClient client = startNegotiation();

        client.sendBytes(encodeOption(Protocol.OPT_EXPORT_NAME, EXPORT_NAME.getBytes(UTF_8)));

        assertThat(client.isClosedByServer()).isTrue();
    }

    @Test
    void closesOnPlaintextBehindStartTls() throws IOException {
        RawClient client = startNegotiation();

        client.sendBytes(START_TLS, encodeGo(EXPORT_NAME));

        assertThat(client.isClosedByServer()).isTrue();
    }

    @Test
    void closesOnClientWithoutFixedNewstyle() throws IOException {
        RawClient client = server.connectClient();

        client.sendBytes(encodeInt(0), START_TLS);

        assertThat(client.isClosedByServer()).isTrue();
    }

    private RawClient attachWithTls(String protocol) throws IOException {
        RawClient client = startTls(startNegotiation(), "allowed");
        ((SSLSocket) client.socket).setEnabledProtocols(new String[] {protocol});
        assertThat(client.exchangeOptionForType(encodeGo(EXPORT_NAME))).isEqualTo(Protocol.REP_ACK);
        return client;
    }

    private RawClient startNegotiation() throws IOException {
        RawClient client = server.connectClient();
        client.sendClientFlags();
        return client;
    }

    private RawClient startTls(RawClient client, String clientName) throws IOException {
        return startTls(client, credentials.getNbdClientDirectory(clientName));
    }

    private RawClient startTls(RawClient client, Path tlsDirectory) throws IOException {
        assertThat(client.exchangeOptionForType(START_TLS)).isEqualTo(Protocol.REP_ACK);
        return new RawClient(SslContexts.createForNbdClient(tlsDirectory)
                .getSocketFactory()
                .createSocket(client.socket, "127.0.0.1", server.address.getPort(), true));
    }

    private int requestExport(Path tlsDirectory, String exportName) throws IOException {
        return startTls(startNegotiation(), tlsDirectory).exchangeOptionForType(encodeGo(exportName));
    }
}
