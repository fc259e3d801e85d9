package dev.custody.replication;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.replication.ReplicationMessage.ReplicationBatch;
import dev.custody.simulation.CatalogStore;
import dev.custody.simulation.InMemoryVolume;
import dev.custody.simulation.NetworkFabric;
import dev.custody.simulation.Scheduler;
import dev.custody.storage.StorageOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;

/** One shard of a simulated region, whose nodes are named n1, n2 and so on. */
final class ReplicaRegion {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    /** Frequent checkpoints and scrubs, and a log retention of a few dozen entries. */
    static final StorageOptions OPTIONS = new StorageOptions(
            32 << 10,
            256 << 10,
            Duration.ofSeconds(2),
            4,
            32 << 10,
            256 << 10,
            1 << 20,
            Duration.ofSeconds(5),
            1 << 20);

    private final Scheduler scheduler;
    private final NetworkFabric fabric;
    private final CatalogStore catalog;
    private final Map<String, ReplicaNode> nodes = new TreeMap<>();
    private final Map<UUID, History> histories = new HashMap<>();
    private final List<UUID> groupIds = new ArrayList<>();
    private long lastValue;
    private boolean flippedBits;

    ReplicaRegion(long seed, int nodeCount) {
        this(seed, nodeCount, OPTIONS);
    }

    ReplicaRegion(long seed, int nodeCount, StorageOptions options) {
        scheduler = new Scheduler(seed);
        fabric = new NetworkFabric(scheduler);
        catalog = new CatalogStore(scheduler);
        for (int number = 1; number <= nodeCount; number++) {
            nodes.put("n" + number, new ReplicaNode(this, "n" + number, options));
        }
        nodes.values().forEach(ReplicaNode::start);
    }

    Scheduler getScheduler() {
        return scheduler;
    }

    NetworkFabric getFabric() {
        return fabric;
    }

    CatalogStore getCatalog() {
        return catalog;
    }

    ReplicaNode getNode(String name) {
        return nodes.get(name);
    }

    List<ReplicaNode> listNodes() {
        return List.copyOf(nodes.values());
    }

    List<String> listNodeNames() {
        return List.copyOf(nodes.keySet());
    }

    List<UUID> listGroupIds() {
        return groupIds;
    }

    History getHistory(UUID groupId) {
        return histories.computeIfAbsent(groupId, _ -> new History());
    }

    UUID createGroup(List<String> replicas) {
        UUID groupId = catalog.createPlacement("group-" + groupIds.size(), replicas);
        groupIds.add(groupId);
        return groupId;
    }

    /** Returns the running nodes that act as primary, deposed ones included. */
    List<ReplicaNode> listPrimaries(UUID groupId) {
        return nodes.values().stream()
                .filter(node -> node.getLoop().isRunning() && node.isPrimaryOf(groupId))
                .toList();
    }

    /** Appends a value at every node that acts as primary. */
    void submitWrite(UUID groupId, int paddingBytes) {
        for (ReplicaNode node : listPrimaries(groupId)) {
            node.findStateMachine(groupId).writeValue(++lastValue, paddingBytes);
        }
    }

    void submitBulkWrite(UUID groupId) {
        for (ReplicaNode node : listPrimaries(groupId)) {
            node.findStateMachine(groupId).writeBulkValue(++lastValue, null);
        }
    }

    /** The payload reaches each entry node after the delay that {@code drawDelay} gives for it, or never if that is null. */
    void submitSharedWrite(UUID groupId, Function<String, Duration> drawDelay) {
        for (ReplicaNode node : listPrimaries(groupId)) {
            CheckedStateMachine primary = node.findStateMachine(groupId);
            long value = ++lastValue;
            var sharing = new PayloadSharing(
                    new UUID(0, value), node.getName(), primary.getLog().listEntryNodes());
            for (String nodeName : sharing.nodes()) {
                Duration delay = drawDelay.apply(nodeName);
                if (delay == null) {
                    continue;
                }
                getNode(nodeName).getLoop().schedule(delay, () -> {
                    getNode(nodeName).cachePayload(sharing.payloadId(), CheckedStateMachine.createBlocks(value));
                    if (nodeName.equals(node.getName()) && primary.isPrimary()) {
                        primary.writeBulkValue(value, sharing);
                    }
                });
            }
        }
    }

    void commitWrites(UUID groupId, int writeCount) {
        for (int index = 0; index < writeCount; index++) {
            waitUntil("a primary serves", () -> !listPrimaries(groupId).isEmpty());
            int acknowledgedCount = getHistory(groupId).getAcknowledgedCount();
            submitWrite(groupId, 0);
            waitUntil("a write commits", () -> getHistory(groupId).getAcknowledgedCount() > acknowledgedCount);
        }
    }

    /** Flips a random bit in each nonempty file of the node that {@code fileNames} lists. */
    void flipBits(ReplicaNode node, List<String> fileNames) {
        flippedBits = true;
        InMemoryVolume volume = node.getVolume();
        for (String fileName : fileNames) {
            if (volume.getFileSize(fileName) > 0) {
                volume.flipBit(fileName, scheduler.getRandom().nextLong(volume.getFileSize(fileName)));
            }
        }
    }

