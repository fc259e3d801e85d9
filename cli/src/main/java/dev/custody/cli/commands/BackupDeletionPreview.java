package dev.custody.cli.commands;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import dev.custody.api.model.JobView;
import dev.custody.cli.client.RegionResponses;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * What a deletion would do to each copy of its backups.
 *
 * @param jobs its dry run in each region
 * @param copies every stored copy of the backups that those have selected
 * @param disputedGroups those whose labels match the selector in only one region
 */
record BackupDeletionPreview(RegionResponses<JobView> jobs, BackupListing copies, Set<String> disputedGroups) {
    record CopyKey(String backupId, String regionName) {}

    /** Returns the selected backups without a copy that the deletion would miss, because it is silent or not selected. */
    Set<String> listDeletableIds() {
        Set<String> skippedGroups = new HashSet<>(disputedGroups);
        copies.listUnavailableGroups().values().forEach(skippedGroups::addAll);
        mergeJobs().results().stream()
                .filter(row -> row.backupId() == null)
                .forEach(row -> skippedGroups.add(row.group()));
        Set<String> backupIds = BulkBackupCommand.listBackupIds(jobs).stream()
                .filter(backupId -> !skippedGroups.contains(Names.findGroupOfBackup(backupId)))
                .collect(toCollection(TreeSet::new));
        listUnselectedCopies(jobs, copies).forEach(copy -> backupIds.remove(copy.backupId()));
        return backupIds;
    }

    /** Returns those of {@code copies} for which their region's dry run has no row, or a failed one. */
    static List<CopyKey> listUnselectedCopies(RegionResponses<JobView> jobs, BackupListing copies) {
        Set<CopyKey> selectedCopies = new HashSet<>();
        jobs.responses()
                .forEach((regionName, job) -> job.results().stream()
                        .filter(row -> row.outcome() != Outcome.FAILED)
                        .map(JobView.Result::backupId)
                        .filter(Objects::nonNull)
                        .forEach(backupId -> selectedCopies.add(new CopyKey(backupId, regionName))));
        return copies.backups().stream()
                .map(copy -> new CopyKey(copy.id(), copy.storedIn()))
                .filter(copy -> !selectedCopies.contains(copy))
                .toList();
    }

    /** Returns whether one region would delete a backup that the other would keep. The regions agree unless the link is down. */
    boolean hasPartialRefusal() {
        Map<String, Set<Outcome>> outcomesById = mergeJobs().results().stream()
                .filter(row -> row.backupId() != null)
                .collect(groupingBy(JobView.Result::backupId, mapping(JobView.Result::outcome, toSet())));
        return listDeletableIds().stream()
                .map(backupId -> outcomesById.getOrDefault(backupId, Set.of()))
                .anyMatch(outcomes -> outcomes.contains(Outcome.REFUSED) && outcomes.size() > 1);
    }

    JobView mergeJobs() {
        return JobView.mergeJobs(List.copyOf(jobs.responses().values()));
    }
}
