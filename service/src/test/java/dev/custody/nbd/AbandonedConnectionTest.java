package dev.custody.nbd;

import static dev.custody.gateway.InMemoryGroup.EXPORT_NAME;
import static dev.custody.nbd.RawClient.encodeRequest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.Blocks;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client leaves a write unanswered on one connection, and writes newer data on another. */
final class AbandonedConnectionTest {
    private static final byte[] OLD_DATA = {1, 1};
    private static final byte[] NEW_DATA = {2, 2};
    private static final byte[] WRITE_HEADER = encodeRequest(Protocol.CMD_WRITE, 0, 0, 2);

    @AutoClose
    private final TestServer server = new TestServer(Duration.ofMinutes(5));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectsAnOlderConnectionsWriteThatWaitedForMemory(boolean sendsDisconnect) throws IOException {
        RawClient abandoned = server.attachClient(EXPORT_NAME, false);
        // The unread reply holds the connection's memory, so the write stays unparsed.
        abandoned.sendBytes(encodeRequest(Protocol.CMD_READ, 0, 0, Blocks.MAX_REQUEST_BYTES), WRITE_HEADER, OLD_DATA);
        if (sendsDisconnect) {
            abandoned.sendBytes(encodeRequest(Protocol.CMD_DISC, 0, 0, 0));
            abandoned.socket.shutdownOutput();
        }
        assertThat(abandoned.readSimpleReply()).isZero();

        RawClient current = server.attachClient(EXPORT_NAME, false);
        assertThat(current.writeData(0, NEW_DATA)).isZero();
        abandoned.input.skipNBytes(Blocks.MAX_REQUEST_BYTES);

        assertThat(abandoned.isClosedByServer()).isTrue();
        assertThat(current.readData(0, 2)).isEqualTo(NEW_DATA);
    }

    @Test
    void dropsAWaitingWriteWhosePayloadEndsWithTheBytesOfDisconnect() throws IOException {
        byte[] payload = encodeRequest(Protocol.CMD_DISC, 0, 0, 0);
        RawClient abandoned = server.attachClient(EXPORT_NAME, false);
        assertThat(abandoned.writeData(payload.length, OLD_DATA)).isZero();
        server.setStalled(true);

        abandoned.sendBytes(
                encodeRequest(Protocol.CMD_READ, 0, 0, Blocks.MAX_REQUEST_BYTES),
                encodeRequest(Protocol.CMD_WRITE, 0, 0, payload.length),
                payload);
        abandoned.socket.shutdownOutput();

        assertThat(abandoned.isClosedByServer()).isTrue();
        server.setStalled(false);
        assertThat(server.attachClient(EXPORT_NAME, false).readData(0, payload.length))
                .containsOnly(0);
    }

    @Test
    void rejectsAnOlderConnectionsWriteThatCompletesLater() throws IOException {
        RawClient abandoned = server.attachClient(EXPORT_NAME, false);
        abandoned.sendBytes(WRITE_HEADER, new byte[] {1});

        RawClient current = server.attachClient(EXPORT_NAME, false);
        assertThat(current.writeData(0, NEW_DATA)).isZero();
        abandoned.sendBytes(new byte[] {1});

        assertThat(abandoned.isClosedByServer()).isTrue();
        assertThat(current.readData(0, 2)).isEqualTo(NEW_DATA);
    }

    @Test
    void closesWithoutAnErrorReplyIfAnotherGatewayHasWrittenSinceTheAttach() throws IOException {
        RawClient stale = server.attachClient(EXPORT_NAME, false);
        server.group.openSessionOfAnotherGateway();

        stale.sendBytes(WRITE_HEADER, OLD_DATA);

        assertThat(stale.isClosedByServer()).isTrue();
        assertThat(server.group.readContent(0, 2)).containsOnly(0);
        assertThat(server.attachClient(EXPORT_NAME, false).writeData(0, NEW_DATA))
                .isZero();
    }

    @Test
    void rejectsAnOlderConnectionsWriteThatArrivesAfterANewerOneWasAcknowledged() throws IOException {
        RawClient abandoned = server.attachClient(EXPORT_NAME, false);
        assertThat(abandoned.writeData(0, OLD_DATA)).isZero();
        RawClient current = server.attachClient(EXPORT_NAME, false);
        assertThat(current.writeData(0, NEW_DATA)).isZero();
        assertThat(abandoned.readData(0, 2)).isEqualTo(NEW_DATA);

        abandoned.sendBytes(WRITE_HEADER, OLD_DATA);

        assertThat(abandoned.isClosedByServer()).isTrue();
        assertThat(current.readData(0, 2)).isEqualTo(NEW_DATA);
    }

    @Test
    void offersSeveralConnectionsOnlyOnAReadOnlyExport() {
        var features = new Features(true, List.of());

        assertThat(features.getTransmissionFlags(false) & Protocol.FLAG_CAN_MULTI_CONN)
                .isZero();
        assertThat(features.getTransmissionFlags(true) & Protocol.FLAG_CAN_MULTI_CONN)
                .isNotZero();
    }
}
