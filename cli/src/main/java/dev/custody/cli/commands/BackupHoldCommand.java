package dev.custody.cli.commands;

import dev.custody.cli.client.ClusterClient;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Sets or clears the hold. A region without a copy gets an empty job, so that a retry acts on no later copy. */
abstract class BackupHoldCommand extends BulkBackupCommand {
    @Mixin
    private RegionFilter regionFilter;

    final int setHold(ClusterClient cluster, JobAction action) {
        ClusterClient regions = regionFilter.restrictClient(cluster);
        JobTarget target = regions.listRegions().size() > 1 ? JobTarget.ALL_COPIES : JobTarget.NONE;
        return runOnSelection(regions, action, target);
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
