package dev.custody.control;

import static dev.custody.control.RegionException.createRefusal;

import dev.custody.control.ensemble.EmbeddedMember;
import dev.custody.control.ensemble.Ensemble;
import dev.custody.control.ensemble.EnsembleAccess;
import dev.custody.control.ensemble.MemberReport.Phase;
import dev.custody.control.ensemble.RecoveryPlan;
import dev.custody.model.NameLists;
import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.replication.CopyReport;
import dev.custody.replication.GroupRecovery;
import dev.custody.replication.WaitingCopy;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.api.transaction.CuratorOp;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records an operator's orders in ZooKeeper, where the controller and the replicas act on them. */
record ZooKeeperMaintenance(
        CuratorFramework curator,
        RegionCaches caches,
        StorageReportReader reportReader,
        GroupCreator groupCreator,
        RecoveryFence fence,
        EnsembleAccess ensembleAccess,
        ReplicaStatusCollector surveyor,
        Supplier<@Nullable Integer> checkChange)
        implements Maintenance {
    private static final Logger LOG = LoggerFactory.getLogger(ZooKeeperMaintenance.class);

    /** The node that took a {@code region recover} stores its list of nodes just after the quorum has formed. */
    private static final Duration NODE_LIST_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    @Override
    public RecoveryStatus getRecoveryStatus() {
        return new RecoveryStatus(UnlistedCopies.listGroupsByNode(caches), awaitsNodeList());
    }

    @Override
    public boolean isUnlistedGroup(String groupName) {
        return !caches.placements().getValues().containsKey(groupName)
                && !UnlistedCopies.listHolders(caches, groupName).isEmpty();
    }

    @Override
    public Maintenance restrictToChange(Supplier<@Nullable Integer> newCheckChange) {
        return new ZooKeeperMaintenance(
                curator, caches, reportReader, groupCreator, fence, ensembleAccess, surveyor, newCheckChange);
    }

    @Override
    public NodeChange setDraining(String nodeName, boolean draining, boolean dryRun) {
        int replicaCount;
        int version;
        do {
            version = synchronizeMembership();
            checkRegistered(nodeName);
            replicaCount = countReplicas(nodeName);
            if (draining && !isDraining(nodeName) && (replicaCount > 0 || isCandidate(nodeName))) {
                checkEnoughNodesRemain(nodeName, true);
            }
        } while (!dryRun && !tryChangeMembership(version, () -> planDraining(nodeName, draining)));
        String message = (draining
                        ? "node %s has %d replicas to move to other nodes"
                        : "node %s accepts replicas, and has %d")
                .formatted(nodeName, replicaCount);
        String blockage = draining ? describeBlockedDrains().get(nodeName) : null;
        return new NodeChange(
                nodeName,
                dryRun ? isDraining(nodeName) : draining,
                replicaCount,
                blockage == null ? message : message + ", but " + blockage);
    }

    @Override
    public NodeChange setMaintenance(String nodeName, Duration duration, boolean dryRun) {
        Instant endTime = Instant.now().plus(duration);
        byte[] window = Znodes.CBOR.encode(new Znodes.MaintenanceWindow(endTime.toEpochMilli()));
        int version;
        do {
            version = synchronizeMembership();
            checkRegistered(nodeName);
        } while (!dryRun
                && !tryChangeMembership(version, () -> {
                    List<CuratorOp> operations =
                            new ArrayList<>(planDeletions(nodeName, List.of(caches.maintenanceWindows())));
                    if (duration.isPositive()) {
                        operations.add(
                                curator.transactionOp().create().forPath(Znodes.MAINTENANCE + "/" + nodeName, window));
                    }
                    return operations;
                }));
        String message = duration.isPositive()
                ? "node %s is in maintenance until %s; its absence starts no repair before then, unless a group has one copy left"
                        .formatted(nodeName, endTime.truncatedTo(ChronoUnit.SECONDS))
                : "node %s is not in maintenance; its replicas are rebuilt if it is down for repair_delay from now on"
                        .formatted(nodeName);
        return new NodeChange(nodeName, isDraining(nodeName), countReplicas(nodeName), message);
    }

    @Override
    public long readStopOrderVersion() {
        synchronizeMembership();
        return StopOrder.getVersion(caches.stopOrders());
    }

    @Override
    public void stopRegion() {
        int version;
        do {
            version = synchronizeMembership();
        } while (!tryChangeMembership(version, () -> List.of(StopOrder.planOrder(curator, caches))));
    }

    @Override
    public NodeChange removeNode(String nodeName, boolean force, boolean dryRun) {
        boolean isMember = ensembleAccess.ensemble().findMember(nodeName) != null;
        int replicaCount;
        int version;
        do {
            version = synchronizeMembership();
            if (caches.liveNodes().getValues().containsKey(nodeName)) {
                throw createRefusal(
                        "node %s is running; run `custody node drain %1$s`, stop it, and wait until `custody node list` shows it down"
                                .formatted(nodeName));
            }
            replicaCount = countReplicas(nodeName);
            if (replicaCount > 0 || isCandidate(nodeName)) {
                checkEnoughNodesRemain(nodeName, false);
            }
            List<String> keptGroups = listKeptGroups(nodeName);
            if (!keptGroups.isEmpty() && !force) {
                throw createRefusal(
                        "node %s keeps copies that may hold acknowledged writes which groups %s lack; resolve them as `custody status` says, or pass --force"
                                .formatted(nodeName, NameLists.abbreviateNames(keptGroups)));
            }
            if (isMember && !force) {
                checkQuorumSurvivesFailure(nodeName);
            }
        } while (!dryRun
                && !tryChangeMembership(
                        version,
                        () -> planDeletions(
                                nodeName,
                                List.of(
                                        caches.drainingNodes(),
                                        caches.maintenanceWindows(),
                                        caches.unlistedCopies(),
                                        caches.nodes()))));
        String message = "node %s leaves the region, and %d replicas are rebuilt on other nodes"
                .formatted(nodeName, replicaCount);
        if (isMember) {
            message += "; it remains one of zookeeper_members, so start a replacement with its name and host";
        }
        return new NodeChange(nodeName, false, replicaCount, message);
    }

    @Override
    public List<String> listStallingNodes(List<Placement> placements) {
        List<CompletableFuture<List<String>>> surveys =
                placements.stream().map(this::surveyStallingNodes).toList();
        Stream<String> unregisteredNames =
                placements.stream().anyMatch(placement -> placement.recovery().awaitsAllNodes())
                        ? RecoveryNodeList.listUnregisteredNodes(caches).stream()
                        : Stream.empty();
        return Stream.concat(surveys.stream().flatMap(survey -> survey.join().stream()), unregisteredNames)
                .distinct()
                .sorted()
                .toList();
    }

    /** Each node has its own survey, so that a silent one does not withhold the others' reports. */
    private CompletableFuture<List<String>> surveyStallingNodes(Placement placement) {
        List<String> awaitedNames = GroupRecovery.listAwaitedNodes(placement, caches.listStorageNodes());
        List<String> liveNames = awaitedNames.stream()
                .filter(name -> caches.liveNodes().getValues().containsKey(name))
                .toList();
        Map<String, CopyReport> receivedReports = new ConcurrentHashMap<>();
        return CompletableFuture.allOf(liveNames.stream()
                        .map(name ->
                                surveyor.surveyCopies(placement, List.of(name)).thenAccept(receivedReports::putAll))
                        .toArray(CompletableFuture[]::new))
                .completeOnTimeout(null, 1, TimeUnit.SECONDS)
                .thenApply(_ -> {
                    // If this node is the partitioned one, the silent members have meanwhile continued without it.
                    Placement current = caches.placements().getValues().get(placement.groupName());
                    if (current == null || !current.inSync().equals(placement.inSync())) {
                        return List.of();
                    }
                    Map<String, CopyReport> reports = new HashMap<>(receivedReports);
                    if (!reports.keySet().containsAll(awaitedNames)) {
                        return GroupRecovery.listSilentNodes(placement, liveNames, reports);
                    }
                    List<String> blockingNames = GroupRecovery.listNodesBlockingFirstTerm(placement, reports.values());
                    if (!blockingNames.isEmpty()) {
                        return blockingNames;
                    }
                    reports.keySet()
                            .retainAll(placement.inSync().stream()
                                    .map(NodeId::name)
                                    .toList());
                    return GroupRecovery.listEmptiedMembers(placement, reports);
                });
    }

    @Override
    public Map<String, String> describeBlockedDrains() {
        Map<String, String> descriptions = new TreeMap<>();
        List<NodeStatus> nodes = caches.listNodesByReachability();
        for (NodeStatus node : nodes) {
            if (LoadTable.isCandidate(node)) {
                continue;
            }
            List<Placement> leavingPlacements = listLeavingPlacements(node.name());
            List<String> targetNames = listFullTargets(leavingPlacements);
            List<String> stoppedNames = listStoppedTargets(leavingPlacements, nodes);
            if (!targetNames.isEmpty()) {
                descriptions.put(
                        node.name(),
                        "copies of its replicas wait for space on %s. Next: free space there, or add a storage node"
                                .formatted(NameLists.abbreviateNames(targetNames)));
            } else if (node.replicaCount() > 0 && isDrainBlocked(node.name(), nodes)) {
                descriptions.put(
                        node.name(),
                        "no other running storage node has space for %d of its replicas%s. Next: free space, or add or start a storage node"
                                .formatted(node.replicaCount(), describeKeptTargets(node.name())));
            } else if (!stoppedNames.isEmpty()) {
                descriptions.put(
                        node.name(),
                        "copies of its replicas wait for %s to return. Next: start the nodes that are down, or end their maintenance, so that they are replaced after repair_delay"
                                .formatted(NameLists.abbreviateNames(stoppedNames)));
            }
        }
        return descriptions;
    }

    private String describeKeptTargets(String nodeName) {
        List<String> holderNames = caches.listPlacements().stream()
                .filter(placement -> placement.replicas().contains(nodeName))
                .flatMap(placement -> placement.recovery().keptTerms().keySet().stream())
                .distinct()
                .toList();
        return holderNames.isEmpty()
                ? ""
                : ", except perhaps %s, whose kept copies must be resolved first"
                        .formatted(NameLists.abbreviateNames(holderNames));
    }

    /** Lists the groups that have a successor for {@code nodeName}, and still hold its copy. */
    private List<Placement> listLeavingPlacements(String nodeName) {
        return caches.listPlacements().stream()
                .filter(placement -> !placement.replicas().contains(nodeName)
                        && placement.listHolders().contains(nodeName))
                .toList();
    }

    /** Lists the nodes that are down, and that must catch up in one of {@code placements}. */
    private static List<String> listStoppedTargets(List<Placement> placements, List<NodeStatus> nodes) {
        return nodes.stream()
                .filter(node -> !node.live())
                .map(NodeStatus::name)
                .filter(name -> placements.stream()
                        .anyMatch(placement -> placement.replicas().contains(name) && !placement.hasMember(name)))
                .sorted()
                .toList();
    }

    /** Lists the chosen targets that lack the space for one of {@code placements}. */
    private List<String> listFullTargets(List<Placement> placements) {
        return caches.collectWaitingCopies(placements).stream()
                .map(WaitingCopy::nodeName)
                .distinct()
                .sorted()
                .toList();
    }

    /** Ignores the copies in progress, because a move that only waits for its turn needs no operator. */
    private boolean isDrainBlocked(String nodeName, List<NodeStatus> nodes) {
        List<Placement> placements = caches.listPlacements().stream()
                .filter(placement -> placement.replicas().contains(nodeName))
                .toList();
        if (placements.isEmpty()) {
            return false;
        }
        LoadTable loads = LoadTable.createForMoves(
                nodes,
                List.of(),
                new CopyTable(placements, reportReader.fetchReports(Duration.ZERO), List.of()),
                Map.of());
        return placements.stream()
                .noneMatch(placement -> loads.listBestTargets(placement, List.of()).stream()
                        .anyMatch(target -> target.live() && loads.acceptsCopy(placement, target)));
    }

    @Override
    public List<GroupRecoveryResult> recoverGroups(
            List<String> groupNames,
            Set<String> lostNodes,
            boolean acceptDataLoss,
            @Nullable Map<String, String> confirmedRisks,
            boolean dryRun) {
        QuorumBarrier.awaitCommittedWrites(curator);
        groupCreator.awaitFence();
        awaitNodeList();
        for (String nodeName : lostNodes) {
            if (!caches.nodes().getValues().containsKey(nodeName)
                    && !caches.listStorageNodes().contains(nodeName)
                    && countReplicas(nodeName) == 0
                    && listKeptGroups(nodeName).isEmpty()) {
                throw createRefusal("node %s is not known in this region; see `custody node list`".formatted(nodeName));
            }
        }
        return new GroupRecoveryOrder(
                        curator,
                        caches,
                        groupCreator,
                        surveyor,
                        lostNodes,
                        acceptDataLoss,
                        confirmedRisks,
                        dryRun,
                        checkChange)
                .recoverGroups(groupNames);
    }

    @Override
    public boolean allowGroupCreation(Set<String> lostNodes, boolean dryRun) {
        return groupCreator.allowGroupCreation(lostNodes, dryRun, checkChange);
    }

    @Override
    public RegionRecoveryResult recoverRegion(
            String requestId,
            List<String> lostMembers,
            List<String> statedNodes,
            @Nullable String confirmedRisk,
            boolean dryRun,
            Runnable recordAuditEvent) {
        if (fence.findConfirmedGeneration() != null && awaitsNodeList()) {
            return confirmNodeList(requestId, statedNodes, confirmedRisk, dryRun, recordAuditEvent);
        }
        EmbeddedMember localMember = ensembleAccess.localMember();
        if (localMember == null) {
            throw new RegionException(
                    RegionException.Kind.UNAVAILABLE,
                    "this node is not a ZooKeeper member; ask one of "
                            + ensembleAccess.ensemble().listNames(),
                    null);
        }
        RecoveryPlan plan = ensembleAccess.planRecovery(statedNodes, requestId);
        if (!plan.feasible()) {
            throw createRefusal(plan.message());
        }
        if (!dryRun) {
            if (!lostMembers.containsAll(plan.lostMembers())) {
                throw createRefusal("members %s do not answer, but only %s were declared lost; run the command again"
                        .formatted(plan.lostMembers(), lostMembers));
            } else if (confirmedRisk != null && !confirmedRisk.equals(plan.message())) {
                throw createRefusal(GroupRecoveryOrder.describeChangedRisk(plan.message()));
            }
            LOG.warn("an operator ordered a region recovery: {}", plan.message());
            fence.getNodeList().recordOrder(requestId, statedNodes, recordAuditEvent);
            localMember.orderRecovery(plan.lostMembers());
        }
        return new RegionRecoveryResult(plan.lostMembers(), plan.message());
    }

    private boolean awaitsNodeList() {
        return !fence.getNodeList().isConfirmed(fence.getGeneration());
    }

    private void awaitNodeList() {
        long startNanos = System.nanoTime();
        while (awaitsNodeList()) {
            if (System.nanoTime() - startNanos > NODE_LIST_TIMEOUT.toNanos()) {
                throw createRefusal(
                        "the region was recovered, and may have forgotten nodes; confirm them with `custody region recover --region %s`"
                                .formatted(caches.getRegionState().name()));
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    /** Completes a recovery whose order was lost with the node that took it. */
    private RegionRecoveryResult confirmNodeList(
            String requestId,
            List<String> statedNodes,
            @Nullable String confirmedRisk,
            boolean dryRun,
            Runnable recordAuditEvent) {
        if (fence.getNodeList().hasConfirmedOtherGeneration(fence.getGeneration(), requestId)) {
            throw createRefusal(
                    RecoveryPlan.describeRepeat(caches.getRegionState().name(), requestId));
        }
        String message = "region %s has been recovered, and its groups wait for the list of its nodes. %s"
                .formatted(
                        caches.getRegionState().name(),
                        RecoveryPlan.describeNodeList(caches.nodes().getValues().keySet(), statedNodes));
        if (!dryRun) {
            if (confirmedRisk != null && !confirmedRisk.equals(message)) {
                throw createRefusal(GroupRecoveryOrder.describeChangedRisk(message));
            }
            fence.getNodeList().confirmNodes(fence.getGeneration(), requestId, statedNodes, recordAuditEvent);
        }
        return new RegionRecoveryResult(List.of(), message);
    }

    /** Returns the version of {@link Znodes#DRAINING}, which every change of a node raises. The caches are at least as new. */
    private int synchronizeMembership() {
        QuorumBarrier.awaitCommittedWrites(curator);
        int version = StoreClient.callStore(() -> curator.checkExists().forPath(Znodes.DRAINING))
                .getVersion();
        caches.synchronizeAll();
        return version;
    }

    /** Returns false, having changed nothing, if another change of a node has followed {@code version}. */
    private boolean tryChangeMembership(int version, Callable<List<CuratorOp>> planOperations) {
        boolean changed = new ZooKeeperChangeRequestCounter(curator).tryWriteAll(checkChange, () -> {
            List<CuratorOp> operations = new ArrayList<>(planOperations.call());
            operations.addFirst(
                    curator.transactionOp().setData().withVersion(version).forPath(Znodes.DRAINING));
            return operations;
        });
        caches.synchronizeAll();
        return changed;
    }

    private List<CuratorOp> planDraining(String nodeName, boolean draining) throws Exception {
        if (!draining) {
            return planDeletions(nodeName, List.of(caches.drainingNodes()));
        }
        return isDraining(nodeName)
                ? List.of()
                : List.of(curator.transactionOp().create().forPath(Znodes.DRAINING + "/" + nodeName));
    }

    /** Returns the operations that delete the node's znode from each of {@code nodeCaches} that has one. */
    private List<CuratorOp> planDeletions(String nodeName, List<ZnodeCache<?>> nodeCaches) throws Exception {
        List<CuratorOp> operations = new ArrayList<>();
        for (ZnodeCache<?> cache : nodeCaches) {
            if (cache.getValues().containsKey(nodeName)) {
                operations.add(curator.transactionOp()
                        .delete()
                        .forPath(cache.getParentPaths().getFirst() + "/" + nodeName));
            }
        }
        return operations;
    }

    private void checkRegistered(String nodeName) {
        if (!caches.nodes().getValues().containsKey(nodeName)) {
            throw createRefusal("node %s is not registered; see `custody node list`".formatted(nodeName));
        }
    }

    private boolean isDraining(String nodeName) {
        return caches.drainingNodes().getValues().containsKey(nodeName);
    }

    private boolean isCandidate(String nodeName) {
        return caches.listNodes().stream()
                .anyMatch(node -> node.name().equals(nodeName) && LoadTable.isCandidate(node));
    }

    private List<String> listKeptGroups(String nodeName) {
        Stream<String> placedNames = caches.listPlacements().stream()
                .filter(placement -> placement.recovery().keptTerms().containsKey(nodeName))
                .map(Placement::groupName);
        return Stream.concat(
                        placedNames, UnlistedCopies.listGroupsByNode(caches).getOrDefault(nodeName, List.of()).stream())
                .toList();
    }

    private int countReplicas(String nodeName) {
        return (int) caches.listPlacements().stream()
                .filter(placement -> placement.listHolders().contains(nodeName))
                .count();
    }

    private void checkQuorumSurvivesFailure(String memberName) {
        Ensemble ensemble = ensembleAccess.ensemble();
        long servingCount = ensembleAccess.fetchPhases().entrySet().stream()
                .filter(entry ->
                        entry.getValue() == Phase.SERVING && !entry.getKey().equals(memberName))
                .count();
        if (servingCount <= ensemble.getQuorumSize()) {
            throw createRefusal(
                    "without node %s, %d of the %d zookeeper_members serve, and one more failure ends the quorum; start a replacement with its name and host, or pass --force"
                            .formatted(
                                    memberName, servingCount, ensemble.members().size()));
        }
    }

    /** A drain needs running nodes to move replicas to. A removal must be possible while a second node is down. */
    private void checkEnoughNodesRemain(String nodeName, boolean countsOnlyLiveNodes) {
        long remainingCount = caches.listNodes().stream()
                .filter(node -> LoadTable.isCandidate(node) && !node.name().equals(nodeName))
                .filter(node -> node.live() || !countsOnlyLiveNodes)
                .count();
        if (remainingCount < LoadTable.REPLICA_COUNT) {
            throw createRefusal(
                    "without node %s the region has %d %sstorage nodes, and a group needs %d; add or start a node first"
                            .formatted(
                                    nodeName,
                                    remainingCount,
                                    countsOnlyLiveNodes ? "running " : "",
                                    LoadTable.REPLICA_COUNT));
        }
    }
}
