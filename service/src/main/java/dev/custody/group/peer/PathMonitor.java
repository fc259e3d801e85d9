package dev.custody.group.peer;

import dev.custody.group.delta.TransferScheduler;
import dev.custody.group.peer.PathMessage.LinkAnswer;
import dev.custody.group.peer.PathMessage.LinkQuery;
import dev.custody.group.primary.PrimaryTicker;
import dev.custody.group.primary.ShardContext;
import dev.custody.mirror.PeerChannel;
import dev.custody.model.NodeId;
import dev.custody.runtime.DeferredTasks;
import dev.custody.runtime.DeferredTasks.Priority;
import dev.custody.runtime.EventLoop;
import dev.custody.transport.Network;
import dev.custody.witness.WitnessAgent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A shard's record of the path from its node to each node of the peer region, and its view of the same records on the other
 * nodes of its region. They belong to no primary. A node is polled or pinged only while it is asked about.
 */
public final class PathMonitor {
    private static final long PING_INTERVAL_MILLIS = 250;
    private static final long POLL_INTERVAL_MILLIS = 500;
    private static final long ANSWER_TIMEOUT_MILLIS = 1_000;
    private static final long MAX_ANSWER_AGE_MILLIS = 3_000;

    /** Nodes reconnect at different times after a heal, which must cause no handover. */
    private static final long MIN_STABLE_MILLIS = 5_000;

    /** Nodes also notice a cut at different times. */
    private static final long MIN_LOSS_MILLIS = 2_000;

    private static final class Path {
        boolean isReachable;
        long changeMillis;
        long connectionGeneration;
        long nextPingMillis = Long.MIN_VALUE;

        /** When the latest ping that has had its reply was sent. */
        long confirmedMillis = Long.MIN_VALUE;

        Path(long nowMillis) {
            changeMillis = nowMillis;
        }
    }

    private static final class View {
        @Nullable
        LinkAnswer answer;

        long answerMillis;
        long lastQueryMillis;

        /** The time of the first query since the last answer. */
        @Nullable
        Long unansweredSinceMillis;
    }

    private final EventLoop loop;
    private final Network regionNetwork;
    private final Network link;
    private final WitnessAgent witness;
    private final PrimaryTicker ticker;
    private final LinkQueueProbe queueProbe;
    private final Map<String, View> viewsByNode = new HashMap<>();
    private final DeferredTasks deferredTasks;
    private final Map<String, Path> pathsByPeerNode = new HashMap<>();
    private long witnessSettingsVersion;

    public PathMonitor(
            ShardContext shard, PrimaryTicker ticker, DeferredTasks deferredTasks, TransferScheduler transfers) {
        this.loop = shard.loop();
        this.regionNetwork = shard.regionNetwork();
        this.link = shard.linkNetwork();
        this.witness = shard.witness();
        this.ticker = ticker;
        this.queueProbe = new LinkQueueProbe(loop, link, transfers);
        this.deferredTasks = deferredTasks;
    }

    public void handleMessage(NodeId sender, PathMessage.NodePairMessage message) {
        switch (message) {
            case LinkQuery _ -> answerQuery(sender.name());
            case LinkAnswer answer -> handleAnswer(sender.name(), answer);
            case PathMessage.Ping(long sentMillis) ->
                deferredTasks.addTask(
                        Priority.LOW, () -> link.send(sender.name(), new PathMessage.PingReply(sentMillis)));
            case PathMessage.PingReply(long sentMillis) -> {
                queueProbe.recordReply(sentMillis);
                deferredTasks.addTask(Priority.LOW, () -> getPath(sender.name()).confirmedMillis = sentMillis);
            }
        }
    }

    /** Returns whether any node of the peer region has come, gone or reconnected since the last call, or the witness was changed. */
    public boolean samplePaths() {
        queueProbe.advance();
        List<String> peerNodes = link.listNodes();
        long settingsVersion = witness.getSettings().getSettingsVersion();
        boolean hasChanged = settingsVersion != witnessSettingsVersion;
        witnessSettingsVersion = settingsVersion;
        for (String peerNode : peerNodes) {
            Path path = getPath(peerNode);
            if (path.isReachable != link.isReachable(peerNode)) {
                path.isReachable = !path.isReachable;
                path.changeMillis = loop.getMonotonicMillis();
                hasChanged = true;
            }
            long generation = link.getConnectionGeneration(peerNode);
            hasChanged |= path.connectionGeneration != generation;
            path.connectionGeneration = generation;
        }
        if (pathsByPeerNode.size() > peerNodes.size()) {
            hasChanged |= pathsByPeerNode.keySet().retainAll(peerNodes);
        }
        return hasChanged;
    }

