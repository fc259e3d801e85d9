package dev.custody.cli.commands;

import dev.custody.api.model.BackupList;
import dev.custody.api.model.BackupSelection;
import dev.custody.api.model.BackupView;
import dev.custody.api.model.GroupSelection;
import dev.custody.cli.Output;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.RegionResponses;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Each stored copy of the backups that match a query, by group and then oldest first. */
record BackupListing(List<BackupView> backups, RegionResponses<BackupList> source) {
    /** Warns of each region and group that did not answer. */
    static BackupListing queryBackups(
            ClusterClient regions, GroupSelection groups, BackupSelection selection, Output output) {
        RegionResponses<BackupList> source =
                regions.queryRegions(region -> region.queryBackups(groups, selection.createdBy(), selection.empty()));
        BackupListing listing = new BackupListing(
                source.responses().values().stream()
                        .flatMap(list -> list.backups().stream())
                        .filter(selection::matchesBackup)
                        .sorted(Comparator.comparing(BackupView::group).thenComparingLong(BackupView::sealTimeMillis))
                        .toList(),
                source);
        source.failures().values().forEach(output::printWarning);
        listing.listUnavailableGroups()
                .forEach((regionName, names) -> GroupTable.reportUnavailableGroups(output, regionName, names));
        return listing;
    }

    /** Returns their names by region. */
    Map<String, List<String>> listUnavailableGroups() {
        Map<String, List<String>> groupNames = new LinkedHashMap<>();
        source.responses().forEach((regionName, list) -> groupNames.put(regionName, list.unavailableGroups()));
        groupNames.values().removeIf(List::isEmpty);
        return groupNames;
    }

    boolean isComplete() {
        return source.failures().isEmpty() && listUnavailableGroups().isEmpty();
    }
}
