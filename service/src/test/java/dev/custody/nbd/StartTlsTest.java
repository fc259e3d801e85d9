package dev.custody.nbd;

import static dev.custody.gateway.InMemoryGroup.EXPORT_NAME;
import static dev.custody.nbd.RawClient.encodeGo;
import static dev.custody.nbd.RawClient.encodeInt;
import static dev.custody.nbd.RawClient.encodeOption;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.security.CredentialDirectory;
import dev.custody.security.CredentialRequest;
import dev.custody.security.FileReloader;
import dev.custody.security.NodeTls;
import dev.custody.security.SslContexts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The rules of the protocol's FORCEDTLS mode. */
final class StartTlsTest {
    private static final byte[] START_TLS = encodeOption(Protocol.OPT_STARTTLS);

    private CredentialDirectory credentials;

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
        var tls = new NodeTls(credentials.getNodeDirectory("north", "n1"), "north", new FileReloader());
        server = new TestServer(Duration.ofMinutes(5), tls.createNbdSecurity());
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

    private RawClient startNegotiation() throws IOException {
        RawClient client = server.connectClient();
        client.sendClientFlags();
        return client;
    }

    private RawClient startTls(RawClient client, String clientName) throws IOException {
        assertThat(client.exchangeOptionForType(START_TLS)).isEqualTo(Protocol.REP_ACK);
        return new RawClient(SslContexts.createForNbdClient(credentials.getNbdClientDirectory(clientName))
                .getSocketFactory()
                .createSocket(client.socket, "127.0.0.1", server.address.getPort(), true));
    }
}
