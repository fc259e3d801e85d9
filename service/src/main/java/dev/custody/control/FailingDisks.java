package dev.custody.control;

import dev.custody.control.Znodes.Liveness;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** This node's report of a failing disk, and the order of all nodes' reports. Thread-safe. */
final class FailingDisks {
    private final ZnodeCache<Liveness> liveNodes;
    private final Runnable publishReport;
    private final Set<Integer> reportingShards = ConcurrentHashMap.newKeySet();

    private volatile List<String> failingNodes = List.of();
    private volatile long localRank;

    FailingDisks(ZnodeCache<Liveness> liveNodes, Runnable publishReport) {
        this.liveNodes = liveNodes;
        this.publishReport = publishReport;
        liveNodes.addListener((_, _) -> updateFailingNodes());
    }

    /** See {@link dev.custody.replication.Catalog#listFailingNodes}. */
    List<String> listFailingNodes() {
        return failingNodes;
    }

    /** See {@link Liveness#failingDiskRank}. */
    long getLocalRank() {
        return localRank;
    }

    synchronized void recordReport(int shardIndex, boolean isFailing) {
        if (isFailing) {
            reportingShards.add(shardIndex);
        } else {
            reportingShards.remove(shardIndex);
        }
        if (reportingShards.isEmpty() != (localRank == 0)) {
            localRank = reportingShards.isEmpty() ? 0 : findHighestRank() + 1;
            publishReport.run();
        }
    }

    private long findHighestRank() {
        return liveNodes.getValues().values().stream()
                .mapToLong(Liveness::failingDiskRank)
                .max()
                .orElse(0);
    }

    /** The sort is stable, so equal ranks stay in the order of their names. */
    private void updateFailingNodes() {
        failingNodes = liveNodes.getValues().entrySet().stream()
                .filter(entry -> entry.getValue().failingDiskRank() > 0)
                .sorted(Comparator.comparingLong(entry -> entry.getValue().failingDiskRank()))
                .map(Map.Entry::getKey)
                .toList();
    }
}
