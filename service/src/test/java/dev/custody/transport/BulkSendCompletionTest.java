package dev.custody.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.custody.model.NodeId;
import dev.custody.transport.TestNode.Payload;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class BulkSendCompletionTest {
    @AutoClose
    private final TestNode sender = new TestNode(new NodeId("a", 1), Transport.Scope.REGION, 0);

    private final AtomicInteger completionCount = new AtomicInteger();

    @Test
    void runsTheTaskOnceTheMessageIsWrittenOrDropped() {
        try (var receiver = new TestNode(new NodeId("b", 1), Transport.Scope.REGION, 0)) {
            sender.transport.setRegionIds("north", "north");
            receiver.transport.setRegionIds("north", "north");
            sender.addRoute("b", receiver.address);
            receiver.addRoute("a", sender.address);
            await().until(() -> sender.isReachable("b"));

            assertThat(sendAndCountCompletions()).isZero();
            await().until(() -> completionCount.get() == 1 && receiver.deliveries.size() == 1);
        }
        await().until(() -> !sender.isReachable("b"));

        assertThat(sendAndCountCompletions()).isEqualTo(1);
        await().until(() -> completionCount.get() == 2);
        assertThat(sender.fatalFailures).isEmpty();
    }

    private int sendAndCountCompletions() {
        return sender.queryNetwork(network -> {
            network.send("b", new Payload(1, true, new byte[1 << 20]));
            network.runAfterSent("b", TestNode.BULK_FLOW, completionCount::incrementAndGet);
            return completionCount.get();
        });
    }
}
