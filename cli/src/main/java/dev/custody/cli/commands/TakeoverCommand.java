package dev.custody.cli.commands;

import dev.custody.cli.client.ClusterClient;
import dev.custody.model.JobAction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "takeover", description = "Make a region active for groups, at a higher epoch.")
final class TakeoverCommand extends JobSubmitCommand {
    @Option(names = "--region", required = true, paramLabel = "REGION", description = "The region that takes over.")
    private String regionName;

    @Option(
            names = "--force",
            description = "Take over although the peer is reachable and active, or a resync is incomplete.")
    private boolean force;

    @Override
    int runCommand(ClusterClient cluster) {
        return runCustodyJob(cluster, regionName, createOrder(JobAction.TAKEOVER, force));
    }
}
