package dev.custody.cli.commands;

import static dev.custody.cli.commands.Formats.formatBytes;
import static dev.custody.cli.commands.Formats.formatCount;

import dev.custody.api.model.BackupSelection;
import dev.custody.api.model.BackupView;
import dev.custody.api.model.GroupSelection;
import dev.custody.cli.ExitCode;
import dev.custody.cli.Table;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.MergedGroup;
import dev.custody.model.Names;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "list",
        description = "List backups, by group and then oldest first. Backup IDs can take the place of the groups.")
final class BackupListCommand extends ClusterCommand {
    /** The list is complete only if {@code unreachableRegions} and {@code unavailableGroups}, by region, are empty. */
    record Document(
            List<MergedBackup> backups, List<String> unreachableRegions, Map<String, List<String>> unavailableGroups) {}

    @Mixin
    private SelectionOptions selectionOptions;

    @Mixin
    private RegionFilter regionFilter;

    @Mixin
    private BackupFilterOptions filterOptions;

    @Override
    boolean acceptsPartialAnswers() {
        return true;
    }

    @Override
    int runCommand(ClusterClient cluster) {
        ClusterClient regions = regionFilter.restrictClient(cluster);
        BackupSelection selection = filterOptions.createSelection(extractBackupIds(), Map.of());
        selectionOptions.names.addAll(selection.selectGroups().names());
        GroupSelection groups = selectionOptions.findSelection().orElse(GroupSelection.ALL);
        BackupListing listing = BackupListing.queryBackups(regions, resolveSplit(regions, groups), selection, output);
        checkArguments(regions, groups, selection, listing);
        List<MergedBackup> backups = MergedBackup.mergeViews(listing.backups());
        output.printResult(
                new Document(
                        backups, List.copyOf(listing.source().failures().keySet()), listing.listUnavailableGroups()),
                () -> backups.isEmpty()
                        ? "no backups" + (listing.isComplete() ? "" : " among the groups that answered")
                        : formatRows(backups) + formatSummary(backups));
        return ExitCode.DONE;
    }

    /** The arguments are either all group names or all backup IDs. */
    private List<String> extractBackupIds() {
        if (!selectionOptions.names.stream().allMatch(Names::isBackupId)) {
            return List.of();
        }
        List<String> backupIds = List.copyOf(selectionOptions.names);
        selectionOptions.names.clear();
        return backupIds;
    }

    /** A group that is flagged in either region counts in both. */
    private static GroupSelection resolveSplit(ClusterClient regions, GroupSelection groups) {
        return groups.split()
                ? GroupSelection.selectNames(regions.selectGroups(groups).groups().stream()
                        .map(MergedGroup::name)
                        .toList())
                : groups;
    }

    /** A deleted group is known by its backups alone. Any other unknown name, ID or label is an error. */
    private static void checkArguments(
            ClusterClient regions, GroupSelection groups, BackupSelection selection, BackupListing listing) {
        if (selection.hasFilter()) {
            return;
        }
        Set<String> missingIds = new TreeSet<>(selection.ids());
        Set<String> namesWithoutBackup = new TreeSet<>(groups.names());
        for (BackupView backup : listing.backups()) {
            missingIds.remove(backup.id());
            namesWithoutBackup.remove(backup.group());
        }
        if (!missingIds.isEmpty() && groups.selector().isEmpty()) {
            throw listing.describeMissingBackups().createErrorForIds(missingIds);
        }
        if (!namesWithoutBackup.isEmpty()) {
            regions.selectGroups(GroupSelection.selectNames(List.copyOf(namesWithoutBackup)));
        }
        if (listing.backups().isEmpty() && !groups.selector().isEmpty()) {
            regions.selectGroups(groups);
        }
    }

    static String formatRows(List<MergedBackup> backups) {
        Table table = new Table("BACKUP", "GROUP", "REGION", "EPOCH", "DIVERGED", "DIFFERING", "SEALED", "STORED IN");
        for (MergedBackup backup : backups) {
            BackupView label = backup.label();
            table.addRow(
                    label.id(),
                    label.group(),
                    label.region(),
                    label.epoch(),
                    formatBytes(label.divergedBytes()),
                    formatBytes(label.differingBytes()),
                    // A truncated time would make --at select the previous point.
                    label.cause().isRecoveryPoint()
                            ? Instant.ofEpochMilli(label.sealTimeMillis())
                            : Formats.formatTime(label.sealTimeMillis()),
                    backup.formatCopies());
        }
        return table.formatRows();
    }

    private static String formatSummary(List<MergedBackup> backups) {
        return "%s, %s diverged"
                .formatted(
                        formatCount(backups.size(), "backup"),
                        formatBytes(backups.stream()
                                .mapToLong(backup -> backup.label().divergedBytes())
                                .sum()));
    }
}
