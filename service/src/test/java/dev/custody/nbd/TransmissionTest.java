package dev.custody.nbd;

import static dev.custody.gateway.InMemoryGroup.BACKUP_EXPORT_NAME;
import static dev.custody.gateway.InMemoryGroup.EXPORT_NAME;
import static dev.custody.nbd.RawClient.encodeRequest;
import static dev.custody.nbd.TestServer.DISK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.custody.model.Blocks;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class TransmissionTest {
    @AutoClose
    private final TestServer server = new TestServer(Duration.ofMinutes(5));

    @Test
    void writesAndZeroesAtAnyAlignmentAcrossConnections() throws IOException {
        RawClient writer = server.attachClient(EXPORT_NAME, false);

        assertThat(writer.writeData(4094, new byte[] {1, 2, 3, 4, 5})).isZero();
        writer.sendBytes(encodeRequest(Protocol.CMD_TRIM, Protocol.CMD_FLAG_FUA, 4095, 1));
        assertThat(writer.readSimpleReply()).isZero();
        writer.sendBytes(encodeRequest(Protocol.CMD_WRITE_ZEROES, Protocol.CMD_FLAG_NO_HOLE, 4098, DISK_BYTES - 4098));
        assertThat(writer.readSimpleReply()).isZero();

        assertThat(server.attachClient(EXPORT_NAME, false).readData(4094, 5)).containsExactly(1, 0, 3, 4, 0);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
        # description,             readOnly, command, flags, offset,              length,     expectedError
        read past the end,         false,    0,       0,     41943039,            2,          22
        read at 2^64 - 1,          false,    0,       0,     -1,                  2,          22
        read that overflows,       false,    0,       0,     9223372036854775807, 2,          22
        oversized read,            false,    0,       0,     0,                   4294967295, 22
        empty read,                false,    0,       0,     0,                   0,          22
        DF without negotiation,    false,    0,       4,     0,                   1,          22
        write past the end,        false,    1,       0,     41943039,            2,          28
        oversized write,           false,    1,       0,     0,                   33554433,   22
        write with unknown flag,   false,    1,       256,   0,                   2,          22
        trim past the end,         false,    4,       0,     41943040,            1,          22
        zeroes past the end,       false,    6,       0,     0,                   4294967295, 28
        status without a context,  false,    7,       0,     0,                   1,          22
        unknown command,           false,    99,      0,     0,                   1,          22
        write to a backup,         true,     1,       0,     0,                   2,          1
        trim of a backup,          true,     4,       0,     0,                   2,          1
        zeroes on a backup,        true,     6,       0,     0,                   2,          1
        """)
    void rejectsAnInvalidRequestAndContinues(
            String description, boolean readOnly, int command, int flags, long offset, long length, int expectedError)
            throws IOException {
        server.attachClient(EXPORT_NAME, false).writeData(0, new byte[] {7, 7});
        RawClient client = server.attachClient(readOnly ? BACKUP_EXPORT_NAME : EXPORT_NAME, false);
        byte[] payload = new byte[command == Protocol.CMD_WRITE ? (int) length : 0];

        client.sendBytes(encodeRequest(command, flags, offset, length), payload);

        assertThat(client.readSimpleReply()).as(description).isEqualTo(expectedError);
        assertThat(client.readData(0, 2)).containsExactly(7, 7);
    }

    @Test
    void answersReadsAndErrorsWithStructuredReplies() throws IOException {
        RawClient client = server.attachClient(EXPORT_NAME, true);
        client.writeData(5, new byte[] {9});

        client.sendBytes(encodeRequest(Protocol.CMD_READ, Protocol.CMD_FLAG_DF, 5, 2));
        RawClient.Chunk data = client.readChunk();
        client.sendBytes(encodeRequest(Protocol.CMD_READ, 0, DISK_BYTES, 1));
        RawClient.Chunk error = client.readChunk();

        assertThat(data.type()).isEqualTo(Protocol.REPLY_TYPE_OFFSET_DATA);
        assertThat(data.payload().array()).containsExactly(0, 0, 0, 0, 0, 0, 0, 5, 9, 0);
        assertThat(error.type()).isEqualTo(Protocol.REPLY_TYPE_ERROR);
        assertThat(error.payload().getInt()).isEqualTo(Protocol.EINVAL);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        # flags | offset | length | context ID, then the length and state of each descriptor
        0       | 100    | 20000  | [1, 3996, 3, 8192, 0, 7812, 3]
        0       | 5000   | 100    | [1, 100, 0]
        8       | 4096   | 20000  | [1, 8192, 0]
        """)
    void reportsBlockStatusWithinTheRequestedRange(int flags, long offset, long length, String expected)
            throws IOException {
        RawClient client = server.attachClient(EXPORT_NAME, true);
        client.writeData(4096, new byte[8192]);

        client.sendBytes(encodeRequest(Protocol.CMD_BLOCK_STATUS, flags, offset, length));

        RawClient.Chunk chunk = client.readChunk();
        List<Integer> values = new ArrayList<>();
        while (chunk.payload().hasRemaining()) {
            values.add(chunk.payload().getInt());
        }
        assertThat(chunk.type()).isEqualTo(Protocol.REPLY_TYPE_BLOCK_STATUS);
        assertThat(values).hasToString(expected);
    }

    @Test
    void appliesNothingOfATruncatedWrite() throws IOException {
        RawClient client = server.attachClient(EXPORT_NAME, false);

        client.sendBytes(encodeRequest(Protocol.CMD_WRITE, 0, 0, 3), new byte[] {1, 2});
        client.socket.shutdownOutput();

        assertThat(client.isClosedByServer()).isTrue();
        assertThat(server.attachClient(EXPORT_NAME, false).readData(0, 3)).containsOnly(0);
    }

    @Test
    void refusesAnImplausiblePayloadLengthWithoutWaitingForIt() throws IOException {
        RawClient client = server.attachClient(EXPORT_NAME, false);

        client.sendBytes(encodeRequest(Protocol.CMD_WRITE, 0, 0, Transmission.MAX_SKIPPED_BYTES + 1));

        assertThat(client.readSimpleReply()).isEqualTo(Protocol.EINVAL);
        assertThat(client.isClosedByServer()).isTrue();
    }

    @Test
    void closesAfterABadMagicNumber() throws IOException {
        RawClient client = server.attachClient(EXPORT_NAME, false);

        client.sendBytes(new byte[Request.HEADER_BYTES]);

        assertThat(client.isClosedByServer()).isTrue();
    }

    @Test
    void finishesOutstandingRequestsAfterDisconnect() throws IOException {
        RawClient client = server.attachClient(EXPORT_NAME, false);
        server.setStalled(true);

        // The read takes the connection's memory, so the write and DISC are still unparsed when the input ends.
        client.sendBytes(
                encodeRequest(Protocol.CMD_READ, 0, 0, Blocks.MAX_REQUEST_BYTES),
                encodeRequest(Protocol.CMD_WRITE, 0, 0, 1),
                new byte[] {5},
                encodeRequest(Protocol.CMD_DISC, 0, 0, 0));
        client.socket.shutdownOutput();
        await().until(() -> server.countStalledCalls() == 1);
        server.setStalled(false);

        assertThat(client.readSimpleReply()).isZero();
        client.input.skipNBytes(Blocks.MAX_REQUEST_BYTES);
        assertThat(client.readSimpleReply()).isZero();
        assertThat(client.isClosedByServer()).isTrue();
        assertThat(server.group.readContent(0, 1)).containsExactly(5);
    }

    @Test
    void finishesOutstandingRequestsAlthoughInputFollowsAnUnparsedDisconnect() throws IOException {
        RawClient client = server.attachClient(EXPORT_NAME, false);
        server.setStalled(true);

        client.sendBytes(
                encodeRequest(Protocol.CMD_READ, 0, 0, Blocks.MAX_REQUEST_BYTES),
                encodeRequest(Protocol.CMD_FLUSH, 0, 0, 0),
                encodeRequest(Protocol.CMD_DISC, 0, 0, 0),
                new byte[1]);
        client.socket.shutdownOutput();
        await().during(Duration.ofMillis(200)).until(() -> server.countStalledCalls() == 1);
        server.setStalled(false);

        assertThat(client.readSimpleReply()).isZero();
        client.input.skipNBytes(Blocks.MAX_REQUEST_BYTES);
        assertThat(client.readSimpleReply()).isZero();
        assertThat(client.isClosedByServer()).isTrue();
    }

    @Test
    void failsRequestsAndClosesAfterLosingCustody() throws IOException {
        RawClient writer = server.attachClient(EXPORT_NAME, false);
        RawClient idleSibling = server.attachClient(EXPORT_NAME, false);
        writer.writeData(0, new byte[] {1});

        server.group.startNewCustody();

        assertThat(writer.writeData(0, new byte[] {2})).isEqualTo(Protocol.ESHUTDOWN);
        assertThat(writer.isClosedByServer()).isTrue();
        assertThat(idleSibling.isClosedByServer()).isTrue();
    }

    @Test
    void keepsTheConnectionAfterNoSpace() throws IOException {
        RawClient client = server.attachClient(EXPORT_NAME, false);

        server.group.setFull(true);
        assertThat(client.writeData(0, new byte[] {1})).isEqualTo(Protocol.ENOSPC);
        server.group.setFull(false);

        assertThat(client.writeData(1, new byte[] {2})).isZero();
        assertThat(client.readData(0, 2)).containsExactly(0, 2);
    }

    @Test
    void stopsReadingAtTheConnectionLimitAndResumes() throws IOException {
        int requestBytes = 10 << 20;
        RawClient client = server.attachClient(EXPORT_NAME, false);
        server.setStalled(true);

        client.sendBytes(Collections.nCopies(8, encodeRequest(Protocol.CMD_READ, 0, 0, requestBytes))
                .toArray(byte[][]::new));

        await().during(Duration.ofMillis(200)).until(() -> server.countStalledCalls() == 3);
        server.setStalled(false);
        for (int replyIndex = 0; replyIndex < 8; replyIndex++) {
            assertThat(client.readSimpleReply()).isZero();
            client.input.skipNBytes(requestBytes);
        }
    }

    @Test
    void countsTheReadOfAClosedConnectionUntilThePrimaryAnswers() throws IOException {
        byte[] request = encodeRequest(Protocol.CMD_READ, 0, 0, Blocks.MAX_REQUEST_BYTES);
        RawClient abandoned = server.attachClient(EXPORT_NAME + "@1", false);
        RawClient next = server.attachClient(EXPORT_NAME, false);
        server.setStalled(true);
        abandoned.sendBytes(request);
        await().until(() -> server.countStalledCalls() == 1);

        abandoned.close();
        next.sendBytes(request);

        await().during(Duration.ofMillis(500)).until(() -> server.countStalledCalls() == 1);
        server.setStalled(false);
        assertThat(next.readSimpleReply()).isZero();
    }

    @Test
    void unregistersAWriterAfterDisconnect() throws IOException {
        RawClient client = server.attachClient(EXPORT_NAME, false);
        client.writeData(0, new byte[] {1});
        assertThat(server.group.countUnguardedWriters()).isOne();

        client.sendBytes(encodeRequest(Protocol.CMD_DISC, 0, 0, 0));

        await().until(() -> server.group.countUnguardedWriters() == 0);
    }

    /** A proxy that is restarted closes its connections in order, and QEMU then reconnects at its next request. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unregistersAClientWithQemusHandshakeOnlyAfterDisconnect(boolean sendsDisconnect) throws IOException {
        RawClient client = server.attachClient(EXPORT_NAME, true);
        assertThat(server.group.countUnguardedWriters()).isOne();

        if (sendsDisconnect) {
            client.sendBytes(encodeRequest(Protocol.CMD_DISC, 0, 0, 0));
        }
        client.close();

        await().during(Duration.ofMillis(300))
                .until(() -> server.group.countUnguardedWriters() == (sendsDisconnect ? 0 : 1));
    }

    @Test
    void keepsAClientWithoutMetaContextRegisteredAfterItsProxyCloses() throws IOException {
        RawClient proxy = server.attachClient(EXPORT_NAME, false);
        proxy.writeData(0, new byte[] {1});

        proxy.socket.shutdownOutput();
        assertThat(proxy.input.read()).isEqualTo(-1);

        assertThatThrownBy(() ->
                        await().atMost(Duration.ofSeconds(10)).until(() -> server.group.countUnguardedWriters() == 0))
                .isInstanceOf(ConditionTimeoutException.class);
    }

    @Test
    void keepsAWriterRegisteredIfTheNodeClosedItsConnection() throws IOException {
        RawClient client = server.attachClient(EXPORT_NAME, false);
        client.writeData(0, new byte[] {1});
        server.group.startNewCustody();

        assertThat(client.writeData(0, new byte[] {2})).isEqualTo(Protocol.ESHUTDOWN);
        assertThat(client.isClosedByServer()).isTrue();
        client.close();

        await().during(Duration.ofMillis(200)).until(() -> server.group.countUnguardedWriters() == 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsAWriterRegisteredIfDisconnectFollowsAnError(boolean isRevoked) throws IOException {
        RawClient client = server.attachClient(EXPORT_NAME, false);
        if (isRevoked) {
            server.group.startNewCustody();
        }
        assertThat(client.writeData(isRevoked ? 0 : Long.MAX_VALUE / 2, new byte[] {1}))
                .isEqualTo(isRevoked ? Protocol.ESHUTDOWN : Protocol.ENOSPC);

        client.sendBytes(encodeRequest(Protocol.CMD_DISC, 0, 0, 0));
        assertThat(client.isClosedByServer()).isTrue();

        await().during(Duration.ofMillis(200)).until(() -> server.group.countUnguardedWriters() == 1);
    }

    @Test
    void keepsAWriterRegisteredIfAnErrorFollowsDisconnect() throws IOException {
        RawClient client = server.attachClient(EXPORT_NAME, false);
        server.setStalled(true);
        client.sendBytes(
                encodeRequest(Protocol.CMD_WRITE, 0, 0, 1), new byte[] {1}, encodeRequest(Protocol.CMD_DISC, 0, 0, 0));
        await().until(() -> server.countStalledCalls() == 1);

        server.group.startNewCustody();
        server.setStalled(false);

        assertThat(client.readSimpleReply()).isEqualTo(Protocol.ESHUTDOWN);
        assertThat(client.isClosedByServer()).isTrue();
        await().during(Duration.ofMillis(200)).until(() -> server.group.countUnguardedWriters() == 1);
    }

    @Test
    void deliversRepliesAlthoughInputFollowsDisconnect() throws IOException {
        RawClient client = server.attachClient(EXPORT_NAME, false);
        server.setStalled(true);
        client.sendBytes(
                encodeRequest(Protocol.CMD_READ, 0, 0, Blocks.MAX_REQUEST_BYTES),
                encodeRequest(Protocol.CMD_DISC, 0, 0, 0));
        await().until(() -> server.countStalledCalls() == 1);

        client.sendBytes(new byte[Request.HEADER_BYTES]);
        server.setStalled(false);

        assertThat(client.readSimpleReply()).isZero();
        client.input.skipNBytes(Blocks.MAX_REQUEST_BYTES);
        assertThat(client.input.read()).isEqualTo(-1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsAWriterRegisteredAfterAResetOrTheEndOfAnIdleConnection(boolean isReset) throws Exception {
        RawClient client = server.attachClient(EXPORT_NAME, false);
        client.writeData(0, new byte[] {1});

        client.socket.setSoLinger(isReset, 0);
        Thread.sleep(isReset ? Duration.ZERO : Duration.ofSeconds(7));
        client.close();

        Thread.sleep(300);
        assertThat(server.group.countUnguardedWriters()).isOne();
    }
}
