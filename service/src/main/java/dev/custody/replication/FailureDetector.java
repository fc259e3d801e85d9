package dev.custody.replication;

import dev.custody.model.NodeId;
import dev.custody.replication.ReplicationMessage.LeaseReply;
import dev.custody.replication.ReplicationMessage.LeaseRequest;
import dev.custody.runtime.EventLoop;
import dev.custody.transport.Network;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exchanges heartbeats with the nodes that share a group with this one, and tells which of their boots are alive. A
 * wrong answer costs time but never data.
 *
 * <p>Silence is counted in this loop's own ticks. They stop while the process is paused and slow down while it is
 * overloaded, so a node does not suspect others because of its own delays.
 *
 * <p>The heartbeats of an idle pair are batched with those of the other shards. While a pair exchanges other messages,
 * or a reply is late, they take the shard's own connection, and so test that too. They can queue there behind a window of
 * entries, so the batched ones continue for as long as those entries advance.
 */
final class FailureDetector {
    static final Duration TICK_INTERVAL = Duration.ofMillis(250);
    static final int SUSPICION_TICKS = 8;
    /** Node heartbeats carry batched messages at this interval, so more requests would only share a packet. */
    private static final int BATCHED_INTERVAL_TICKS = 2;

    /** After a longer silence, heartbeats take the shard's connection, which leaves them five ticks for a reply. */
    private static final int MAX_BATCHED_SILENCE_TICKS = 3;

    /** A batch of entries that takes longer to arrive counts as a failed connection. */
    private static final int MAX_BATCH_TRANSFER_TICKS = 120;

    private static final Logger LOG = LoggerFactory.getLogger(FailureDetector.class);

    private final class Boot {
        /** Every heartbeat with a higher sequence was sent after this boot had started. */
        final long knownSinceSequence = lastSequence;

        long lastReplyTick = tickCount;
        long lastRequestTick = -SUSPICION_TICKS;

        /** When another node last confirmed that this boot's heartbeats reach it. */
        long lastConfirmationTick = -SUSPICION_TICKS;

        /** The heartbeats with a higher sequence were sent when its present silence was about to become a suspicion; 0 without one. */
        long silentSinceSequence;

        long lastAnsweredSequence;
        boolean replaced;
        boolean stopping;
        /** From the last reply. */
        @Nullable
        Boolean isCatalogConnected;

        boolean isAlive() {
            return !replaced && tickCount - lastReplyTick <= SUSPICION_TICKS;
        }
    }

    private static final class Peer {
        final Map<Long, Boot> boots = new TreeMap<>();

        @Nullable
        NodeId lastResponder;

        long busyUntilTick;
        long advancingUntilTick;
        long syncMillis;
    }

    private final EventLoop loop;
    private final Network network;
    private final Runnable changeListener;
    private final Map<String, Peer> peers = new TreeMap<>();
    private long tickCount;
    private long lastSequence;
    private List<NodeId> silentNodes = List.of();
    private boolean localNodeStopping;

    /** {@code changeListener} is told when a reply, as opposed to a tick, changes an answer. */
    FailureDetector(EventLoop loop, Network network, Runnable changeListener) {
        this.loop = loop;
        this.network = network;
        this.changeListener = changeListener;
    }

    long getTickCount() {
        return tickCount;
    }

    /** A boot that is named for the first time counts as alive until it has had time to reply. */
    boolean isAlive(NodeId node) {
        return node.equals(network.getLocalNode())
                || (node.namesBoot() && getBoot(node).isAlive());
    }

    /** Returns whether the boot's own heartbeats still arrive, here or at another node. If it is not alive, only the path to it is slow or cut. */
    boolean isSendingHeartbeats(NodeId node) {
        return node.namesBoot()
                && (tickCount - getBoot(node).lastRequestTick <= MAX_BATCHED_SILENCE_TICKS
                        || tickCount - getBoot(node).lastConfirmationTick < SUSPICION_TICKS);
    }

    /** Returns those of {@code nodes} that have missed no heartbeat to this node. */
    List<NodeId> selectRunningNodes(List<NodeId> nodes) {
        return nodes.stream()
                .filter(node -> {
                    Boot boot = findBoot(node);
                    return boot != null && tickCount - boot.lastRequestTick <= BATCHED_INTERVAL_TICKS;
                })
                .toList();
    }

