package dev.custody.cli.commands;

import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.JobRunner;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "delete", description = "Delete a backup, or one of its two copies, and return its space.")
final class BackupDeleteCommand extends BackupJobCommand {
    @Mixin
    private RegionFilter regionFilter;

    @Override
    int runCommand(ClusterClient cluster) {
        JobRunner.Order order = createOrder(JobAction.DELETE_BACKUP, JobTarget.selectBackup(backupId));
        ClusterClient candidates = regionFilter.restrictClient(cluster);
        ApiClient region = chooseRegion(candidates, () -> findOnlyHolder(candidates));
        confirmChange("Delete backup %s in %s? It cannot be recomputed.".formatted(backupId, region.getRegionName()));
        return runJob(region, order, FollowUp.NONE);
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
