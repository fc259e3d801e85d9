package dev.custody.cli.commands;

import dev.custody.api.model.BackupSelection;
import dev.custody.api.model.JobView;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.Deadline;
import dev.custody.cli.client.JobRunner;
import dev.custody.cli.client.RegionResponses;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Mixin;

/** A command that runs one job on any number of backups. */
abstract class BulkBackupCommand extends BackupJobCommand {
    @Mixin
    BackupSelectionOptions selectionOptions;

    @Override
    final String getBackupId() {
        return selectionOptions.ids.getFirst();
    }

    /** Throws if the job must not run on {@code backupIds}, which has one entry for each stored copy. Returns whether it asked the operator. */
    boolean approveBackups(ClusterClient regions, List<String> backupIds) {
        return false;
    }

    /** Sends the selection to each of {@code regions}, after a dry run, so that an unknown ID or an empty match changes nothing. */
    final int runOnSelection(ClusterClient regions, JobAction action, FollowUp followUp) {
        BackupSelection selection = selectionOptions.requireSelection();
        JobRunner.Order order = createOrder(action, selection.selectGroups(), false, JobTarget.NONE)
                .withBackups(selection);
        return reportErrors(regions.listRegions(), order, () -> {
            RegionResponses<JobView> previews = reportFailures(previewJobs(regions, order));
            previews.responses().forEach((regionName, job) -> reportUnavailableGroups(regionName, job.results()));
            List<String> backupIds = listBackupIds(previews);
            selectionOptions.checkMatches(backupIds, previews);
            ClusterClient answeredRegions = regions.restrictToAnsweredRegions(previews);
            if (approveBackups(answeredRegions, backupIds)
                    && !backupIds.equals(listBackupIds(previewJobs(answeredRegions, order)))) {
                throw new CommandException(
                        "the selection changed after it was shown; nothing was changed. Run the command again");
            }
            int exitCode = runAndReport(answeredRegions.listRegions(), order, getDeadline(), followUp);
            return exitCode == ExitCode.DONE && !previews.failures().isEmpty() ? ExitCode.INCOMPLETE : exitCode;
        });
    }

    private RegionResponses<JobView> previewJobs(ClusterClient regions, JobRunner.Order order) {
        Deadline deadline = getDeadline();
        return regions.queryRegions(
                region -> new JobRunner(region, deadline, output::printWarning).submitJob(order.asDryRun()));
    }

    private static List<String> listBackupIds(RegionResponses<JobView> previews) {
        return previews.responses().values().stream()
                .flatMap(job -> job.results().stream())
                .map(JobView.Result::backupId)
                .filter(Objects::nonNull)
                .toList();
    }

    private void reportUnavailableGroups(String regionName, List<JobView.Result> rows) {
        List<String> groupNames = rows.stream()
                .filter(row -> row.backupId() == null)
                .map(JobView.Result::group)
                .toList();
        if (!groupNames.isEmpty()) {
            GroupTable.reportUnavailableGroups(output, regionName, groupNames);
        }
    }
}
