package dev.custody.api.model;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET /v1/reports/capacity}.
 *
 * @param growthBytesPerDay null with less than an hour of history
 * @param daysLeft null unless the used space grows
 * @param downNodes the storage nodes whose space is unknown, and in neither sum
 * @param drainingNodes the running storage nodes whose free space is not counted
 */
public record CapacityReport(
        String region,
        long usedBytes,
        long freeBytes,
        long historySeconds,
        @Nullable Long growthBytesPerDay,
        @Nullable Double daysLeft,
        @Nullable String fullestNode,
        @Nullable Double fullestNodeUsedPercent,
        List<String> downNodes,
        List<String> drainingNodes) {
    /** A node of 0.4.0 sends neither list. */
    public CapacityReport {
        downNodes = Objects.requireNonNullElse(downNodes, List.of());
        drainingNodes = Objects.requireNonNullElse(drainingNodes, List.of());
    }
}
