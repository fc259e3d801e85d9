package dev.custody.cli.commands;

import static dev.custody.cli.commands.Formats.formatCount;
import static java.util.Objects.requireNonNull;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.BackupSelection;
import dev.custody.api.model.BackupView;
import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.JobView;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ApiException;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.Deadline;
import dev.custody.cli.client.JobRunner;
import dev.custody.cli.client.RegionResponses;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.NameLists;
import dev.custody.model.RefusalReason;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "delete", description = "Delete backups and return their space: both copies, or with --region one.")
final class BackupDeleteCommand extends BulkBackupCommand {

    private static final Duration COPY_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration COPY_POLL_INTERVAL = Duration.ofMillis(500);

    @Mixin
    private RegionFilter regionFilter;

    /** With {@code --region}, the prompt says that no other copy is known. */
    @Override
    boolean checksSilentRegions() {
        return true;
    }

    @Override
    int runCommand(ClusterClient cluster) {
        ClusterClient regions = regionFilter.restrictClient(cluster);
        boolean deletesAllCopies = regions.listRegions().size() > 1;
        if (!deletesAllCopies && selectionOptions.isSingleId()) {
            return deleteOneCopy(cluster, regions);
        }
        BackupSelection selection = selectionOptions.requireSelection();
        JobRunner.Order order = createOrder(
                        JobAction.DELETE_BACKUP,
                        selection.selectGroups(),
                        false,
                        deletesAllCopies ? JobTarget.ALL_COPIES : JobTarget.NONE)
                .withBackups(selection);
        return reportErrors(regions.listRegions(), order, () -> deleteSelection(regions, order, selection));
    }

    private int deleteSelection(ClusterClient regions, JobRunner.Order order, BackupSelection selection) {
        BackupDeletionPreview preview = previewDeletion(regions, order);
        if (!preview.hasPartialRefusal() && !changeOptions.confirmed && !changeOptions.dryRun) {
            Set<String> shownIds = preview.listDeletableIds();
            askForConfirmation("Delete %s in %s (%s)? No backup can be recomputed."
                    .formatted(
                            formatCount(shownIds.size(), "backup"),
                            String.join(" and ", regions.listRegionNames()),
                            NameLists.abbreviateNames(List.copyOf(shownIds))));
            preview = previewDeletion(regions, order);
            if (!shownIds.equals(preview.listDeletableIds())) {
                throw new CommandException(
                        "the selection changed after it was shown; nothing was changed. Run the command again");
            }
        }
        if (preview.hasPartialRefusal()) {
            new JobReport(preview.mergeJobs().withoutDoneResults()).printResult(output);
            return ExitCode.REFUSED;
        }
        return runAndReport(
                regions.listRegions(),
                order.withBackups(selection.withConfirmedIds(preview.listDeletableIds())),
                getDeadline(),
                FollowUp.NONE);
    }

    /** Throws unless every region has answered, and some backup's copies are all known. */
    private BackupDeletionPreview previewDeletion(ClusterClient regions, JobRunner.Order order) {
        RegionResponses<JobView> jobs;
        BackupSelection matches;
        BackupListing copies;
        // A copy that is first listed after a dry run may have arrived since, so only a later dry run shows whether it
        // matches.
        Set<BackupDeletionPreview.CopyKey> unselectedCopies = new HashSet<>();
        do {
            jobs = awaitCopies(regions, order);
            reportGaps(jobs);
            checkRegionsAnswered(jobs);
            List<String> backupIds = listBackupIds(jobs);
            selectionOptions.checkMatches(backupIds, describeMissingBackups(jobs));
            checkRepeat(regions, order, jobs);
            matches = BackupSelection.selectIds(backupIds);
            copies = BackupListing.queryBackups(regions, matches.selectGroups(), matches, output);
            checkRegionsAnswered(copies.source());
        } while (unselectedCopies.addAll(BackupDeletionPreview.listUnselectedCopies(jobs, copies)));
        // A region sees the ambiguity itself only if it stores copies of the other's backups.
        String ambiguity = selectionOptions.requireSelection().findAmbiguity(copies.backups());
        if (ambiguity != null) {
            throw new ApiException(ApiError.Code.REFUSED, ambiguity);
        }
        checkHolds(copies.backups());
        var preview = new BackupDeletionPreview(
                jobs, copies, selectionOptions.reportDisputedGroups(regions, this::reportIncomplete));
        if (preview.listDeletableIds().isEmpty()) {
            throw new CommandException(
                    ExitCode.INCOMPLETE,
                    "nothing was deleted: a copy of backup %s did not answer, or is not known to match the selection. Repeat the command later, select the backup by its ID, or choose the copies to delete with --region"
                            .formatted(NameLists.abbreviateNames(List.copyOf(matches.ids()))));
        }
        return preview;
    }

