package dev.custody.group.primary;

import dev.custody.group.rpc.GroupMessage.LinkAnswer;
import dev.custody.group.rpc.GroupMessage.LinkQuery;
import dev.custody.runtime.EventLoop;
import dev.custody.transport.Network;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Tells a shard which nodes of the peer region the other nodes of its region reach. A node is polled only while it is asked about. */
public final class LinkViews {
    private static final long POLL_INTERVAL_MILLIS = 500;
    private static final long ANSWER_TIMEOUT_MILLIS = 1_000;
    private static final long MAX_ANSWER_AGE_MILLIS = 3_000;

    /** Nodes reconnect at different times after a heal, which must cause no handover. */
    private static final long MIN_STABLE_MILLIS = 5_000;

    /** Nodes also notice a cut at different times. */
    private static final long MIN_LOSS_MILLIS = 2_000;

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
    private final PrimaryTicker ticker;
    private final Map<String, View> viewsByNode = new HashMap<>();

    public LinkViews(EventLoop loop, Network regionNetwork, Network link, PrimaryTicker ticker) {
        this.loop = loop;
        this.regionNetwork = regionNetwork;
        this.link = link;
        this.ticker = ticker;
    }

    public void answerQuery(String senderNode) {
        long nowMillis = loop.getMonotonicMillis();
        List<String> stableNodes = link.listNodes().stream()
                .filter(peerNode -> ticker.measureReachabilityMillis(peerNode, true, nowMillis) >= MIN_STABLE_MILLIS)
                .filter(peerNode -> !link.isBulkPathStalled(peerNode))
                .toList();
        regionNetwork.send(
                senderNode, new LinkAnswer(link.listNodes().stream().anyMatch(link::isReachable), stableNodes));
    }

    public void handleAnswer(String senderNode, LinkAnswer answer) {
        View view = viewsByNode.get(senderNode);
        if (view != null) {
            view.answer = answer;
            view.answerMillis = loop.getMonotonicMillis();
            view.unansweredSinceMillis = null;
        }
    }

    /** Returns whether {@code nodeName} reaches the peer region, or has not had the time to say so. */
    public boolean mayHaveLink(String nodeName) {
        View view = pollView(nodeName);
        return view.answer != null
                ? view.answer.isLinkUp()
                : view.unansweredSinceMillis != null
                        && loop.getMonotonicMillis() - view.unansweredSinceMillis < ANSWER_TIMEOUT_MILLIS;
    }

    /** Returns whether {@code nodeName} has a stable connection to a peer node that satisfies {@code isNeeded}. */
    public boolean reachesPeerNode(String nodeName, Predicate<String> isNeeded) {
        LinkAnswer answer = pollView(nodeName).answer;
        return answer != null && answer.stablePeerNodes().stream().anyMatch(isNeeded);
    }

    /** Like {@link #reachesPeerNode}, for the peer nodes that this node had lost well before that answer. */
    public boolean reachesLostPeerNode(String nodeName, Predicate<String> isNeeded) {
        long answerMillis = pollView(nodeName).answerMillis;
        return reachesPeerNode(
                nodeName,
                isNeeded.and(peerNode ->
                        ticker.measureReachabilityMillis(peerNode, false, answerMillis) >= MIN_LOSS_MILLIS));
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
