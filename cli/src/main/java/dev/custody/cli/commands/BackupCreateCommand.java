package dev.custody.cli.commands;

import dev.custody.cli.client.ClusterClient;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "create",
        description = "Keep a crash-consistent snapshot of each group's disks as a backup, in both regions.")
final class BackupCreateCommand extends RoleJobCommand {
    @Option(
            names = "--expire-after",
            paramLabel = "DURATION",
            description = "Delete the backup after this time, such as 7d, unless it is held. Default: never.")
    private @Nullable Duration retention;

    @Option(
            names = "--quiesce",
            description = "Freeze the servers for the snapshot, with their drivers' freeze_command.")
    private boolean quiesces;

    @Override
    int runCommand(ClusterClient cluster) {
        return runInBothRegions(
                cluster,
                JobAction.CREATE_BACKUP,
                JobTarget.describeRecoveryPoint(retention, false, quiesces),
                "sending side",
                null);
    }
}
