package dev.custody.cli.commands;

import dev.custody.cli.client.ClusterClient;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "delete",
        description =
                "Stop the groups' servers and erase their disks in both regions. A backup keeps the final state for 24 hours.")
final class GroupDeleteCommand extends RoleJobCommand {
    @Option(names = "--purge", description = "Keep no backup of the final state. Earlier backups stay.")
    private boolean purge;

    @Override
    int runCommand(ClusterClient cluster) {
        return runInBothRegions(
                cluster,
                JobAction.DELETE_GROUP,
                purge ? JobTarget.PURGE : JobTarget.NONE,
                "sending side",
                purge
                        ? "Erase, in both regions and without a backup, the disks of"
                        : "Erase, in both regions and with a backup for 24 hours, the disks of");
    }
}
