package dev.custody.nbd;

import static dev.custody.gateway.InMemoryGroup.EXPORT_NAME;
import static dev.custody.nbd.RawClient.concatenateBytes;
import static dev.custody.nbd.RawClient.encodeRequest;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import dev.custody.model.Blocks;
import dev.custody.transport.ByteMutator;
import java.io.IOException;
import java.io.OutputStream;
import java.net.SocketException;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

/** Sends corrupted conversations. Each must end with a closed connection, no exception and no memory left reserved. */
@Tag("fuzz")
final class NbdFuzzTest {
    private static final byte[] REQUESTS = concatenateBytes(
            encodeRequest(Protocol.CMD_WRITE, Protocol.CMD_FLAG_FUA, 4090, 12),
            new byte[12],
            encodeRequest(Protocol.CMD_READ, 0, 100, 5000),
            encodeRequest(Protocol.CMD_BLOCK_STATUS, 0, 0, 1 << 20),
            encodeRequest(Protocol.CMD_TRIM, 0, 1, 9000),
            encodeRequest(Protocol.CMD_WRITE_ZEROES, 0, 77, 100),
            encodeRequest(Protocol.CMD_FLUSH, 0, 0, 0));
    private static final byte[] OPTIONS = concatenateBytes(
            RawClient.encodeInt(Protocol.FLAG_FIXED_NEWSTYLE),
            RawClient.encodeOption(Protocol.OPT_STRUCTURED_REPLY),
            RawClient.encodeMetaContext(Protocol.OPT_LIST_META_CONTEXT, EXPORT_NAME, "base:"),
            RawClient.encodeMetaContext(Protocol.OPT_SET_META_CONTEXT, EXPORT_NAME, "base:allocation"),
            RawClient.encodeOption(Protocol.OPT_LIST),
            RawClient.encodeGo(EXPORT_NAME + "@1"));

    private final Logger connectionLogger = (Logger) LoggerFactory.getLogger(ClientConnection.class);
    private final ListAppender<ILoggingEvent> parserFailures = new ListAppender<>();

    @AutoClose
    private final TestServer server = new TestServer(Duration.ofMinutes(5));

    @BeforeEach
    void captureParserFailures() {
        parserFailures.start();
        connectionLogger.addAppender(parserFailures);
    }

    @AfterEach
    void checkServer() throws IOException {
        connectionLogger.detachAppender(parserFailures);
        assertThat(parserFailures.list).isEmpty();
        RawClient client = server.attachClient(EXPORT_NAME, false);
        assertThat(client.writeData(0, new byte[] {42})).isZero();
        assertThat(client.readData(0, Blocks.MAX_REQUEST_BYTES)[0]).isEqualTo((byte) 42);
    }

    @Test
    void survivesCorruptedOptions() throws IOException {
        for (int seed = 0; seed < ByteMutator.CASE_COUNT; seed++) {
            try (var client = new RawClient(server.address)) {
                sendAndDrain(client, ByteMutator.mutateBytes(OPTIONS, new SplittableRandom(seed)));
            }
        }
    }

    @Test
    void survivesCorruptedRequests() throws IOException {
        for (int seed = 0; seed < ByteMutator.CASE_COUNT; seed++) {
            var random = new SplittableRandom(seed);
            try (var client = new RawClient(server.address)) {
                client.enterTransmission(EXPORT_NAME, random.nextBoolean());
                byte[] ending = random.nextBoolean() ? encodeRequest(Protocol.CMD_DISC, 0, 0, 0) : new byte[0];
                sendAndDrain(client, concatenateBytes(ByteMutator.mutateBytes(REQUESTS, random), ending));
            }
        }
    }

    /** Fails with a socket timeout if the server leaves the connection open. */
    private static void sendAndDrain(RawClient client, byte[] bytes) throws IOException {
        try {
            client.sendBytes(bytes);
            client.socket.shutdownOutput();
            client.input.transferTo(OutputStream.nullOutputStream());
        } catch (SocketException _) {
            // A server that closes with unread input resets the connection.
        }
    }
}
