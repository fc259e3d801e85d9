package dev.custody.cli.client;

import static java.util.Objects.requireNonNull;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.ApplyRequest;
import dev.custody.api.model.ApplyResult;
import dev.custody.api.model.ApplyResult.Change;
import dev.custody.api.model.GroupFile;
import dev.custody.model.FeatureLevels;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import dev.custody.model.SpecDifference;
import dev.custody.model.SpecEffect;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Applies a group file in both regions, or in neither if a dry run finds a group that cannot be applied. */
public final class GroupApplier {
    /**
     * What one region did with one group. A split group has a result from each region.
     *
     * @param region null if no region took the group as its own
     */
    public record Result(
            String group,
            @Nullable String region,
            Outcome outcome,
            Change change,
            @Nullable RefusalReason reason,
            String message,
            List<SpecDifference> differences,
            List<SpecEffect> effects,
            @Nullable String backupId) {
        public Result(
                String group,
                @Nullable String region,
                Outcome outcome,
                Change change,
                @Nullable RefusalReason reason,
                String message) {
            this(group, region, outcome, change, reason, message, List.of(), List.of(), null);
        }
    }

    private static final Duration STOP_POLL_INTERVAL = Duration.ofSeconds(1);

    private final ClusterClient cluster;
    private final OutageRetrier retrier;
    private final Deadline deadline;
    private final boolean force;
    private final boolean removesDisks;
    private final Consumer<String> warningListener;
    private @Nullable Map<String, List<String>> confirmedRemovals;
    private @Nullable Map<String, Long> expectedEpochs;

    public GroupApplier(ClusterClient cluster, Deadline deadline, Consumer<String> warningListener) {
        this(cluster, deadline, warningListener, false, false);
    }

    /** {@code force} creates a deleted group or a removed disk again although its former clients could reconnect. */
    public GroupApplier(
            ClusterClient cluster,
            Deadline deadline,
            Consumer<String> warningListener,
            boolean force,
            boolean removesDisks) {
        this.deadline = deadline;
        this.removesDisks = removesDisks;
        this.force = force;
        this.cluster = cluster;
        this.warningListener = warningListener;
        this.retrier = new OutageRetrier(deadline, warningListener);
    }

    /** Makes later calls refuse a group that would lose a disk which {@code plan} does not remove. */
    public void restrictRemovals(List<Result> plan) {
        confirmedRemovals = plan.stream()
                .collect(Collectors.groupingBy(
                        Result::group,
                        Collectors.flatMapping(result -> listRemovedDisks(result).stream(), Collectors.toList())));
    }

    private static List<String> listRemovedDisks(Result result) {
        return result.effects().stream()
                .filter(effect -> effect.kind() == SpecEffect.Kind.REMOVE_DISK)
                .map(SpecEffect::name)
                .toList();
    }

    /** A node of release 0.4.0 would reject {@link #confirmedRemovals}, so until the upgrade has ended only the dry run is compared. */
    private ApplyRequest createRequest(ApiClient region, @Nullable List<GroupFile.Group> groups) {
        boolean sendsRemovals = confirmedRemovals != null && region.getRegion().featureLevel() >= FeatureLevels.SECOND;
        return new ApplyRequest(groups, sendsRemovals ? confirmedRemovals : null, expectedEpochs, null);
    }

    /** A request with only {@code pendingGroups} would count as a later change, and keep the command from being repeated. */
    private ApplyRequest createContinuation(
            ApiClient region, List<GroupFile.Group> groups, List<GroupFile.Group> pendingGroups) {
        if (region.getRegion().featureLevel() < FeatureLevels.SECOND) {
            return new ApplyRequest(pendingGroups, null, expectedEpochs, null);
        }
        List<String> names = pendingGroups.stream()
                .map(group -> requireNonNull(group.name()))
                .toList();
        return new ApplyRequest(groups, confirmedRemovals, expectedEpochs, names);
    }

    private Result refuseUnconfirmedRemoval(Result result) {
        if (confirmedRemovals == null
                || confirmedRemovals.getOrDefault(result.group(), List.of()).containsAll(listRemovedDisks(result))) {
            return result;
        }
        return new Result(
                result.group(),
                result.region(),
                Outcome.REFUSED,
                Change.REFUSED,
                RefusalReason.INVALID_SPEC_CHANGE,
                "the disks to remove have changed since they were shown, and are now %s. Next: repeat this command"
                        .formatted(listRemovedDisks(result)));
    }

    /** Makes later calls refuse {@code groupName} unless it is active at {@code epoch}. */
    void requireEpoch(String groupName, long epoch) {
        expectedEpochs = Map.of(groupName, epoch);
    }

