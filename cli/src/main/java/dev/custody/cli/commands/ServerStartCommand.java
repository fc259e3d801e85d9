package dev.custody.cli.commands;

import dev.custody.cli.client.ClusterClient;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "start",
        description = "Wait again for the servers of groups that a dependency has blocked, or start them without it.")
final class ServerStartCommand extends RoleJobCommand {
    @Mixin
    private RegionFilter regionFilter;

    @Option(names = "--force", description = "Start the servers although the groups in start_after are not ready.")
    private boolean force;

    @Override
    boolean isForced() {
        return force;
    }

    @Override
    int runCommand(ClusterClient cluster) {
        return runInBothRegions(
                regionFilter.restrictClient(cluster),
                JobAction.START_SERVERS,
                JobTarget.NONE,
                "active side",
                force ? "Ignore start_after, and start the servers of" : null);
    }
}
