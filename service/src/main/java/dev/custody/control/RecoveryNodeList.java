package dev.custody.control;

import static dev.custody.control.Znodes.CBOR;

import dev.custody.control.ensemble.RecoveryIds;
import dev.custody.model.RecoveryState.Phase;
import dev.custody.model.Stored;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.api.transaction.CuratorOp;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/**
 * The operator's confirmation of the region's nodes after a {@code region recover}, which may have lost registrations. No
 * group resumes without it. The node that took the order stores it once there is a quorum. Thread-safe.
 */
final class RecoveryNodeList {
    /** An order that has formed no quorum by then must not confirm a later one. */
    private static final Duration ORDER_TIMEOUT = Duration.ofMinutes(5);

    /** @param statedNodes those that the operator has named, until no group waits for all nodes */
    record Entry(
            @Stored("confirmed") boolean confirmed,
            @Stored("statedNodes") List<String> statedNodes) {}

    private record Order(String requestId, List<String> statedNodes, Runnable recordAuditEvent, long expiryNanos) {}

    private final CuratorFramework curator;
    private final RegionCaches caches;
    private final AtomicReference<@Nullable Order> pendingOrder = new AtomicReference<>();

    RecoveryNodeList(CuratorFramework curator, RegionCaches caches) {
        this.curator = curator;
        this.caches = caches;
    }

    /** Lists the nodes that the operator has named, and that have not registered since. */
    static List<String> listUnregisteredNodes(RegionCaches caches) {
        return caches.recoveryNodes().getValues().entrySet().stream()
                .max(Comparator.comparingLong(entry -> Long.parseLong(entry.getKey())))
                .map(Map.Entry::getValue)
                .stream()
                .flatMap(entry -> entry.statedNodes().stream())
                .filter(name -> !caches.nodes().getValues().containsKey(name))
                .toList();
    }

    boolean isConfirmed(long generation) {
        Entry entry = findEntry(generation);
        return generation == 0 || (entry != null && entry.confirmed());
    }

    void recordOrder(String requestId, List<String> statedNodes, Runnable recordAuditEvent) {
        pendingOrder.set(
                new Order(requestId, statedNodes, recordAuditEvent, System.nanoTime() + ORDER_TIMEOUT.toNanos()));
    }

    /** Belongs to the transaction that creates the generation's recovery ID. */
    CuratorOp planUnconfirmedEntry(long generation) throws Exception {
        return curator.transactionOp()
                .create()
                .forPath(formatPath(generation), CBOR.encode(new Entry(false, List.of())));
    }

    /** Call it after each connection, once the recovery ID exists. */
    void storePendingOrder(long generation) {
        Order order = pendingOrder.get();
        if (generation > 0) {
            // A recovery ID without an entry is that of a release which asked for no list.
            StoreClient.tryWrite(() ->
                    curator.create().forPath(formatPath(generation), CBOR.encode(new Entry(true, List.of()))));
            if (order != null && System.nanoTime() - order.expiryNanos() < 0) {
                confirmNodes(generation, order.requestId(), order.statedNodes(), order.recordAuditEvent());
            }
        }
        pendingOrder.compareAndSet(order, null);
    }

    /** Returns whether the request has confirmed the nodes of another generation than {@code generation}. */
    boolean hasConfirmedOtherGeneration(long generation, String requestId) {
        String path = formatRequestPath(requestId);
        return StoreClient.callStore(() -> curator.checkExists().forPath(path) != null
                && CBOR.decode(curator.getData().forPath(path), Long.class) != generation);
    }

    /** {@code recordAuditEvent} runs first, so that no group resumes before the audit trail has the request. */
    void confirmNodes(long generation, String requestId, Collection<String> statedNodes, Runnable recordAuditEvent) {
        recordAuditEvent.run();
        StoreClient.tryWrite(() -> curator.create()
                .creatingParentsIfNeeded()
                .forPath(formatRequestPath(requestId), CBOR.encode(generation)));
        String path = formatPath(generation);
        boolean isStored = false;
        while (!isStored) {
            Stat stat = new Stat();
            Entry present = CBOR.decode(
                    StoreClient.callStore(
                            () -> curator.getData().storingStatIn(stat).forPath(path)),
                    Entry.class);
            List<String> nodeNames = Stream.concat(present.statedNodes().stream(), statedNodes.stream())
                    .distinct()
                    .toList();
            isStored = StoreClient.tryWrite(() -> curator.setData()
                    .withVersion(stat.getVersion())
                    .forPath(path, CBOR.encode(new Entry(true, nodeNames))));
        }
        StoreClient.awaitResult(caches.recoveryNodes().synchronizeValues());
    }

    /** A named node that never starts would otherwise delay every new group. */
    void clearUnneededNodes(long generation) {
        Entry entry = findEntry(generation);
        if (entry != null
                && !entry.statedNodes().isEmpty()
                && !caches.placements().getValues().isEmpty()
                && caches.placements().getValues().values().stream()
                        .allMatch(placement -> placement.recovery().generation() == generation
                                && placement.recovery().phase() != Phase.REGION_RECOVERED)) {
            StoreClient.tryWrite(() ->
                    curator.setData().forPath(formatPath(generation), CBOR.encode(new Entry(true, List.of()))));
        }
    }

    private @Nullable Entry findEntry(long generation) {
        return caches.recoveryNodes().getValues().get(Long.toString(generation));
    }

    private static String formatRequestPath(String requestId) {
        return RecoveryIds.REQUESTS_PATH + "/" + RecoveryIds.digestRequestId(requestId);
    }

    private static String formatPath(long generation) {
        return Znodes.RECOVERY_NODES + "/" + generation;
    }
}
