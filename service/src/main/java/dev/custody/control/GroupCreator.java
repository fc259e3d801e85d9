package dev.custody.control;

import dev.custody.control.ensemble.RecoveryIds;
import dev.custody.model.Names;
import dev.custody.model.Placement;
import dev.custody.model.RecoveryState.Phase;
import dev.custody.model.Shards;
import dev.custody.replication.Catalog;
import dev.custody.replication.GroupRecovery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.api.transaction.CuratorOp;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives new groups their first placement. Any node may do so, because creating a znode succeeds only once; a group can
 * therefore be created while no controller is elected.
 */
final class GroupCreator {
    private static final Logger LOG = LoggerFactory.getLogger(GroupCreator.class);

    /** With names of the maximum length, a transaction stays far below ZooKeeper's limit of 1 MiB. */
    private static final int GROUPS_PER_TRANSACTION = 500;

    /** Every node of a standby region creates groups, and must not read all reports for each batch. */
    private static final Duration MAX_REPORT_AGE = Duration.ofMinutes(1);

    private final CuratorFramework curator;
    private final RegionCaches caches;
    private final StorageReportReader reportReader;
    private final RecoveryFence fence;
    private final Executor executor;
    private final Set<String> requestedNames = ConcurrentHashMap.newKeySet();
    private String loggedFailure = "";

    /** {@code executor} has one thread, so that each batch is balanced against those before it. */
    GroupCreator(
            CuratorFramework curator,
            RegionCaches caches,
            StorageReportReader reportReader,
            RecoveryFence fence,
            Executor executor) {
        this.reportReader = reportReader;
        this.curator = curator;
        this.caches = caches;
        this.fence = fence;
        this.executor = executor;
    }

    CompletableFuture<Void> createGroups(Collection<String> groupNames) {
        List<String> names = groupNames.stream()
                .map(name -> Names.checkName("group", name))
                .distinct()
                .toList();
        return listUnplaced(names).isEmpty()
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.runAsync(() -> placeGroups(names), executor);
    }

    /** Blocks, and throws the refusal of any new group. See {@link Region#checkGroupCreation}. */
    void checkGroupCreation() {
        callOnExecutor(() -> {
            refreshState();
            checkRegionCanHoldGroups();
            List<String> stoppedNames = listStoppedNodes();
            if (fence.getGeneration() > 0 && choosePhase() == Phase.REGION_RECOVERED && !stoppedNames.isEmpty()) {
                throw RegionException.createRecoveryRefusal(
                        caches.getRegionState().name(), stoppedNames);
            }
            return true;
        });
    }

    /** Like {@link #createGroups}, but blocks. */
    void awaitPlacement(String groupName) {
        callOnExecutor(() -> {
            placeGroups(List.of(groupName));
            return true;
        });
    }

    /** Blocks until the caches are current, and every placement is fenced. */
    void awaitFence() {
        callOnExecutor(() -> {
            refreshState();
            return true;
        });
    }

    /** See {@link Maintenance#allowGroupCreation}. */
    boolean allowGroupCreation(Set<String> lostNodes, boolean dryRun, Supplier<@Nullable Integer> checkChange) {
        boolean isWaiting = callOnExecutor(() -> {
            refreshState();
            return fence.getGeneration() > 0 && caches.placements().getValues().isEmpty() && !areStoppedNodesLost();
        });
        List<String> stoppedNames = listStoppedNodes();
        if (!isWaiting || stoppedNames.isEmpty()) {
            return false;
        } else if (!lostNodes.containsAll(stoppedNames)) {
            throw RegionException.createRecoveryRefusal(caches.getRegionState().name(), stoppedNames);
        }
        for (String nodeName : stoppedNames) {
            while (!dryRun && !isDeclaredLost(nodeName)) {
                new ZooKeeperChangeRequestCounter(curator)
                        .tryWrite(
                                checkChange,
                                () -> curator.transactionOp().create().forPath(formatLostNodePath(nodeName)));
            }
        }
        return true;
    }

    /** A failed request is dropped: the peer region announces the group again. */
    void requestGroup(String groupName) {
        if (Names.isValidName(groupName) && requestedNames.add(groupName)) {
            executor.execute(this::placeRequestedGroups);
        }
    }

    private void placeRequestedGroups() {
        List<String> names = List.copyOf(requestedNames);
        try {
            placeGroups(names);
        } catch (RegionException failure) {
            if (!loggedFailure.equals(failure.getMessage())) {
                loggedFailure = String.valueOf(failure.getMessage());
                LOG.warn("cannot place the groups that the peer region announced: {}", loggedFailure);
            }
        } finally {
            names.forEach(requestedNames::remove);
        }
    }

    /** See {@link Catalog#predictPlacement}. */
    CompletableFuture<Catalog.Prediction> predictPlacement(String groupName) {
        return CompletableFuture.supplyAsync(
                () -> {
                    List<Placement> placements = caches.listPlacements();
                    Placement planned = createLoadTable(placements).placeGroup(groupName);
                    int shardIndex = Shards.getShardIndex(planned.groupId());
                    return new Catalog.Prediction(
                            planned.replicas(),
                            placements.stream()
                                    .filter(placement -> Shards.getShardIndex(placement.groupId()) == shardIndex)
                                    .toList());
                },
                executor);
    }

