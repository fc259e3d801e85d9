package dev.custody.cli.commands;

import static dev.custody.cli.commands.Formats.formatBytes;
import static dev.custody.cli.commands.Formats.formatCount;

import dev.custody.api.model.BackupList;
import dev.custody.api.model.BackupView;
import dev.custody.api.model.GroupSelection;
import dev.custody.cli.ExitCode;
import dev.custody.cli.Table;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.MergedGroup;
import dev.custody.cli.client.RegionResponses;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "list", description = "List backups, by group and then oldest first.")
final class BackupListCommand extends ClusterCommand {
    /** The list is complete only if {@code unreachableRegions} and {@code unavailableGroups}, by region, are empty. */
    record Document(
            List<BackupView> backups, List<String> unreachableRegions, Map<String, List<String>> unavailableGroups) {}

    @Mixin
    private SelectionOptions selectionOptions;

    @Mixin
    private RegionFilter regionFilter;

    @Override
    int runCommand(ClusterClient cluster) {
        ClusterClient regions = regionFilter.restrictClient(cluster);
        RegionResponses<BackupList> lists = reportFailures(
                listBackups(regions, selectionOptions.findSelection().orElse(GroupSelection.ALL)));
        Map<String, List<String>> unavailableGroups = new LinkedHashMap<>();
        lists.responses().forEach((regionName, list) -> {
            if (!list.unavailableGroups().isEmpty()) {
                unavailableGroups.put(regionName, list.unavailableGroups());
                GroupTable.reportUnavailableGroups(output, regionName, list.unavailableGroups());
            }
        });
        List<BackupView> backups = lists.responses().values().stream()
                .flatMap(list -> list.backups().stream())
                .sorted(Comparator.comparing(BackupView::group).thenComparingLong(BackupView::sealTimeMillis))
                .toList();
        output.printResult(
                new Document(backups, List.copyOf(lists.failures().keySet()), unavailableGroups),
                () -> backups.isEmpty() ? "no backups" : formatRows(backups) + formatSummary(backups));
        return ExitCode.DONE;
    }

    /** A deleted group is known by its backups alone. Any other unknown name is an error. */
    private static RegionResponses<BackupList> listBackups(ClusterClient regions, GroupSelection selection) {
        if (selection.split() || !selection.selector().isEmpty()) {
            return regions.listBackups(regions.selectGroups(selection).groups().stream()
                    .map(MergedGroup::name)
                    .toList());
        }
        RegionResponses<BackupList> lists = regions.listBackups(selection.names());
        Set<String> namesWithoutBackup = new TreeSet<>(selection.names());
        lists.responses()
                .values()
                .forEach(list -> list.backups().forEach(backup -> namesWithoutBackup.remove(backup.group())));
        if (!namesWithoutBackup.isEmpty()) {
            regions.selectGroups(GroupSelection.selectNames(List.copyOf(namesWithoutBackup)));
        }
        return lists;
    }

    static String formatRows(List<BackupView> backups) {
        Table table = new Table("BACKUP", "GROUP", "REGION", "EPOCH", "DIVERGED", "DIFFERING", "SEALED", "STORED IN");
        backups.forEach(backup -> table.addRow(
                backup.id(),
                backup.group(),
                backup.region(),
                backup.epoch(),
                formatBytes(backup.divergedBytes()),
                formatBytes(backup.differingBytes()),
                Formats.formatTime(backup.sealTimeMillis()),
                backup.storedIn() + (backup.held() ? " (held)" : "")));
        return table.formatRows();
    }

    private static String formatSummary(List<BackupView> backups) {
        return "%s, %s diverged"
                .formatted(
                        formatCount(backups.size(), "backup"),
                        formatBytes(backups.stream()
                                .mapToLong(BackupView::divergedBytes)
                                .sum()));
    }
}
