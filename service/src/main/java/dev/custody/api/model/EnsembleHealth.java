package dev.custody.api.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The region's ZooKeeper ensemble, as the answering node finds it by asking each member.
 *
 * @param cacheAgeSeconds null while the node reaches a quorum; otherwise the age of its copy of the nodes and placements
 * @param members all of {@code zookeeper_members}, including those whose node was removed
 */
public record EnsembleHealth(@Nullable Double cacheAgeSeconds, List<Member> members) {
    /** Carries {@code cacheAgeSeconds}, rounded up, in the responses of a node without a quorum. */
    public static final String CACHE_AGE_HEADER = "X-Cache-Age-Seconds";

    public record Member(String name, MemberState state) {}

    /** Only a member that is {@code SERVING} counts for the quorum. */
    public enum MemberState {
        SERVING,
        ELECTING,
        UNREACHABLE
    }

    public boolean hasQuorum() {
        return cacheAgeSeconds == null;
    }

    public int countMembers(MemberState state) {
        return (int) members.stream().filter(member -> member.state() == state).count();
    }

    /**
     * Without a quorum no session expires, so {@code hasSession} proves nothing. Only {@code localNodeName} and the
     * members, which were asked, then have a known state.
     */
    public NodeState resolveNodeState(String nodeName, boolean hasSession, String localNodeName) {
        if (hasQuorum()) {
            return hasSession ? NodeState.UP : NodeState.DOWN;
        }
        if (nodeName.equals(localNodeName)) {
            return NodeState.UP;
        }
        return members.stream()
                .filter(member -> member.name().equals(nodeName))
                .map(member -> member.state() == MemberState.UNREACHABLE ? NodeState.DOWN : NodeState.UP)
                .findFirst()
                .orElse(NodeState.UNKNOWN);
    }
}
