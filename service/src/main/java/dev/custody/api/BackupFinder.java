package dev.custody.api;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.BackupList;
import dev.custody.api.model.BackupSelection;
import dev.custody.api.model.BackupView;
import dev.custody.api.model.GroupSelection;
import dev.custody.control.Region;
import dev.custody.control.jobs.JobDefinition;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Backup;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Names;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Resolves selections to the backups that this region stores. */
record BackupFinder(Region region, GroupFinder finder, GroupCalls calls) {
    /** Lists the matches of {@code selection}, and its confirmed backups. */
    BackupList listBackups(List<GroupFinder.FoundGroup> groups, BackupSelection selection, Duration timeout) {
        return listBackups(groups, selection, selection::matchesBackup, timeout);
    }

    private BackupList listBackups(
            List<GroupFinder.FoundGroup> groups,
            BackupSelection selection,
            Predicate<BackupView> isMatch,
            Duration timeout) {
        boolean includesScheduled = selection.cause() == Backup.Cause.SCHEDULE;
        Set<String> confirmedIds = Objects.requireNonNullElse(selection.confirmedIds(), Set.of());
        Map<String, List<String>> idsByGroupName = selection.ids().stream()
                .collect(Collectors.groupingBy(id -> requireNonNull(Names.findGroupOfBackup(id))));
        Function<String, GroupRequest.GetDetail> createRequest = name ->
                new GroupRequest.GetDetail(null, includesScheduled, idsByGroupName.getOrDefault(name, List.of()));
        List<GroupFinder.FoundGroup> owners = groups.stream()
                .filter(group -> group.status() == null
                        || group.status().backupCount() > 0
                        || (group.status().recoveryPoints() != null
                                && (includesScheduled || !selection.ids().isEmpty())))
                .toList();
        Map<String, GroupReply.Detail> details = calls.readDetails(
                owners.stream()
                        .filter(group -> group.status() != null)
                        .map(GroupFinder.FoundGroup::getName)
                        .toList(),
                createRequest,
                timeout);
        List<String> groupNames =
                owners.stream().map(GroupFinder.FoundGroup::getName).toList();
        List<BackupView> backups = groupNames.stream()
                .map(details::get)
                .filter(Objects::nonNull)
                .flatMap(detail ->
                        describeBackups(
                                        calls.joinAllPages(
                                                createRequest.apply(
                                                        detail.status().name()),
                                                detail),
                                        region.getName())
                                .stream()
                                .sorted(Comparator.comparingLong(BackupView::epoch)))
                .filter(backup -> isMatch.test(backup) || confirmedIds.contains(backup.id()))
                .toList();
        return new BackupList(
                region.getName(),
                backups,
                groupNames.stream().filter(name -> !details.containsKey(name)).toList());
    }

    /**
     * Returns a job's row for each selected backup, and a failed one for each group that did not answer and each match that is
     * not confirmed or rests on estimated labels. Only a copy and a hold without an end trust an estimate.
     * There may be none, because a client sends one selection to both regions. The empty job then keeps a retry from acting on later backups.
     */
    List<JobDefinition.Group> resolveJobRows(JobAction action, JobTarget target, BackupSelection selection) {
        Set<String> confirmedIds = selection.confirmedIds();
        List<GroupFinder.FoundGroup> groups = finder.selectBackupOwnersForJob(omitSelector(selection.selectGroups()));
        Map<String, GroupFinder.FoundGroup> groupsByName =
                groups.stream().collect(toMap(GroupFinder.FoundGroup::getName, group -> group));
        // A backup that a hold or a copy misses stays unprotected, so a possible match gets a failed row.
        boolean protectsBackups = action == JobAction.COPY_BACKUP || action == JobAction.HOLD_BACKUP;
        BackupList list = listBackups(
                groups,
                selection,
                protectsBackups ? selection::mayMatchBackup : selection::matchesBackup,
                GroupCalls.COMMAND_TIMEOUT);
        String ambiguity = protectsBackups ? null : selection.findAmbiguity(list.backups());
        if (ambiguity != null) {
            throw new ApiException(ApiError.Code.REFUSED, ambiguity);
        }
        boolean isHarmless = protectsBackups && target.findHoldEndMillis(0) == null;
        Predicate<BackupView> isUncertainMatch = backup -> !selection.selector().isEmpty()
                && backup.groupLabelsEstimated()
                && !(isHarmless && selection.matchesBackup(backup));
        return Stream.concat(
                        list.backups().stream()
                                .map(backup -> (confirmedIds != null && !confirmedIds.contains(backup.id()))
                                                || isUncertainMatch.test(backup)
                                        ? new JobDefinition.Group(backup.group(), null, 0, null, false, backup.id())
                                        : createRow(
                                                backup,
                                                requireNonNull(groupsByName.get(backup.group()))
                                                        .requireStatus())),
                        list.unavailableGroups().stream().map(name -> new JobDefinition.Group(name, null, 0)))
                .toList();
    }

