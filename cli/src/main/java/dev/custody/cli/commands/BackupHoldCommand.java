package dev.custody.cli.commands;

import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.JobRunner;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Sets or clears the hold in each region that stores a backup. */
abstract class BackupHoldCommand extends BulkBackupCommand {
    @Mixin
    private RegionFilter regionFilter;

    final int setHold(ClusterClient cluster, JobAction action) {
        if (!selectionOptions.isSingleId()) {
            return runOnSelection(regionFilter.restrictClient(cluster), action);
        }
        JobRunner.Order order = createOrder(action, JobTarget.selectBackup(getBackupId()));
        return runJobs(findHolders(regionFilter.restrictClient(cluster)), order, FollowUp.NONE);
    }

    @Command(name = "hold", description = "Refuse to delete backups until they are unheld.")
    static final class Hold extends BackupHoldCommand {
        @Override
        int runCommand(ClusterClient cluster) {
            return setHold(cluster, JobAction.HOLD_BACKUP);
        }
    }

    @Command(name = "unhold", description = "Allow held backups to be deleted.")
    static final class Unhold extends BackupHoldCommand {
        @Override
        int runCommand(ClusterClient cluster) {
            return setHold(cluster, JobAction.UNHOLD_BACKUP);
        }
    }
}
