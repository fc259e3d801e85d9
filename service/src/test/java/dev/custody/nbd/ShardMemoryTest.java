package dev.custody.nbd;

import static dev.custody.gateway.InMemoryGroup.EXPORT_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.Blocks;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ShardMemoryTest {
    private static final long MIB = 1 << 20;

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedEventLoop loop = new SimulatedEventLoop(scheduler);
    private final ShardMemory memory = new ShardMemory(loop);

    private final class TestClient implements ShardMemory.Client {
        final Queue<ShardMemory.Reservation> reservations = new ArrayDeque<>();
        final Queue<Long> waitingSizes = new ArrayDeque<>();
        final ShardMemory.Account account;
        boolean isAdmitted = true;
        int stallCheckCount;

        TestClient(int groupNumber) {
            account = memory.openAccount(new UUID(0, groupNumber), this);
        }

        TestClient sendRequests(int requestCount, long byteCount) {
            waitingSizes.addAll(Collections.nCopies(requestCount, byteCount));
            scheduleRetry();
            scheduler.runFor(Duration.ofMillis(1));
            return this;
        }

        void finishRequest() {
            reservations.remove().releaseReservation();
            scheduler.runFor(Duration.ofMillis(1));
        }

        @Override
        public void scheduleRetry() {
            loop.execute(() -> {
                while (!waitingSizes.isEmpty()) {
                    var reservation = account.tryReserve(waitingSizes.element(), isAdmitted ? loop::execute : _ -> {});
                    if (reservation == null) {
                        return;
                    }
                    waitingSizes.remove();
                    reservations.add(reservation);
                }
            });
        }

        @Override
        public void closeIfStalled() {
            stallCheckCount++;
        }
    }

    @Test
    void leavesADeepQueueToOthersBesideSeveralStalledGroups() {
        assertThat(startGroups(5, 100, MIB))
                .map(client -> client.reservations.size())
                .containsExactly(32, 32, 32, 21, 14);
    }

    @Test
    void limitsTheConnectionsOfOneStalledGroupTogether() {
        List<TestClient> stalledClients = startConnections(1, 200, MIB);
        TestClient other = new TestClient(0).sendRequests(100, MIB);
        memory.evictStalledClients();

        assertThat(stalledClients.stream()
                        .mapToInt(client -> client.reservations.size())
                        .sum())
                .isEqualTo(46);
        assertThat(other.reservations).hasSize(32);
        assertThat(other.stallCheckCount)
                .as("another group's paused client is kept")
                .isZero();
        assertThat(stalledClients.getFirst().stallCheckCount).isOne();
    }

    @Test
    void checksForStallsOnlyWhileAClientIsStarvedAndServesItOnRelease() {
        List<TestClient> holders = startGroups(5, 2, 32 * MIB);
        memory.evictStalledClients();
        assertThat(holders).allMatch(client -> client.stallCheckCount == 0);

        TestClient waiter = new TestClient(0).sendRequests(1, 32 * MIB);
        memory.evictStalledClients();
        assertThat(holders).allMatch(client -> client.stallCheckCount == 1);
        assertThat(waiter.reservations).isEmpty();

        holders.getFirst().finishRequest();
        assertThat(waiter.reservations).hasSize(1);
    }

    @Test
    void servesALargeRequestBeforeAnotherClientRefillsItsQueue() {
        TestClient copier = new TestClient(0).sendRequests(1000, MIB);
        TestClient writer = new TestClient(0).sendRequests(1, 32 * MIB);
        assertThat(writer.reservations).isEmpty();

        // One more of the copier's requests was waiting before the writer's arrived.
        IntStream.rangeClosed(0, copier.reservations.size()).forEach(_ -> copier.finishRequest());

        assertThat(writer.reservations).hasSize(1);
    }

    @Test
    void servesALargeRequestWhileManyGroupsRepeatSmallerOnes() {
        List<TestClient> holders = startGroups(37, 1, 4 * MIB);
        TestClient waiter = new TestClient(0).sendRequests(1, 16 * MIB);
        assertThat(waiter.reservations).isEmpty();

        holders.forEach(holder -> holder.sendRequests(1, 4 * MIB).finishRequest());

        assertThat(waiter.reservations).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 8, 16, 24, 32})
    void leavesSixMebibytesBesideFourStalledGroupsWithManyConnections(int requestMebibytes) {
        IntStream.rangeClosed(1, 4).forEach(groupNumber -> startConnections(groupNumber, 200, requestMebibytes * MIB));

        assertThat(new TestClient(0).sendRequests(1, 6 * MIB).reservations).hasSize(1);
    }

    @Test
    void servesASmallRequestWhileALargeOneOfItsGroupWaitsForOtherGroups() {
        startGroups(5, 1, 32 * MIB);

        assertThat(new TestClient(0).sendRequests(1, 32 * MIB).reservations).isEmpty();
        assertThat(new TestClient(0).sendRequests(1, MIB).reservations).hasSize(1);
    }

    @Test
    void servesSmallRequestsWhileALargeOneWaitsForAStalledClientOfItsGroup() {
        TestClient stalled = new TestClient(0).sendRequests(1, 32 * MIB);
        TestClient waiter = new TestClient(0).sendRequests(1, 32 * MIB);
        TestClient small = new TestClient(0).sendRequests(11, 4 * MIB);

        IntStream.range(0, 10).forEach(_ -> small.finishRequest());
        assertThat(waiter.reservations).isEmpty();
        stalled.finishRequest();

        assertThat(small.reservations).hasSize(1);
        assertThat(waiter.reservations).hasSize(1);
    }

    @Test
    void servesAWaitingRequestOnceTheReserveHasRoom() {
        new TestClient(0).sendRequests(1, 32 * MIB);
        TestClient first = new TestClient(0).sendRequests(1, 7 * MIB);
        TestClient second = new TestClient(0).sendRequests(1, 7 * MIB);
        assertThat(second.reservations).isEmpty();

        first.finishRequest();

        assertThat(second.reservations).hasSize(1);
    }

    @Test
    void givesNoMemoryToARequestThatAwaitsAdmissionOrWhoseClientHasLeft() {
        List<TestClient> holders = startGroups(5, 1, 32 * MIB);
        var unadmitted = new TestClient(0);
        unadmitted.isAdmitted = false;
        unadmitted.sendRequests(1, 32 * MIB);
        new TestClient(0).sendRequests(1, 32 * MIB).account.closeAccount();
        TestClient waiter = new TestClient(0).sendRequests(1, 32 * MIB);

        holders.getFirst().finishRequest();

        assertThat(unadmitted.reservations).isEmpty();
        assertThat(waiter.reservations).hasSize(1);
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
    void evictsPausedClientsForARequestThatWaitsToRegainItsMemory() {
        ShardMemory.Reservation delayed =
                new TestClient(0).sendRequests(1, 32 * MIB).reservations.element();
        delayed.returnMemory();
        List<TestClient> holders = startGroups(5, 1, 32 * MIB);
        memory.evictStalledClients();
        assertThat(holders).allMatch(client -> client.stallCheckCount == 0);

        assertThat(delayed.restoreMemory(() -> {})).isFalse();
        memory.evictStalledClients();

        assertThat(holders).allMatch(client -> client.stallCheckCount == 1);
    }

    /** Starts one client in each of the groups from 1 to {@code groupCount}. */
    private List<TestClient> startGroups(int groupCount, int requestCount, long byteCount) {
        return IntStream.rangeClosed(1, groupCount)
                .mapToObj(groupNumber -> new TestClient(groupNumber).sendRequests(requestCount, byteCount))
                .toList();
    }

    private List<TestClient> startConnections(int groupNumber, int connectionCount, long byteCount) {
        return Stream.generate(() -> new TestClient(groupNumber).sendRequests(1, byteCount))
                .limit(connectionCount)
                .toList();
    }
}
