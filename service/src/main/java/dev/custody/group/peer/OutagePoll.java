package dev.custody.group.peer;

import dev.custody.group.peer.PathMessage.Observation;
import dev.custody.group.primary.PrimaryContext;
import dev.custody.model.NodeId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the in-sync replicas' observations of the peer during one loss of a primary's contact. A finding needs all of
 * them. They are a majority of the replicas, and the entry that acts on the finding needs each of them anyway.
 */
final class OutagePoll {
    private static final long MAX_OBSERVATION_AGE_MILLIS = 2_000;

    private record Received(Observation observation, long arrivalMillis) {}

    private final PrimaryContext context;
    private final long startMillis;
    private final Map<String, Received> receivedByNode = new HashMap<>();
    private long confirmedSilentMillis;

    OutagePoll(PrimaryContext context) {
        this.context = context;
        this.startMillis = context.getLoop().getMonotonicMillis();
    }

    UUID getGroupId() {
        return context.getGroupId();
    }

    long getStartMillis() {
        return startMillis;
    }

    List<String> listReplicaNodes() {
        return context.listInSyncMembers().stream().map(NodeId::name).toList();
    }

    /** Returns the shortest silence among the replicas, at the last time that all had a current observation. */
    long getConfirmedSilentMillis() {
        return confirmedSilentMillis;
    }

    void recordObservation(String nodeName, long queryMillis, Observation observation) {
        if (queryMillis < startMillis) {
            return;
        }
        receivedByNode.put(nodeName, new Received(observation, context.getLoop().getMonotonicMillis()));
        if (isUnanimous(_ -> true)) {
            confirmedSilentMillis = listReplicaNodes().stream()
                    .flatMap(replicaNode -> Stream.ofNullable(findObservation(replicaNode)))
                    .mapToLong(Observation::silentMillis)
                    .min()
                    .orElse(0);
        }
    }

    /** Returns whether every in-sync replica has a current observation that satisfies {@code condition}. */
    boolean isUnanimous(Predicate<Observation> condition) {
        return listReplicaNodes().stream().allMatch(nodeName -> isObservedBy(nodeName, condition));
    }

    boolean isObservedBy(String nodeName, Predicate<Observation> condition) {
        Observation observation = findObservation(nodeName);
        return observation != null && condition.test(observation);
    }

    private @Nullable Observation findObservation(String nodeName) {
        Received received = receivedByNode.get(nodeName);
        return received != null
                        && context.getLoop().getMonotonicMillis() - received.arrivalMillis()
                                <= MAX_OBSERVATION_AGE_MILLIS
                ? received.observation()
                : null;
    }
}