    /** A region that does not answer is left out, which fails the file unless the other region takes every group. */
    public List<Result> applyFile(GroupFile file, boolean dryRun) {
        RegionResponses<ApplyResult> checks = cluster.queryRegions(region -> checkFile(region, file));
        checks.failures().values().forEach(warningListener);
        Map<String, Set<String>> duplicatesByRegion = findDuplicateCreations(checks);
        Set<String> appliedNames = listAppliedGroups(checks);
        List<Result> plan = mergeResults(checks, duplicatesByRegion).stream()
                .map(result -> result.change() == Change.UPDATED && appliedNames.contains(result.group())
                        ? refuseMovedRepeat(result)
                        : result)
                .map(this::refuseUnconfirmedRemoval)
                .toList();
        if (!plan.stream().allMatch(result -> result.outcome() == Outcome.DONE)) {
            return plan.stream().map(GroupApplier::cancelIfAccepted).toList();
        }
        if (dryRun) {
            return plan;
        }
        ClusterClient checkedRegions = cluster.restrictToAnsweredRegions(checks);
        return mergeResults(
                checkedRegions.queryRegions(region -> applyExcept(
                        region,
                        file,
                        requireNonNull(checks.responses().get(region.getRegionName())),
                        duplicatesByRegion.getOrDefault(region.getRegionName(), Set.of()))),
                Map.of());
    }

    /**
     * Returns the groups to which one region has already applied this request, if the other has no record of it. Their side
     * in that other region may have changed since.
     */
    private static Set<String> listAppliedGroups(RegionResponses<ApplyResult> checks) {
        if (checks.responses().values().stream().allMatch(ApplyResult::repeated)) {
            return Set.of();
        }
        return checks.responses().values().stream()
                .filter(ApplyResult::repeated)
                .flatMap(response -> response.results().stream())
                .filter(change -> change.change() == Change.UNCHANGED)
                .map(ApplyResult.GroupChange::group)
                .collect(Collectors.toSet());
    }

    private static Result refuseMovedRepeat(Result result) {
        return new Result(
                result.group(),
                result.region(),
                Outcome.REFUSED,
                Change.REFUSED,
                null,
                "this request ID has already been applied to the group's other side, and could undo a later change in %s. Next, to make the change now: use a new request ID"
                        .formatted(result.region()));
    }

    /** Returns, by region, the groups that it would create because it has not heard of them from the other yet. */
    private static Map<String, Set<String>> findDuplicateCreations(RegionResponses<ApplyResult> checks) {
        Set<String> existingNames = checks.responses().values().stream()
                .flatMap(response -> response.results().stream())
                .filter(change -> change.change() == Change.UPDATED
                        || change.change() == Change.UNCHANGED
                        || (change.change() == Change.SKIPPED && change.reason() == RefusalReason.NOT_ACTIVE))
                .map(ApplyResult.GroupChange::group)
                .collect(Collectors.toSet());
        Map<String, Set<String>> duplicatesByRegion = new HashMap<>();
        checks.responses()
                .forEach((regionName, response) -> duplicatesByRegion.put(
                        regionName,
                        response.results().stream()
                                .filter(change ->
                                        change.change() == Change.CREATED && existingNames.contains(change.group()))
                                .map(ApplyResult.GroupChange::group)
                                .collect(Collectors.toSet())));
        return duplicatesByRegion;
    }

    private ApplyResult checkFile(ApiClient region, GroupFile file) {
        return convertRefusal(
                () -> region.applyGroups(createRequest(region, file.groups()), true, force, removesDisks),
                message -> new ApplyResult(
                        region.getRegionName(),
                        true,
                        requireNonNull(file.groups()).stream()
                                .map(group -> createRefusal(requireNonNull(group.name()), message))
                                .toList()));
    }

    private ApplyResult applyExcept(ApiClient region, GroupFile file, ApplyResult check, Set<String> excludedNames) {
        List<GroupFile.Group> groups = requireNonNull(file.groups()).stream()
                .filter(group -> !excludedNames.contains(group.name()))
                .toList();
        if (groups.isEmpty()) {
            return new ApplyResult(region.getRegionName(), false, List.of());
        }
        return convertRefusal(
                () -> applyUntilServersStop(region, groups),
                message -> new ApplyResult(
                        region.getRegionName(),
                        false,
                        check.results().stream()
                                .filter(change -> !excludedNames.contains(change.group()))
                                .map(change -> change.change() == Change.SKIPPED
                                        ? change
                                        : createRefusal(change.group(), message))
                                .toList()));
    }

