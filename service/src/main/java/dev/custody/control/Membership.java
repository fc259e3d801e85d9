package dev.custody.control;

import static dev.custody.control.Znodes.CBOR;

import dev.custody.control.Znodes.Liveness;
import dev.custody.model.FeatureLevels;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.CreateMode;
import org.jspecify.annotations.Nullable;

/** Keeps this node's registration and liveness in the configuration store. */
record Membership(
        CuratorFramework curator,
        RegionCaches caches,
        Supplier<NodeRegistration> currentRegistration,
        LongSupplier availableBytes,
        Supplier<List<String>> unreachableNodes,
        WaitingCopies waitingCopies,
        FailingDisks failingDisks,
        Supplier<@Nullable LocalBoot> localBoot) {

    record LocalBoot(long bootId, BooleanSupplier hasHungDisk, BooleanSupplier isShuttingDown) {}

    /** Free space and capacity are published when they have changed by this fraction of the capacity, as every node reads each write. */
    private static final double PUBLISHED_CHANGE_FRACTION = 0.005;

    /** Writes what is missing or outdated. Call it after each connection, and periodically. */
    void publishNode() {
        NodeRegistration registration = currentRegistration.get();
        String name = registration.name();
        var featureLevels = new FeatureLevelStore(curator, caches);
        if (isOutdated(registration)) {
            featureLevels.registerNode(registration);
        }
        featureLevels.raiseLevel();
        String path = Znodes.LIVE + "/" + name;
        LocalBoot boot = caches.getRegionState().featureLevel() >= FeatureLevels.SECOND ? localBoot.get() : null;
        Liveness liveness = new Liveness(
                availableBytes.getAsLong(),
                unreachableNodes.get(),
                Map.of(),
                waitingCopies.listSmallestCopies(),
                failingDisks.getLocalRank(),
                boot == null ? null : boot.bootId(),
                boot == null ? null : boot.hasHungDisk().getAsBoolean(),
                boot == null ? null : boot.isShuttingDown().getAsBoolean());
        if (!StoreClient.deleteUnlessOwned(curator, path)) {
            StoreClient.tryWrite(
                    () -> curator.create().withMode(CreateMode.EPHEMERAL).forPath(path, CBOR.encode(liveness)));
        } else if (isOutdated(liveness, registration)) {
            StoreClient.tryWrite(() -> curator.setData().forPath(path, CBOR.encode(liveness)));
        }
    }

    /** Withdraws the node's candidacies of earlier sessions, which would delay an election until they expire. */
    void deleteStaleCandidacies() {
        String name = currentRegistration.get().name();
        caches.controllerCandidates().getValues().forEach((childName, nodeName) -> {
            if (nodeName.equals(name)) {
                StoreClient.deleteUnlessOwned(curator, Znodes.CONTROLLER + "/" + childName);
            }
        });
    }

    private boolean isOutdated(NodeRegistration current) {
        NodeRegistration published = caches.nodes().getValues().get(current.name());
        return published == null
                || !published.withCapacityBytes(current.capacityBytes()).equals(current)
                || Math.abs(published.capacityBytes() - current.capacityBytes())
                        > current.capacityBytes() * PUBLISHED_CHANGE_FRACTION;
    }

    private boolean isOutdated(Liveness current, NodeRegistration registration) {
        Liveness published = caches.liveNodes().getValues().get(registration.name());
        return published == null
                || !published.unreachableNodes().equals(current.unreachableNodes())
                || published.failingDiskRank() != current.failingDiskRank()
                || !Objects.equals(published.bootId(), current.bootId())
                || !Objects.equals(published.hungDisk(), current.hungDisk())
                || !Objects.equals(published.shuttingDown(), current.shuttingDown())
                || !published.waitingCopies().equals(current.waitingCopies())
                || Math.abs(published.availableBytes() - current.availableBytes())
                        > registration.capacityBytes() * PUBLISHED_CHANGE_FRACTION;
    }
}
