package dev.custody.transport;

import dev.custody.model.NodeId;
import dev.custody.runtime.flow.Flow;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * One shard's messaging with the same shard on other nodes: either those of its region or, across the link, those of
 * the peer region. All calls and handlers run on the shard's event loop.
 *
 * <p>Messages to one node with the same {@link Message#getFlow} normally arrive once and in order. A broken
 * connection loses some, so protocols must stay correct under loss, duplication and reordering, and must bound what
 * they have in flight.
 */
public interface Network {
    NodeId getLocalNode();

    /**
     * Sends without blocking, and may read the arrays of {@code message} after it returns. For another node it
     * takes its own references to detached blocks. The local node is a valid
     * destination within a region; an unknown one is ignored.
     */
    void send(String nodeName, Message message);

    /**
     * Runs {@code task}, possibly inside this call, once the relayable messages of {@code flow} to the node have been
     * written or dropped. {@code task} must not call this network.
     */
    default void runAfterSent(String nodeName, Flow flow, Runnable task) {
        task.run();
    }

    /**
     * Sends a small message with the node's next heartbeat, within 500 ms, so that all shards share one packet. It may
     * then wait at the destination until that calls {@link #deliverBatchedMessages}.
     */
    void sendBatched(String nodeName, Message message);

    /** Runs the handlers of the batched messages that have arrived. */
    void deliverBatchedMessages();

    /**
     * Starts to open up to {@code stripeCount} bulk connections to the node, and returns how many of them can be used
     * now, which is at least 1. Messages keep their order only within one stripe. Unused stripes close by themselves.
     * Except for a region's first stripe, their sockets are served off the shard's loop.
     */
    default int openStripes(String nodeName, int stripeCount) {
        return 1;
    }

    /** Registers the only handler of a protocol's messages. It receives the sender with each message. */
    <T extends Message> void registerHandler(Class<T> protocol, BiConsumer<NodeId, T> handler);

    /** Returns the sorted names of the nodes that this network can address, reachable or not. */
    List<String> listNodes();

    /** Returns whether anything, transport heartbeats included, arrived from the node in the last 3 seconds. */
    boolean isReachable(String nodeName);

    /** Like {@link #isReachable}, for the last 2 seconds. It gives an early sign of a failure. */
    default boolean hasRecentHeartbeat(String nodeName) {
        return isReachable(nodeName);
    }

    /** Returns whether bulk messages to a node of the peer region are lost although others arrive, as with a wrong MTU. */
    default boolean isBulkPathStalled(String nodeName) {
        return false;
    }

    /** Returns whether the node is reachable, and the connection that carries messages to it is established. */
    boolean isConnected(String nodeName);

    /** Returns whether a {@link Message#isRelayable} message can reach the node, directly or through a relay. */
    default boolean hasRoute(String nodeName) {
        return isConnected(nodeName);
    }

    /**
     * Returns a counter that rises whenever a connection to or from the node is established. After a change, earlier
     * messages may have been lost, so a protocol can resend at once instead of waiting for its timeout.
     */
    long getConnectionGeneration(String nodeName);
}
