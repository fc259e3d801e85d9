package dev.custody.transport;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.custody.model.NodeId;
import dev.custody.transport.TestNode.Payload;
import dev.custody.transport.Transport.Scope;
import dev.custody.transport.wire.ProtobufCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class TransportTest {
    private final List<TestNode> nodes = new ArrayList<>();

    @AfterEach
    void closeNodes() {
        nodes.forEach(TestNode::close);
        nodes.forEach(node -> assertThat(node.fatalFailures).isEmpty());
    }

    @Test
    void deliversMessagesQueuedBeforeConnectingInOrderOnTheShardLoop() {
        TestNode sender = startRegionNode("a", 1, 0);
        TestNode receiver = startRegionNode("b", 2, 0);
        sender.addRoute("b", receiver.address);

        List<Integer> numbers = IntStream.range(0, 5000).boxed().toList();
        numbers.forEach(number -> sender.sendMessage("b", new Payload(number, false, new byte[number])));

        await().until(() -> receiver.deliveries.size() >= numbers.size());
        assertThat(receiver.listReceivedNumbers()).isEqualTo(numbers);
        assertThat(receiver.deliveries)
                .allMatch(
                        delivery -> delivery.onShardLoop() && delivery.sender().equals(sender.id));
    }

    @Test
    void deliversTheLargestWrite() {
        TestNode sender = startRegionNode("a", 1, 0);
        TestNode receiver = startRegionNode("b", 2, 0);
        sender.addRoute("b", receiver.address);
        byte[] data = new byte[32 << 20];
        new Random(1).nextBytes(data);

        sender.sendMessage("b", new Payload(1, true, data));

        await().until(() -> !receiver.deliveries.isEmpty());
        assertThat(receiver.deliveries.remove().payload().data()).isEqualTo(data);
    }

    @Test
    void keepsTheOrderOfCopiedAndReferencedArrays() {
        TestNode sender = startRegionNode("a", 1, 0);
        TestNode receiver = startRegionNode("b", 2, 0);
        sender.addRoute("b", receiver.address);
        var random = new Random(1);
        List<byte[]> arrays = new ArrayList<>();

        for (int number = 0; number < 200; number++) {
            byte[] data = new byte[(ProtobufCodec.MIN_REFERENCED_BYTES << random.nextInt(5)) + random.nextInt(-1, 2)];
            random.nextBytes(data);
            arrays.add(data);
            sender.sendMessage("b", new Payload(number, true, data));
        }

        await().until(() -> receiver.deliveries.size() == arrays.size());
        arrays.forEach(expected ->
                assertThat(receiver.deliveries.remove().payload().data()).isEqualTo(expected));
    }

    @Test
    void opensOneConnectionPerStripeAndKeepsTheOrderWithinEach() {
        int stripeCount = 4;
        TestNode sender = startRegionNode("a", 1, 0);
        TestNode receiver = startRegionNode("b", 2, 0);
        sender.addRoute("b", receiver.address);
        await().until(() -> sender.queryNetwork(network -> network.openStripes("b", stripeCount)) == stripeCount);
        await().until(() -> receiver.getGeneration("a") == 1 + stripeCount);

        for (int number = 0; number < 400; number++) {
            sender.sendMessage(
                    "b", new TestNode.Striped(number % stripeCount, new Payload(number, true, new byte[9999])));
        }

        await().until(() -> receiver.deliveries.size() == 400);
        assertThat(receiver.listReceivedNumbers().stream().collect(groupingBy(number -> number % stripeCount)))
                .hasSize(stripeCount)
                .allSatisfy((_, numbers) -> assertThat(numbers).isSorted().doesNotHaveDuplicates());
    }

    @Test
    void addressesItselfWithinARegionAndIgnoresUnknownNodes() {
        TestNode node = startRegionNode("a", 1, 0);

        node.sendMessage("unknown", new Payload(1, false, new byte[0]));
        node.sendMessage("a", new Payload(2, false, new byte[0]));

        await().until(() -> node.listReceivedNumbers().equals(List.of(2)));
        assertThat(node.queryNetwork(Network::listNodes)).containsExactly("a");
        assertThat(node.isReachable("a")).isTrue();
        assertThat(node.isReachable("unknown")).isFalse();
    }

    @Test
    void crossesTheLinkToANodeOfTheSameName() {
        TestNode north = startNode(new NodeId("a", 1), Scope.LINK, 0);
        TestNode south = startNode(new NodeId("a", 2), Scope.LINK, 0);
        north.transport.setRegionIds("north", "south");
        south.transport.setRegionIds("south", "north");
        north.addRoute("a", south.address);

        north.sendMessage("a", new Payload(1, false, new byte[0]));

        await().until(() -> south.listReceivedNumbers().equals(List.of(1)));
        assertThat(north.deliveries).isEmpty();
    }

    @Test
    void reconnectsToARestartedNodeAndRaisesTheGeneration() {
        TestNode sender = startRegionNode("a", 1, 0);
        TestNode firstRun = startRegionNode("b", 2, 0);
        sender.addRoute("b", firstRun.address);
        await().until(() -> sender.getGeneration("b") == 2);

        firstRun.close();
        await().until(() -> !sender.isReachable("b"));
        TestNode secondRun = startRegionNode("b", 3, firstRun.address.getPort());
        await().until(() -> sender.getGeneration("b") == 4);
        sender.sendMessage("b", new Payload(1, true, new byte[0]));

        await().until(() -> secondRun.listReceivedNumbers().equals(List.of(1)));
        assertThat(sender.isReachable("b")).isTrue();
    }

    @Test
    void reportsAHandlerExceptionAsFatal() {
        TestNode sender = startRegionNode("a", 1, 0);
        TestNode receiver = startRegionNode("b", 2, 0);
        sender.addRoute("b", receiver.address);

        sender.sendMessage("b", new TestNode.ThrowInHandler());

        await().until(() -> !receiver.fatalFailures.isEmpty());
        assertThat(receiver.fatalFailures.remove()).hasMessage("handler defect");
    }

    private TestNode startRegionNode(String name, long bootId, int port) {
        TestNode node = startNode(new NodeId(name, bootId), Scope.REGION, port);
        node.transport.setRegionIds("north", "north");
        return node;
    }

    private TestNode startNode(NodeId id, Scope scope, int port) {
        var node = new TestNode(id, scope, port);
        nodes.add(node);
        return node;
    }

    @Test
    void tellsReplacedRegionOfItsReplacementWithoutConnecting() {
        UUID replacementId = new UUID(1, 2);
        var notices = new ConcurrentHashMap<String, UUID>();
        try (var survivor = new TestNode(new NodeId("north-1", 1), Transport.Scope.LINK, 0);
                var replaced = new TestNode(new NodeId("south-1", 1), Transport.Scope.LINK, 0)) {
            survivor.transport.setRegionIds("north", replacementId.toString());
            survivor.transport.setReplacedRegionIds(Set.of("former-south"));
            replaced.transport.setReplacementListener(notices::put);
            replaced.transport.setRegionIds("former-south", "north");
            replaced.addRoute("north-1", survivor.address);

            await().until(() -> !notices.isEmpty());

            assertThat(notices).isEqualTo(Map.of("north", replacementId));
            assertThat(replaced.isReachable("north-1")).isFalse();
        }
    }
}