    /** Returns whether a later boot of the same node has been seen. The answer never returns to false. */
    boolean isReplaced(NodeId node) {
        return getBoot(node).replaced;
    }

    /** Returns whether the boot has announced its exit. The answer never returns to false. */
    boolean isStopping(NodeId node) {
        return node.equals(network.getLocalNode()) ? localNodeStopping : node.namesBoot() && getBoot(node).stopping;
    }

    /** Returns whether another node's boot has reported no connection to the catalog. It would not learn of a new role. */
    boolean lacksCatalog(NodeId node) {
        return Boolean.FALSE.equals(getBoot(node).isCatalogConnected);
    }

    /** Returns whether another node's boot has reported a connection to the catalog, which 0.4.0 never does. */
    boolean acceptsHandoverRequest(NodeId node) {
        return Boolean.TRUE.equals(getBoot(node).isCatalogConnected);
    }

    boolean isLocalNodeStopping() {
        return localNodeStopping;
    }

    void markLocalNodeStopping() {
        localNodeStopping = true;
        changeListener.run();
    }

    /** Returns the boot of {@code nodeName} that is replying, if any. */
    @Nullable
    NodeId findLiveBoot(String nodeName) {
        if (nodeName.equals(network.getLocalNode().name())) {
            return network.getLocalNode();
        }
        NodeId responder = getPeer(nodeName).lastResponder;
        return responder != null && isAlive(responder) ? responder : null;
    }

    /**
     * Stricter than {@link #findLiveBoot}. Batched replies arrive in different ticks, so an isolated node suspects its
     * peers one after another; none of them has replied recently by then.
     */
    boolean hasRepliedRecently(String nodeName) {
        NodeId node = findLiveBoot(nodeName);
        return node != null
                && (node.equals(network.getLocalNode())
                        || tickCount - getBoot(node).lastReplyTick <= SUSPICION_TICKS - MAX_BATCHED_SILENCE_TICKS);
    }

    /**
     * Returns whether {@code nodeName} has answered a heartbeat that was sent late in the silence of {@code suspect}. Until then, the
     * replies of both may be waiting in one queue in front of this node, whose earlier replies can have arrived far apart.
     */
    boolean hasAnsweredDuringSilence(String nodeName, NodeId suspect) {
        NodeId node = findLiveBoot(nodeName);
        Boot suspectBoot = findBoot(suspect);
        return node != null
                && (node.equals(network.getLocalNode())
                        || suspectBoot == null
                        || suspectBoot.replaced
                        || getBoot(node).lastAnsweredSequence > suspectBoot.silentSinceSequence);
    }

    /** Returns whether a boot of {@code nodeName} is replying and has not announced its exit. */
    boolean isAvailable(String nodeName) {
        NodeId node = findLiveBoot(nodeName);
        return node != null && !isStopping(node);
    }

    /** Lists the sync times in the last replies of the nodes that are alive. */
    List<Long> listPeerSyncMillis() {
        return peers.values().stream()
                .filter(peer -> peer.lastResponder != null && isAlive(peer.lastResponder))
                .map(peer -> peer.syncMillis)
                .toList();
    }

    /** Records that a message other than a heartbeat has passed to or from {@code nodeName}. */
    void recordTraffic(String nodeName) {
        Peer peer = peers.get(nodeName);
        if (peer != null) {
            peer.busyUntilTick = tickCount + SUSPICION_TICKS;
        }
    }

    /** Records that new entries from {@code nodeName} have arrived, or that it has synced more of this node's. */
    void recordProgress(String nodeName) {
        getPeer(nodeName).advancingUntilTick = tickCount + MAX_BATCH_TRANSFER_TICKS;
    }

    boolean isIdle(String nodeName) {
        return tickCount > getPeer(nodeName).busyUntilTick;
    }

    /** Sends a heartbeat or its reply. */
    void sendMessage(String nodeName, ReplicationMessage message, boolean batched) {
        if (batched && !localNodeStopping) {
            network.sendBatched(nodeName, message);
        } else {
            network.send(nodeName, message);
        }
    }

