package dev.custody.replication;

import dev.custody.model.Blocks;
import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.simulation.InMemoryVolume;
import dev.custody.simulation.KeptCopyOracle;
import dev.custody.simulation.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * Runs writes and reads under random faults, then stops the faults and requires every group to converge. Any number of
 * nodes may crash, pause or be cut off at once. Only one disk at a time is wiped, rolled back or damaged, which is what
 * the protocol promises to survive.
 */
final class FaultScenario {
    private static final int FAULT_COUNT = 30;
    private static final int GROUP_COUNT = 3;
    private static final int SHARED_WRITE_COUNT = 32;

    private final ReplicaRegion region;
    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final KeptCopyOracle keptCopies;
    private final int replicaCount;
    private final Map<String, InMemoryVolume> volumeBackups = new HashMap<>();
    private final Duration maxFaultInterval;
    private final Duration maxOperationInterval;

    /** The node whose disk has failed since the groups last converged, if any. */
    private ReplicaNode failedDiskNode;

    private boolean loadRunning = true;
    private boolean shutdownsEnabled;
    private boolean fullVolumesEnabled;
    private boolean bulkEntriesEnabled;
    private boolean sharedPayloadsEnabled;

    FaultScenario(long seed) {
        int nodeCount = List.of(3, 3, 3, 4, 5, 5, 2, 1).get(Math.floorMod(seed, 8));
        region = new ReplicaRegion(seed, nodeCount);
        keptCopies = new KeptCopyOracle(
                region.getCatalog(), name -> region.getNode(name).getStore());
        scheduler = region.getScheduler();
        random = scheduler.getRandom();
        replicaCount = Math.min(3, nodeCount);
        maxFaultInterval = Duration.ofMillis(drawElement(List.of(100, 1500, 3000, 6000)));
        maxOperationInterval = Duration.ofMillis(maxFaultInterval.toMillis() / drawElement(List.of(5, 20, 50)));
    }

    /** Precedes a third of the faults with the graceful shutdown of a node, which exits at an arbitrary point. */
    FaultScenario enableShutdowns() {
        shutdownsEnabled = true;
        return this;
    }

    /** Precedes a third of the faults with a change of one node's space. */
    FaultScenario enableFullVolumes() {
        fullVolumesEnabled = true;
        return this;
    }

    /** Makes half of the writes bulk entries. */
    FaultScenario enableBulkEntries() {
        bulkEntriesEnabled = true;
        return this;
    }

    /** Precedes each fault with a burst of entries, whose shared payloads arrive early, late or never. */
    FaultScenario enableSharedPayloads() {
        sharedPayloadsEnabled = true;
        return this;
    }

    /** Returns the history of each group, which is a function of the seed. */
    List<List<Long>> runScenario() {
        for (int index = 0; index < GROUP_COUNT; index++) {
            region.createGroup(drawReplicas());
        }
        submitOperation();
        for (int index = 0; index < FAULT_COUNT; index++) {
            scheduler.runFor(scheduler.drawDuration(Duration.ZERO, maxFaultInterval));
            injectFault();
        }
        repairRegion();
        loadRunning = false;
        scheduler.runFor(Duration.ofSeconds(5));
        region.waitForConvergence();
        for (UUID groupId : region.listGroupIds()) {
            History history = region.getHistory(groupId);
            int acknowledgedCount = history.getAcknowledgedCount();
            region.waitUntil("writes resume", () -> {
                region.submitWrite(groupId, 0);
                return history.getAcknowledgedCount() > acknowledgedCount;
            });
        }
        region.waitForConvergence();
        return region.listGroupIds().stream()
                .map(groupId -> region.getHistory(groupId).listValues())
                .toList();
    }

    private void submitOperation() {
        if (!loadRunning) {
            return;
        }
        UUID groupId = drawElement(region.listGroupIds());
        region.listGroupIds().forEach(region::checkInSyncMembers);
        for (int count = random.nextInt(3); count > 0; count--) {
            if (bulkEntriesEnabled && random.nextBoolean()) {
                region.submitBulkWrite(groupId);
            } else {
                region.submitWrite(groupId, 0);
            }
        }
        for (ReplicaNode node : region.listPrimaries(groupId)) {
            CheckedStateMachine stateMachine = node.findStateMachine(groupId);
            if (fullVolumesEnabled) {
                stateMachine.getLog().requestSpace(Blocks.BLOCK_BYTES);
            }
            switch (random.nextInt(10)) {
                case 0 -> stateMachine.verifyBlocks();
                case 1, 2 -> stateMachine.readAfterConfirmation();
                default -> stateMachine.readUnderLease();
            }
        }
        scheduler.schedule(scheduler.drawDuration(Duration.ZERO, maxOperationInterval), this::submitOperation);
    }

