package dev.custody.replication;

import dev.custody.model.NodeId;
import dev.custody.replication.ReplicationMessage.LeaseReply;
import dev.custody.replication.ReplicationMessage.LeaseRequest;
import dev.custody.replication.ReplicationMessage.LeaseRevoked;
import dev.custody.replication.ReplicationMessage.RevokeLease;
import dev.custody.runtime.EventLoop;
import dev.custody.storage.ShardStore;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/**
 * The read leases between this node and each other boot. A grant promises that the grantor will not serve, as primary,
 * any group in which it follows the holder, until the lease expires or the holder confirms its revocation for that
 * group. No grant is made while a revocation is unconfirmed, so a later grant never covers a revoked group.
 */
final class LeaseTable {
    /** Equal to the failure detector's timeout, so that a failover seldom waits for a lease as well. */
    static final long GRANT_MILLIS = FailureDetector.SUSPICION_TICKS * FailureDetector.TICK_INTERVAL.toMillis();

    /** Shorter than the grant, which tolerates clock rates that differ by 10%. */
    private static final long HOLD_MILLIS = GRANT_MILLIS * 9 / 10;

    private final class PairState {
        final Map<UUID, Long> revokedTerms = new TreeMap<>();
        long grantedUntilMillis = startMillis;
        long heldUntilMillis = startMillis;
    }

    private final EventLoop loop;
    private final FailureDetector detector;
    private final Outbox outbox;
    private final long startMillis;
    private final Map<NodeId, PairState> pairs = new LinkedHashMap<>();

    LeaseTable(EventLoop loop, FailureDetector detector, Outbox outbox) {
        this.loop = loop;
        this.detector = detector;
        this.outbox = outbox;
        startMillis = loop.getMonotonicMillis();
    }

    LeaseReply answerRequest(NodeId requester, LeaseRequest request, ShardStore store, boolean isCatalogConnected) {
        PairState pair = getPair(requester);
        boolean granted = !detector.isReplaced(requester) && pair.revokedTerms.isEmpty();
        if (granted) {
            pair.grantedUntilMillis = loop.getMonotonicMillis() + GRANT_MILLIS;
        }
        pair.revokedTerms.forEach((groupId, term) -> outbox.send(requester, new RevokeLease(groupId, term)));
        return new LeaseReply(
                requester.bootId(),
                request,
                granted,
                store.getAvailableBytes(),
                detector.isLocalNodeStopping(),
                store.getStateBudget().getLocalUsage(),
                store.getExtendedBytes(),
                store.measureSyncMillis(),
                detector.selectRunningNodes(request.silentNodes()),
                isCatalogConnected);
    }

    void recordReply(NodeId grantor, LeaseReply reply) {
        if (reply.granted()) {
            PairState pair = getPair(grantor);
            pair.heldUntilMillis =
                    Math.max(pair.heldUntilMillis, reply.request().sentMillis() + HOLD_MILLIS);
        }
    }

    boolean holdsLeaseFrom(NodeId grantor) {
        PairState pair = pairs.get(grantor);
        return pair != null && loop.getMonotonicMillis() < pair.heldUntilMillis;
    }

    /** Withdraws this node's support for {@code holder} as primary of any term below {@code newTerm}. */
    void revokeLease(NodeId holder, UUID groupId, long newTerm) {
        getPair(holder).revokedTerms.put(groupId, newTerm);
        outbox.send(holder, new RevokeLease(groupId, newTerm));
    }

    void recordRevocation(NodeId holder, LeaseRevoked confirmation) {
        getPair(holder).revokedTerms.remove(confirmation.groupId(), confirmation.term());
    }

    /** Returns whether the primary of an earlier term may still be reading under this node's grant. */
    boolean hasOutstandingGrant(UUID groupId, boolean isFirstTerm) {
        long nowMillis = loop.getMonotonicMillis();
        // The previous boot of this node may have granted a lease just before it ended.
        if (!isFirstTerm && nowMillis < startMillis + GRANT_MILLIS) {
            return true;
        }
        return pairs.values().stream()
                .anyMatch(pair -> nowMillis < pair.grantedUntilMillis && pair.revokedTerms.containsKey(groupId));
    }

    /** A replaced boot is never granted a lease again, so its state is not needed once its last one has expired. */
    void removeReplacedBoots() {
        long nowMillis = loop.getMonotonicMillis();
        pairs.entrySet()
                .removeIf(entry ->
                        nowMillis >= entry.getValue().grantedUntilMillis && detector.isReplaced(entry.getKey()));
    }

    private PairState getPair(NodeId node) {
        return pairs.computeIfAbsent(node, _ -> new PairState());
    }
}
