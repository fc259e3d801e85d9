package dev.custody.cli.commands;

import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "copy", description = "Store backups in the other region too, sending only what that region lacks.")
final class BackupCopyCommand extends BulkBackupCommand {
    @Option(names = "--to", required = true, paramLabel = "REGION", description = "The region that receives the copy.")
    private String targetRegion;

    @Override
    int runCommand(ClusterClient cluster) {
        ApiClient target = cluster.getRegion(targetRegion);
        ApiClient source = cluster.listRegionNames().stream()
                .filter(name -> !name.equals(target.getRegionName()))
                .map(cluster::getRegion)
                .findFirst()
                .orElseThrow(() -> new CommandException(
                        ExitCode.USAGE, "the client configuration names no region other than " + targetRegion));
        if (!selectionOptions.isSingleId()) {
            // Only the source selects, and it may lack the other region's change of labels.
            selectionOptions.reportDisputedGroups(cluster, this::reportIncomplete);
            return runOnSelection(
                    cluster.restrictToRegion(source.getRegionName()), JobAction.COPY_BACKUP, JobTarget.NONE);
        }
        return runJob(source, createOrder(JobAction.COPY_BACKUP, JobTarget.selectBackup(getBackupId())), FollowUp.NONE);
    }
}
