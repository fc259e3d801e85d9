package dev.custody.control;

import dev.custody.control.ensemble.History;
import dev.custody.control.ensemble.RecoveryIds;
import dev.custody.model.Placement;
import dev.custody.replication.GroupRecovery;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.api.transaction.CuratorOp;
import org.apache.zookeeper.data.Stat;

/**
 * Marks each placement that predates the latest {@code region recover}, which may have rolled it back. Every node does so
 * before it opens its replicas, and after each reconnection.
 */
final class RecoveryFence {
    private static final int PLACEMENTS_PER_TRANSACTION = 100;

    private final CuratorFramework curator;
    private final RegionCaches caches;
    private volatile boolean isGenerationOutdated = true;
    private volatile long generation;

    RecoveryFence(CuratorFramework curator, RegionCaches caches) {
        this.curator = curator;
        this.caches = caches;
    }

    /** Returns the generation as of the last {@link #fencePlacements}. */
    long getGeneration() {
        return generation;
    }

    void recordReconnection() {
        isGenerationOutdated = true;
    }

    /** Like {@link #fencePlacements}, for a caller that may have overtaken {@link #recordReconnection}. */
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
    }

    /** Only a new write's zxid is sure to have the present epoch. */
    private long fetchGeneration() {
        Stat stat = StoreClient.callStore(() -> curator.setData().forPath(Znodes.REGION));
        return History.extractGeneration(stat.getMzxid());
    }

    /** The first node's ID of each generation stays. */
    private void createRecoveryIds(long lastGeneration) {
        LongStream.rangeClosed(1, lastGeneration)
                .mapToObj(RecoveryIds::formatPath)
                .forEach(path -> StoreClient.tryWrite(() -> curator.create().forPath(path, RecoveryIds.generateId())));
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
