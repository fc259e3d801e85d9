package dev.custody.nbd;

import static dev.custody.gateway.InMemoryGroup.EXPORT_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.Blocks;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class MemoryBudgetTest {
    private static final long MIB = 1 << 20;

    private final MemoryBudget budget = new MemoryBudget();
    private final List<RecordingClient> clients =
            Stream.generate(RecordingClient::new).limit(5).toList();

    private static final class RecordingClient implements MemoryBudget.Client {
        int retryCount;
        int stallCheckCount;
        int admissionCheckCount;
        boolean isAwaitingAdmission;
        UUID groupId = UUID.randomUUID();

        @Override
        public UUID getGroupId() {
            return groupId;
        }

        @Override
        public void scheduleRetry() {
            retryCount++;
        }

        @Override
        public boolean isAwaitingAdmission() {
            admissionCheckCount++;
            return isAwaitingAdmission;
        }

        @Override
        public void closeIfStalled() {
            stallCheckCount++;
        }
    }

    @Test
    void reservesPartOfTheBudgetForClientsThatHoldNothing() {
        budget.tryReserve(clients.get(0), 32 * MIB);
        budget.tryReserve(clients.get(1), 32 * MIB);
        budget.tryReserve(clients.get(3), 32 * MIB);

        assertThat(budget.tryReserve(clients.get(2), 1)).isTrue();
        assertThat(budget.tryReserve(clients.get(2), 1)).isFalse();
    }

    @Test
    void leavesADeepQueueToOthersBesideSeveralStalledGroups() {
        assertThat(clients).map(this::fillQueue).containsExactly(32, 21, 14, 9, 6);
    }

    @Test
    void limitsTheConnectionsOfOneStalledGroupTogether() {
        UUID stalledGroupId = UUID.randomUUID();
        List<RecordingClient> stalledClients =
                Stream.generate(RecordingClient::new).limit(200).toList();
        stalledClients.forEach(client -> client.groupId = stalledGroupId);

        assertThat(stalledClients.stream().mapToInt(this::fillQueue).sum()).isEqualTo(47);
        assertThat(fillQueue(clients.getFirst())).isEqualTo(16);

        budget.evictStalledClients();
        budget.releaseBytes(clients.getFirst(), MIB);
        assertThat(clients.getFirst().stallCheckCount)
                .as("another group's paused client is kept")
                .isZero();
        assertThat(stalledClients).allMatch(client -> client.retryCount == 0);

        budget.releaseBytes(clients.getFirst(), 15 * MIB);
        budget.releaseBytes(stalledClients.getFirst(), 2 * MIB);
        assertThat(stalledClients.stream().filter(client -> client.retryCount > 0))
                .as("the first client that was refused")
                .containsExactly(stalledClients.get(16));
    }

    @Test
    void checksForStallsOnlyWhileAClientIsStarvedAndWakesItOnRelease() {
        clients.subList(0, 4).forEach(client -> budget.tryReserve(client, 32 * MIB));
        budget.evictStalledClients();
        assertThat(clients).allMatch(client -> client.stallCheckCount == 0);

        assertThat(budget.tryReserve(clients.get(4), 32 * MIB)).isFalse();
        budget.evictStalledClients();
        budget.releaseBytes(clients.get(0), 32 * MIB);

        assertThat(clients).map(client -> client.stallCheckCount).containsExactly(1, 1, 1, 1, 0);
        assertThat(clients.get(4).retryCount).isEqualTo(1);
        assertThat(budget.tryReserve(clients.get(4), 32 * MIB)).isTrue();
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

    @Test
    void servesALargeRequestBeforeAnotherClientRefillsItsQueue() {
        RecordingClient copier = clients.get(0);
        RecordingClient writer = clients.get(1);
        writer.groupId = copier.groupId;
        int queueDepth = fillQueue(copier);
        assertThat(budget.tryReserve(writer, 32 * MIB)).isFalse();

        for (int index = 0; index < queueDepth; index++) {
            budget.releaseBytes(copier, MIB);
            fillQueue(copier);
        }

        assertThat(writer.retryCount).isPositive();
        assertThat(budget.tryReserve(writer, 32 * MIB)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 8, 16, 24, 32})
    void leavesSixMebibytesBesideFourStalledGroupsWithManyConnections(int requestMebibytes) {
        for (int groupIndex = 0; groupIndex < 4; groupIndex++) {
            UUID stalledGroupId = UUID.randomUUID();
            Stream.generate(RecordingClient::new).limit(200).forEach(client -> {
                client.groupId = stalledGroupId;
                budget.tryReserve(client, requestMebibytes * MIB);
            });
        }

        assertThat(budget.tryReserve(clients.getFirst(), 6 * MIB)).isTrue();
    }

    @Test
    void servesASmallRequestWhileALargeOneOfItsGroupWaitsForOtherGroups() {
        Stream.generate(RecordingClient::new).limit(4).forEach(client -> budget.tryReserve(client, 32 * MIB));
        clients.get(1).groupId = clients.get(0).groupId;

        assertThat(budget.tryReserve(clients.get(0), 32 * MIB)).isFalse();
        assertThat(budget.tryReserve(clients.get(1), MIB)).isTrue();
    }

    @Test
    void keepsAClientThatReadsOneReplyForSeveralTimeouts() throws IOException, InterruptedException {
        try (var server = new TestServer(Duration.ofSeconds(3))) {
            byte[] request = RawClient.encodeRequest(Protocol.CMD_READ, 0, 0, Blocks.MAX_REQUEST_BYTES);
            RawClient slow = server.attachClient(EXPORT_NAME, false);
            slow.sendBytes(request);
            assertThat(slow.readSimpleReply()).isZero();
            server.attachClient(EXPORT_NAME, false).sendBytes(request);

            for (int index = 0; index < Blocks.MAX_REQUEST_BYTES / MIB; index++) {
                assertThat(slow.input.readNBytes((int) MIB).length)
                        .as("index=%d", index)
                        .isEqualTo(MIB);
                Thread.sleep(350);
            }
        }
    }

    @Test
    void servesSmallRequestsWhileALargeOneWaitsForAStalledClientOfItsGroup() {
        clients.forEach(client -> client.groupId = clients.getFirst().groupId);
        budget.tryReserve(clients.get(0), 32 * MIB);
        assertThat(budget.tryReserve(clients.get(1), 32 * MIB)).isFalse();

        for (int index = 0; index < 10; index++) {
            assertThat(budget.tryReserve(clients.get(2), 4 * MIB)).isTrue();
            budget.releaseBytes(clients.get(2), 4 * MIB);
        }

        budget.tryReserve(clients.get(2), 4 * MIB);
        budget.releaseBytes(clients.get(0), 32 * MIB);
        assertThat(budget.tryReserve(clients.get(1), 32 * MIB)).isTrue();
    }

    @Test
    void checksForStallsWhileOtherGroupsStarveASmallRequest() {
        budget.tryReserve(clients.get(0), 32 * MIB);
        for (long byteCount = 32 * MIB; byteCount > 0; ) {
            var holder = new RecordingClient();
            if (!budget.tryReserve(holder, byteCount)) {
                budget.cancelRetry(holder);
                byteCount /= 2;
            }
        }
        budget.evictStalledClients();
        assertThat(clients.get(0).stallCheckCount).isZero();

        assertThat(budget.tryReserve(clients.get(1), 1)).isFalse();
        budget.evictStalledClients();
        budget.releaseBytes(clients.get(0), 32 * MIB);

        assertThat(clients.get(0).stallCheckCount).isOne();
        assertThat(clients.get(1).retryCount).isPositive();
    }

    @Test
    void keepsHalfOfTheFreeMemoryUntilAdmittedRequestsAreOverdue() {
        clients.subList(0, 4).forEach(client -> budget.tryReserve(client, 32 * MIB));
        budget.recordAdmission(clients.get(3), 32 * MIB, 0);

        assertThat(budget.tryReserve(new RecordingClient(), 32 << 10)).isTrue();
        assertThat(budget.tryReserve(clients.get(4), MIB)).isFalse();
        budget.removeOverdueAdmissions(RecentAdmissions.OVERDUE_MILLIS - 1);
        assertThat(clients.get(4).retryCount).isZero();
        budget.removeOverdueAdmissions(RecentAdmissions.OVERDUE_MILLIS);

        assertThat(clients.get(4).retryCount).isPositive();
        assertThat(budget.tryReserve(clients.get(4), MIB)).isTrue();
    }

    @Test
    void wakesASmallRequestBehindOneThatAwaitsAdmission() {
        clients.forEach(client -> client.groupId = clients.getFirst().groupId);
        budget.tryReserve(clients.get(0), 42 * MIB);
        budget.tryReserve(clients.get(1), 5 * MIB);
        assertThat(budget.tryReserve(clients.get(2), 4 * MIB)).isFalse();
        assertThat(budget.tryReserve(clients.get(3), 1)).isFalse();
        clients.get(2).isAwaitingAdmission = true;

        budget.releaseBytes(clients.get(1), 5 * MIB);

        assertThat(clients.get(3).retryCount).isPositive();
    }

    @Test
    void visitsNoWaiterOfAFullGroupForAnotherGroupsRequest() {
        UUID stalledGroupId = UUID.randomUUID();
        List<RecordingClient> stalledClients =
                Stream.generate(RecordingClient::new).limit(2_000).toList();
        for (RecordingClient client : stalledClients) {
            client.groupId = stalledGroupId;
            budget.tryReserve(client, MIB);
        }

        assertThat(budget.tryReserve(clients.getFirst(), MIB)).isTrue();
        budget.releaseBytes(clients.getFirst(), MIB);
        budget.cancelRetry(stalledClients.getLast());

        assertThat(stalledClients.stream()
                        .mapToInt(client -> client.admissionCheckCount)
                        .sum())
                .isZero();
    }

    @Test
    @ExpectedToFail(
            value = "groups have no order, so smaller requests of other groups take all memory that is released",
            withExceptions = AssertionError.class)
    void servesALargeRequestWhileManyGroupsRepeatSmallerOnes() {
        List<RecordingClient> holders =
                Stream.generate(RecordingClient::new).limit(37).toList();
        holders.forEach(holder -> budget.tryReserve(holder, 4 * MIB));
        boolean isServed = budget.tryReserve(clients.getFirst(), 16 * MIB);

        for (RecordingClient holder : holders) {
            budget.releaseBytes(holder, 4 * MIB);
            isServed = isServed || budget.tryReserve(clients.getFirst(), 16 * MIB);
            budget.tryReserve(holder, 4 * MIB);
        }

        assertThat(isServed).isTrue();
    }

    /** Returns how many requests of 1 MiB the client may start. */
    private int fillQueue(RecordingClient client) {
        int requestCount = 0;
        while (budget.tryReserve(client, MIB)) {
            requestCount++;
        }
        return requestCount;
    }
}
