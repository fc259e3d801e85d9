package dev.custody.cli.commands;

import static java.util.Objects.requireNonNull;

import dev.custody.api.model.BackupSelection;
import dev.custody.api.model.BackupView;
import dev.custody.api.model.JobView;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.Output;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ApiException;
import dev.custody.cli.client.AuditReader;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.Deadline;
import dev.custody.cli.client.JobRunner;
import dev.custody.model.AuditEvent;
import dev.custody.model.JobAction;
import dev.custody.model.NameLists;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Each region knows only its own requests. These checks refuse a repeat that would follow its group to the other region. */
final class MovedRequestCheck {
    private static final List<String> ACTED_OUTCOMES =
            List.of(AuditEvent.DONE, AuditEvent.ACCEPTED, AuditEvent.STARTED);

    /** The wait for a first attempt's unhold to reach a region that has just returned. */
    private static final Duration UNHOLD_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration UNHOLD_POLL_INTERVAL = Duration.ofMillis(500);

    private MovedRequestCheck() {}

    /**
     * A region that was silent at the first attempt has no empty job to join. If the group is split, that region's side still needs the request.
     *
     * @param previews each region's dry run of {@code order}
     */
    static void checkRoleJob(
            ClusterClient cluster,
            JobRunner.Order order,
            Map<String, JobView> previews,
            BiFunction<ApiClient, JobRunner.Order, JobView> submitJob) {
        if (!order.action().getGroups(order.target()).isRole() || previews.size() < 2) {
            return;
        }
        previews.forEach((regionName, preview) -> {
            ApiClient peer = cluster.getPeerOf(regionName);
            Set<String> groupNames = listGroupNames(preview);
            if (groupNames.isEmpty()) {
                return;
            }
            Optional<JobView> peerJob = peer.findJob(order.requestId());
            if (order.action() == JobAction.STOP_DRILL && peerJob.isPresent()) {
                checkDrillStarts(cluster.getRegion(regionName), peerJob.get(), groupNames);
            }
            groupNames.retainAll(peerJob.stream()
                    .flatMap(job -> job.results().stream())
                    .filter(result -> result.outcome() == Outcome.DONE
                            || result.outcome() == Outcome.RUNNING
                            || (result.outcome() == Outcome.FAILED && result.reason() != null))
                    .map(JobView.Result::group)
                    .collect(Collectors.toSet()));
            if (groupNames.isEmpty()
                    || cluster.getRegion(regionName).findJob(order.requestId()).isPresent()) {
                return;
            }
            // A drill has no other side, so one in each region is no sign of a split.
            if (order.action() != JobAction.STOP_DRILL) {
                var newRequest = new JobRunner.Order(
                        UUID.randomUUID().toString(),
                        order.action(),
                        order.groups(),
                        order.force(),
                        true,
                        order.target());
                groupNames.removeAll(listGroupNames(submitJob.apply(peer, newRequest)));
            }
            if (!groupNames.isEmpty()) {
                throw createConflict(order.requestId(), NameLists.abbreviateNames(List.copyOf(groupNames)), peer);
            }
        });
    }

    /** Refuses to stop any of {@code drillNames} in {@code region} that has started since the other region's {@code job}. */
    private static void checkDrillStarts(ApiClient region, JobView job, Set<String> drillNames) {
        if (region.findJob(job.requestId()).isPresent()) {
            return;
        }
        List<String> laterNames = listLaterEvents(region, "start_drill", job).stream()
                .map(event -> Names.formatDrillName(Names.removeDrillSuffix(requireNonNull(event.group()))))
                .filter(drillNames::contains)
                .distinct()
                .toList();
        if (!laterNames.isEmpty()) {
            throw new CommandException(
                    ExitCode.REFUSED,
                    "refused (request_id_conflict): request %s has run only in %s, and %s has started since, so nothing was changed. Next, to make the change now: use a new request ID"
                            .formatted(job.requestId(), job.region(), NameLists.abbreviateNames(laterNames)));
        }
    }

