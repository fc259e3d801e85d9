package dev.custody.group.peer;

import dev.custody.group.primary.LinkViews;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.mirror.PeerChannel;
import dev.custody.transport.Network;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Only a primary uses the link, so this moves the role to a follower that reaches the peer while this node does not. */
public final class LinkHandover {
    /** One answer can arrive through a follower because of a lost message. */
    private static final int MIN_FORWARDED_ANSWER_COUNT = 3;

    private static final long HANDOVER_TIMEOUT_MILLIS = 6_000;

    private record WaitingTask(long deadlineMillis, Runnable task) {}

    private final PrimaryContext context;
    private final PeerChannel channel;
    private final Network link;
    private final LinkViews views;
    private final Queue<WaitingTask> waitingTasks = new ArrayDeque<>();

    /** The followers through which the peer's answers have arrived since its last direct one. */
    private final List<String> forwardingNodes = new ArrayList<>();

    /** The replicas of this region to which the peer's primary loses its data, by its last report. */
    private List<String> stalledNodes = List.of();

    LinkHandover(PrimaryContext context, PeerChannel channel, Network link, LinkViews views) {
        this.context = context;
        this.channel = channel;
        this.link = link;
        this.views = views;
    }

    /** Returns whether this node has no link, and a follower may have one. The regions are then not known to be cut off. */
    public boolean isHandoverExpected() {
        return !context.isLinkUp()
                && context.getLog().listSuccessorNodes().stream().anyMatch(views::mayHaveLink);
    }

    /** Returns whether {@code nodeName} is known to reach the peer's replicas as well as this node does. */
    public boolean hasEqualLink(String nodeName) {
        return !context.isLinkUp()
                || (!stalledNodes.contains(nodeName)
                        && views.reachesPeerNode(nodeName, _ -> true)
                        && channel.getPeerReplicaNodes().stream()
                                .filter(peerNode -> link.isReachable(peerNode) && !link.isBulkPathStalled(peerNode))
                                .allMatch(peerNode -> views.reachesPeerNode(nodeName, peerNode::equals)));
    }

    /** Delays {@code task} while {@link #isHandoverExpected}. A handover drops it, and the caller repeats its request. */
    void runUnlessHandedOver(Runnable task) {
        if (isHandoverExpected()) {
            waitingTasks.add(new WaitingTask(context.getLoop().getMonotonicMillis() + HANDOVER_TIMEOUT_MILLIS, task));
        } else {
            task.run();
        }
    }

    void recordStalledNodes(List<String> nodeNames) {
        stalledNodes = nodeNames;
    }

    void recordDirectAnswer() {
        forwardingNodes.clear();
    }

    void recordForwardedAnswer(String followerNode) {
        if (forwardingNodes.size() < MIN_FORWARDED_ANSWER_COUNT) {
            forwardingNodes.add(followerNode);
            channel.verifyContact();
        }
    }

    void advance(long nowMillis) {
        context.getLog().requestHandover(listSuccessors());
        while (!waitingTasks.isEmpty()
                && (nowMillis >= waitingTasks.element().deadlineMillis() || !isHandoverExpected())) {
            waitingTasks.remove().task().run();
        }
    }

    /** Either end of a path may lose the data. The receiver moves first, and the sender once a second receiver has not helped. */
    private List<String> listSuccessorsForLostData(String peerNode) {
        if (stalledNodes.contains(link.getLocalNode().name())) {
            return context.getLog().listSuccessorNodes().stream()
                    .filter(follower ->
                            !stalledNodes.contains(follower) && views.reachesPeerNode(follower, peerNode::equals))
                    .toList();
        }
        if (link.isBulkPathStalled(peerNode) && channel.listStalledReplicas().size() > 1) {
            return context.getLog().listSuccessorNodes().stream()
                    .filter(follower -> views.reachesPeerNode(follower, peerNode::equals))
                    .toList();
        }
        return List.of();
    }

    private List<String> listSuccessors() {
        if (forwardingNodes.size() == MIN_FORWARDED_ANSWER_COUNT) {
            return List.copyOf(forwardingNodes);
        }
        String peerNode = channel.findLastPeerNode();
        if (peerNode != null ? link.isReachable(peerNode) : context.isLinkUp()) {
            return peerNode == null ? List.of() : listSuccessorsForLostData(peerNode);
        }
        boolean isLinkUp = context.isLinkUp();
        return context.getLog().listSuccessorNodes().stream()
                .filter(follower ->
                        views.reachesLostPeerNode(follower, candidate -> !isLinkUp || candidate.equals(peerNode)))
                .toList();
    }
}
