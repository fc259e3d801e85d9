package dev.custody.lab.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.lab.link.FairQueue.Flow;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FairQueueTest {
    private static final int PACKET_BYTES = 1500;

    private final FairQueue<Flow> queue = new FairQueue<>();

    @Test
    void servesAHeartbeatBeforeAnyNumberOfBulkFlows() {
        for (int flowIndex = 0; flowIndex < 100; flowIndex++) {
            queue.addIdleFlow(new Flow(), PACKET_BYTES);
        }
        sendPackets(150);
        Flow heartbeat = new Flow();

        queue.addIdleFlow(heartbeat, PACKET_BYTES);
        for (int messageIndex = 0; messageIndex < 10; messageIndex++) {
            assertThat(queue.removeNextFlow()).isSameAs(heartbeat);
            queue.requeueFlow(heartbeat, 100);
        }
    }

    @Test
    void givesALateFlowAnEqualShareAndNoMore() {
        queue.addIdleFlow(new Flow(), PACKET_BYTES);
        sendPackets(1000);
        queue.addIdleFlow(new Flow(), PACKET_BYTES);

        assertThat(sendPackets(100).values())
                .hasSize(2)
                .allSatisfy(packetCount -> assertThat(packetCount).isBetween(49, 51));
    }

    private Map<Flow, Integer> sendPackets(int packetCount) {
        Map<Flow, Integer> packetCounts = new HashMap<>();
        for (int packetIndex = 0; packetIndex < packetCount; packetIndex++) {
            Flow flow = queue.removeNextFlow();
            packetCounts.merge(flow, 1, Integer::sum);
            queue.requeueFlow(flow, PACKET_BYTES);
        }
        return packetCounts;
    }
}
