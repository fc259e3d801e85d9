package dev.custody.control;

import static java.util.Objects.requireNonNull;

import dev.custody.control.ensemble.History;
import dev.custody.control.ensemble.RecoveryIds;
import dev.custody.model.Placement;
import dev.custody.replication.GroupRecovery;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;
import java.util.stream.LongStream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.api.transaction.CuratorOp;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/**
 * Marks each placement that predates the latest {@code region recover}, which may have rolled it back. Every node does so
 * before it opens its replicas, and after each reconnection. Until then no node changes such a placement, or acts on a change.
 */
final class RecoveryFence {
    private static final int PLACEMENTS_PER_TRANSACTION = 100;

    private final CuratorFramework curator;
    private final RegionCaches caches;
    private final RecoveryNodeList nodeList;
    private volatile boolean isGenerationOutdated = true;
    private volatile long generation;

    /** Counts the changes of the connection's state, any of which may hide a recovery. */
    private final AtomicLong connectionNumber = new AtomicLong();

    private final AtomicReference<ConfirmedGeneration> confirmedGeneration =
            new AtomicReference<>(new ConfirmedGeneration(-1, 0));

    private record ConfirmedGeneration(long connectionNumber, long generation) {}

    RecoveryFence(CuratorFramework curator, RegionCaches caches) {
        this.curator = curator;
        this.caches = caches;
        nodeList = new RecoveryNodeList(curator, caches);
    }

    RecoveryNodeList getNodeList() {
        return nodeList;
    }

    /** Returns the generation as of the last {@link #fencePlacements}. */
    long getGeneration() {
        return generation;
    }

    /** Returns the generation of the present connection, or null until the store has named it. It does not block. */
    @Nullable
    Long findConfirmedGeneration() {
        ConfirmedGeneration confirmed = requireNonNull(confirmedGeneration.get());
        return confirmed.connectionNumber() == connectionNumber.get() ? confirmed.generation() : null;
    }

    /** Asks for the generation at once, because failovers wait for it and must not wait for the reload of all placements. */
    void recordConnectionChange() {
        long number = connectionNumber.incrementAndGet();
        isGenerationOutdated = true;
        ZooKeeper handle = StoreClient.findConnectedHandle(curator);
        if (handle != null) {
            handle.setData(
                    Znodes.REGION,
                    new byte[0],
                    -1,
                    (code, _, _, stat) -> {
                        if (code == Code.OK.intValue()) {
                            confirmGeneration(number, stat);
                        }
                    },
                    null);
        }
    }

    /** Returns whether {@code placement} was stored after a recovery by a node that did not know of it. */
    static boolean isUnfencedChange(Placement placement, long modificationZxid) {
        return placement.recovery().generation() < History.extractGeneration(modificationZxid);
    }

    /** Like {@link #fencePlacements}, for a caller that may have overtaken {@link #recordConnectionChange}. */
    void refreshFence() {
        isGenerationOutdated = true;
        fencePlacements();
    }

    /** Blocks on ZooKeeper only if there is work. Call it from one thread. */
    void fencePlacements() {
        if (isGenerationOutdated) {
            isGenerationOutdated = false;
            try {
                long presentGeneration = fetchGeneration();
                createRecoveryIds(presentGeneration);
                nodeList.storePendingOrder(presentGeneration);
                generation = presentGeneration;
                StoreClient.awaitResult(caches.placements().synchronizeValues());
            } catch (RegionException unavailable) {
                isGenerationOutdated = true;
                throw unavailable;
            }
        }
        for (List<Placement> batch = listUnfenced(); !batch.isEmpty(); batch = listUnfenced()) {
            tryFencePlacements(batch);
            StoreClient.awaitResult(caches.placements().synchronizeValues());
        }
        nodeList.clearUnneededNodes(generation);
    }

    /** Only a new write's zxid is sure to have the present epoch. */
    private long fetchGeneration() {
        long number = connectionNumber.get();
        Stat stat = StoreClient.callStore(() -> curator.setData().forPath(Znodes.REGION));
        confirmGeneration(number, stat);
        return History.extractGeneration(stat.getMzxid());
    }

    private void confirmGeneration(long number, Stat stat) {
        confirmedGeneration.accumulateAndGet(
                new ConfirmedGeneration(number, History.extractGeneration(stat.getMzxid())),
                BinaryOperator.maxBy(Comparator.comparingLong(ConfirmedGeneration::connectionNumber)));
    }

    /** The first node's ID of each generation stays. */
    private void createRecoveryIds(long lastGeneration) {
        LongStream.rangeClosed(1, lastGeneration)
                .forEach(number -> StoreClient.tryWrite(() -> curator.transaction()
                        .forOperations(
                                curator.transactionOp()
                                        .create()
                                        .forPath(RecoveryIds.formatPath(number), RecoveryIds.generateId()),
                                nodeList.planUnconfirmedEntry(number))));
    }

    private List<Placement> listUnfenced() {
        return caches.placements().getValues().values().stream()
                .filter(placement -> placement.recovery().generation() < generation)
                .limit(PLACEMENTS_PER_TRANSACTION)
                .toList();
    }

    private void tryFencePlacements(List<Placement> placements) {
        StoreClient.tryWrite(() -> {
            List<CuratorOp> operations = new ArrayList<>();
            for (Placement placement : placements) {
                operations.add(curator.transactionOp()
                        .setData()
                        .withVersion(placement.version())
                        .forPath(
                                Znodes.getGroupPath(placement.groupName()),
                                Znodes.CBOR.encode(GroupRecovery.startGeneration(placement, generation))));
            }
            return curator.transaction().forOperations(operations);
        });
    }
}
