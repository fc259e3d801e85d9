package dev.custody.nbd;

import static dev.custody.gateway.InMemoryGroup.BACKUP_EXPORT_NAME;
import static dev.custody.gateway.InMemoryGroup.EXPORT_NAME;
import static dev.custody.nbd.RawClient.concatenateBytes;
import static dev.custody.nbd.RawClient.encodeGo;
import static dev.custody.nbd.RawClient.encodeInt;
import static dev.custody.nbd.RawClient.encodeMetaContext;
import static dev.custody.nbd.RawClient.encodeOption;
import static dev.custody.nbd.RawClient.encodeRequest;
import static dev.custody.nbd.RawClient.encodeString;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class NegotiationTest {
    @AutoClose
    private final TestServer server = new TestServer(Duration.ofMinutes(5));

    @ParameterizedTest
    @CsvSource({"1, 124", "3, 0"})
    void servesRequestsPipelinedBehindExportName(int clientFlags, int paddingBytes) throws IOException {
        RawClient client = server.connectClient();

        client.sendBytes(
                encodeInt(clientFlags),
                encodeOption(Protocol.OPT_EXPORT_NAME, EXPORT_NAME.getBytes(UTF_8)),
                encodeRequest(Protocol.CMD_FLUSH, 0, 0, 0));

        assertThat(client.input.readLong()).isEqualTo(TestServer.DISK_BYTES);
        assertThat(client.input.readUnsignedShort()).isEqualTo(0x86d);
        assertThat(client.input.readNBytes(paddingBytes)).isEqualTo(new byte[paddingBytes]);
        assertThat(client.readSimpleReply()).isZero();
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
        '',            is invalid
        ../x,          is invalid
        unknown/data,  does not exist
        orders/other,  no disk other
        orders/data@9, not active since 9
        """)
    void explainsARefusedExportAndContinues(String exportName, String expectedMessage) throws IOException {
        RawClient client = startNegotiation();

        RawClient.OptionReply reply =
                client.exchangeOption(encodeGo(exportName)).getLast();

        assertThat(reply.type()).isEqualTo(Protocol.REP_ERR_UNKNOWN);
        assertThat(new String(reply.payload(), UTF_8)).contains(expectedMessage);
        assertThat(client.exchangeOptionForType(encodeGo(EXPORT_NAME))).isEqualTo(Protocol.REP_ACK);
    }

    @Test
    void continuesAfterUnknownAndMalformedOptions() throws IOException {
        RawClient client = startNegotiation();
        List<byte[]> malformedOptions = List.of(
                encodeOption(Protocol.OPT_GO),
                encodeOption(Protocol.OPT_GO, encodeInt(-1), new byte[2]),
                encodeOption(Protocol.OPT_INFO, encodeString(EXPORT_NAME), new byte[] {0, 1}),
                encodeOption(Protocol.OPT_LIST, new byte[1]),
                encodeOption(Protocol.OPT_LIST_META_CONTEXT, encodeString(EXPORT_NAME), encodeInt(-1)),
                encodeMetaContext(Protocol.OPT_SET_META_CONTEXT, EXPORT_NAME, "base:allocation"));

        assertThat(client.exchangeOptionForType(encodeOption(99, new byte[100])))
                .isEqualTo(Protocol.REP_ERR_UNSUP);
        for (byte[] option : malformedOptions) {
            assertThat(client.exchangeOptionForType(option)).isEqualTo(Protocol.REP_ERR_INVALID);
        }

        assertThat(client.exchangeOptionForType(encodeGo(EXPORT_NAME))).isEqualTo(Protocol.REP_ACK);
    }

    @Test
    void listsExportsAndClosesAfterAbort() throws IOException {
        RawClient client = startNegotiation();

        assertThat(client.exchangeOption(encodeOption(Protocol.OPT_LIST)))
                .map(RawClient.OptionReply::payload)
                .containsExactly(encodeString(BACKUP_EXPORT_NAME), encodeString(EXPORT_NAME), new byte[0]);
        assertThat(client.exchangeOptionForType(encodeOption(Protocol.OPT_ABORT)))
                .isEqualTo(Protocol.REP_ACK);
        assertThat(client.isClosedByServer()).isTrue();
    }

    @Test
    void discardsAMetaContextSelectedForAnotherExport() throws IOException {
        RawClient client = startNegotiation();
        client.exchangeOption(encodeOption(Protocol.OPT_STRUCTURED_REPLY));
        client.exchangeOption(encodeMetaContext(Protocol.OPT_SET_META_CONTEXT, BACKUP_EXPORT_NAME, "base:allocation"));
        client.exchangeOption(encodeGo(EXPORT_NAME));

        client.sendBytes(encodeRequest(Protocol.CMD_BLOCK_STATUS, 0, 0, 512));

        assertThat(client.readChunk().payload().getInt()).isEqualTo(Protocol.EINVAL);
    }

    @Test
    void refusesAnOversizedOptionBeforeItsPayload() throws IOException {
        RawClient client = startNegotiation();
        byte[] header = concatenateBytes("IHAVEOPT".getBytes(UTF_8), encodeInt(Protocol.OPT_GO), encodeInt(-1));

        assertThat(client.exchangeOptionForType(header)).isEqualTo(Protocol.REP_ERR_TOO_BIG);
        assertThat(client.isClosedByServer()).isTrue();
    }

    @Test
    void closesWhereTheProtocolHasNoErrorReply() throws IOException {
        List<byte[]> inputs = List.of(
                encodeInt(4),
                concatenateBytes(encodeInt(1), new byte[16]),
                concatenateBytes(encodeInt(1), encodeOption(Protocol.OPT_EXPORT_NAME, "orders/other".getBytes(UTF_8))));
        for (byte[] input : inputs) {
            RawClient client = server.connectClient();
            client.sendBytes(input);
            assertThat(client.isClosedByServer()).isTrue();
        }
    }

    @Test
    void closesAnIdleNegotiation() throws IOException {
        try (var shortTimeoutServer = new TestServer(Duration.ofMillis(200))) {
            assertThat(shortTimeoutServer.connectClient().isClosedByServer()).isTrue();
        }
    }

    private RawClient startNegotiation() throws IOException {
        RawClient client = server.connectClient();
        client.sendClientFlags();
        return client;
    }
}
