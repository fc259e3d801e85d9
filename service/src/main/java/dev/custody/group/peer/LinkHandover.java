package dev.custody.group.peer;

import dev.custody.group.peer.PathMessage.Observation;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.state.GroupState;
import dev.custody.mirror.PeerChannel;
import dev.custody.transport.Network;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;

/**
 * Only a primary uses the link and the witness, so this moves the role to a follower that reaches the peer, or in a cut the
 * witness, while this node does not.
 */
public final class LinkHandover {
    /** The replicas probe at different times, so one of them is always the first to reach a new primary of the peer. */
    private static final long MIN_REACHABLE_MILLIS = 1_500;

    /** By then, a replica that reaches the peer has had a reply to its probes. */
    private static final long MIN_SILENCE_MILLIS = 1_500;

    private static final long HANDOVER_TIMEOUT_MILLIS = 6_000;

    private record WaitingTask(long deadlineMillis, Runnable task) {}

    private final PrimaryContext context;
    private final PeerChannel channel;
    private final PeerContact contact;
    private final Network link;
    private final PathMonitor paths;
    private final Queue<WaitingTask> waitingTasks = new ArrayDeque<>();

    /** The replicas of this region to which the peer's primary loses its data, by its last report. */
    private List<String> stalledNodes = List.of();

    LinkHandover(PrimaryContext context, PeerChannel channel, PeerContact contact, Network link, PathMonitor paths) {
        this.context = context;
        this.channel = channel;
        this.contact = contact;
        this.link = link;
        this.paths = paths;
    }

    /** Returns whether this node has no link, and a follower may have one. The regions are then not known to be cut off. */
    public boolean isHandoverExpected() {
        return !context.isLinkUp()
                && context.getLog().listSuccessorNodes().stream().anyMatch(paths::mayHaveLink);
    }

    /** Returns whether {@code nodeName} is known to reach the peer's replicas and the witness as well as this node does. */
    public boolean hasEqualLink(String nodeName) {
        if (dependsOnWitness() && hasWitnessLease() && !paths.reachesWitness(nodeName)) {
            return false;
        }
        return !context.isLinkUp()
                || (!stalledNodes.contains(nodeName)
                        && paths.reachesPeerNode(nodeName, _ -> true)
                        && channel.getPeerReplicaNodes().stream()
                                .filter(peerNode -> link.isReachable(peerNode) && !link.isBulkPathStalled(peerNode))
                                .allMatch(peerNode -> paths.reachesPeerNode(nodeName, peerNode::equals)));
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

    void advance(long nowMillis) {
        List<String> successors = listSuccessors();
        context.getLog().requestHandover(successors.isEmpty() ? listSuccessorsForLostWitness() : successors);
        while (!waitingTasks.isEmpty()
                && (nowMillis >= waitingTasks.element().deadlineMillis() || !isHandoverExpected())) {
            waitingTasks.remove().task().run();
        }
    }

    /** Returns whether only the witness can release the group's writes, or allow its automatic takeover. */
    private boolean dependsOnWitness() {
        GroupState state = context.getCommitted();
        return contact.isSilenceConfirmed(MIN_SILENCE_MILLIS)
                && (state.getCustody().current().isStandby() ? state.isTakeoverArmed() : state.needsWriteLease());
    }

    private boolean hasWitnessLease() {
        return context.getWitness().hasLease(context.getLoop().getMonotonicMillis());
    }

    private List<String> listSuccessorsForLostWitness() {
        if (!dependsOnWitness() || context.getWitness().getSettings().address() == null || hasWitnessLease()) {
            return List.of();
        }
        return context.getLog().listSuccessorNodes().stream()
                .filter(paths::reachesWitness)
                .toList();
    }

    /** Either end of a path may lose the data. The receiver moves first, and the sender once a second receiver has not helped. */
    private List<String> listSuccessorsForLostData(String peerNode) {
        if (stalledNodes.contains(link.getLocalNode().name())) {
            return context.getLog().listSuccessorNodes().stream()
                    .filter(follower ->
                            !stalledNodes.contains(follower) && paths.reachesPeerNode(follower, peerNode::equals))
                    .toList();
        }
        if (link.isBulkPathStalled(peerNode) && channel.listStalledReplicas().size() > 1) {
            return context.getLog().listSuccessorNodes().stream()
                    .filter(follower -> paths.reachesPeerNode(follower, peerNode::equals))
                    .toList();
        }
        return List.of();
    }

    /** Heartbeats have their own connections, so they can pass on a path that loses all other messages. */
    private List<String> listSuccessorsForLostMessages() {
        OutagePoll poll = contact.findPoll();
        if (poll == null) {
            return List.of();
        }
        Predicate<Observation> isAheadOfPrimary = other -> other.reachableMillis() >= MIN_REACHABLE_MILLIS
                && poll.isObservedBy(
                        link.getLocalNode().name(),
                        own -> own.silentMillis() - other.silentMillis() >= MIN_REACHABLE_MILLIS);
        return context.getLog().listSuccessorNodes().stream()
                .filter(follower ->
                        poll.isObservedBy(follower, isAheadOfPrimary) && paths.reachesPeerNode(follower, _ -> true))
                .toList();
    }

    private List<String> listSuccessors() {
        List<String> connectedFollowers = listSuccessorsForLostMessages();
        if (!connectedFollowers.isEmpty()) {
            return connectedFollowers;
        }
        String peerNode = channel.findLastPeerNode();
        if (peerNode != null ? link.isReachable(peerNode) : context.isLinkUp()) {
            return peerNode == null ? List.of() : listSuccessorsForLostData(peerNode);
        }
        boolean isLinkUp = context.isLinkUp();
        return context.getLog().listSuccessorNodes().stream()
                .filter(follower ->
                        paths.reachesLostPeerNode(follower, candidate -> !isLinkUp || candidate.equals(peerNode)))
                .toList();
    }
}
