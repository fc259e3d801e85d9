package dev.custody.cli.commands;

import static dev.custody.cli.commands.Formats.formatBytes;
import static dev.custody.cli.commands.Formats.formatCount;

import dev.custody.api.model.GroupList;
import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.GroupView;
import dev.custody.cli.Table;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.MergedGroup;
import dev.custody.model.CustodyState;
import dev.custody.model.NameLists;
import dev.custody.model.Protection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What a resync would stand down, as shown to the operator before it starts. */
record ResyncPreview(String losingRegion, String survivingRegion, List<MergedGroup> groups) {
    /** {@code listing} is the result of {@link ClusterClient#queryGroups} for {@code selection}. */
    static ResyncPreview createPreview(
            ClusterClient cluster, String losingRegion, GroupSelection selection, ClusterClient.GroupListing listing) {
        String survivingRegion = cluster.getPeerOf(losingRegion).getRegionName();
        // The job selects among the losing region's own groups, by its own flags and labels.
        GroupList losers = listing.source().responses().get(losingRegion);
        Set<String> matchingNames = losers == null
                ? null
                : losers.groups().stream()
                        .filter(view -> view.status() == null
                                || selection.matchesGroup(
                                        view.status().splitBrainRisk(),
                                        view.status().labels()))
                        .map(GroupView::name)
                        .collect(Collectors.toSet());
        List<MergedGroup> selectedGroups = listing.groups().stream()
                .filter(group -> matchingNames == null || matchingNames.contains(group.name()))
                .toList();
        return new ResyncPreview(losingRegion, survivingRegion, selectedGroups);
    }

    /** Returns whether both previews hold the same groups under the same custody, whatever was written meanwhile. */
    boolean hasSameCustody(ResyncPreview other) {
        return listCustody().equals(other.listCustody());
    }

    /** The epoch is null for a group whose losing side did not answer. */
    Map<String, @Nullable Long> mapLoserEpochs() {
        Map<String, @Nullable Long> epochs = new TreeMap<>();
        for (MergedGroup group : groups) {
            MergedGroup.Side side = group.regions().get(losingRegion);
            epochs.put(group.name(), side == null ? null : side.epoch());
        }
        return epochs;
    }

    Map<String, Long> mapSurvivorEpochs() {
        Map<String, Long> epochs = new TreeMap<>();
        for (MergedGroup group : groups) {
            MergedGroup.Side side = group.regions().get(survivingRegion);
            if (side != null) {
                epochs.put(group.name(), side.epoch());
            }
        }
        return epochs;
    }

    UnwrittenSurvivors findUnwrittenSurvivors() {
        return new UnwrittenSurvivors(groups.stream()
                .filter(this::keepsUnwrittenSide)
                .map(MergedGroup::name)
                .toList());
    }

    DeletedSurvivors findDeletedSurvivors() {
        return new DeletedSurvivors(groups.stream()
                .filter(group -> {
                    MergedGroup.Side survivor = group.regions().get(survivingRegion);
                    return survivor != null && survivor.deleted();
                })
                .map(MergedGroup::name)
                .toList());
    }

    private boolean keepsUnwrittenSide(MergedGroup group) {
        MergedGroup.Side survivor = group.regions().get(survivingRegion);
        MergedGroup.Side loser = group.regions().get(losingRegion);
        return group.protection() == Protection.SPLIT
                && survivor != null
                && survivor.divergedBytes() == 0
                && loser != null
                && loser.divergedBytes() > 0;
    }

    String formatText() {
        List<MergedGroup> largestFirst = groups.stream()
                .sorted(Comparator.comparingLong((MergedGroup group) -> -countBackupBytes(group)))
                .toList();
        Table table = new Table(
                "GROUP", "STAND DOWN " + losingRegion, "TO BACKUP", "KEEP " + survivingRegion, "TO SEND", "FORK");
        for (MergedGroup group : largestFirst) {
            MergedGroup.Side loser = group.regions().get(losingRegion);
            table.addRow(
                    group.name(),
                    GroupTable.formatCustody(loser),
                    formatBytes(countBackupBytes(group)),
                    GroupTable.formatCustody(group.regions().get(survivingRegion)),
                    formatBytes(countUnsentBytes(group)),
                    loser == null ? null : loser.forkSnapshot());
        }
        return table.formatFirstRows()
                + "If accepted, %s stops the servers of %s and keeps %s as backups, and %s sends %s."
                        .formatted(
                                losingRegion,
                                formatCount(groups.size(), "group"),
                                formatBytes(groups.stream()
                                        .mapToLong(this::countBackupBytes)
                                        .sum()),
                                survivingRegion,
                                formatBytes(groups.stream()
                                        .mapToLong(this::countUnsentBytes)
                                        .sum()));
    }

    String formatReseedText() {
        return """
  Reseeding %1$s for %2$s (%3$s) stops its servers and keeps all its data as backups, so no write is lost. \
  %4$s then sends every allocated block. Until that copy is complete, %1$s cannot take over.""".formatted(
                losingRegion,
                formatCount(groups.size(), "group"),
                NameLists.abbreviateNames(groups.stream().map(MergedGroup::name).toList()),
                survivingRegion);
    }

    private List<List<String>> listCustody() {
        return groups.stream()
                .map(group -> List.of(
                        group.name(),
                        GroupTable.formatCustody(group.regions().get(losingRegion)),
                        GroupTable.formatCustody(group.regions().get(survivingRegion))))
                .toList();
    }

    private long countUnsentBytes(MergedGroup group) {
        MergedGroup.Side side = group.regions().get(survivingRegion);
        return side == null || side.state() == CustodyState.STANDBY ? 0 : side.countUnsentBytes();
    }

    private long countBackupBytes(MergedGroup group) {
        MergedGroup.Side side = group.regions().get(losingRegion);
        return side == null || side.state() == CustodyState.STANDBY ? 0 : side.divergedDataBytes();
    }
}
