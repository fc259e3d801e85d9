package dev.custody.transport;

import dev.custody.model.NodeId;
import dev.custody.model.Wire;
import dev.custody.runtime.flow.Flow;

/** A message from {@code origin} to {@code destination}, which a third node of their region forwards unchanged. */
public sealed interface RelayMessage extends Message {
    NodeId origin();

    String destination();

    /** {@code body} is an encoded message. The relay does not decode it. */
    @Wire(173)
    record Envelope(
            @Wire(1) NodeId origin,
            @Wire(2) String destination,
            @Wire(5) Flow flow,
            @Wire(4) byte[] body) implements RelayMessage {
        @Override
        public Flow getFlow() {
            return flow;
        }
    }

    /** The destination answers through the same relay, which shows that the route works in both directions. */
    @Wire(174)
    record RouteProbe(
            @Wire(1) NodeId origin,
            @Wire(2) String destination,
            @Wire(3) boolean isAnswer) implements RelayMessage {}
}
