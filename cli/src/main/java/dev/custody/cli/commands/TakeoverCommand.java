package dev.custody.cli.commands;

import dev.custody.cli.CommandException;
import dev.custody.cli.client.ApiException;
import dev.custody.cli.client.ClusterClient;
import dev.custody.model.JobAction;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "takeover", description = "Make a region active for groups, at a higher epoch.")
final class TakeoverCommand extends JobSubmitCommand {
    @Option(names = "--region", required = true, paramLabel = "REGION", description = "The region that takes over.")
    private String regionName;

    @Option(
            names = "--force",
            description =
                    "Take over although the peer is reachable and active, a resync is incomplete, or the region has been replaced.")
    private boolean force;

    @Override
    int runCommand(ClusterClient cluster) {
        if (force) {
            warnOfReplacement(cluster);
        }
        try {
            return runCustodyJob(cluster, regionName, createOrder(JobAction.TAKEOVER, force));
        } catch (ApiException exception) {
            throw CommandException.convertRefusal(exception);
        }
    }

    private void warnOfReplacement(ClusterClient cluster) {
        UUID replacementId = cluster.getRegion(regionName).findReplacementId();
        if (replacementId != null) {
            output.printWarning(
                    "these nodes are the former region %s, which its peer has replaced with region_id=%s, so they lack every later write"
                            .formatted(regionName, replacementId));
        }
    }
}