    boolean hasFlippedBits() {
        return flippedBits;
    }

    void isolateNode(String name) {
        fabric.partitionNodes(
                List.of(name),
                nodes.keySet().stream().filter(other -> !other.equals(name)).toList());
    }

    /** Returns whether exactly the running boots of the listed replicas are in sync, and one of them serves. */
    boolean isFullyReplicated(UUID groupId) {
        Placement placement = catalog.getPlacement(groupId);
        Set<NodeId> expectedMembers = placement.replicas().stream()
                .map(nodes::get)
                .filter(node -> !node.getLoop().isKilled())
                .map(ReplicaNode::getNodeId)
                .collect(Collectors.toSet());
        return expectedMembers.size() == placement.replicas().size()
                && expectedMembers.equals(Set.copyOf(placement.inSync()))
                && placement.primary() != null
                && nodes.get(placement.primary().name()).isPrimaryOf(groupId);
    }

    /** Returns whether, in addition, every replica has applied the whole history and can read it. */
    boolean hasConverged(UUID groupId) {
        return isFullyReplicated(groupId)
                && areAllReplicasReadable(groupId)
                && catalog.getPlacement(groupId).replicas().stream()
                        .allMatch(name ->
                                nodes.get(name).findStateMachine(groupId).getValueCount()
                                        == getHistory(groupId).listValues().size());
    }

    boolean areAllReplicasReadable(UUID groupId) {
        return catalog.getPlacement(groupId).replicas().stream()
                .map(name -> nodes.get(name).findStateMachine(groupId))
                .allMatch(stateMachine -> stateMachine != null && stateMachine.verifyBlocks());
    }

    /** Checks the central invariant: each running boot that the stored placement names holds all committed entries. */
    void checkInSyncMembers(UUID groupId) {
        Placement placement = catalog.getPlacement(groupId);
        long commitIndex = getHistory(groupId).getCommitIndex();
        for (NodeId member : listRunningMembers(placement)) {
            assertTrue(
                    commitIndex == 0 || nodes.get(member.name()).holdsDurably(groupId, commitIndex),
                    () -> "member=%s lacks commitIndex=%d in %s".formatted(member, commitIndex, placement));
        }
    }

    /** Lists the in-sync boots that have not ended, paused ones included. */
    List<NodeId> listRunningMembers(Placement placement) {
        return placement.inSync().stream()
                .filter(member -> nodes.get(member.name()).getNodeId().equals(member)
                        && !nodes.get(member.name()).getLoop().isKilled())
                .toList();
    }

    /** Moves the role to {@code members}, the first of which becomes primary, as a wrong suspicion would. */
    void forceFailover(UUID groupId, List<NodeId> members) {
        Placement placement = catalog.getPlacement(groupId);
        catalog.compareAndSet(Placements.replaceTerm(placement, placement.term() + 1, members.getFirst(), members));
    }

    /** Plans a {@code group recover} through a running node. It takes up to 5 s of virtual time. */
    GroupRecovery.Plan planRecovery(UUID groupId, Set<String> lostNodes, boolean acceptDataLoss) {
        Placement placement = catalog.getPlacement(groupId);
        var recovery = new GroupRecovery(placement, catalog.listStorageNodes(), lostNodes);
        List<String> runningNodes = nodes.values().stream()
                .filter(node -> !node.getLoop().isKilled())
                .map(ReplicaNode::getName)
                .toList();
        return recovery.planRecovery(surveyCopies(placement, recovery.listSurveyedNodes(runningNodes)), acceptDataLoss);
    }

    Map<String, CopyReport> surveyCopies(Placement placement, List<String> nodeNames) {
        ReplicaNode node = nodes.values().stream()
                .filter(candidate -> candidate.getLoop().isRunning())
                .findFirst()
                .orElseThrow();
        var reports = CompletableFuture.supplyAsync(
                        () -> node.getManager().surveyCopies(placement, nodeNames), node.getLoop())
                .thenCompose(Function.identity());
        waitUntil("the survey ends", reports::isDone);
        return reports.join();
    }

    /** Keeps a node from learning of new terms, while its heartbeats and lease requests are still answered. */
    void hideTermsFrom(ReplicaNode node) {
        long bootId = node.getNodeId().bootId();
        catalog.setConnected(node.getName(), false);
        fabric.setDropFilter(message -> message instanceof ReplicationBatch batch && batch.receiverBootId() == bootId);
    }

    void waitForConvergence() {
        waitUntil("all groups converge", () -> groupIds.stream().allMatch(this::hasConverged));
    }

    void waitUntil(String description, BooleanSupplier condition) {
        long deadlineMillis = scheduler.getTimeMillis() + TIMEOUT.toMillis();
        while (!condition.getAsBoolean()) {
            assertTrue(
                    scheduler.getTimeMillis() < deadlineMillis,
                    () -> "timeout waiting until %s: %s".formatted(description, catalog.listPlacements()));
            scheduler.runFor(POLL_INTERVAL);
        }
    }
}
