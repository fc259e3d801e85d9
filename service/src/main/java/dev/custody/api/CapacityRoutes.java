package dev.custody.api;

import dev.custody.api.model.CapacityReport;
import dev.custody.control.Region;
import dev.custody.control.UsageHistory;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Reporting the region's space and its growth. */
record CapacityRoutes(Region region) {
    List<Route> listRoutes() {
        return List.of(Route.createGet(
                "/v1/reports/capacity",
                _ -> describeHistory(
                        region.getName(),
                        region.readUsageHistory().addSample(region.listNodes(), System.currentTimeMillis()))));
    }

    static CapacityReport describeHistory(String regionName, UsageHistory history) {
        long freeBytes = history.spaceByNode().values().stream()
                .mapToLong(UsageHistory.Space::freeBytes)
                .sum();
        Long growthBytes = history.computeGrowthBytesPerDay();
        Map.Entry<String, UsageHistory.Space> fullest = history.spaceByNode().entrySet().stream()
                .max(Comparator.comparingDouble(entry -> entry.getValue().computeUsedPercent()))
                .orElse(null);
        return new CapacityReport(
                regionName,
                history.samples().getLast().usedBytes(),
                freeBytes,
                history.measurePeriod().toSeconds(),
                growthBytes,
                growthBytes == null || growthBytes <= 0 ? null : (double) freeBytes / growthBytes,
                fullest == null ? null : fullest.getKey(),
                fullest == null ? null : fullest.getValue().computeUsedPercent());
    }
}
