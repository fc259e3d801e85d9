package dev.custody.nbd;

import static dev.custody.gateway.InMemoryGroup.EXPORT_NAME;
import static dev.custody.nbd.RawClient.encodeRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.custody.runtime.ShardLoops;
import io.netty.buffer.PooledByteBufAllocator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Clients shut down their output while their requests wait for memory. */
final class HalfClosedInputTest {
    private static final int CLIENT_COUNT = 400;

    /** With the end of the input, a write of this size fits into Linux's initial receive window. */
    private static final int WRITE_BYTES = 60 << 10;

    /** 256 buffers of 64 KiB reach the shard's limit, and the other clients may read ahead by 32 KiB each. */
    private static final long MAX_INPUT_BYTES = 21 << 20;

    private static final byte[] DISCONNECT = encodeRequest(Protocol.CMD_DISC, 0, 0, 0);

    private final PooledByteBufAllocator allocator = (PooledByteBufAllocator) ShardLoops.ALLOCATOR;
    private final List<RawClient> holders = new ArrayList<>();

    @AutoClose
    private final TestServer server = new TestServer(Duration.ofMinutes(5));

    @Test
    void keepsBoundedInputAndAnswersEveryRequestBeforeDisconnect() throws IOException {
        exhaustGroupMemory();
        long initialBytes = allocator.pinnedDirectMemory();

        List<RawClient> clients = attachHalfClosedClients();

        await().during(Duration.ofMillis(500))
                .untilAsserted(() -> assertThat(allocator.pinnedDirectMemory() - initialBytes)
                        .isLessThan(MAX_INPUT_BYTES));
        releaseGroupMemory();
        assertAnsweredAndClosed(clients);
    }

    @Test
    void rejectsAnAbandonedWriteThatStayedInItsSocket() throws IOException {
        RawClient abandoned = server.attachClient(EXPORT_NAME, false);
        assertThat(abandoned.writeData(0, new byte[] {1})).isZero();
        RawClient current = server.attachClient(EXPORT_NAME, false);
        assertThat(current.writeData(0, new byte[] {2})).isZero();
        exhaustGroupMemory();
        attachHalfClosedClients();

        sendWrite(abandoned, 0);
        abandoned.socket.shutdownOutput();
        releaseGroupMemory();

        assertThat(abandoned.isClosedByServer()).isTrue();
        assertThat(current.readData(0, 2)).containsExactly(2, 0);
    }

    @Test
    void closesAnAbandonedConnectionAtOnceAfterTheKeptInputIsReleased() throws IOException {
        exhaustGroupMemory();
        List<RawClient> clients = attachHalfClosedClients();
        releaseGroupMemory();
        assertAnsweredAndClosed(clients);
        exhaustGroupMemory();
        RawClient abandoned = server.attachClient(EXPORT_NAME, false);

        abandoned.sendBytes(encodeRequest(Protocol.CMD_READ, 0, 0, 1));
        abandoned.socket.shutdownOutput();

        assertThat(abandoned.isClosedByServer()).isTrue();
    }

    /** Writes without their payloads leave no memory for any request in the group's share, or in its allowance for small requests. */
    private void exhaustGroupMemory() throws IOException {
        // With its overhead, each write after the first takes half of what remains of the group's reserve.
        for (int kibibytes : new int[] {32 << 10, 7_664, 3_824, 1_904, 944, 464, 224, 104, 44, 14}) {
            RawClient holder = server.attachClient(EXPORT_NAME, false);
            holders.add(holder);
            holder.sendBytes(encodeRequest(Protocol.CMD_WRITE, 0, 0, (long) kibibytes << 10));
        }
    }

    private void releaseGroupMemory() throws IOException {
        for (RawClient holder : holders) {
            holder.close();
        }
    }

    /** Their writes are out of range, so that they do not revoke each other. */
    private List<RawClient> attachHalfClosedClients() throws IOException {
        List<RawClient> clients = new ArrayList<>();
        for (int index = 0; index < CLIENT_COUNT; index++) {
            RawClient client = server.attachClient(EXPORT_NAME, false);
            sendWrite(client, TestServer.DISK_BYTES);
            client.sendBytes(DISCONNECT);
            client.socket.shutdownOutput();
            clients.add(client);
        }
        return clients;
    }

    private static void sendWrite(RawClient client, long offset) throws IOException {
        byte[] data = new byte[WRITE_BYTES];
        Arrays.fill(data, (byte) 1);
        client.sendBytes(encodeRequest(Protocol.CMD_WRITE, 0, offset, data.length), data);
    }

    private static void assertAnsweredAndClosed(List<RawClient> clients) throws IOException {
        for (RawClient client : clients) {
            assertThat(client.readSimpleReply()).isEqualTo(Protocol.ENOSPC);
            assertThat(client.isClosedByServer()).isTrue();
        }
    }
}
