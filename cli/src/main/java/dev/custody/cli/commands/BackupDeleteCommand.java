package dev.custody.cli.commands;

import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.JobRunner;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "delete", description = "Delete a backup, or one of its two copies, and return its space.")
final class BackupDeleteCommand extends BackupJobCommand {
    @Mixin
    private RegionFilter regionFilter;

    @Override
    int runCommand(ClusterClient cluster) {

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
        return cluster.queryRegions(client -> client.findBackup(backupId)).responses().values().stream()
                .flatMap(Optional::stream)
                .anyMatch(copy -> !copy.storedIn().equals(region.getRegionName())
                        && copy.lostRanges().isEmpty());
    }

    private ApiClient findOnlyHolder(ClusterClient cluster) {
        List<ApiClient> holders = findHolders(cluster);
        if (holders.size() > 1) {
            throw new CommandException(
                    ExitCode.USAGE,
                    "both regions store backup %s; choose the copy to delete with --region".formatted(backupId));
        }
        return holders.getFirst();
    }
}
