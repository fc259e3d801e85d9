package dev.custody.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One breakpoint on several nodes, which holds the first node that reaches it. A group's primary can move while a test
 * waits: the debugger's own pauses can cause a failover, and the role later returns to the preferred node.
 */
record StepHold(ResyncStep step, List<NodeDebugger.Breakpoint> breakpoints) implements AutoCloseable {
    /** Returns the name of the node that is held. The other nodes run on. */
    String waitForHit() {
        CompletableFuture<Object> firstHit = CompletableFuture.anyOf(breakpoints.stream()
                .map(breakpoint -> breakpoint.getHit().thenApply(_ -> breakpoint))
                .toArray(CompletableFuture[]::new));
        assertThat(firstHit).as("a node reaches %s", step).succeedsWithin(Scenario.TIMEOUT);
        var held = (NodeDebugger.Breakpoint) firstHit.join();
        breakpoints.stream().filter(breakpoint -> !breakpoint.equals(held)).forEach(NodeDebugger.Breakpoint::close);
        return held.getNodeName();
    }

    @Override
    public void close() {
        breakpoints.forEach(NodeDebugger.Breakpoint::close);
    }
}
