package dev.custody.api.model;

import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET /v1/reports/capacity}. The sums include each stopped storage node as it was last sampled.
 *
 * @param growthBytesPerDay null with less than an hour of history
 * @param daysLeft null unless the used space grows
 */
public record CapacityReport(
        String region,
        long usedBytes,
        long freeBytes,
        long historySeconds,
        @Nullable Long growthBytesPerDay,
        @Nullable Double daysLeft,
        @Nullable String fullestNode,
        @Nullable Double fullestNodeUsedPercent) {}