    /** Returns the first dry run in which no selected backup is being copied. */
    private RegionResponses<JobView> awaitCopies(ClusterClient regions, JobRunner.Order order) {
        Deadline deadline = getDeadline().limitTo(COPY_TIMEOUT);
        var progress = new ProgressPrinter(output);
        while (true) {
            RegionResponses<JobView> jobs = previewJobs(regions, order);
            List<String> copyingIds = jobs.responses().values().stream()
                    .flatMap(job -> job.results().stream())
                    .filter(row -> row.reason() == RefusalReason.COPY_IN_PROGRESS)
                    .map(row -> requireNonNull(row.backupId()))
                    .toList();
            if (copyingIds.isEmpty() || !jobs.failures().isEmpty()) {
                return jobs;
            }
            progress.printProgress("waiting for the second copies of " + NameLists.abbreviateNames(copyingIds));
            deadline.sleepFor(COPY_POLL_INTERVAL);
            if (deadline.hasExpired()) {
                throw new CommandException(
                        ExitCode.INCOMPLETE,
                        "nothing was deleted: backup %s is still being copied to the other region. Repeat the command later, or delete the originals with --region, which leaves what has arrived of a split as peer_branch backups"
                                .formatted(NameLists.abbreviateNames(copyingIds)));
            }
        }
    }

    private int deleteOneCopy(ClusterClient cluster, ClusterClient regions) {
        String backupId = getBackupId();
        ApiClient region = chooseRegion(regions, () -> findHolders(regions).getFirst());
        boolean hasOtherCopy = hasOtherCompleteCopy(cluster, region.getRegionName());
        // A retry keeps the first submission's condition, although the other copy may have come or gone since.
        boolean requiresPeerCopy =
                conflictsWithKnownJob(region, selectCopy(hasOtherCopy)) ? !hasOtherCopy : hasOtherCopy;
        JobRunner.Order order = createOrder(JobAction.DELETE_BACKUP, selectCopy(requiresPeerCopy));
        confirmChange("Delete backup %s in %s? %s"
                .formatted(
                        backupId,
                        region.getRegionName(),
                        requiresPeerCopy
                                ? "The other region keeps its copy."
                                : "No other complete copy is known, and it cannot be recomputed."));
        return runJob(region, order, FollowUp.NONE);
    }

    /** A fork is part of its backup. */
    private boolean hasOtherCompleteCopy(ClusterClient cluster, String regionName) {
        List<BackupView> copies = findCopies(cluster, getBackupId());
        String forkId = copies.stream()
                .filter(copy -> copy.storedIn().equals(regionName) && copy.forkId() != null)
                .findFirst()
                .map(BackupView::forkId)
                .orElse(null);
        Predicate<BackupView> isOtherIntactCopy =
                copy -> !copy.storedIn().equals(regionName) && copy.lostRanges().isEmpty() && !copy.deletionPending();
        return copies.stream().anyMatch(isOtherIntactCopy)
                && (forkId == null || findCopies(cluster, forkId).stream().anyMatch(isOtherIntactCopy));
    }

    private static List<BackupView> findCopies(ClusterClient cluster, String backupId) {
        return cluster.queryRegions(region -> region.findBackup(backupId)).responses().values().stream()
                .flatMap(Optional::stream)
                .toList();
    }

    private JobTarget selectCopy(boolean requiresPeerCopy) {
        return requiresPeerCopy
                ? JobTarget.selectRedundantBackup(getBackupId())
                : JobTarget.selectBackup(getBackupId());
    }

    private boolean conflictsWithKnownJob(ApiClient region, JobTarget target) {
        String requestId = changeOptions.getRequestId();
        if (region.findJob(requestId).isEmpty()) {
            return false;
        }
        var dryRun = new JobRunner.Order(
                requestId,
                JobAction.DELETE_BACKUP,
                GroupSelection.selectNames(List.of(getGroupName())),
                false,
                true,
                target);
        try {
            new JobRunner(region, getDeadline(), output::printWarning).submitJob(dryRun);
            return false;
        } catch (ApiException exception) {
            if (exception.getCode() != ApiError.Code.REQUEST_ID_CONFLICT) {
                throw exception;
            }
            return true;
        }
    }

    private static void checkRegionsAnswered(RegionResponses<?> responses) {
        if (!responses.failures().isEmpty()) {
            throw new CommandException(
                    ExitCode.INCOMPLETE,
                    "nothing was deleted: region %s did not answer, and may store or hold a copy. Repeat the command later, or delete only the other region's copies with --region"
                            .formatted(String.join(" and ", responses.failures().keySet())));
        }
    }

    private static void checkHolds(List<BackupView> selectedCopies) {
        List<String> backupIds = MergedBackup.mergeViews(selectedCopies).stream()
                .filter(MergedBackup::isPartlyHeld)
                .map(backup -> backup.label().id())
                .toList();
        if (!backupIds.isEmpty()) {
            throw new CommandException(
                    ExitCode.USAGE,
                    "both regions store backup %s, and only one copy is held; hold or unhold both, or choose the copy to delete with --region"
                            .formatted(NameLists.abbreviateNames(backupIds)));
        }
    }
}