    private void shutDownNode(ReplicaNode node) {
        NodeId stoppingBoot = node.getNodeId();
        node.beginShutdown();
        scheduler.schedule(scheduler.drawDuration(Duration.ZERO, Duration.ofSeconds(1)), () -> {
            if (node.getNodeId().equals(stoppingBoot)) {
                stopNode(node, node::kill);
            }
        });
    }

    /** The volume becomes full, or nearly large enough to join, which can make its node discard a copy. */
    private void limitSpace(ReplicaNode node) {
        freeVolumes();
        InMemoryVolume volume = node.getVolume();
        volume.setCapacityBytes(0);
        if (random.nextInt(4) == 0) {
            scheduler.runFor(Duration.ofSeconds(3));
            volume.setCapacityBytes(volume.getAllocatedBytes()
                    + ReplicaRegion.OPTIONS.reservedBytes()
                    + FollowerSet.JOIN_MARGIN_BYTES
                    + random.nextLong(16) * Blocks.BLOCK_BYTES);
            scheduler.runFor(Duration.ofSeconds(27));
        }
    }

    private void freeVolumes() {
        region.listNodes().forEach(node -> node.getVolume().setCapacityBytes(1L << 40));
    }

    private void submitSharedWrites(UUID groupId) {
        if (random.nextInt(4) == 0) {
            drawElement(region.listNodes()).getLoop().setMaxBackgroundDelay(Duration.ofSeconds(1));
        }
        double lossProbability = drawProbability();
        Duration maxDelay = Duration.ofMillis(drawElement(List.of(5, 1000)));
        for (int index = 0; index < SHARED_WRITE_COUNT; index++) {
            region.submitSharedWrite(
                    groupId,
                    _ -> random.nextDouble() < lossProbability
                            ? null
                            : scheduler.drawDuration(Duration.ZERO, maxDelay));
        }
        scheduler.runFor(scheduler.drawDuration(Duration.ZERO, maxDelay.multipliedBy(3)));
    }

    private void injectFault() {
        if (sharedPayloadsEnabled) {
            submitSharedWrites(drawElement(region.listGroupIds()));
        }
        if (fullVolumesEnabled && random.nextInt(3) == 0) {
            limitSpace(drawElement(region.listNodes()));
        }
        if (shutdownsEnabled && random.nextInt(3) == 0) {
            shutDownNode(drawElement(region.listNodes()));
        }
        ReplicaNode node = drawElement(region.listNodes());
        switch (random.nextInt(20)) {
            case 0 -> stopNode(node, node::kill);
            case 1 -> stopNode(node, node::cutPower);
            case 2 -> region.listNodes().forEach(each -> stopNode(each, each::cutPower));
            case 3 -> pauseNode(node);
            case 4 -> region.isolateNode(node.getName());
            case 5 -> region.getFabric().blockRoute(node.getName(), drawElement(region.listNodeNames()));
            case 6, 7 -> healNetwork();
            case 8 -> region.getFabric().setFaultProbabilities(drawProbability(), drawProbability(), drawProbability());
            case 9 -> region.getCatalog().setConnected(node.getName(), false);
            case 10 -> region.getCatalog().setMaxDelay(Duration.ofMillis(drawElement(List.of(1, 100, 1500))));
            case 11 -> node.getLoop().setMaxBackgroundDelay(Duration.ofMillis(drawElement(List.of(1, 30, 300))));
            case 12 -> region.getCatalog().setReplicas(drawElement(region.listGroupIds()), drawReplicas());
            case 13 -> region.listNodes().forEach(this::backUpVolume);
            case 14 -> {
                region.isolateNode(node.getName());
                region.getCatalog().setConnected(node.getName(), false);
            }
            case 15 -> repairRegion();
            case 16, 17 -> forceFailover(drawElement(region.listGroupIds()));
            default -> failDisk(failedDiskNode == null ? node : failedDiskNode);
        }
    }

    private void forceFailover(UUID groupId) {
        List<NodeId> members =
                new ArrayList<>(region.listRunningMembers(region.getCatalog().getPlacement(groupId)));
        if (members.size() < 3) {
            return;
        }
        Collections.shuffle(members, random);
        region.forceFailover(groupId, members.subList(0, 2));
        if (random.nextBoolean()) {
            region.hideTermsFrom(region.getNode(members.getLast().name()));
        }
        if (random.nextInt(4) == 0) {
            for (NodeId member : members.subList(0, 2)) {
                region.getNode(member.name()).cutPower();
                region.getNode(member.name()).start();
            }
        }
    }

    private void backUpVolume(ReplicaNode node) {
        volumeBackups.put(node.getName(), node.getVolume().copy());
    }

