package dev.custody.cli.commands;

import dev.custody.cli.client.ClusterClient;
import dev.custody.model.JobAction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "release", description = "Stop a region's servers and writes for groups, keeping its data.")
final class ReleaseCommand extends JobSubmitCommand {
    @Option(names = "--region", required = true, paramLabel = "REGION", description = "The region that releases.")
    private String regionName;

    @Override
    int runCommand(ClusterClient cluster) {
        return runCustodyJob(cluster, regionName, createOrder(JobAction.RELEASE, false));
    }
}
