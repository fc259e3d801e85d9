package dev.custody.cli.commands;

import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.JobRunner;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Sets or clears the hold in each region that stores the backup. */
abstract class BackupHoldCommand extends BackupJobCommand {
    @Mixin
    private RegionFilter regionFilter;

    final int setHold(ClusterClient cluster, JobAction action) {
        JobRunner.Order order = createOrder(action, JobTarget.selectBackup(backupId));
        return runJobs(findHolders(regionFilter.restrictClient(cluster)), order, FollowUp.NONE);
    }

    @Command(name = "hold", description = "Refuse to delete a backup until it is unheld.")
    static final class Hold extends BackupHoldCommand {
        @Override
        int runCommand(ClusterClient cluster) {
            return setHold(cluster, JobAction.HOLD_BACKUP);
        }
    }

    @Command(name = "unhold", description = "Allow a held backup to be deleted.")
    static final class Unhold extends BackupHoldCommand {
        @Override
        int runCommand(ClusterClient cluster) {
            return setHold(cluster, JobAction.UNHOLD_BACKUP);
        }
    }
}