    /**
     * A region that missed the first attempt of a job on backups selects them anew, and its change reaches both copies. That is refused if
     * it would include a later backup or one that the first attempt did not select, extend a lock, or could undo a later hold or unhold.
     *
     * @param previews each region's dry run of {@code order}
     */
    static void checkBackupJob(
            ClusterClient cluster,
            JobRunner.Order order,
            Map<String, JobView> previews,
            Deadline deadline,
            Output output) {
        if (previews.size() < 2) {
            return;
        }
        List<JobView> jobs = previews.keySet().stream()
                .flatMap(regionName -> cluster.getRegion(regionName).findJob(order.requestId()).stream())
                .toList();
        if (jobs.size() != 1) {
            return;
        }
        JobView job = jobs.getFirst();
        ApiClient newRegion = cluster.getPeerOf(job.region());
        Set<String> newIds = listBackupIds(requireNonNull(previews.get(newRegion.getRegionName())), _ -> true);
        if (newIds.isEmpty()) {
            return;
        }
        Set<String> doneIds = listBackupIds(job, row -> row.outcome() == Outcome.DONE);
        if (order.target().holdSeconds() != null && !Collections.disjoint(newIds, doneIds)) {
            throw new CommandException(
                    ExitCode.REFUSED,
                    "refused (request_id_conflict): request %s has run only in %s, and repeating it in %s would extend its hold, so nothing was changed. That hold reaches the copies across the link. Next, to hold the selected backups from now: use a new request ID"
                            .formatted(order.requestId(), job.region(), newRegion.getRegionName()));
        }
        Set<String> selectedIds = listBackupIds(job, _ -> true);
        Set<String> silentGroupNames = Set.copyOf(BulkBackupCommand.listUnavailableGroups(job));
        // Only the audit trail distinguishes a copy that was unheld since from one that the hold has not reached.
        List<String> unholdDetails = order.action() == JobAction.HOLD_BACKUP
                ? listLaterEvents(newRegion, "unhold_backup", job).stream()
                        .map(AuditEvent::detail)
                        .toList()
                : List.of();
        Predicate<BackupView> isLater = copy -> copy.sealTimeMillis() > job.submitTimeMillis()
                || (!copy.held()
                        && unholdDetails.stream().anyMatch(detail -> detail.startsWith("backup " + copy.id() + " ")))
                || (copy.isOriginal()
                        && copy.storedIn().equals(job.region())
                        && !selectedIds.contains(copy.id())
                        && !silentGroupNames.contains(copy.group()))
                // The primary refuses to unhold a locked copy.
                || (order.action() == JobAction.UNHOLD_BACKUP && copy.held() && copy.heldUntilMillis() == null)
                || (order.action() == JobAction.HOLD_BACKUP
                        && !copy.held()
                        && copy.storedIn().equals(job.region())
                        && doneIds.contains(copy.id()));
        BackupSelection selection = BackupSelection.selectIds(newIds);
        Supplier<BackupListing> queryCopies =
                () -> BackupListing.queryBackups(cluster, selection.selectGroups(), selection, output);
        Predicate<BackupView> mayAwaitUnhold = copy -> order.action() == JobAction.UNHOLD_BACKUP
                && copy.held()
                && !copy.storedIn().equals(job.region())
                && doneIds.contains(copy.id());
        List<BackupView> laterCopies =
                queryCopies.get().backups().stream().filter(isLater).toList();
        Deadline unholdDeadline = deadline.limitTo(UNHOLD_TIMEOUT);
        while (!laterCopies.isEmpty()
                && laterCopies.stream().allMatch(mayAwaitUnhold)
                && !unholdDeadline.hasExpired()) {
            unholdDeadline.sleepFor(UNHOLD_POLL_INTERVAL);
            BackupListing listing = queryCopies.get();
            if (!listing.isComplete()) {
                break;
            }
            laterCopies = listing.backups().stream().filter(isLater).toList();
        }
        List<String> laterIds =
                laterCopies.stream().map(BackupView::id).distinct().toList();
        if (!laterIds.isEmpty()) {
            throw new CommandException(
                    ExitCode.REFUSED,
                    "refused (request_id_conflict): request %s has run only in %s, and backup %s may have been made, relabelled, held or unheld since, so nothing was changed. Next, to make the change now: use a new request ID"
                            .formatted(order.requestId(), job.region(), NameLists.abbreviateNames(laterIds)));
        }
    }

    /** Lists the changes of {@code action} that operators have made to the groups of {@code region} since {@code job}. */
    private static List<AuditEvent> listLaterEvents(ApiClient region, String action, JobView job) {
        var filters = Map.of("action", action, "since_millis", Long.toString(job.submitTimeMillis()));
        return new AuditReader(region)
                .listEvents(filters, Long.MAX_VALUE).stream()
                        .filter(event -> event.group() != null
                                && ACTED_OUTCOMES.contains(event.outcome())
                                && !event.actor().equals(AuditEvent.AUTOMATIC_ACTOR))
                        .toList();
    }

    private static Set<String> listBackupIds(JobView job, Predicate<JobView.Result> condition) {
        return job.results().stream()
                .filter(condition)
                .map(JobView.Result::backupId)
                .filter(Objects::nonNull)
                .collect(Collectors.toSet());
    }

    /** {@code peer} is the region in which the server does not run. If it is silent, the request counts as new. */
    static void checkServerChange(ApiClient peer, String requestId, String groupName, String serverName) {
        String path = "/v1/groups/%s/servers/%s?".formatted(groupName, serverName);
        List<AuditEvent> events;
        try {
            events = new AuditReader(peer)
                    .listEvents(Map.of("request_id", requestId, "group", groupName), Long.MAX_VALUE);
        } catch (ApiException exception) {
            if (exception.isUnavailable()) {
                return;
            }
            throw exception;
        }
        if (events.stream()
                .anyMatch(event -> event.detail().startsWith(path) && ACTED_OUTCOMES.contains(event.outcome()))) {
            throw createConflict(requestId, groupName + "/" + serverName, peer);
        }
    }

    private static Set<String> listGroupNames(JobView job) {
        return job.results().stream().map(JobView.Result::group).collect(Collectors.toCollection(TreeSet::new));
    }

    private static CommandException createConflict(String requestId, String subject, ApiClient region) {
        return new CommandException(
                ExitCode.REFUSED,
                "refused (request_id_conflict): request %s has already acted on %s in %s, so nothing was changed. Next, to make the change now: use a new request ID"
                        .formatted(requestId, subject, region.getRegionName()));
    }
}
