package dev.custody.cli.commands;

import dev.custody.cli.client.ClusterClient;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "clear",
        description =
                "Confirm that the groups' stale and disconnected clients have stopped, so that writes are accepted again.")
final class AttachmentClearCommand extends RoleJobCommand {
    @Mixin
    private RegionFilter regionFilter;

    @Option(
            names = "--force",
            description =
                    "Clear although such a client is listed as connected, as after the loss of its host. That connection can never write.")
    private boolean force;

    @Override
    boolean isForced() {
        return force;
    }

    @Override
    int runCommand(ClusterClient cluster) {
        return runInBothRegions(
                regionFilter.restrictClient(cluster),
                JobAction.CLEAR_ATTACHMENTS,
                JobTarget.NONE,
                "replica",
                "A stale client that is still running can then overwrite newer data. Clear the client entries of");
    }
}
