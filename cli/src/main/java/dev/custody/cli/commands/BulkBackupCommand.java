package dev.custody.cli.commands;

import dev.custody.api.model.BackupSelection;
import dev.custody.api.model.JobView;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.Deadline;
import dev.custody.cli.client.JobRunner;
import dev.custody.cli.client.RegionResponses;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import picocli.CommandLine.Mixin;

/** A command that runs one job on any number of backups. */
abstract class BulkBackupCommand extends BackupJobCommand {
    @Mixin
    BackupSelectionOptions selectionOptions;

    @Override
    final String getBackupId() {
        return selectionOptions.ids.getFirst();
    }

    /** Sends the selection to each of {@code regions}, after a dry run, so that an unknown ID or an empty match changes nothing. */
    final int runOnSelection(ClusterClient regions, JobAction action, JobTarget target) {
        BackupSelection selection = selectionOptions.requireSelection();
        JobRunner.Order order =
                createOrder(action, selection.selectGroups(), false, target).withBackups(selection);
        return reportErrors(regions.listRegions(), order, () -> {
            RegionResponses<JobView> previews = previewJobs(regions, order);
            reportGaps(previews);
            ClusterClient answeredRegions = regions.restrictToAnsweredRegions(previews);
            selectionOptions.reportDisputedGroups(answeredRegions, this::reportIncomplete);
            selectionOptions.checkMatches(listBackupIds(previews), describeMissingBackups(previews));
            checkRepeat(regions, order, previews);
            JobRunner.Order confirmedOrder = order.withBackups(confirmSelection(selection, listBackupIds(previews)));
            return runAndReport(answeredRegions.listRegions(), confirmedOrder, getDeadline(), FollowUp.NONE);
        });
    }

    final void checkRepeat(ClusterClient regions, JobRunner.Order order, RegionResponses<JobView> previews) {
        if (changeOptions.hasExplicitRequestId()) {
            MovedRequestCheck.checkBackupJob(regions, order, previews.responses(), getDeadline(), output);
        }
    }

    /** Returns the selection to submit. {@code matchingIds} has an entry for each copy. */
    BackupSelection confirmSelection(BackupSelection selection, List<String> matchingIds) {
        return selection;
    }

    /** Reports the regions and groups that did not answer. */
    final void reportGaps(RegionResponses<JobView> previews) {
        reportFailures(previews)
                .responses()
                .forEach((regionName, job) ->
                        GroupTable.reportUnavailableGroups(output, regionName, listUnavailableGroups(job)));
    }

    final RegionResponses<JobView> previewJobs(ClusterClient regions, JobRunner.Order order) {
        Deadline deadline = getDeadline();
        return regions.queryRegions(
                region -> new JobRunner(region, deadline, output::printWarning).submitJob(order.asDryRun()));
    }

    static List<String> listBackupIds(RegionResponses<JobView> previews) {
        return previews.responses().values().stream()
                .flatMap(job -> job.results().stream())
                .map(JobView.Result::backupId)
                .filter(Objects::nonNull)
                .toList();
    }

    static MissingBackups describeMissingBackups(RegionResponses<JobView> previews) {
        return new MissingBackups(
                previews,
                previews.responses().values().stream()
                        .flatMap(job -> listUnavailableGroups(job).stream())
                        .collect(Collectors.toSet()));
    }

    static List<String> listUnavailableGroups(JobView job) {
        return job.results().stream()
                .filter(row -> row.backupId() == null)
                .map(JobView.Result::group)
                .toList();
    }
}
