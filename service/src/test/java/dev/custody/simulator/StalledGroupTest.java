package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.GroupRequest;
import dev.custody.model.Names;
import dev.custody.simulation.NetworkFabric;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A primary without its followers answers nothing. The answers that it sends afterwards show what it had queued. */
class StalledGroupTest {
    private static final int STALL_SECONDS = 1_000;

    private final PairFixture pair = new PairFixture();

    @Test
    void queuesBoundedWorkDuringStall() {
        SimulatedNode primary = pair.findPrimary(pair.north);
        List<SimulatedNode> followers = pair.north.region().listNodes().stream()
                .filter(node -> !node.equals(primary))
                .toList();
        followers.forEach(SimulatedNode::crash);
        for (int second = 0; second < STALL_SECONDS; second++) {
            primary.getProcess()
                    .client()
                    .call(Names.deriveGroupId(GROUP_NAME), new GroupRequest.GetStatus(), Duration.ofSeconds(1));
            pair.scheduler.runFor(Duration.ofSeconds(1));
        }
        AtomicInteger responseCount = countMessages(pair.north.region().getNetwork(), "Response");
        AtomicInteger answerCount = countMessages(pair.link, "CustodyAnswer");

        followers.forEach(SimulatedNode::start);
        pair.north.awaitFullReplication();
        pair.writeBytes(pair.north, BLOCK_BYTES);

        assertThat(List.of(responseCount.get(), answerCount.get()))
                .allSatisfy(count -> assertThat(count).isBetween(1, STALL_SECONDS / 10));
        pair.awaitMirrored();
    }

    private static AtomicInteger countMessages(NetworkFabric network, String typeName) {
        AtomicInteger messageCount = new AtomicInteger();
        network.setDropFilter(message -> {
            if (message.getClass().getSimpleName().equals(typeName)) {
                messageCount.incrementAndGet();
            }
            return false;
        });
        return messageCount;
    }
}
