package dev.custody.api;

import dev.custody.api.model.CapacityReport;
import dev.custody.api.model.EnsembleHealth;
import dev.custody.api.model.NodeState;
import dev.custody.control.NodeStatus;
import dev.custody.control.Region;
import dev.custody.control.UsageHistory;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Reporting the region's space and its growth. */
record CapacityRoutes(String nodeName, Region region, NodeMonitor monitor) {
    List<Route> listRoutes() {
        return List.of(Route.createGet("/v1/reports/capacity", _ -> {
            EnsembleHealth ensemble = monitor.probeEnsemble();
            return describeCapacity(
                    region.getName(),
                    region.readUsageHistory(),
                    region.listNodes(),
                    node -> isRunning(node, ensemble, nodeName),
                    System.currentTimeMillis());
        }));
    }

    /** A session outlasts its node, and an election renews it. The probe of a ZooKeeper member shows its loss at once. */
    static boolean isRunning(NodeStatus node, EnsembleHealth ensemble, String localNodeName) {
        return node.live()
                && ensemble.resolveNodeState(node.name(), true, localNodeName) == NodeState.UP
                && !ensemble.members()
                        .contains(new EnsembleHealth.Member(node.name(), EnsembleHealth.MemberState.UNREACHABLE));
    }

    static CapacityReport describeCapacity(
            String regionName,
            UsageHistory storedHistory,
            List<NodeStatus> nodes,
            Predicate<NodeStatus> isRunning,
            long timeMillis) {
        UsageHistory history = storedHistory.addSample(nodes, timeMillis);
        List<String> downNodes = listStorageNodes(nodes, isRunning.negate());
        List<String> drainingNodes = listStorageNodes(nodes, isRunning.and(NodeStatus::draining));
        Map<String, UsageHistory.Space> spaces = new TreeMap<>(history.spaceByNode());
        downNodes.forEach(spaces::remove);
        long usedBytes = spaces.values().stream()
                .mapToLong(UsageHistory.Space::usedBytes)
                .sum();
        drainingNodes.forEach(spaces::remove);
        long freeBytes = spaces.values().stream()
                .mapToLong(UsageHistory.Space::freeBytes)
                .sum();
        Long growthBytes = history.computeGrowthBytesPerDay();
        Map.Entry<String, UsageHistory.Space> fullest = spaces.entrySet().stream()
                .max(Comparator.comparingDouble(entry -> entry.getValue().computeUsedPercent()))
                .orElse(null);
        return new CapacityReport(
                regionName,
                usedBytes,
                freeBytes,
                history.measurePeriod().toSeconds(),
                growthBytes,
                growthBytes == null || growthBytes <= 0 ? null : (double) freeBytes / growthBytes,
                fullest == null ? null : fullest.getKey(),
                fullest == null ? null : fullest.getValue().computeUsedPercent(),
                downNodes,
                drainingNodes);
    }

    private static List<String> listStorageNodes(List<NodeStatus> nodes, Predicate<NodeStatus> condition) {
        return nodes.stream()
                .filter(NodeStatus::storage)
                .filter(condition)
                .map(NodeStatus::name)
                .sorted()
                .toList();
    }
}
