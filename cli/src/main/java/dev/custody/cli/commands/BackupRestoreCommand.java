package dev.custody.cli.commands;

import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.JobView;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.JobRunner;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.RefusalReason;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "restore", description = "Restore a backup as a new group, or in place of its group's disks.")
final class BackupRestoreCommand extends BackupJobCommand {
    @Parameters(paramLabel = "ID", description = "The backup's ID.")
    private String backupId;

    @ArgGroup(multiplicity = "1")
    private Destination destination = new Destination();

    @Option(
            names = "--start-servers",
            description =
                    "With --as-group: keep the servers' drivers, so that a second set starts beside the original's.")
    private boolean startServers;

    @Option(
            names = "--force",
            description =
                    "With --in-place: restore although unmanaged NBD clients are attached, or a node does not answer.")
    private boolean force;

    @Mixin
    private RegionFilter regionFilter;

    static final class Destination {
        @Option(
                names = "--as-group",
                paramLabel = "NAME",
                description = "Create this group, writable at once, in a region that stores the backup.")
        @Nullable
        String newGroup;

        @Option(
                names = "--in-place",
                description = "Stop the group's servers, back up its disks, replace them, and start the servers again.")
        boolean inPlace;
    }

    @Override
    String getBackupId() {
        return backupId;
    }

    @Override
    int runCommand(ClusterClient cluster) {
        ClusterClient candidates = regionFilter.restrictClient(cluster);
        if (!destination.inPlace) {
            if (force) {
                throw new CommandException(ExitCode.USAGE, "--force applies only to --in-place");
            }
            JobRunner.Order order = createOrder(
                    JobAction.RESTORE_AS_GROUP, new JobTarget(backupId, destination.newGroup, startServers));
            return runJob(chooseRegion(candidates, () -> findHolders(candidates).getFirst()), order, FollowUp.NONE);
        }
        if (startServers) {
            throw new CommandException(ExitCode.USAGE, "--start-servers applies only to --as-group");
        }
        JobRunner.Order order = createOrder(
                JobAction.RESTORE_IN_PLACE,
                GroupSelection.selectNames(List.of(getGroupName())),
                force,
                JobTarget.selectBackup(backupId));
        ApiClient region = chooseRegion(candidates, () -> findActiveRegion(candidates));
        confirmChange("Stop the servers of %s in %s, and replace its disks with backup %s?"
                .formatted(getGroupName(), region.getRegionName(), backupId));
        if (region.findJob(order.requestId()).isEmpty()
                && region.findBackup(backupId).isEmpty()) {
            JobView copy = copyBackup(findHolders(cluster).getFirst(), order.requestId());
            JobReport report = new JobReport(copy);
            boolean isCopied = report.computeExitCode() == ExitCode.DONE
                    || copy.results().stream().anyMatch(result -> result.reason() == RefusalReason.BLOCKS_LOST);
            if (copy.dryRun() || !isCopied) {
                report.printResult(output);
                return report.computeExitCode();
            }
        }
        return runJob(region, order, (_, _) -> hasLostRanges(region) ? ExitCode.ERROR : ExitCode.DONE);
    }

    /** The job's message lists them. */
    private boolean hasLostRanges(ApiClient region) {
        return region.findBackup(backupId)
                .filter(backup -> !backup.lostRanges().isEmpty())
                .isPresent();
    }

    /** The job runs in the other region, so its ID is derived from the restore's, and a repeated command joins it. */
    private JobView copyBackup(ApiClient holder, String requestId) {
        output.printProgress("the backup is first copied from " + holder.getRegionName());
        JobRunner runner = new JobRunner(holder, getDeadline(), output::printWarning);
        var order = new JobRunner.Order(
                UUID.nameUUIDFromBytes(("copy:" + requestId).getBytes(StandardCharsets.UTF_8))
                        .toString(),
                JobAction.COPY_BACKUP,
                GroupSelection.selectNames(List.of(getGroupName())),
                false,
                changeOptions.dryRun,
                JobTarget.selectBackup(backupId));
        return runner.awaitJob(runner.submitJob(order), JobReport.createProgressListener(output));
    }

    /** Without one, a region that stores the backup gets the job, and says why it refuses. */
    private ApiClient findActiveRegion(ClusterClient cluster) {
        return cluster.queryGroups(GroupSelection.selectNames(List.of(getGroupName()))).groups().stream()
                .flatMap(group -> group.regions().entrySet().stream())
                .filter(side -> side.getValue() != null && side.getValue().state() == CustodyState.ACTIVE)
                .map(side -> cluster.getRegion(side.getKey()))
                .findFirst()
                .orElseGet(() -> findHolders(cluster).getFirst());
    }
}