    private LoadTable createLoadTable(List<Placement> placements) {
        return LoadTable.createForNewGroups(
                caches.listNodes(),
                placements,
                new CopyTable(placements, reportReader.fetchReports(MAX_REPORT_AGE), List.of()));
    }

    private void placeGroups(List<String> names) {
        while (!listUnplaced(names).isEmpty()) {
            refreshState();
            checkRegionCanHoldGroups();
            Phase phase = choosePhase();
            LoadTable loads = createLoadTable(caches.listPlacements());
            List<String> unplaced = listUnplaced(names);
            for (int start = 0; start < unplaced.size(); start += GROUPS_PER_TRANSACTION) {
                List<String> batch = unplaced.subList(start, Math.min(unplaced.size(), start + GROUPS_PER_TRANSACTION));
                if (!tryCreatePlacements(batch.stream()
                        .map(loads::placeGroup)
                        .map(placement -> applyGeneration(placement, phase))
                        .toList())) {
                    break;
                }
            }
            StoreClient.awaitResult(caches.placements().synchronizeValues());
        }
    }

    /**
     * A silent node may hold a group of the same name that a region recovery lost. Once any group has resumed, every storage node
     * has answered or was named as lost. In a region without groups, the first ones therefore wait as recovered ones do,
     * unless an operator has named every stopped node as lost.
     */
    private Phase choosePhase() {
        List<Placement> startedGroups = caches.placements().getValues().values().stream()
                .filter(placement -> placement.term() > 0)
                .toList();
        if (startedGroups.isEmpty()) {
            return areStoppedNodesLost() ? Phase.CREATED_AFTER_RECOVERY : Phase.REGION_RECOVERED;
        } else if (startedGroups.stream()
                .allMatch(placement -> placement.recovery().awaitsAllNodes())) {
            throw RegionException.createRefusal(
                    "region %s was recovered, and creates no group until all its storage nodes have answered; start them, or name them in `custody group recover --all --lost`"
                            .formatted(caches.getRegionState().name()));
        }
        return Phase.CREATED_AFTER_RECOVERY;
    }

    /** Returns false if all storage nodes run. */
    private boolean areStoppedNodesLost() {
        List<String> stoppedNames = listStoppedNodes();
        return !stoppedNames.isEmpty() && stoppedNames.stream().allMatch(this::isDeclaredLost);
    }

    private boolean isDeclaredLost(String nodeName) {
        return StoreClient.callStore(() -> curator.checkExists().forPath(formatLostNodePath(nodeName)) != null);
    }

    /** A declaration holds for one region recovery. */
    private String formatLostNodePath(String nodeName) {
        return RecoveryIds.formatPath(fence.getGeneration()) + "/" + nodeName;
    }

    private List<String> listStoppedNodes() {
        return caches.listStorageNodes().stream()
                .filter(name -> !caches.liveNodes().getValues().containsKey(name))
                .toList();
    }

    private void refreshState() {
        fence.refreshFence();
        caches.synchronizeAll();
    }

    private boolean callOnExecutor(Supplier<Boolean> task) {
        try {
            return CompletableFuture.supplyAsync(task, executor).join();
        } catch (CompletionException exception) {
            throw exception.getCause() instanceof RegionException cause ? cause : exception;
        }
    }

    /** The catalog may have lost an earlier placement of the same name. If a node has reported such a copy, all nodes are awaited. */
    private Placement applyGeneration(Placement placement, Phase phase) {
        long generation = fence.getGeneration();
        if (!UnlistedCopies.listHolders(caches, placement.groupName()).isEmpty()) {
            return GroupRecovery.markForgotten(placement, generation);
        }
        return generation == 0
                ? placement
                : placement.withRecovery(
                        placement.recovery().startGeneration(generation).withPhase(phase));
    }

    private void checkRegionCanHoldGroups() {
        String regionName = caches.getRegionState().name();
        if (caches.getRegionState().peer() == null) {
            throw RegionException.createRefusal(
                    "region %s is not paired, so it cannot hold groups; run `custody region pair`"
                            .formatted(regionName));
        }
        long candidateCount =
                caches.listNodes().stream().filter(LoadTable::isCandidate).count();
        if (candidateCount < LoadTable.REPLICA_COUNT) {
            throw RegionException.createRefusal(
                    "region %s has %d storage nodes that are not draining, and a group needs %d; start more with `custody node run`"
                            .formatted(regionName, candidateCount, LoadTable.REPLICA_COUNT));
        }
    }

    /** Returns false, having created nothing, if another node has created one of the groups. */
    private boolean tryCreatePlacements(List<Placement> placements) {
        return StoreClient.tryWrite(() -> {
            List<CuratorOp> operations = new ArrayList<>();
            for (Placement placement : placements) {
                operations.add(curator.transactionOp()
                        .create()
                        .forPath(Znodes.getGroupPath(placement.groupName()), Znodes.CBOR.encode(placement)));
            }
            return curator.transaction().forOperations(operations);
        });
    }

    private List<String> listUnplaced(List<String> names) {
        return names.stream()
                .filter(name -> !caches.placements().getValues().containsKey(name))
                .toList();
    }
}