    /** See {@link PeerChannel.RoundTripCheck}. One ping serves all the groups that use the path. */
    boolean confirmRoundTrip(String peerNode, long sentMillis) {
        Path path = getPath(peerNode);
        long nowMillis = loop.getMonotonicMillis();
        if (path.confirmedMillis <= sentMillis && nowMillis >= path.nextPingMillis) {
            path.nextPingMillis = nowMillis + PING_INTERVAL_MILLIS;
            link.send(peerNode, new PathMessage.Ping(nowMillis));
        }
        return path.confirmedMillis > sentMillis;
    }

    private void answerQuery(String senderNode) {
        long nowMillis = loop.getMonotonicMillis();
        List<String> stableNodes = link.listNodes().stream()
                .filter(peerNode -> measureReachabilityMillis(peerNode, true, nowMillis) >= MIN_STABLE_MILLIS)
                .filter(peerNode -> !link.isBulkPathStalled(peerNode))
                .toList();
        regionNetwork.send(
                senderNode,
                new LinkAnswer(
                        link.listNodes().stream().anyMatch(link::isReachable),
                        stableNodes,
                        witness.hasStableLease(nowMillis)));
    }

    private void handleAnswer(String senderNode, LinkAnswer answer) {
        View view = viewsByNode.get(senderNode);
        if (view != null) {
            view.answer = answer;
            view.answerMillis = loop.getMonotonicMillis();
            view.unansweredSinceMillis = null;
        }
    }

    /** Returns whether {@code nodeName} reaches the peer region, or has not had the time to say so. */
    boolean mayHaveLink(String nodeName) {
        View view = pollView(nodeName);
        return view.answer != null
                ? view.answer.isLinkUp()
                : view.unansweredSinceMillis != null
                        && loop.getMonotonicMillis() - view.unansweredSinceMillis < ANSWER_TIMEOUT_MILLIS;
    }

    /** Returns whether {@code nodeName} has a stable connection to a peer node that satisfies {@code isNeeded}. */
    boolean reachesPeerNode(String nodeName, Predicate<String> isNeeded) {
        LinkAnswer answer = pollView(nodeName).answer;
        return answer != null && answer.stablePeerNodes().stream().anyMatch(isNeeded);
    }

    /** Returns whether {@code nodeName} has a stable lease at the witness. */
    boolean reachesWitness(String nodeName) {
        LinkAnswer answer = pollView(nodeName).answer;
        return answer != null && answer.reachesWitness();
    }

    /** Like {@link #reachesPeerNode}, for the peer nodes that this node had lost well before that answer. */
    boolean reachesLostPeerNode(String nodeName, Predicate<String> isNeeded) {
        long answerMillis = pollView(nodeName).answerMillis;
        return reachesPeerNode(
                nodeName,
                isNeeded.and(peerNode -> measureReachabilityMillis(peerNode, false, answerMillis) >= MIN_LOSS_MILLIS));
    }

    /** Returns for how long, until {@code endMillis}, the reachability of {@code peerNode} had been {@code isReachable}. */
    private long measureReachabilityMillis(String peerNode, boolean isReachable, long endMillis) {
        Path path = getPath(peerNode);
        return (path.isReachable != isReachable || link.isReachable(peerNode) != isReachable)
                ? 0
                : endMillis - Math.max(path.changeMillis, ticker.computeResumeMillis(loop.getMonotonicMillis()));
    }

    private Path getPath(String peerNode) {
        return pathsByPeerNode.computeIfAbsent(peerNode, _ -> new Path(loop.getMonotonicMillis()));
    }

    private View pollView(String nodeName) {
        long nowMillis = loop.getMonotonicMillis();
        boolean isKnown = viewsByNode.containsKey(nodeName);
        View view = viewsByNode.computeIfAbsent(nodeName, _ -> new View());
        if (nowMillis - view.answerMillis > MAX_ANSWER_AGE_MILLIS) {
            view.answer = null;
        }
        long idleMillis = nowMillis - view.lastQueryMillis;
        if (!isKnown || idleMillis >= POLL_INTERVAL_MILLIS) {
            if (view.unansweredSinceMillis == null || idleMillis > MAX_ANSWER_AGE_MILLIS) {
                view.unansweredSinceMillis = nowMillis;
            }
            view.lastQueryMillis = nowMillis;
            regionNetwork.send(nodeName, new LinkQuery());
        }
        return view;
    }
}
