package dev.custody.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.NodeId;
import dev.custody.node.NodeMessages;
import dev.custody.simulation.NetworkFabric;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class IsolationDetectorTest {
    private static final List<String> NODE_NAMES = List.of("a", "b", "c");

    private final Scheduler scheduler = new Scheduler(1);
    private final NetworkFabric fabric = new NetworkFabric(scheduler);
    private final List<IsolationDetector> detectors =
            NODE_NAMES.stream().map(this::startNode).toList();

    @Test
    void reportsOnlyTheNodeThatNoOtherReaches() {
        fabric.blockRoute("b", "a");
        assertThat(sampleDetectors()).containsExactly(false, false, false);

        fabric.blockRoute("c", "a");
        assertThat(sampleDetectors()).containsExactly(true, false, false);

        fabric.healPartitions();
        assertThat(sampleDetectors()).containsExactly(false, false, false);
    }

    private List<Boolean> sampleDetectors() {
        scheduler.runFor(Duration.ofSeconds(20));
        return detectors.stream().map(IsolationDetector::isIsolated).toList();
    }

    private IsolationDetector startNode(String name) {
        var loop = new SimulatedEventLoop(scheduler);
        return NodeMessages.createRelayingNetwork(loop, fabric.attachNode(new NodeId(name, 1), loop, NODE_NAMES))
                .startIsolationDetector();
    }
}
