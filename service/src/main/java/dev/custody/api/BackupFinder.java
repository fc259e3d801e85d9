package dev.custody.api;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import dev.custody.api.model.BackupList;
import dev.custody.api.model.BackupSelection;
import dev.custody.api.model.BackupView;
import dev.custody.control.Region;
import dev.custody.control.jobs.JobDefinition;
import dev.custody.group.rpc.GroupReply;
import dev.custody.model.Backup;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Resolves selections to the backups that this region stores. */
record BackupFinder(Region region, GroupFinder finder, GroupCalls calls) {
    BackupList listBackups(List<GroupFinder.FoundGroup> groups, BackupSelection selection, Duration timeout) {
        Map<String, GroupReply.Detail> details = calls.readDetails(
                groups.stream()
                        .filter(group ->
                                group.status() != null && group.status().backupCount() > 0)
                        .map(GroupFinder.FoundGroup::getName)
                        .toList(),
                timeout);
        List<String> groupNames = groups.stream()
                .filter(group -> group.status() == null || group.status().backupCount() > 0)
                .map(GroupFinder.FoundGroup::getName)
                .toList();
        List<BackupView> backups = groupNames.stream()
                .map(details::get)
                .filter(Objects::nonNull)
                .flatMap(
                        detail -> calls.readAllBackups(detail).stream().sorted(Comparator.comparingLong(Backup::epoch)))
                .map(backup -> BackupView.describeBackup(backup, region.getName()))
                .filter(selection::matchesBackup)
                .toList();
        return new BackupList(
                region.getName(),
                backups,
                groupNames.stream().filter(name -> !details.containsKey(name)).toList());
    }

    /**
     * Returns a job's row for each selected backup, and a failed one for each group that did not answer. There may be
     * none, because a client sends one selection to both regions. The empty job then keeps a retry from acting on later backups.
     */
    List<JobDefinition.Group> resolveJobRows(BackupSelection selection) {
        List<GroupFinder.FoundGroup> groups = finder.selectBackupOwnersForJob(selection.selectGroups());
        Map<String, GroupFinder.FoundGroup> groupsByName =
                groups.stream().collect(toMap(GroupFinder.FoundGroup::getName, group -> group));
        BackupList list = listBackups(groups, selection, GroupCalls.COMMAND_TIMEOUT);
        return Stream.concat(
                        list.backups().stream()
                                .map(backup -> createRow(
                                        backup,
                                        requireNonNull(groupsByName.get(backup.group()))
                                                .requireStatus())),
                        list.unavailableGroups().stream().map(name -> new JobDefinition.Group(name, null, 0)))
                .toList();
    }

    private static JobDefinition.Group createRow(BackupView backup, GroupReply.Status status) {
        return new JobDefinition.Group(
                backup.group(), status.epoch(), status.requestRecordCount(), null, false, backup.id());
    }
}
