package dev.custody.group.primary;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupMessage;
import dev.custody.group.rpc.GroupMessage.SpaceAnswer;
import dev.custody.group.rpc.GroupMessage.SpaceReservation;
import dev.custody.model.NodeId;
import dev.custody.simulation.InMemoryVolume;
import dev.custody.simulation.NetworkFabric;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import dev.custody.storage.ShardStore;
import dev.custody.storage.SpaceLedger;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.engine.DiskShardStore;
import dev.custody.transport.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.IntBinaryOperator;
import org.junit.jupiter.api.Test;

/** Three nodes each start one resync, and each has space for two. */
class SpaceReservationsTest {
    private static final long DELTA_BYTES = 8 << 20;
    private static final UUID OTHER_GROUP_ID = new UUID(1, 0);
    private static final List<NodeId> MEMBERS = List.of(new NodeId("n0", 1), new NodeId("n1", 1), new NodeId("n2", 1));

    private final Scheduler scheduler = new Scheduler(1);
    private final NetworkFabric fabric = new NetworkFabric(scheduler);
    private final List<NodeId> fullMembers = new ArrayList<>();
    private long rebuildBytes;

    @Test
    void leavesSpaceOfRunningRebuild() {
        rebuildBytes = DELTA_BYTES;
        assertThat(countAcceptedRequests(Duration.ofMillis(100), (_, _) -> 0)).isEqualTo(1);
    }

    @Test
    void acceptsTwoRequestsThatArriveInOneOrder() {
        assertThat(countAcceptedRequests(Duration.ofMillis(100), (_, _) -> 0)).isEqualTo(2);
    }

    @Test
    void acceptsTwoRequestsThatOverlap() {
        assertThat(countAcceptedRequests(Duration.ZERO, (senderIndex, _) -> senderIndex))
                .isEqualTo(2);
    }

    @Test
    void acceptsRequestsThatFitOnlyOnTwoMembers() {
        fullMembers.add(MEMBERS.getFirst());

        assertThat(countAcceptedRequests(Duration.ofMillis(100), (_, _) -> 0)).isEqualTo(2);
    }

    @Test
    void acceptsTwoRequestsThatArriveInCyclicOrder() {
        assertThat(countAcceptedRequests(
                        Duration.ZERO, (senderIndex, receiverIndex) -> Math.floorMod(senderIndex - receiverIndex, 3)))
                .isEqualTo(2);
    }

    @Test
    void reservesNothingWhileWaitingForRetryOrAfterItsCancellation() {
        fullMembers.addAll(MEMBERS);
        List<SpaceReservations> nodes =
                MEMBERS.stream().map(member -> startNode(member, (_, _) -> 0)).toList();
        SpaceReservations primary = nodes.getFirst();
        UUID groupId = new UUID(0, 0);
        List<Long> grants = new ArrayList<>();
        primary.requestSpace(groupId, MEMBERS, DELTA_BYTES, DELTA_BYTES, grants::add);
        scheduler.runUntil(
                "the request is withdrawn",
                () -> primary.countCompetingBytes(OTHER_GROUP_ID) == 0,
                Duration.ofSeconds(10));
        assertThat(primary.hasPendingQuery(groupId)).isTrue();

        primary.cancelQueries(groupId);
        scheduler.runFor(Duration.ofSeconds(10));

        assertThat(grants).isEmpty();
        assertThat(nodes)
                .allSatisfy(node ->
                        assertThat(node.countCompetingBytes(OTHER_GROUP_ID)).isZero());
    }

    /** {@code computeRank} gives the order in which a receiver handles a sender's request. */
    private long countAcceptedRequests(Duration startInterval, IntBinaryOperator computeRank) {
        List<SpaceReservations> nodes =
                MEMBERS.stream().map(member -> startNode(member, computeRank)).toList();
        List<Long> grants = new ArrayList<>();
        for (int index = 0; index < nodes.size(); index++) {
            nodes.get(index).requestSpace(new UUID(0, index), MEMBERS, DELTA_BYTES, DELTA_BYTES, grants::add);
            scheduler.runFor(startInterval);
        }
        scheduler.runUntil("all requests are answered", () -> grants.size() == nodes.size(), Duration.ofSeconds(10));
        return grants.stream().filter(byteCount -> byteCount >= DELTA_BYTES).count();
    }

    private SpaceReservations startNode(NodeId member, IntBinaryOperator computeRank) {
        var loop = new SimulatedEventLoop(scheduler);
        var volume = new InMemoryVolume();
        volume.setMaxFreeBytes(
                StorageOptions.SMALL.reservedBytes() + (fullMembers.contains(member) ? 0 : 2 * DELTA_BYTES));
        Network network = fabric.attachNode(
                member, loop, MEMBERS.stream().map(NodeId::name).toList());
        ShardStore store = DiskShardStore.open(loop, volume, StorageOptions.SMALL);
        store.getSpaceLedger().setReservation(SpaceLedger.Purpose.REBUILD, new UUID(2, 0), rebuildBytes);
        var reservations = new SpaceReservations(loop, network, store, SpaceLedger.Purpose.RESYNC);
        network.registerHandler(GroupMessage.class, (sender, message) -> {
            if (message instanceof SpaceReservation request) {
                int rank = computeRank.applyAsInt(MEMBERS.indexOf(sender), MEMBERS.indexOf(member));
                loop.schedule(
                        Duration.ofMillis(100L * rank), () -> reservations.handleReservation(sender.name(), request));
            } else {
                reservations.handleAnswer(sender.name(), (SpaceAnswer) message);
            }
        });
        return reservations;
    }
}
