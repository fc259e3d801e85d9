package dev.custody.control;

import static dev.custody.control.Znodes.CBOR;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.custody.control.Znodes.Liveness;
import dev.custody.control.Znodes.MaintenanceWindow;
import dev.custody.control.Znodes.RegionState;
import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.replication.WaitingCopy;
import dev.custody.witness.RegionWitness;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.curator.framework.CuratorFramework;
import org.jspecify.annotations.Nullable;

/** This node's copy of the configuration store, with one cache for each entry of {@link Znodes}. */
record RegionCaches(
        ZnodeCache<RegionState> region,
        ZnodeCache<NodeRegistration> nodes,
        ZnodeCache<Liveness> liveNodes,
        ZnodeCache<Boolean> drainingNodes,
        ZnodeCache<String> controllerCandidates,
        ZnodeCache<MaintenanceWindow> maintenanceWindows,
        ZnodeCache<Integer> stopOrders,
        ZnodeCache<RegionWitness> witness,
        ZnodeCache<RecoveryNodeList.Entry> recoveryNodes,
        ZnodeCache<UnlistedCopies.Report> unlistedCopies,
        ZnodeCache<ReplacementRecord.Entry> replacement,
        ZnodeCache<Placement> placements) {

    static RegionCaches createCaches(CuratorFramework curator, Consumer<Throwable> fatalHandler) {
        class Factory {
            <T> ZnodeCache<T> createCache(String path, ZnodeCache.Decoder<T> decoder) {
                return new ZnodeCache<>(curator, path, List.of(path), decoder, fatalHandler);
            }
        }
        Factory factory = new Factory();
        return new RegionCaches(
                factory.createCache(Znodes.REGION, (data, _) -> CBOR.decode(data, RegionState.class)),
                factory.createCache(Znodes.NODES, (data, _) -> CBOR.decode(data, NodeRegistration.class)),
                factory.createCache(Znodes.LIVE, (data, _) -> CBOR.decode(data, Liveness.class)),
                factory.createCache(Znodes.DRAINING, (_, _) -> true),
                factory.createCache(Znodes.CONTROLLER, (data, _) -> new String(data, UTF_8)),
                factory.createCache(Znodes.MAINTENANCE, (data, _) -> CBOR.decode(data, MaintenanceWindow.class)),
                factory.createCache(Znodes.STOP, (_, version) -> version),
                factory.createCache(Znodes.WITNESS, (data, _) -> CBOR.decode(data, RegionWitness.class)),
                factory.createCache(
                        Znodes.RECOVERY_NODES, (data, _) -> CBOR.decode(data, RecoveryNodeList.Entry.class)),
                factory.createCache(Znodes.UNLISTED, (data, _) -> CBOR.decode(data, UnlistedCopies.Report.class)),
                factory.createCache(Znodes.REPLACED, (data, _) -> CBOR.decode(data, ReplacementRecord.Entry.class)),
                new ZnodeCache<>(
                        curator,
                        Znodes.GROUPS,
                        Znodes.listGroupBuckets(),
                        RegionCaches::decodePlacement,
                        fatalHandler));
    }

    List<ZnodeCache<?>> listCaches() {
        return List.of(
                region,
                nodes,
                liveNodes,
                drainingNodes,
                controllerCandidates,
                maintenanceWindows,
                stopOrders,
                witness,
                recoveryNodes,
                unlistedCopies,
                replacement,
                placements);
    }

    /** Blocks until the caches hold everything that was committed before this call. */
    void synchronizeAll() {
        StoreClient.awaitResult(CompletableFuture.allOf(
                listCaches().stream().map(ZnodeCache::synchronizeValues).toArray(CompletableFuture[]::new)));
    }

    RegionState getRegionState() {
        RegionState state = region.getValues().get(Znodes.REGION_STATE);
        if (state == null) {
            throw StoreClient.createUnavailable(null);
        }
        return state;
    }

    List<Placement> listPlacements() {
        return List.copyOf(placements.getValues().values());
    }

    /** Includes the nodes whose registrations a region recovery has lost. They are read first, so none is missed while it registers. */
    List<String> listStorageNodes() {
        List<String> unregisteredNames = RecoveryNodeList.listUnregisteredNodes(this);
        Stream<String> registeredNames = nodes.getValues().values().stream()
                .filter(NodeRegistration::storage)
                .map(NodeRegistration::name);
        return Stream.concat(registeredNames, unregisteredNames.stream())
                .distinct()
                .toList();
    }

    /** Counts the running storage nodes that report no hung disk. */
    int countWorkingNodes() {
        return (int) nodes.getValues().values().stream()
                .filter(NodeRegistration::storage)
                .map(node -> liveNodes.getValues().get(node.name()))
                .filter(liveness -> liveness != null && !hasHungDisk(liveness))
                .count();
    }

    List<NodeStatus> listNodes() {
        return listNodes(_ -> true);
    }

    /** Like {@link #listNodes()}, but a node is not live if its disk hangs, or most of the other live nodes cannot reach it. */
    List<NodeStatus> listNodesByReachability() {
        List<Liveness> reports = List.copyOf(liveNodes.getValues().values());
        return listNodes(name -> !hasHungDisk(liveNodes.getValues().get(name))
                && 2
                                * reports.stream()
                                        .filter(report ->
                                                report.unreachableNodes().contains(name))
                                        .count()
                        <= reports.size() - 1);
    }

    /** Returns the reports of each group's present primary. */
    List<WaitingCopy> collectWaitingCopies(List<Placement> groupPlacements) {
        Map<String, Liveness> reports = liveNodes.getValues();
        List<WaitingCopy> copies = new ArrayList<>();
        for (Placement placement : groupPlacements) {
            NodeId primary = placement.primary();
            Liveness report = primary == null ? null : reports.get(primary.name());
            if (report != null) {
                report.waitingCopies().stream()
                        .filter(copy -> copy.groupId().equals(placement.groupId()))
                        .forEach(copies::add);
            }
        }
        return copies;
    }

    private List<NodeStatus> listNodes(Predicate<String> isReachable) {
        Map<String, Integer> replicaCounts = new HashMap<>();
        Map<String, Integer> primaryCounts = new HashMap<>();
        for (Placement placement : placements.getValues().values()) {
            placement.listHolders().forEach(name -> replicaCounts.merge(name, 1, Integer::sum));
            if (placement.primary() != null) {
                primaryCounts.merge(placement.primary().name(), 1, Integer::sum);
            }
        }
        return nodes.getValues().values().stream()
                .map(node -> {
                    Liveness liveness = liveNodes.getValues().get(node.name());
                    return new NodeStatus(
                            node.name(),
                            node.rack(),
                            liveness != null && isReachable.test(node.name()),
                            node.storage(),
                            drainingNodes.getValues().containsKey(node.name()),
                            findMaintenanceEndMillis(node.name()),
                            node.apiAddress(),
                            node.nbdAddress(),
                            node.nodeAddress(),
                            node.linkAddress(),
                            node.capacityBytes(),
                            liveness == null ? 0 : liveness.availableBytes(),
                            replicaCounts.getOrDefault(node.name(), 0),
                            primaryCounts.getOrDefault(node.name(), 0),
                            node.driverNames(),
                            liveness != null && liveness.failingDiskRank() > 0,
                            liveness == null ? null : liveness.bootId(),
                            hasHungDisk(liveness));
                })
                .toList();
    }

    private static boolean hasHungDisk(@Nullable Liveness liveness) {
        return liveness != null && Boolean.TRUE.equals(liveness.hungDisk());
    }

    private @Nullable Long findMaintenanceEndMillis(String nodeName) {
        MaintenanceWindow window = maintenanceWindows.getValues().get(nodeName);
        return window == null || window.endMillis() <= System.currentTimeMillis() ? null : window.endMillis();
    }

    private static Placement decodePlacement(byte[] data, int version) {
        return CBOR.decode(data, Placement.class).withVersion(version);
    }
}