    /** Returns whether a boot that was alive no longer is. */
    boolean advanceTick() {
        tickCount++;
        silentNodes = listSilentNodes();
        for (NodeId node : silentNodes) {
            Boot boot = getBoot(node);
            boot.silentSinceSequence = boot.silentSinceSequence == 0 ? lastSequence : boot.silentSinceSequence;
        }
        boolean hasNewSuspect = false;
        for (Map.Entry<String, Peer> entry : peers.entrySet()) {
            Peer peer = entry.getValue();
            Boot responder = peer.lastResponder == null ? null : peer.boots.get(peer.lastResponder.bootId());
            long silentTicks =
                    responder == null || responder.stopping ? Long.MAX_VALUE : tickCount - responder.lastReplyTick;
            if (silentTicks == SUSPICION_TICKS + 1) {
                LOG.warn("node={} has not answered {} heartbeats", entry.getKey(), SUSPICION_TICKS);
            }
            boolean isIdle = tickCount > peer.busyUntilTick;
            // These continue beside the direct ones, because each gap would make a later reply late too.
            if ((isIdle || tickCount <= peer.advancingUntilTick)
                    && silentTicks <= SUSPICION_TICKS
                    && tickCount % BATCHED_INTERVAL_TICKS == 0) {
                sendHeartbeat(entry.getKey(), true);
            }
            if (!isIdle || silentTicks > MAX_BATCHED_SILENCE_TICKS || !silentNodes.isEmpty()) {
                sendHeartbeat(entry.getKey(), false);
            }
            for (Boot boot : peer.boots.values()) {
                hasNewSuspect |= tickCount - boot.lastReplyTick == SUSPICION_TICKS + 1;
            }
        }
        return hasNewSuspect;
    }

    void recordRequest(NodeId sender) {
        Boot boot = findBoot(sender);
        if (boot != null) {
            boot.lastRequestTick = tickCount;
        }
    }

    void recordReply(NodeId sender, LeaseReply reply) {
        Boot boot = getBoot(sender);
        if (boot.replaced) {
            return;
        }
        Peer peer = getPeer(sender.name());
        boolean changed = !boot.isAlive() || !sender.equals(peer.lastResponder) || (reply.stopping() && !boot.stopping);
        boot.stopping |= reply.stopping();
        boot.isCatalogConnected = reply.isCatalogConnected();
        boot.lastReplyTick = tickCount;
        boot.silentSinceSequence = 0;
        boot.lastAnsweredSequence =
                Math.max(boot.lastAnsweredSequence, reply.request().sequence());
        peer.lastResponder = sender;
        peer.syncMillis = reply.syncMillis();
        reply.runningNodes().forEach(node -> getBoot(node).lastConfirmationTick = tickCount);
        // Boot IDs are unordered. The sender is the later boot if it was running after the other one had started.
        for (Map.Entry<Long, Boot> entry : peer.boots.entrySet()) {
            Boot other = entry.getValue();
            if (entry.getKey() != sender.bootId()
                    && !other.replaced
                    && other.knownSinceSequence < reply.request().sequence()) {
                other.replaced = true;
                changed = true;
            }
        }
        if (changed) {
            changeListener.run();
        }
    }

    private Peer getPeer(String nodeName) {
        return peers.computeIfAbsent(nodeName, _ -> {
            sendHeartbeat(nodeName, false);
            return new Peer();
        });
    }

    private @Nullable Boot findBoot(NodeId node) {
        Peer peer = peers.get(node.name());
        return peer == null ? null : peer.boots.get(node.bootId());
    }

    /** Lists the boots that are in the last two ticks before their suspicion. */
    private List<NodeId> listSilentNodes() {
        return peers.values().stream()
                .flatMap(peer -> Stream.ofNullable(peer.lastResponder))
                .filter(node -> isAlive(node) && tickCount - getBoot(node).lastReplyTick >= SUSPICION_TICKS - 1)
                .toList();
    }

    private Boot getBoot(NodeId node) {
        return getPeer(node.name()).boots.computeIfAbsent(node.bootId(), _ -> {
            var boot = new Boot();
            sendHeartbeat(node.name(), false);
            return boot;
        });
    }

    private void sendHeartbeat(String nodeName, boolean batched) {
        sendMessage(
                nodeName, new LeaseRequest(++lastSequence, loop.getMonotonicMillis(), batched, silentNodes), batched);
    }
}
