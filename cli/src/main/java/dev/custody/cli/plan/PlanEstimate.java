package dev.custody.cli.plan;

import static java.util.Objects.requireNonNull;

import dev.custody.api.model.GroupList;
import dev.custody.api.model.GroupView;
import dev.custody.api.model.PlanRow;
import dev.custody.cli.client.RegionResponses;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Estimates what a choice of survivors costs, from the groups' divergence and each region's link rate. */
public record PlanEstimate(Map<String, Long> linkBytesPerSecondByRegion) {
    /**
     * The cost of the groups that keep one region. Zeroed and trimmed ranges cost nothing.
     *
     * @param backupBytes what the other region has written since the fork, which becomes its backups
     * @param requiredBytes what the survivor has written since the fork, which each replica in the other region stores
     * @param remainingBytes the part of that which has yet to cross the link, before compression
     * @param estimatedSeconds for {@code remainingBytes} at the full link rate
     */
    public record Cost(
            int groupCount,
            int takeoverCount,
            int stoppedServerCount,
            long backupBytes,
            long requiredBytes,
            long remainingBytes,
            double estimatedSeconds) {
        private Cost addCost(Cost other) {
            return new Cost(
                    groupCount + other.groupCount,
                    takeoverCount + other.takeoverCount,
                    stoppedServerCount + other.stoppedServerCount,
                    backupBytes + other.backupBytes,
                    requiredBytes + other.requiredBytes,
                    remainingBytes + other.remainingBytes,
                    estimatedSeconds + other.estimatedSeconds);
        }
    }

    /** A group with its survivor, which is null if the group is skipped. */
    public record Choice(SplitGroup group, @Nullable String survivor) {
        public boolean keepsDeletedSide() {
            GroupView.Status status = survivor == null ? null : group.regions().get(survivor);
            return status != null && Boolean.TRUE.equals(status.deleted());
        }

        /** Returns whether only the losing side has written since the fork, which suggests a mistake. */
        public boolean keepsUnwrittenSide() {
            String writtenRegion = group.findOnlyWrittenRegion();
            return survivor != null && writtenRegion != null && !writtenRegion.equals(survivor);
        }
    }

    public static PlanEstimate createEstimate(RegionResponses<GroupList> source) {
        Map<String, Long> rates = new TreeMap<>();
        source.responses().values().stream()
                .filter(list -> list.linkBytesPerSecond() != null)
                .forEach(list -> rates.put(list.region(), list.linkBytesPerSecond()));
        return new PlanEstimate(rates);
    }

    public Cost estimateCost(SplitGroup group, String survivor) {
        PlanRow row = group.chooseSurvivor(survivor);
        GroupView.Status loser = group.findStatus(row.findLosingRegion());
        GroupView.Status kept = group.findStatus(survivor);
        long remainingBytes = kept.peerBranch() == null
                ? kept.divergedDataBytes()
                : kept.peerBranch().remainingBytes();
        return new Cost(
                1,
                row.needsTakeover() ? 1 : 0,
                loser.runningServers().size()
                        + SplitGroup.listUnknownServers(loser).size(),
                loser.divergedDataBytes(),
                kept.divergedDataBytes(),
                remainingBytes,
                (double) remainingBytes / requireNonNull(linkBytesPerSecondByRegion.get(survivor)));
    }

    /** Returns the totals by surviving region. The link is full duplex, so the two directions run side by side. */
    public SortedMap<String, Cost> sumCosts(List<Choice> choices) {
        SortedMap<String, Cost> totals = new TreeMap<>();
        for (Choice choice : choices) {
            if (choice.survivor() != null) {
                totals.merge(choice.survivor(), estimateCost(choice.group(), choice.survivor()), Cost::addCost);
            }
        }
        return totals;
    }
}
