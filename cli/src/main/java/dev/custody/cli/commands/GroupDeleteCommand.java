package dev.custody.cli.commands;

import dev.custody.cli.client.ClusterClient;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import picocli.CommandLine.Command;

@Command(name = "delete", description = "Stop the groups' servers and erase their disks in both regions. Backups stay.")
final class GroupDeleteCommand extends RoleJobCommand {
    @Override
    int runCommand(ClusterClient cluster) {
        return runInBothRegions(
                cluster,
                JobAction.DELETE_GROUP,
                JobTarget.NONE,
                "sending side",
                "Erase, in both regions, the disks of");
    }
}
