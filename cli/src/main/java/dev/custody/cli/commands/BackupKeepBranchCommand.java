package dev.custody.cli.commands;

import dev.custody.cli.client.ClusterClient;
import dev.custody.model.JobAction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "keep-branch",
        description =
                "Keep what a region holds of the other side of a split as backups. The other region need not answer.")
final class BackupKeepBranchCommand extends JobSubmitCommand {
    @Option(
            names = "--region",
            required = true,
            paramLabel = "REGION",
            description = "The region that holds the branches.")
    private String regionName;

    @Override
    int runCommand(ClusterClient cluster) {
        return runJob(cluster.getRegion(regionName), createOrder(JobAction.KEEP_BRANCH, false), FollowUp.NONE);
    }
}
