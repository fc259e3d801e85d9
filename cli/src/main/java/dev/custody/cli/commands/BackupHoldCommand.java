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
        ClusterClient regions = regionFilter.restrictClient(cluster);
        JobTarget target = regions.listRegions().size() > 1 ? JobTarget.ALL_COPIES : JobTarget.NONE;
        if (!selectionOptions.isSingleId()) {
            return runOnSelection(regions, action, target);
        }
        JobRunner.Order order = createOrder(action, target.withBackup(getBackupId()));
        return runJobs(findHolders(regions), order, FollowUp.NONE);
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
