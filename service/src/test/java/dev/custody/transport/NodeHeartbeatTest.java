package dev.custody.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.custody.model.NodeId;
import dev.custody.transport.TestNode.Payload;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class NodeHeartbeatTest {
    @AutoClose
    private final TestNode first = new TestNode(new NodeId("a", 1), Transport.Scope.REGION, 0);

    @AutoClose
    private final TestNode second = new TestNode(new NodeId("b", 2), Transport.Scope.REGION, 0);

    private int lastNumber;

    @BeforeEach
    void connectNodes() {
        first.transport.setRegionIds("north", "north");
        second.transport.setRegionIds("north", "north");
        first.addRoute("b", second.address);
        second.addRoute("a", first.address);
    }

    @AfterEach
    void checkFatalFailures() {
        assertThat(first.fatalFailures).isEmpty();
        assertThat(second.fatalFailures).isEmpty();
    }

    @Test
    void deliversBatchedMessagesInBothDirectionsWhenTheReceiverAsks() {
        checkBatchedDelivery(first, second);
        // This message directly follows a heartbeat, and so waits through a tick without one.
        checkBatchedDelivery(first, second);
        checkBatchedDelivery(second, first);
    }

    @Test
    void onlyTheStalledShardBecomesUnreachable() {
        checkBatchedDelivery(first, second);
        var stallEnd = new CompletableFuture<Void>();
        second.loops.getLoop(TestNode.SHARD_INDEX).execute(stallEnd::join);
        try {
            await().until(() -> !first.isReachable("b"));

            assertThat(CompletableFuture.supplyAsync(
                                    () -> first.transport.getNetwork(0).isReachable("b"), first.loops.getLoop(0))
                            .join())
                    .isTrue();
        } finally {
            stallEnd.complete(null);
        }
        await().until(() -> first.isReachable("b"));
    }

    private void checkBatchedDelivery(TestNode sender, TestNode receiver) {
        await().until(() -> isBatchedMessageOvertaken(sender, receiver));
        await().until(() -> receiver.queryNetwork(network -> {
            network.deliverBatchedMessages();
            return receiver.listReceivedNumbers().contains(lastNumber);
        }));
        assertThat(receiver.deliveries).allMatch(TestNode.Delivery::onShardLoop);
    }

    /** Until node heartbeats arrive, both messages take the shard's connection and keep their order. */
    private boolean isBatchedMessageOvertaken(TestNode sender, TestNode receiver) {
        int number = ++lastNumber;
        sender.queryNetwork(network -> {
            network.sendBatched(receiver.id.name(), new Payload(number, false, new byte[0]));
            network.send(receiver.id.name(), new Payload(-number, false, new byte[0]));
            return null;
        });
        await().until(() -> receiver.listReceivedNumbers().contains(-number));
        return !receiver.listReceivedNumbers().contains(number);
    }
}