    /**
     * Returns the {@code start_after} of the backup that {@code target} restores, or none if that is unknown. For a time, it is
     * that of the last recovery point until then.
     */
    List<String> listRestoredDependencies(List<GroupFinder.FoundGroup> groups, JobTarget target) {
        String backupId = target.backupId();
        BackupSelection selection;
        Predicate<BackupView> isCandidate;
        if (backupId != null) {
            selection = BackupSelection.selectIds(List.of(Names.removeForkSuffix(backupId)));
            isCandidate = selection::matchesBackup;
        } else {
            // This cause makes the groups list their scheduled points too.
            selection = new BackupSelection(Set.of(), null, Map.of(), false, Backup.Cause.SCHEDULE, null);
            long timeMillis = requireNonNull(target.at()).timeMillis();
            isCandidate = backup -> backup.cause().isRecoveryPoint() && backup.sealTimeMillis() <= timeMillis;
        }
        return listBackups(groups, selection, isCandidate, GroupCalls.QUERY_TIMEOUT).backups().stream()
                .max(Comparator.comparingLong(BackupView::sealTimeMillis))
                .map(backup -> backup.spec().startAfter())
                .orElse(List.of());
    }

    /** A selector applies to each backup, whose group may not be the one that has its name now. */
    static GroupSelection omitSelector(GroupSelection groups) {
        GroupFinder.checkSelection(groups);
        return new GroupSelection(
                groups.names(), Map.of(), groups.split(), groups.names().isEmpty() && !groups.split());
    }

    /** {@code detail} must have all its pages. */
    static List<BackupView> describeBackups(GroupReply.Detail detail, String regionName) {
        return detail.backups().stream()
                .map(backup -> describeLabel(backup, backup, detail, regionName))
                .toList();
    }

    /** {@code label} is that of {@code backup} or of its fork. */
    static BackupView describeLabel(Backup label, Backup backup, GroupReply.Detail detail, String regionName) {
        boolean isGroupDeleted = backup.cause() == Backup.Cause.DELETE_GROUP
                || backup.deletedGroup() != null
                || (!backup.tracksDeletion() && isNameReused(backup, detail));
        return BackupView.describeBackup(
                label,
                JobKeys.formatRequestId(label.requestId()),
                regionName,
                findGroupLabels(backup, detail),
                isGroupDeleted,
                detail.deletedPointIds().contains(label.id()));
    }

    private static Map<String, String> findGroupLabels(Backup backup, GroupReply.Detail detail) {
        if (backup.cause() == Backup.Cause.DELETE_GROUP || (!backup.tracksDeletion() && isNameReused(backup, detail))) {
            return backup.spec().labels();
        }
        if (backup.deletedGroup() != null) {
            return backup.deletedGroup().labels();
        }
        if (detail.spec() != null) {
            return detail.spec().labels();
        }
        // During a reseed, the region's last spec is in the reseed's backup.
        return detail.backups().stream()
                .max(Comparator.comparingLong(Backup::epoch))
                .orElseThrow()
                .spec()
                .labels();
    }

    /** Returns whether this region's history shows a reuse of the group's name that precedes any recorded deletion. */
    private static boolean isNameReused(Backup backup, GroupReply.Detail detail) {
        long maxEpoch = backup.deletedGroup() == null
                ? Long.MAX_VALUE
                : backup.deletedGroup().epoch();
        List<GroupReply.HistoryEvent> laterEvents = detail.history().stream()
                .filter(event -> event.epoch() > backup.epoch() && event.epoch() <= maxEpoch)
                .toList();
        // A first event before the seal can be the creation of a twin, the other side of the split that the backup has
        // lost.
        boolean mayStartWithTwin =
                !laterEvents.isEmpty() && laterEvents.getFirst().timeMillis() <= backup.sealTimeMillis();
        boolean isNameInUse = backup.deletedGroup() == null && !detail.status().deleted();
        return laterEvents.stream()
                .skip(mayStartWithTwin ? 1 : 0)
                .anyMatch(event ->
                        event.action().equals("create") || (event.action().equals("delete_group") && isNameInUse));
    }

    private static JobDefinition.Group createRow(BackupView backup, GroupReply.Status status) {
        return new JobDefinition.Group(
                backup.group(), status.epoch(), status.requestRecordCount(), null, false, backup.id());
    }
}
