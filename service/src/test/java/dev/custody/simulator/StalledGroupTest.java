package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Names;
import dev.custody.simulation.NetworkFabric;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A primary without its followers answers nothing. The answers that it sends afterwards show what it had queued. */
class StalledGroupTest {
    private static final int STALL_SECONDS = 1_000;
    private static final int DELTA_BLOCK_COUNT = 64;

    private final PairFixture pair = new PairFixture();

    @Test
    void queuesBoundedWorkDuringStall() {
        SimulatedNode primary = pair.findPrimary(pair.north);
        List<SimulatedNode> followers = listFollowers(pair.north);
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

    /** Each query of the standby makes the sender start its delta again. */
    @Test
    void queuesBoundedChunksDuringStallOfStandby() {
        List<SimulatedNode> followers = listFollowers(pair.south);
        followers.forEach(SimulatedNode::crash);
        pair.writeBytes(pair.north, DELTA_BLOCK_COUNT * BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(STALL_SECONDS));
        AtomicInteger replyCount = countMessages(pair.link, "ChunkReceipt", "CustodyAnswer");

        followers.forEach(SimulatedNode::start);
        pair.awaitMirrored();

        assertThat(replyCount.get()).isBetween(1, 3 * DELTA_BLOCK_COUNT);
    }

    private List<SimulatedNode> listFollowers(Site site) {
        SimulatedNode primary = pair.findPrimary(site);
        return site.region().listNodes().stream()
                .filter(node -> !node.equals(primary))
                .toList();
    }

    private static AtomicInteger countMessages(NetworkFabric network, String... typeNames) {
        AtomicInteger messageCount = new AtomicInteger();
        network.setDropFilter(message -> {
            if (List.of(typeNames).contains(message.getClass().getSimpleName())) {
                messageCount.incrementAndGet();
            }
            return false;
        });
        return messageCount;
    }
}
