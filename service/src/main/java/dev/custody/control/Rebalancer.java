package dev.custody.control;

import static java.util.stream.Collectors.toSet;

import dev.custody.model.Placement;
import dev.custody.replication.WaitingCopy;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.ZooKeeper;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies {@link ReplicaPlanner} while this node is the controller. It keeps no durable state of its own. */
final class Rebalancer implements ControllerListener {
    static final Duration ROUND_INTERVAL = Duration.ofMillis(500);
    private static final Logger LOG = LoggerFactory.getLogger(Rebalancer.class);

    private final CuratorFramework curator;
    private final RegionCaches caches;
    private final StorageReportReader reportReader;
    private final RecoveryFence fence;
    private final Duration repairDelay;
    private final UnaccountedBytesMeter unaccountedBytesMeter = new UnaccountedBytesMeter();
    private final GrowthMeter growthMeter = new GrowthMeter();

    /** When this controller first saw each node absent outside a maintenance. A new controller starts over, which only delays a repair. */
    private final Map<String, Long> absenceStartNanos = new HashMap<>();

    private volatile boolean controlling;

    /** False once a round has found nothing to do, until a cache changes. An idle round then costs nothing per group. */
    private volatile boolean isPlanningDue = true;

    /** The last input that needed no change. Racks of unequal size make planning slow, since loads never even out. */
    private PlanningRound.@Nullable Input stableInput;

    Rebalancer(
            CuratorFramework curator,
            RegionCaches caches,
            StorageReportReader reportReader,
            RecoveryFence fence,
            Duration repairDelay) {
        this.fence = fence;
        this.reportReader = reportReader;
        this.curator = curator;
        this.caches = caches;
        this.repairDelay = repairDelay;
        caches.listCaches().forEach(cache -> cache.addListener((_, _) -> isPlanningDue = true));
    }

    @Override
    public void startControlling() {
        controlling = true;
    }

    @Override
    public void stopControlling() {
        controlling = false;
    }

    /** Blocks on ZooKeeper. Call it from one thread. */
    void runRound() {
        ZooKeeper handle = StoreClient.findConnectedHandle(curator);
        if (!controlling || handle == null) {
            absenceStartNanos.clear();
            unaccountedBytesMeter.clearEstimates();
            growthMeter.clearHistory();
            isPlanningDue = true;
            return;
        }
        if (!isPlanningDue && !reportReader.hasUnreadReport()) {
            return;
        }
        // This also waits for the previous round's writes.
        caches.synchronizeAll();
        isPlanningDue = false;
        List<NodeStatus> nodes = caches.listNodesByReachability();
        Set<String> overdueNodes = findOverdueNodes(nodes);
        if (nodes.stream().anyMatch(node -> !node.live() && !overdueNodes.contains(node.name()))) {
            // The repair delay or the maintenance of an absent node is still running.
            isPlanningDue = true;
        }
        List<Placement> placements = caches.listPlacements();
        List<StorageReport> reports = reportReader.fetchReports(Duration.ZERO);
        List<WaitingCopy> waitingCopies = caches.collectWaitingCopies(placements);
        var copies = new CopyTable(placements, reports, waitingCopies);
        Map<String, UnaccountedBytesMeter.Result> unaccountedBytesByNode =
                unaccountedBytesMeter.measureBytes(nodes, placements, copies, System.nanoTime());
        boolean isGrowing = growthMeter.measureGrowth(nodes, placements, copies, System.nanoTime());
        if (unaccountedBytesMeter.hasPendingCorrection() || isGrowing) {
            isPlanningDue = true;
        }
        var input = new PlanningRound.Input(
                nodes, overdueNodes, placements, reports, waitingCopies, unaccountedBytesByNode, isGrowing);
        if (input.equals(stableInput)) {
            return;
        }
        List<Placement> changes = ReplicaPlanner.planChanges(input);
        if (changes.isEmpty()) {
            stableInput = input;
        } else {
            isPlanningDue = true;
            LOG.info("changing {} placements; nodes past the repair delay: {}", changes.size(), overdueNodes);
        }

        for (Placement change : changes) {
            Long generation = fence.findConfirmedGeneration();
            if (generation == null || change.recovery().generation() < generation) {
                continue;
            }
            handle.setData(
                    Znodes.getGroupPath(change.groupName()),
                    Znodes.CBOR.encode(change),
                    change.version(),
                    // A change that lost its compare-and-set is planned again in the next round.
                    (code, path, _, _) -> LOG.debug("changing {} ended with code={}", path, code),
                    null);
        }
    }

    private Set<String> findOverdueNodes(List<NodeStatus> nodes) {
        long nowNanos = System.nanoTime();
        Set<String> absentNames = nodes.stream()
                .filter(node -> !node.live() && node.maintenanceEndMillis() == null)
                .map(NodeStatus::name)
                .collect(toSet());
        absenceStartNanos.keySet().retainAll(absentNames);
        absentNames.forEach(name -> absenceStartNanos.putIfAbsent(name, nowNanos));
        return absenceStartNanos.entrySet().stream()
                .filter(absence ->
                        Duration.ofNanos(nowNanos - absence.getValue()).compareTo(repairDelay) >= 0)
                .map(Map.Entry::getKey)
                .collect(toSet());
    }
}
