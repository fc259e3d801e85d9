package dev.custody.nbd;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.custody.gateway.InMemoryGroup;
import dev.custody.runtime.ShardLoops;
import io.netty.buffer.PooledByteBufAllocator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** No budget counts the input that a connection has read before it waits for memory. */
final class ReceiveBufferTest {
    private static final int CLIENT_COUNT = 48;
    private static final long MAX_BYTES_PER_CLIENT = 64 << 10;
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final PooledByteBufAllocator allocator = (PooledByteBufAllocator) ShardLoops.ALLOCATOR;
    private final byte[] data = new byte[4 << 20];

    @Test
    void waitingConnectionsKeepOnlySmallBuffers() throws IOException {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
                var server = new TestServer(Duration.ofMinutes(5))) {
            long initialBytes = allocator.pinnedDirectMemory();
            List<RawClient> clients = new ArrayList<>();
            for (int index = 0; index < CLIENT_COUNT; index++) {
                RawClient client = server.attachClient(InMemoryGroup.EXPORT_NAME, false);
                // This out-of-range write raises the connection's read size to its maximum.
                assertThat(client.writeData(TestServer.DISK_BYTES, data)).isNotZero();
                clients.add(client);
            }
            server.setStalled(true);

            for (RawClient client : clients) {
                Future<?> _ = executor.submit(() -> client.writeData(0, data));
            }
            await().atMost(TIMEOUT).until(() -> server.countStalledCalls() > 0);

            await().during(Duration.ofSeconds(1))
                    .atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(allocator.pinnedDirectMemory() - initialBytes)
                            .isLessThan(CLIENT_COUNT * MAX_BYTES_PER_CLIENT));
        }
    }
}
