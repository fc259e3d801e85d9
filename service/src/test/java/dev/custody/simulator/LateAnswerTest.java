package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.mirror.MirrorMessage.CustodyAnswer;
import dev.custody.mirror.MirrorMessage.CustodyQuery;
import dev.custody.simulation.NetworkFabric;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Messages wait in front of every node, as they do in overloaded event loops. None is lost, and heartbeats pass. */
final class LateAnswerTest {
    /** Three routine exchanges in each direction, and as many resends. */
    private static final int MAX_MESSAGE_COUNT = 24;

    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void idleGroupSendsFewMessages(int delayMillis) {
        assertThat(countIdleMessages(Duration.ofMillis(delayMillis))).isBetween(4, MAX_MESSAGE_COUNT);
    }

    @Test
    void idleGroupSendsFewMessagesWhileAnswersAreLate() {
        assertThat(countIdleMessages(Duration.ofSeconds(4))).isLessThanOrEqualTo(MAX_MESSAGE_COUNT);
    }

    private static int countIdleMessages(Duration delay) {
        var pair = new PairFixture();
        for (Site site : new Site[] {pair.north, pair.south}) {
            for (String nodeName : site.region().listNodeNames()) {
                var queue = new NetworkFabric.InboundQueue(1L << 30, false);
                queue.setOtherTrafficDelay(delay);
                pair.link.setInboundQueue(nodeName, queue);
            }
        }
        var messageCount = new AtomicInteger();
        pair.link.setDropFilter(message -> {
            if (message instanceof CustodyQuery || message instanceof CustodyAnswer) {
                messageCount.incrementAndGet();
            }
            return false;
        });
        pair.scheduler.runFor(Duration.ofSeconds(90));
        return messageCount.get();
    }
}
