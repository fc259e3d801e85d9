package dev.custody.model;

import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a group lives in this region: the content of one versioned znode.
 *
 * @param version the znode version, for compare-and-set
 * @param homeNode the default host of the group's servers; it changes only when that node is removed
 * @param replicas the nodes that should hold the group, preferred primary first; only the controller changes it
 * @param term 0 until the first primary is chosen; only replication changes it, {@code primary} and {@code inSync}
 * @param failoverTerm the latest term whose previous primary was not known to be running
 * @param recoveryTerm the term of the latest recovery that may have lost committed entries, or 0
 * @param recovery absent in the placements of 0.2.0 and earlier
 * @param formerReplicas the nodes that have left {@code replicas} and retain their copies. It is empty once all of
 *     {@code replicas} are in sync, which is when those nodes delete them, and in the placements of 0.3.0 and earlier.
 */
public record Placement(
        @Stored("groupId") UUID groupId,
        @Stored("groupName") String groupName,
        @Stored("version") int version,
        @Stored("homeNode") String homeNode,
        @Stored("replicas") List<String> replicas,
        @Stored("term") long term,
        @Stored("failoverTerm") long failoverTerm,
        @Stored("primary") @Nullable NodeId primary,
        @Stored("inSync") List<NodeId> inSync,
        @Stored("recoveryTerm") long recoveryTerm,
        @Stored("recovery") RecoveryState recovery,
        @Stored("formerReplicas") List<String> formerReplicas) {
    public Placement {
        recovery = Objects.requireNonNullElse(recovery, RecoveryState.NONE);
        if (formerReplicas == null || listVerifiedNames(inSync).containsAll(replicas)) {
            formerReplicas = List.of();
        }
    }

    public Placement(
            UUID groupId,
            String groupName,
            int version,
            String homeNode,
            List<String> replicas,
            long term,
            long failoverTerm,
            @Nullable NodeId primary,
            List<NodeId> inSync) {
        this(
                groupId,
                groupName,
                version,
                homeNode,
                replicas,
                term,
                failoverTerm,
                primary,
                inSync,
                0,
                RecoveryState.NONE,
                List.of());
    }

    public Placement markLossyRecovery() {
        return new Placement(
                groupId,
                groupName,
                version,
                homeNode,
                replicas,
                term,
                failoverTerm,
                primary,
                inSync,
                term,
                recovery,
                formerReplicas);
    }

    public Placement withVersion(int newVersion) {
        return new Placement(
                groupId,
                groupName,
                newVersion,
                homeNode,
                replicas,
                term,
                failoverTerm,
                primary,
                inSync,
                recoveryTerm,
                recovery,
                formerReplicas);
    }

    public Placement withRecovery(RecoveryState newRecovery) {
        return new Placement(
                groupId,
                groupName,
                version,
                homeNode,
                replicas,
                term,
                failoverTerm,
                primary,
                inSync,
                recoveryTerm,
                newRecovery,
                formerReplicas);
    }

    public Placement withReplicas(String newHomeNode, List<String> newReplicas) {
        return new Placement(
                groupId,
                groupName,
                version,
                newHomeNode,
                newReplicas,
                term,
                failoverTerm,
                primary,
                inSync,
                recoveryTerm,
                recovery,
                listHolders().stream()
                        .filter(name -> !newReplicas.contains(name))
                        .toList());
    }

    public Placement omitFormerReplicas(List<String> nodeNames) {
        return new Placement(
                groupId,
                groupName,
                version,
                homeNode,
                replicas,
                term,
                failoverTerm,
                primary,
                inSync,
                recoveryTerm,
                recovery,
                formerReplicas.stream()
                        .filter(name -> !nodeNames.contains(name))
                        .toList());
    }

    /** Lists the nodes that store a copy of the group, or are to receive one. */
    public List<String> listHolders() {
        return Stream.of(
                        replicas,
                        inSync.stream().map(NodeId::name).toList(),
                        formerReplicas,
                        recovery.listUnreadNodes())
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    /** Returns whether the in-sync set names the node, under any boot. */
    public boolean hasMember(String nodeName) {
        return inSync.stream().anyMatch(member -> member.name().equals(nodeName));
    }

    private static List<String> listVerifiedNames(List<NodeId> members) {
        return members.stream().filter(NodeId::namesBoot).map(NodeId::name).toList();
    }
}
