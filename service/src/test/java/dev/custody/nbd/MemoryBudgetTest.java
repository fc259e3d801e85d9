package dev.custody.nbd;

import static dev.custody.gateway.InMemoryGroup.EXPORT_NAME;
import static dev.custody.nbd.MemoryBudget.CLIENT_LIMIT_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.Blocks;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class MemoryBudgetTest {
    private final MemoryBudget budget = new MemoryBudget();
    private final List<RecordingClient> clients =
            Stream.generate(RecordingClient::new).limit(5).toList();

    private static final class RecordingClient implements MemoryBudget.Client {
        int retryCount;
        int stallCheckCount;

        @Override
        public void scheduleRetry() {
            retryCount++;
        }

        @Override
        public void closeIfStalled() {
            stallCheckCount++;
        }
    }

    @Test
    void reservesHalfOfTheBudgetForClientsThatHoldNothing() {
        budget.tryReserve(clients.get(0), CLIENT_LIMIT_BYTES);
        budget.tryReserve(clients.get(1), CLIENT_LIMIT_BYTES);

        assertThat(budget.tryReserve(clients.get(2), 1)).isTrue();
        assertThat(budget.tryReserve(clients.get(2), 1)).isFalse();
    }

    @Test
    void checksForStallsOnlyWhileAClientIsStarvedAndWakesItOnRelease() {
        clients.subList(0, 4).forEach(client -> budget.tryReserve(client, CLIENT_LIMIT_BYTES));
        budget.evictStalledClients();
        assertThat(clients).allMatch(client -> client.stallCheckCount == 0);

        assertThat(budget.tryReserve(clients.get(4), 1)).isFalse();
        budget.evictStalledClients();
        budget.releaseBytes(clients.get(0), CLIENT_LIMIT_BYTES);

        assertThat(clients).map(client -> client.stallCheckCount).containsExactly(1, 1, 1, 1, 0);
        assertThat(clients.get(4).retryCount).isEqualTo(1);
        assertThat(budget.tryReserve(clients.get(4), 1)).isTrue();
    }

    @Test
    void servesALargeRequestWhileOtherClientsNeverReadTheirReplies() throws IOException {
        try (var server = new TestServer(Duration.ofSeconds(2))) {
            for (int clientIndex = 0; clientIndex < 3; clientIndex++) {
                RawClient stalled = server.attachClient(EXPORT_NAME, false);
                stalled.sendBytes(RawClient.encodeRequest(Protocol.CMD_READ, 0, 0, Blocks.MAX_REQUEST_BYTES));
                assertThat(stalled.readSimpleReply()).isZero();
            }

            byte[] data = server.attachClient(EXPORT_NAME, false).readData(0, Blocks.MAX_REQUEST_BYTES);

            assertThat(data.length).isEqualTo(Blocks.MAX_REQUEST_BYTES);
        }
    }
}
