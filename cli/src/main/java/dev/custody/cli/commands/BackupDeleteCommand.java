package dev.custody.cli.commands;

import static dev.custody.cli.commands.Formats.formatCount;

import dev.custody.api.model.BackupSelection;
import dev.custody.api.model.BackupView;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.JobRunner;
import dev.custody.cli.client.RegionResponses;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.NameLists;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "delete", description = "Delete backups and return their space: both copies, or with --region one.")
final class BackupDeleteCommand extends BulkBackupCommand {
    @Mixin
    private RegionFilter regionFilter;

    @Override
    int runCommand(ClusterClient cluster) {
        ClusterClient candidates = regionFilter.restrictClient(cluster);
        if (!selectionOptions.isSingleId()) {
            return runOnSelection(candidates, JobAction.DELETE_BACKUP, FollowUp.NONE);
        }
        String backupId = getBackupId();
        List<ApiClient> regions = listTargetRegions(candidates);
        List<String> regionNames =
                regions.stream().map(ApiClient::getRegionName).toList();
        RegionResponses<Optional<BackupView>> copies = cluster.queryRegions(region -> region.findBackup(backupId));
        List<BackupView> views =
                copies.responses().values().stream().flatMap(Optional::stream).toList();
        checkHolds(views.stream()
                .filter(copy -> regionNames.contains(copy.storedIn()))
                .toList());
        boolean hasOtherCopy = views.stream()
                .anyMatch(copy -> !regionNames.contains(copy.storedIn())
                        && copy.lostRanges().isEmpty());
        JobRunner.Order order = createOrder(
                JobAction.DELETE_BACKUP,
                hasOtherCopy ? JobTarget.selectRedundantBackup(backupId) : JobTarget.selectBackup(backupId));
        confirmChange("Delete backup %s in %s? %s"
                .formatted(
                        backupId,
                        String.join(" and ", regionNames),
                        hasOtherCopy
                                ? "The other region keeps its copy."
                                : "No other complete copy is known, and it cannot be recomputed."));
        return runJobs(regions, order, FollowUp.NONE);
    }

    @Override
    boolean approveBackups(ClusterClient regions, List<String> backupIds) {
        List<String> distinctIds = backupIds.stream().distinct().toList();
        if (distinctIds.size() < backupIds.size()) {
            BackupSelection selection = selectionOptions.requireSelection();
            checkHolds(BackupListing.queryBackups(regions, selection.selectGroups(), selection, output)
                    .backups());
        }
        confirmChange("Delete %s in %s (%s)? No backup can be recomputed."
                .formatted(
                        formatCount(distinctIds.size(), "backup"),
                        String.join(" and ", regions.listRegionNames()),
                        NameLists.abbreviateNames(distinctIds)));
        return !changeOptions.confirmed && !changeOptions.dryRun;
    }

    /** The regions that already have the request come first, so that a conflict with it changes nothing. */
    private List<ApiClient> listTargetRegions(ClusterClient candidates) {
        List<ApiClient> jobRegions = listRegions(
                candidates,
                region -> region.findJob(changeOptions.getRequestId()).isPresent());
        if (jobRegions.isEmpty()) {
            return findHolders(candidates);
        }
        List<ApiClient> holders = listRegions(
                candidates, region -> region.findBackup(getBackupId()).isPresent());
        return Stream.concat(jobRegions.stream(), holders.stream()).distinct().toList();
    }

    /** Each region knows only its own hold, and would delete its copy of a backup that is held in the other. */
    private static void checkHolds(List<BackupView> selectedCopies) {
        List<String> backupIds = MergedBackup.mergeViews(selectedCopies).stream()
                .filter(MergedBackup::isPartlyHeld)
                .map(backup -> backup.label().id())
                .toList();
        if (!backupIds.isEmpty()) {
            throw new CommandException(
                    ExitCode.USAGE,
                    "both regions store backup %s, and only one copy is held; hold or unhold both, or choose the copy to delete with --region"
                            .formatted(NameLists.abbreviateNames(backupIds)));
        }
    }
}