    private void failDisk(ReplicaNode node) {
        if (replicaCount == 1) {
            return;
        }
        failedDiskNode = node;
        InMemoryVolume backup = volumeBackups.get(node.getName());
        int kind = random.nextInt(4);
        if (kind == 0) {
            List<String> fileNames = new ArrayList<>(node.getVolume().listFiles());
            fileNames.removeIf(_ -> random.nextBoolean());
            region.flipBits(node, fileNames);
        } else {
            stopNode(
                    node, () -> node.replaceVolume(kind == 1 || backup == null ? new InMemoryVolume() : backup.copy()));
        }
        if (random.nextInt(3) == 0) {
            region.listNodes().forEach(each -> stopNode(each, each::cutPower));
        }
    }

    private void stopNode(ReplicaNode node, Runnable stop) {
        stop.run();
        scheduler.schedule(drawOutage(), () -> startIfKilled(node));
    }

    private void pauseNode(ReplicaNode node) {
        node.getLoop().pause();
        scheduler.schedule(drawOutage(), node.getLoop()::resume);
    }

    private static void startIfKilled(ReplicaNode node) {
        if (node.getLoop().isKilled()) {
            node.start();
        }
    }

    private void healNetwork() {
        region.getFabric().healPartitions();
        region.getFabric().setDropFilter(_ -> false);
        region.getFabric().setFaultProbabilities(0, 0, 0);
        region.listNodeNames().forEach(name -> region.getCatalog().setConnected(name, true));
    }

    /** Ends all faults, and waits, under load, until every group has all its replicas again, undamaged. */
    private void repairRegion() {
        freeVolumes();
        healNetwork();
        region.getCatalog().setMaxDelay(Duration.ofMillis(10));
        for (ReplicaNode node : region.listNodes()) {
            startIfKilled(node);
            node.getLoop().resume();
            node.getLoop().setMaxBackgroundDelay(Duration.ofMillis(2));
        }
        if (failedDiskNode != null && region.hasFlippedBits()) {
            // Damage can stay hidden until a restart reads the log, or the scrub reads the blocks.
            failedDiskNode.kill();
            failedDiskNode.start();
            scheduler.runFor(Duration.ofSeconds(8));
        }
        region.waitUntil("all groups are fully replicated", () -> {
            region.listGroupIds().forEach(this::recoverIfSingleCopy);
            region.listGroupIds().forEach(this::giveUpKeptCopies);
            return region.listGroupIds().stream()
                    .allMatch(groupId -> region.isFullyReplicated(groupId) && region.areAllReplicasReadable(groupId));
        });
        failedDiskNode = null;
    }

    /**
     * A deposed primary keeps its uncommitted tail if all members lose power before the next term has a durable entry,
     * because rolled-back disks would look the same. No other copy may be kept, and nothing may be lost with that one.
     */
    private void giveUpKeptCopies(UUID groupId) {
        keptCopies.checkKeptCopies();
        Placement placement = region.getCatalog().getPlacement(groupId);
        Set<String> keptNames = placement.recovery().keptTerms().keySet();
        if (!keptNames.isEmpty()
                && Collections.disjoint(keptNames, Placements.listNames(placement.inSync()))
                && region.planRecovery(groupId, keptNames, true) instanceof GroupRecovery.Plan.Accepted plan) {
            region.getCatalog().compareAndSet(plan.proposal());
        }
    }

    /** The one stall that needs an operator. The remaining copy is intact here, so still nothing may be lost. */
    private void recoverIfSingleCopy(UUID groupId) {
        Placement placement = region.getCatalog().getPlacement(groupId);
        // A damaged primary is running, but may be unable to read the entries that the other member lacks.
        boolean allRestarted = placement.inSync().stream()
                .filter(member -> !(region.hasFlippedBits() && region.getNode(member.name()) == failedDiskNode))
                .noneMatch(member -> region.getNode(member.name()).getNodeId().equals(member));
        if (failedDiskNode != null
                && placement.primary() != null
                && placement.inSync().size() == 2
                && allRestarted
                && Placements.listNames(placement.inSync()).contains(failedDiskNode.getName())) {
            scheduler.runFor(Duration.ofSeconds(3));
            // The command is refused while a node is down, and is then repeated.
            if (region.getCatalog().getPlacement(groupId).equals(placement)
                    && region.planRecovery(groupId, Set.of(failedDiskNode.getName()), true)
                            instanceof GroupRecovery.Plan.Accepted plan) {
                region.getCatalog().compareAndSet(plan.proposal());
            }
        }
    }

    private List<String> drawReplicas() {
        List<String> names = new ArrayList<>(region.listNodeNames());
        Collections.shuffle(names, random);
        return List.copyOf(names.subList(0, replicaCount));
    }

    private Duration drawOutage() {
        return scheduler.drawDuration(Duration.ZERO, Duration.ofMillis(drawElement(List.of(50, 3000, 10_000))));
    }

    private double drawProbability() {
        return drawElement(List.of(0.0, 0.02, 0.2));
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
