package dev.custody.replication;

import dev.custody.model.NodeId;
import dev.custody.runtime.EventLoop;
import dev.custody.runtime.flow.IntakeCredit;
import dev.custody.storage.ShardStore;
import java.util.Set;

/**
 * What the replicas of one shard share. A copy takes its import permit before its export permit, so that two nodes never
 * wait for each other.
 *
 * @param unsettledReplicas those that the next tick reconciles; the others wait for an event, and cost nothing
 */
record ReplicationContext(
        NodeId localNode,
        EventLoop loop,
        Catalog catalog,
        ShardStore store,
        FailureDetector detector,
        LeaseTable leases,
        Outbox outbox,
        PayloadServer payloadServer,
        IntakeCredit intake,
        PermitQueue importPermits,
        PermitQueue exportPermits,
        HandoverPacer handovers,
        CopySurveys surveys,
        Set<Replica> unsettledReplicas) {
    /** Returns the space for block data on {@code node}, which may be the local one. */
    long getAvailableBytes(NodeId node) {
        return node.equals(localNode) ? store.getAvailableBytes() : outbox.getAvailableBytes(node);
    }

    long getTickCount() {
        return detector.getTickCount();
    }
}
