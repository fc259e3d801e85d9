package dev.custody.transport;

import dev.custody.model.NodeId;
import dev.custody.model.Wire;
import dev.custody.runtime.ShardLoops;
import dev.custody.runtime.flow.Flow;
import dev.custody.runtime.flow.TrafficClass;
import dev.custody.security.ChannelSecurity;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;

/** A transport on loopback that records what one of its shards receives. */
final class TestNode implements AutoCloseable {
    static final int SHARD_INDEX = 2;
    static final Flow BULK_FLOW = new Flow(TrafficClass.FOREGROUND, null);

    sealed interface TestMessage extends Message {}

    @Wire(1)
    record Payload(
            @Wire(1) int number,
            @Wire(2) boolean bulk,
            @Wire(3) byte[] data) implements TestMessage {
        @Override
        public Flow getFlow() {
            return bulk ? BULK_FLOW : Flow.CONTROL;
        }
    }

    @Wire(2)
    record Striped(@Wire(1) int stripeIndex, @Wire(2) Payload payload) implements TestMessage {
        @Override
        public Flow getFlow() {
            return BULK_FLOW;
        }

        @Override
        public int getStripeIndex() {
            return stripeIndex;
        }
    }

    @Wire(3)
    record ThrowInHandler() implements TestMessage {}

    record Delivery(NodeId sender, Payload payload, boolean onShardLoop) {}

    final Queue<Throwable> fatalFailures = new ConcurrentLinkedQueue<>();
    final Queue<Delivery> deliveries = new ConcurrentLinkedQueue<>();
    final ShardLoops loops = new ShardLoops(fatalFailures::add);
    final NodeId id;
    final Transport transport;
    final InetSocketAddress address;

    TestNode(NodeId id, Transport.Scope scope, int port) {
        this(id, scope, port, ChannelSecurity.PLAIN);
    }

    TestNode(NodeId id, Transport.Scope scope, int port, ChannelSecurity security) {
        this.id = id;
        transport = new Transport(loops, scope, id, List.of(TestMessage.class), security);
        transport.getNetwork(SHARD_INDEX).registerHandler(TestMessage.class, (sender, message) -> {
            switch (message) {
                case Payload payload -> recordDelivery(sender, payload);
                case Striped striped -> recordDelivery(sender, striped.payload());
                case ThrowInHandler _ -> throw new IllegalStateException("handler defect");
            }
        });
        address = transport.start(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    }

    void addRoute(String nodeName, InetSocketAddress nodeAddress) {
        transport.setNodeAddresses(Map.of(nodeName, nodeAddress));
    }

    void sendMessage(String nodeName, Message message) {
        loops.getLoop(SHARD_INDEX)
                .execute(() -> transport.getNetwork(SHARD_INDEX).send(nodeName, message));
    }

    <T> T queryNetwork(Function<Network, T> query) {
        return CompletableFuture.supplyAsync(
                        () -> query.apply(transport.getNetwork(SHARD_INDEX)), loops.getLoop(SHARD_INDEX))
                .join();
    }

    boolean isReachable(String nodeName) {
        return queryNetwork(network -> network.isReachable(nodeName));
    }

    long getGeneration(String nodeName) {
        return queryNetwork(network -> network.getConnectionGeneration(nodeName));
    }

    List<Integer> listReceivedNumbers() {
        return deliveries.stream().map(delivery -> delivery.payload().number()).toList();
    }

    @Override
    public void close() {
        loops.close();
    }

    private void recordDelivery(NodeId sender, Payload payload) {
        deliveries.add(new Delivery(sender, payload, loops.getLoop(SHARD_INDEX).isCurrentThread()));
    }
}
