package dev.custody.cli.commands;

import dev.custody.cli.client.ClusterClient;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "clear",
        description =
                "Confirm that the groups' stale and disconnected clients have stopped, so that writes are accepted again.")
final class AttachmentClearCommand extends RoleJobCommand {
    @Mixin
    private RegionFilter regionFilter;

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
