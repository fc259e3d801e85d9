package dev.custody.cli.commands;

import dev.custody.api.model.BackupList;
import dev.custody.api.model.BackupSelection;
import dev.custody.api.model.BackupView;
import dev.custody.api.model.GroupSelection;
import dev.custody.cli.Output;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.RegionResponses;
import dev.custody.model.Backup;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Each stored copy of the backups that match a query, by group and then oldest first. */
record BackupListing(List<BackupView> backups, RegionResponses<BackupList> source) {
    /** Warns of each region and group that did not answer. */
    static BackupListing queryBackups(
            ClusterClient regions, GroupSelection groups, BackupSelection selection, Output output) {
        RegionResponses<BackupList> source = regions.queryRegions(region -> queryRegion(region, groups, selection));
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

    /** A region lists scheduled points only by their cause, so it is asked again for the IDs that it has not listed. */
    private static BackupList queryRegion(ApiClient region, GroupSelection groups, BackupSelection selection) {
        BackupList list = region.queryBackups(groups, selection.createdBy(), selection.empty(), selection.cause());
        Set<String> missingIds = new TreeSet<>(selection.ids());
        list.backups().forEach(backup -> missingIds.remove(backup.id()));
        if (missingIds.isEmpty() || selection.cause() != null) {
            return list;
        }
        var owners = new GroupSelection(
                BackupSelection.selectIds(missingIds).selectGroups().names(), groups.selector(), false, false);
        BackupList points =
                region.queryBackups(owners, selection.createdBy(), selection.empty(), Backup.Cause.SCHEDULE);
        return new BackupList(
                list.region(),
                Stream.concat(
                                list.backups().stream(),
                                points.backups().stream().filter(point -> missingIds.contains(point.id())))
                        .toList(),
                Stream.concat(list.unavailableGroups().stream(), points.unavailableGroups().stream())
                        .distinct()
                        .toList());
    }

    /** Returns their names by region. */
    Map<String, List<String>> listUnavailableGroups() {
        Map<String, List<String>> groupNames = new LinkedHashMap<>();
        source.responses().forEach((regionName, list) -> groupNames.put(regionName, list.unavailableGroups()));
        groupNames.values().removeIf(List::isEmpty);
        return groupNames;
    }

    MissingBackups describeMissingBackups() {
        return new MissingBackups(
                source,
                listUnavailableGroups().values().stream().flatMap(List::stream).collect(Collectors.toSet()));
    }

    boolean isComplete() {
        return source.failures().isEmpty() && listUnavailableGroups().isEmpty();
    }
}
