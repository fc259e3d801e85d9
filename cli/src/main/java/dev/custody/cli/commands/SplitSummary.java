package dev.custody.cli.commands;

import static dev.custody.cli.commands.Formats.formatBytes;

import dev.custody.cli.client.MergedGroup;
import dev.custody.model.Protection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How much of one region's side of all split groups the other region holds.
 *
 * @param peerBranchAgeSeconds the highest of those groups, or null if one is unknown
 */
record SplitSummary(
        String region,
        long divergedDataBytes,
        long remainingBytes,
        @Nullable Double peerBranchAgeSeconds) {
    /** Omits a region that answered for no split group. */
    static List<SplitSummary> summarizeRegions(List<String> regionNames, List<MergedGroup> groups) {
        return regionNames.stream()
                .map(region -> summarizeRegion(region, groups))
                .filter(Objects::nonNull)
                .toList();
    }

    String formatLine() {
        return "%nWritten in %s since the fork: %s, of which the other region lacks %s%s."
                .formatted(
                        region,
                        formatBytes(divergedDataBytes),
                        formatBytes(remainingBytes),
                        peerBranchAgeSeconds == null || peerBranchAgeSeconds == 0
                                ? ""
                                : ", up to %s old".formatted(Formats.formatSeconds(peerBranchAgeSeconds)));
    }

    private static @Nullable SplitSummary summarizeRegion(String region, List<MergedGroup> groups) {
        List<MergedGroup.Side> sides = groups.stream()
                .filter(group -> group.protection() == Protection.SPLIT)
                .map(group -> group.regions().get(region))
                .filter(Objects::nonNull)
                .toList();
        if (sides.isEmpty()) {
            return null;
        }
        List<Double> ages = sides.stream()
                .map(MergedGroup.Side::peerBranchAgeSeconds)
                .filter(Objects::nonNull)
                .toList();
        return new SplitSummary(
                region,
                sides.stream().mapToLong(MergedGroup.Side::divergedDataBytes).sum(),
                sides.stream().mapToLong(MergedGroup.Side::countUnsentBytes).sum(),
                ages.size() == sides.size() ? Collections.max(ages) : null);
    }
}