    /** The region keeps a removal's servers stopped only while the request is repeated. */
    private ApplyResult applyUntilServersStop(ApiClient region, List<GroupFile.Group> groups) {
        Map<String, ApplyResult.GroupChange> changes = new LinkedHashMap<>();
        List<GroupFile.Group> remaining = groups;
        do {
            List<GroupFile.Group> pendingGroups = remaining;
            Supplier<ApplyRequest> buildRequest = changes.isEmpty()
                    ? () -> createRequest(region, groups)
                    : () -> createContinuation(region, groups, pendingGroups);
            retrier.retryRequest(() -> region.applyGroups(buildRequest.get(), false, force, removesDisks))
                    .results()
                    .forEach(change -> changes.merge(change.group(), change, GroupApplier::keepEffects));
            remaining = remaining.stream()
                    .filter(group -> changes.containsKey(group.name())
                            && changes.get(group.name()).change() == Change.STOPPING)
                    .toList();
            if (!remaining.isEmpty()) {
                deadline.sleepFor(STOP_POLL_INTERVAL);
            }
        } while (!remaining.isEmpty() && !deadline.hasExpired());
        return new ApplyResult(region.getRegionName(), false, List.copyOf(changes.values()));
    }

    /** The later answer omits the servers that have stopped. */
    private static ApplyResult.GroupChange keepEffects(ApplyResult.GroupChange earlier, ApplyResult.GroupChange later) {
        return later.effects().isEmpty()
                ? later
                : new ApplyResult.GroupChange(
                        later.group(),
                        later.change(),
                        later.reason(),
                        later.message(),
                        later.differences(),
                        earlier.effects(),
                        later.backupId());
    }

    /** A region's refusal of a whole file must not hide what the other region did with it. */
    private static ApplyResult convertRefusal(
            Supplier<ApplyResult> request, Function<String, ApplyResult> createResult) {
        try {
            return request.get();
        } catch (ApiException exception) {
            if (exception.getCode() != ApiError.Code.REFUSED
                    && exception.getCode() != ApiError.Code.REQUEST_ID_CONFLICT) {
                throw exception;
            }
            return createResult.apply(String.valueOf(exception.getMessage()));
        }
    }

    private static ApplyResult.GroupChange createRefusal(String groupName, String message) {
        return new ApplyResult.GroupChange(groupName, Change.REFUSED, null, message);
    }

    private static List<Result> mergeResults(
            RegionResponses<ApplyResult> responses, Map<String, Set<String>> duplicatesByRegion) {
        Map<String, List<Result>> resultsByGroup = new LinkedHashMap<>();
        responses.responses().forEach((regionName, response) -> {
            for (ApplyResult.GroupChange change : response.results()) {
                List<Result> results = resultsByGroup.computeIfAbsent(change.group(), _ -> new ArrayList<>());
                // Both regions check the servers, whichever is active.
                boolean isRepeated = (change.reason() == RefusalReason.UNKNOWN_DRIVER
                                || change.reason() == RefusalReason.SERVER_CANNOT_START)
                        && results.stream().anyMatch(result -> result.reason() == change.reason());
                boolean isDuplicate =
                        duplicatesByRegion.getOrDefault(regionName, Set.of()).contains(change.group());
                if (change.change() != Change.SKIPPED && !isRepeated && !isDuplicate) {
                    results.add(convertChange(regionName, change));
                }
            }
        });
        boolean anyRejected = resultsByGroup.values().stream()
                .flatMap(List::stream)
                .anyMatch(result -> result.outcome() != Outcome.DONE);
        List<Result> merged = new ArrayList<>();
        resultsByGroup.forEach((name, results) -> merged.addAll(
                results.isEmpty() ? List.of(explainSkip(name, anyRejected, responses.failures())) : results));
        return merged;
    }

    private static Result convertChange(String regionName, ApplyResult.GroupChange change) {
        Outcome outcome = switch (change.change()) {
            case CREATED, UPDATED, UNCHANGED -> Outcome.DONE;
            case STOPPING -> Outcome.INTERRUPTED;
            case SKIPPED -> Outcome.CANCELLED;
            case REFUSED -> Outcome.REFUSED;
            case FAILED -> Outcome.FAILED;
        };
        return new Result(
                change.group(),
                regionName,
                outcome,
                change.change(),
                change.reason(),
                change.message(),
                change.differences(),
                change.listAllEffects(),
                change.backupId());
    }

    /** Explains why every region that answered skipped a group. */
    private static Result explainSkip(String groupName, boolean anyRejected, Map<String, String> regionFailures) {
        if (anyRejected) {
            return createCancelledResult(groupName);
        }
        if (!regionFailures.isEmpty()) {
            return new Result(
                    groupName, null, Outcome.FAILED, Change.FAILED, null, String.join("; ", regionFailures.values()));
        }
        return new Result(
                groupName,
                null,
                Outcome.REFUSED,
                Change.REFUSED,
                RefusalReason.NOT_ACTIVE,
                "no region is active for group %s; set active_region if it is new, or run: custody takeover %s --region REGION"
                        .formatted(groupName, groupName));
    }

    private static Result cancelIfAccepted(Result result) {
        return result.outcome() == Outcome.DONE ? createCancelledResult(result.group()) : result;
    }

    private static Result createCancelledResult(String groupName) {
        return new Result(
                groupName,
                null,
                Outcome.CANCELLED,
                Change.SKIPPED,
                null,
                "not applied, because another group in the file cannot be applied");
    }
}
