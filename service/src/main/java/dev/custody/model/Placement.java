package dev.custody.model;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Where a group lives in this region: the content of one versioned znode.
 *
 * @param version the znode version, for compare-and-set
 * @param homeNode the default host of the group's servers; it changes only when that node is removed
 * @param replicas the nodes that should hold the group, preferred primary first; only the controller changes it
 * @param term 0 until the first primary is chosen; only replication changes it, {@code primary} and {@code inSync}
 * @param failoverTerm the latest term that did not begin with a handover by the running primary
 */
public record Placement(
        UUID groupId,
        String groupName,
        int version,
        String homeNode,
        List<String> replicas,
        long term,
        long failoverTerm,
        @Nullable NodeId primary,
        List<NodeId> inSync) {
    public Placement withVersion(int newVersion) {
        return new Placement(groupId, groupName, newVersion, homeNode, replicas, term, failoverTerm, primary, inSync);
    }

    public Placement withReplicas(String newHomeNode, List<String> newReplicas) {
        return new Placement(
                groupId, groupName, version, newHomeNode, newReplicas, term, failoverTerm, primary, inSync);
    }
}
