package dev.custody.cli.commands;

import static dev.custody.cli.commands.Formats.formatCount;

import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.JobRunner;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.NameLists;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "delete", description = "Delete backups, or one of their two copies, and return their space.")
final class BackupDeleteCommand extends BulkBackupCommand {
    @Mixin
    private RegionFilter regionFilter;

    @Override
    int runCommand(ClusterClient cluster) {

        if (!selectionOptions.isSingleId()) {
            return runOnSelection(regionFilter.restrictClient(cluster), JobAction.DELETE_BACKUP);
        }
        String backupId = getBackupId();
        ClusterClient candidates = regionFilter.restrictClient(cluster);
        ApiClient region = chooseRegion(candidates, () -> findOnlyHolder(candidates));
        boolean hasOtherCopy = hasCompleteCopyElsewhere(cluster, region);
        JobRunner.Order order = createOrder(
                JobAction.DELETE_BACKUP,
                hasOtherCopy ? JobTarget.selectRedundantBackup(backupId) : JobTarget.selectBackup(backupId));
        confirmChange("Delete backup %s in %s? %s"
                .formatted(
                        backupId,
                        region.getRegionName(),
                        hasOtherCopy
                                ? "The other region keeps its copy."
                                : "No other complete copy is known, and it cannot be recomputed."));
        return runJob(region, order, FollowUp.NONE);
    }

    private boolean hasCompleteCopyElsewhere(ClusterClient cluster, ApiClient region) {
        return cluster.queryRegions(client -> client.findBackup(getBackupId())).responses().values().stream()
                .flatMap(Optional::stream)
                .anyMatch(copy -> !copy.storedIn().equals(region.getRegionName())
                        && copy.lostRanges().isEmpty());
    }

    @Override
    boolean approveBackups(ClusterClient regions, List<String> backupIds) {
        Set<String> distinctIds = new HashSet<>();
        List<String> copiedIds = backupIds.stream()
                .filter(backupId -> !distinctIds.add(backupId))
                .toList();
        if (!copiedIds.isEmpty()) {
            throw createAmbiguityError(copiedIds);
        }
        confirmChange("Delete %s in %s (%s)? No backup can be recomputed."
                .formatted(
                        formatCount(backupIds.size(), "backup"),
                        String.join(" and ", regions.listRegionNames()),
                        NameLists.abbreviateNames(backupIds)));
        return !changeOptions.confirmed && !changeOptions.dryRun;
    }

    private static CommandException createAmbiguityError(List<String> backupIds) {
        return new CommandException(
                ExitCode.USAGE,
                "both regions store backup %s; choose the copy to delete with --region"
                        .formatted(NameLists.abbreviateNames(backupIds)));
    }

    private ApiClient findOnlyHolder(ClusterClient cluster) {
        List<ApiClient> holders = findHolders(cluster);
        if (holders.size() > 1) {
            throw createAmbiguityError(List.of(getBackupId()));
        }
        return holders.getFirst();
    }
}
