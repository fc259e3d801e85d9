package dev.custody.cli.client;

import dev.custody.api.model.GroupList;
import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.GroupView;
import dev.custody.api.model.JobView;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.model.Names;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the groups that a job omits although they match its selection in the other region. A region selects by its own
 * labels, which are outdated on a standby and differ in a split, and only among the groups that it has heard of.
 */
public final class SelectionCheck {
    /**
     * What the comparison has found.
     *
     * @param omittedNames the groups that match in one region, or for a repeat in both, and lack a row in a region that should have one
     * @param isComplete false if a region or a group did not answer, so that others may be omitted too
     */
    public record Result(List<String> omittedNames, boolean isComplete) {}

    /** How long the result of a takeover waits for the other region's groups. */
    private static final Duration TAKEOVER_TIMEOUT = Duration.ofSeconds(5);

    private final JobRunner.Order order;
    private final List<String> jobRegionNames;
    private final Map<String, CompletableFuture<@Nullable GroupList>> listings = new HashMap<>();

    /** The running drills whose own labels do not match, if the job stops drills. */
    private final Set<String> drillNames = new HashSet<>();

    private SelectionCheck(JobRunner.Order order, List<String> jobRegionNames) {
        this.order = order;
        this.jobRegionNames = jobRegionNames;
    }

    /** Call it before the submission, which can change the labels. It never delays a takeover. */
    public static SelectionCheck startCheck(ClusterClient cluster, List<ApiClient> jobRegions, JobRunner.Order order) {
        var check = new SelectionCheck(
                order, jobRegions.stream().map(ApiClient::getRegionName).toList());
        GroupSelection groups = order.groups();
        if (order.backups() == null && (!groups.selector().isEmpty() || (groups.all() && check.takesStandbys()))) {
            check.startListings(cluster);
            if (order.action() == JobAction.STOP_DRILL) {
                jobRegions.stream()
                        .flatMap(region -> region.listDrills().groups().stream())
                        .filter(drill -> drill.status() != null
                                && !groups.matchesGroup(true, drill.status().labels()))
                        .forEach(drill -> check.drillNames.add(drill.name()));
            }
        }
        return check;
    }

    /**
     * Never throws for a region's failure, because {@code job} has acted regardless.
     *
     * @param mayBeRepeat whether {@code job} can have selected its groups at an earlier attempt, by the labels of that time
     */
    public Result compareWithJob(JobView job, boolean mayBeRepeat) {
        Map<String, Map<String, GroupView.@Nullable Status>> statusesByGroup = new HashMap<>();
        for (var listing : listings.entrySet()) {
            GroupList list = BackgroundTasks.awaitResult(
                    listing.getValue().completeOnTimeout(null, TAKEOVER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
            if (list == null) {
                return new Result(List.of(), false);
            }
            for (GroupView view : list.groups()) {
                statusesByGroup
                        .computeIfAbsent(view.name(), _ -> new HashMap<>())
                        .put(listing.getKey(), view.status());
            }
        }
        Map<String, Long> rowCounts =
                job.results().stream().collect(Collectors.groupingBy(JobView.Result::group, Collectors.counting()));
        Set<String> omittedNames = new TreeSet<>();
        boolean isComplete = true;
        for (var group : statusesByGroup.entrySet()) {
            Map<String, GroupView.@Nullable Status> statuses = group.getValue();
            long expectedRowCount = jobRegionNames.stream()
                    .filter(regionName -> hasRole(statuses, regionName))
                    .count();
            if (rowCounts.getOrDefault(group.getKey(), 0L) >= expectedRowCount) {
                continue;
            }
            if (statuses.containsValue(null)) {
                isComplete = false;
            } else if (countMatches(statuses.values()) == 1
                    || (mayBeRepeat
                            && !rowCounts.containsKey(group.getKey())
                            && matchesInBothRegions(statuses.values()))) {
                omittedNames.add(group.getKey());
            }
        }
        // A drill keeps the labels that its group had at its start.
        drillNames.stream()
                .filter(name -> !rowCounts.containsKey(name)
                        && countMatches(statusesByGroup
                                        .getOrDefault(Names.removeDrillSuffix(name), Map.of())
                                        .values())
                                > 0)
                .forEach(omittedNames::add);
        return new Result(List.copyOf(omittedNames), isComplete);
    }

    /** Only a stand-down waits again for a region that has been silent. */
    private void startListings(ClusterClient cluster) {
        for (String regionName : cluster.listRegionNames()) {
            if (!order.action().isStandDown()
                    && !jobRegionNames.contains(regionName)
                    && !cluster.hasRegionAnswered(regionName)) {
                listings.put(regionName, CompletableFuture.completedFuture(null));
                return;
            }
        }
        List<String> names = order.groups().names();
        GroupSelection candidates = names.isEmpty() ? GroupSelection.ALL : GroupSelection.selectNames(names);
        for (ApiClient region : cluster.listRegions()) {
            listings.put(
                    region.getRegionName(),
                    CompletableFuture.<@Nullable GroupList>supplyAsync(
                                    () -> region.queryGroups(candidates), BackgroundTasks.EXECUTOR)
                            .exceptionally(_ -> null));
        }
        if (order.action() != JobAction.TAKEOVER) {
            listings.values().forEach(BackgroundTasks::awaitResult);
        }
    }

    private boolean matchesInBothRegions(Collection<GroupView.@Nullable Status> statuses) {
        return countMatches(statuses) > 1
                && statuses.stream().anyMatch(status -> status != null && !Boolean.TRUE.equals(status.deleted()));
    }

    private long countMatches(Collection<GroupView.@Nullable Status> statuses) {
        GroupSelection groups = order.groups();
        boolean isFlagged = statuses.stream().anyMatch(status -> status != null && status.splitBrainRisk());
        return statuses.stream()
                .filter(status -> status != null && groups.matchesGroup(isFlagged, status.labels()))
                .count();
    }

    /** Returns whether the region's job would take the group if its selection matched there. */
    private boolean hasRole(Map<String, GroupView.@Nullable Status> statuses, String regionName) {
        if (!statuses.containsKey(regionName)) {
            return takesStandbys()
                    && statuses.values().stream()
                            .anyMatch(status -> status == null
                                    || (status.state() != CustodyState.STANDBY
                                            && !Boolean.TRUE.equals(status.deleted())));
        }
        GroupView.Status status = statuses.get(regionName);
        return status != null
                && switch (order.action().getGroups(order.target())) {
                    case ACTIVE -> status.state() == CustodyState.ACTIVE;
                    case NOT_STANDBY, NOT_FOLLOWING -> status.state() != CustodyState.STANDBY;
                    case STANDBY -> status.state() == CustodyState.STANDBY;
                    case EXISTING, BACKUP_OWNERS, ANY -> true;
                    // A drill has labels of its own, and exists in one region.
                    case DRILLS -> false;
                };
    }

    private boolean takesStandbys() {
        return order.action() == JobAction.TAKEOVER || order.action() == JobAction.START_DRILL;
    }
}
