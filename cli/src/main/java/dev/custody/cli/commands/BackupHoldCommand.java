package dev.custody.cli.commands;

import static java.util.Objects.requireNonNullElseGet;
import static java.util.function.Function.identity;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import dev.custody.api.model.BackupSelection;
import dev.custody.api.model.JobView;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.Deadline;
import dev.custody.cli.client.JobRunner;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Sets or clears the hold in each region that stores a backup. */
abstract class BackupHoldCommand extends BulkBackupCommand {
    @Mixin
    private RegionFilter regionFilter;

    final int setHold(ClusterClient cluster, JobAction action) {
        ClusterClient regions = regionFilter.restrictClient(cluster);
        boolean isRepeated = changeOptions.hasExplicitRequestId()
                && !listRegions(
                                regions,
                                region -> region.findJob(changeOptions.getRequestId())
                                        .isPresent())
                        .isEmpty();
        FollowUp followUp = isRepeated || regions.listRegions().size() == 1
                ? FollowUp.NONE
                : (job, deadline) -> changeNewCopies(regions, job, deadline);
        if (!selectionOptions.isSingleId()) {
            return runOnSelection(regions, action, followUp);
        }
        JobRunner.Order order = createOrder(action, JobTarget.selectBackup(getBackupId()));
        return runJobs(findHolders(regions), order, followUp);
    }

    /** A copy that completed while {@code job} ran has no row in it, and may have inherited its original's earlier hold. */
    private int changeNewCopies(ClusterClient regions, JobView job, Deadline deadline) {
        Set<String> singleCopyIds = job.results().stream()
                .filter(result -> result.outcome() == Outcome.DONE)
                .map(result -> requireNonNullElseGet(result.backupId(), this::getBackupId))
                .collect(groupingBy(identity(), counting()))
                .entrySet()
                .stream()
                .filter(entry -> entry.getValue() == 1)
                .map(Map.Entry::getKey)
                .collect(toSet());
        Set<String> missedIds = singleCopyIds.isEmpty()
                ? Set.of()
                : listPartlyHeldIds(regions, BackupSelection.selectIds(singleCopyIds));
        if (missedIds.isEmpty()) {
            return ExitCode.DONE;
        }
        BackupSelection selection = BackupSelection.selectIds(missedIds);
        var order = new JobRunner.Order(
                UUID.randomUUID().toString(), job.action(), selection.selectGroups(), false, false, JobTarget.NONE);
        output.printProgress("request_id %s covers the copies that arrived meanwhile".formatted(order.requestId()));
        return new JobReport(submitJobs(regions.listRegions(), order.withBackups(selection), deadline, true))
                .computeExitCode();
    }

    private Set<String> listPartlyHeldIds(ClusterClient regions, BackupSelection selection) {
        return MergedBackup.mergeViews(BackupListing.queryBackups(regions, selection.selectGroups(), selection, output)
                        .backups())
                .stream()
                .filter(MergedBackup::isPartlyHeld)
                .map(backup -> backup.label().id())
                .collect(toSet());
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
