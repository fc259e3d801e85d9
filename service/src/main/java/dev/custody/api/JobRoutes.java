package dev.custody.api;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.custody.api.model.ApiError;
import dev.custody.api.model.JobList;
import dev.custody.api.model.JobPriorityRequest;
import dev.custody.api.model.JobProgress;
import dev.custody.api.model.JobRequest;
import dev.custody.api.model.JobView;
import dev.custody.api.model.PlanRow;
import dev.custody.control.ChangeScope;
import dev.custody.control.Region;
import dev.custody.control.jobs.Job;
import dev.custody.control.jobs.JobDefinition;
import dev.custody.control.jobs.JobOrder;
import dev.custody.control.jobs.JobStore;
import dev.custody.control.jobs.JobSubmitter;
import dev.custody.group.rpc.GroupReply;
import dev.custody.model.CustodyState;
import dev.custody.model.FeatureLevels;
import dev.custody.model.JobAction;
import dev.custody.model.PlannedCustody;
import dev.custody.model.RegionPair;
import dev.custody.security.Caller;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Submitting, watching and cancelling jobs. */
final class JobRoutes {

    /** The only route that takes {@code dry_run} in its body. */
    static final String JOBS_PATH = "/v1/jobs";

    private static final int MAX_WAIT_SECONDS = 60;
    private static final int DEFAULT_LIST_LIMIT = 100;
    private static final int MAX_LIST_LIMIT = 10_000;
    private static final int MIN_SEARCHED_JOB_COUNT = 500;
    private static final int MAX_CACHED_GROUP_COUNT = 200_000;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private final Region region;
    private final GroupFinder finder;
    private final BackupFinder backups;
    private final JobStore store;
    private final JobKeys keys;
    private final JobSubmitter submitter;
    private final JobDryRun dryRun;
    private final ResyncTransfers transfers;
    private final GroupCalls calls;
    private final Duration maxHoldDuration;

    /** Selecting groups can take 10 s. The repeat of a superseded submission skips it, and so is less likely to be superseded again. */
    private final Cache<Submission, List<JobDefinition.Group>> unstoredGroups = Caffeine.newBuilder()
            .maximumWeight(MAX_CACHED_GROUP_COUNT)
            .weigher((Submission _, List<JobDefinition.Group> groups) -> groups.size() + 1)
            .expireAfterWrite(Duration.ofSeconds(30))
            .build();

    private record Submission(JobRequest request, Caller caller) {}

    JobRoutes(Region region, GroupFinder finder, GroupCalls calls, JobStore store, Duration maxHoldDuration) {
        this.maxHoldDuration = maxHoldDuration;
        this.region = region;
        this.finder = finder;
        this.store = store;
        this.calls = calls;
        backups = new BackupFinder(region, finder, calls);
        keys = new JobKeys(region, store);
        submitter = new JobSubmitter(store);
        dryRun = new JobDryRun(calls);
        transfers = new ResyncTransfers(calls, new ProgressCache());
    }

    List<Route> listRoutes() {
        return List.of(
                Route.createChange(JOBS_PATH, "submit_job", RepeatPolicy.JOIN_JOB, this::submitJob),
                Route.createGet(
                        "/v1/jobs",
                        call -> listJobs(call, (int) call.getInteger("limit", DEFAULT_LIST_LIMIT, MAX_LIST_LIMIT)),
                        "limit"),
                Route.createGet("/v1/jobs/{request_id}", this::showJob, "wait_seconds"),
                Route.createGet("/v1/jobs/{request_id}/progress", this::showProgress),
                Route.createChange(
                        "/v1/jobs/{request_id}/priority",
                        "set_job_priority",
                        RepeatPolicy.RERUN_IF_LATEST,
                        this::setPriority,
                        "dry_run"),
                Route.createChange(
                        "/v1/jobs/{request_id}/cancel", "cancel_job", RepeatPolicy.RERUN_IF_LATEST, this::cancelJob));
    }

    private JobView submitJob(ApiCall call) {
        JobRequest request = call.readBody(JobRequest.class);
        JobRequests.checkRequest(request);
        JobRequests.checkHoldEnd(request.action(), request.target(), maxHoldDuration, System.currentTimeMillis());
        if (request.dryRun()) {
            String key = chooseKey(request, call);
            Job preview = submitter.previewJob(
                    key,
                    JobRequests.deriveParameters(request),
                    () -> createDefinition(request, key, call, resolveGroups(request)));
            return JobViews.describeJob(region.getName(), dryRun.evaluateJob(preview), true);
        }
        JobSubmitter callSubmitter = createSubmitter(call);
        JobRequest takeovers = PlanSteps.findTakeoverStep(request, region.getName());
        int takeoverAttempt = 1;
        if (takeovers != null) {
            // One scope covers both jobs, because a request is counted once.
            ChangeScope scope = PlanSteps.deriveScope(request);
            callSubmitter = new JobSubmitter(store, _ -> call.beginChange(scope), findRetryOperator(call));
            var _ = submitter.findMatchingJob(chooseKey(request, call), JobRequests.deriveParameters(request));
            takeoverAttempt = storeJob(takeovers, call, callSubmitter).attempt();
        }
        Job job = storeJob(request, call, callSubmitter);
        if (job.attempt() < takeoverAttempt) {
            job = callSubmitter.raiseAttempt(job, takeoverAttempt);
        }
        new ResyncPriorities(calls, submitter).applyAtSubmission(job, request.priority());
        return JobViews.describeJob(region.getName(), job, false);
    }

    private Job storeJob(JobRequest request, ApiCall call, JobSubmitter callSubmitter) {
        var submission = new Submission(request, call.getCaller());
        String key = chooseKey(request, call);
        Job job = callSubmitter.submitJob(
                key,
                JobRequests.deriveParameters(request),
                request.attempt(),
                () -> createDefinition(request, key, call, resolveGroupsOnce(submission)));
        unstoredGroups.invalidate(submission);
        return job;
    }

    private String chooseKey(JobRequest request, ApiCall call) {
        return keys.chooseKey(
                request.requestId(),
                JobRequests.deriveParameters(request),
                call.getCaller().name());
    }

    private static JobDefinition createDefinition(
            JobRequest request, String key, ApiCall call, List<JobDefinition.Group> groups) {
        return new JobDefinition(
                request.requestId(),
                JobRequests.deriveParameters(request),
                call.getCaller().name(),
                System.currentTimeMillis(),
                groups,
                request.plan() == null ? null : request.plan().size(),
                key.equals(request.requestId()) ? null : key);
    }

    /** Does not use the cache's loader, which would block other submissions while this one waits for a group. */
    private List<JobDefinition.Group> resolveGroupsOnce(Submission submission) {
        List<JobDefinition.Group> groups = unstoredGroups.getIfPresent(submission);
        if (groups == null) {
            groups = resolveGroups(submission.request());
            unstoredGroups.put(submission, groups);
        }
        return groups;
    }

    private JobSubmitter createSubmitter(ApiCall call) {
        // Copies of a request must supersede each other under one ID, whatever the job's key is.
        return new JobSubmitter(
                store,
                scope -> call.beginChange(
                        new ChangeScope(scope.kinds(), scope.supersedingKinds(), scope.names(), call.getRequestId())),
                findRetryOperator(call));
    }

    private @Nullable String findRetryOperator(ApiCall call) {
        RegionPair pair = region.findRegionPair();
        return pair != null && pair.featureLevel() >= FeatureLevels.SECOND
                ? call.getCaller().name()
                : null;
    }

    private JobProgress showProgress(ApiCall call) {
        Job job = getJob(call);
        JobRequests.checkHasTransfers(job.definition().parameters().action(), "progress");
        return transfers.readProgress(job, System.currentTimeMillis());
    }

    private JobProgress setPriority(ApiCall call) {
        JobPriorityRequest request = call.readBody(JobPriorityRequest.class);
        Job job = new ResyncPriorities(calls, createSubmitter(call))
                .changePriority(getJob(call), request, call.getFlag("dry_run"));
        return transfers.readProgress(job, System.currentTimeMillis());
    }

    /** A long poll asks no group, so that an unavailable one does not delay the others' results. */
    private JobView showJob(ApiCall call) {
        Duration timeout = call.getSeconds("wait_seconds", MAX_WAIT_SECONDS);
        Job job = awaitJob(call, timeout);
        return JobViews.describeJob(
                region.getName(),
                timeout.isZero() ? readReprotection(List.of(job)).getFirst() : job,
                false);
    }

    private JobView cancelJob(ApiCall call) {
        call.checkEmptyBody();
        String requestId = call.getPathParameter("request_id");
        JobRequests.checkRequestId(requestId);
        if (keys.findJob(requestId, call.getCaller().name()) == null) {
            // A paused node may hold the submission. It is either superseded now, or stored before the next read.
            call.beginChange(ChangeScope.createForJobId(requestId));
        }
        Job job = createSubmitter(call).cancelJob(getJob(call));
        return JobViews.describeJob(region.getName(), job, false);
    }

    private List<JobDefinition.Group> resolveGroups(JobRequest request) {
        checkRegionIsPresent(request);
        if (request.backups() != null) {
            return backups.resolveJobRows(request.action(), request.target(), request.backups());
        }
        List<PlanRow> plan = request.plan();
        if (plan == null) {
            var groups = finder.selectForAction(request.action(), request.target(), requireNonNull(request.groups()));
            String newGroupName = request.target().newGroup();
            if (newGroupName != null) {
                new DependencyCheck(region, calls)
                        .checkRestoredGroup(newGroupName, backups.listRestoredDependencies(groups, request.target()));
            }
            return JobOrder.arrangeGroups(
                    request.action(),
                    applyClientView(request, describeGroups(request.action(), groups.stream(), Map.of())));
        }
        Map<String, PlannedCustody> preconditions = PlanSteps.listPreconditions(request, plan, region.getName());
        // Every row is looked up, so that the first job already fails if a later one would find an unknown name.
        return JobOrder.arrangeGroups(
                request.action(),
                describeGroups(
                        request.action(),
                        finder.selectPlannedGroups(PlanRow.selectGroups(plan)).stream()
                                .filter(group -> preconditions.containsKey(group.getName())),
                        preconditions));
    }

    /** A replaced region may hold the last copy of a group, so a forced takeover or restore remains possible. */
    private void checkRegionIsPresent(JobRequest request) {
        UUID replacementId = region.findReplacementId();
        JobAction action = request.action();
        boolean isAllowed = !action.hasTrait(JobAction.Trait.CHANGES_CUSTODY)
                || action == JobAction.RELEASE
                || (request.force() && action != JobAction.FAILOVER);
        if (replacementId != null && !isAllowed) {
            throw new ApiException(
                    ApiError.Code.REFUSED,
                    "these nodes are the former region %s, which its peer has replaced with region_id=%s, so they lack every later write; list the replacement's nodes in the client configuration or, if both other regions are lost, take over with --force"
                            .formatted(region.getName(), replacementId));
        }
    }

    /** Restricts a new job to the groups and the custody that the client has shown to its operator. */
    private List<JobDefinition.Group> applyClientView(JobRequest request, List<JobDefinition.Group> groups) {
        Map<String, @Nullable Long> confirmedGroups = request.confirmedGroups();
        Map<String, Long> peerEpochs = request.peerEpochs();
        // A node of release 0.4.0 could not read such a job, which never leaves this region.
        Map<String, String> messages =
                request.confirmedMessages() == null || region.getIdentity().featureLevel() < FeatureLevels.SECOND
                        ? Map.of()
                        : request.confirmedMessages();
        return groups.stream()
                .filter(group -> confirmedGroups == null || confirmedGroups.containsKey(group.name()))
                .map(group -> group.withExpectedEpochs(
                        confirmedGroups == null ? null : confirmedGroups.get(group.name()),
                        peerEpochs == null ? null : peerEpochs.get(group.name())))
                .map(group -> group.withConfirmedMessage(messages.get(group.name())))
                .toList();
    }

    /** The controller dispatches groups in this order: by priority, then by name. */
    private static List<JobDefinition.Group> describeGroups(
            JobAction action, Stream<GroupFinder.FoundGroup> groups, Map<String, PlannedCustody> preconditions) {
        return groups.sorted(Comparator.comparingInt(JobRoutes::getPriority))
                .map(group -> group.status() == null
                        ? new JobDefinition.Group(group.getName(), null, 0)
                        : new JobDefinition.Group(
                                group.getName(),
                                group.status().epoch(),
                                group.status().requestRecordCount(),
                                preconditions.get(group.getName()),
                                !group.status().runningServers().isEmpty(),
                                null,
                                findNewerPeerEpoch(group.status()),
                                group.status().splitBrainRisk()
                                        || (action == JobAction.RESUME_MIRROR && group.mayBeSplitWithoutFlag()),
                                group.status().startAfter(),
                                null))
                .toList();
    }

    /** Returns the epoch to which a stand-down would yield now. A report that shows none may predate a takeover. */
    private static @Nullable Long findNewerPeerEpoch(GroupReply.Status status) {
        GroupReply.PeerStatus peer = status.peer();
        return peer != null && peer.reachable() && peer.state() == CustodyState.ACTIVE && peer.epoch() > status.epoch()
                ? peer.epoch()
                : null;
    }

    private Job awaitJob(ApiCall call, Duration timeout) {
        long startNanos = System.nanoTime();
        Job job = getJob(call);
        try {
            while (!job.isFinished() && System.nanoTime() - startNanos < timeout.toNanos()) {
                Thread.sleep(POLL_INTERVAL);
                job = getJob(call);
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
        return job;
    }

    private Job getJob(ApiCall call) {
        String requestId = call.getPathParameter("request_id");
        JobRequests.checkRequestId(requestId);
        Job job = keys.findJob(requestId, call.getCaller().name());
        if (job == null && store.hasExpired(requestId)) {
            throw new ApiException(
                    ApiError.Code.EXPIRED_JOB,
                    "region %s has deleted its old job with request ID \"%s\"".formatted(region.getName(), requestId));
        }
        if (job == null) {
            throw new ApiException(
                    ApiError.Code.UNKNOWN_JOB,
                    "region %s has no job with request ID \"%s\"; see `custody job list`"
                            .formatted(region.getName(), requestId));
        }

        return job;
    }

    private JobList listJobs(ApiCall call, int limit) {
        List<Job> jobs = store
                .listNewestJobs(
                        CallerScope.getGroups().allowsAllGroups() ? limit : Math.max(limit, MIN_SEARCHED_JOB_COUNT))
                .stream()
                .map(store::findJob)
                .filter(Objects::nonNull)
                .filter(job ->
                        CallerScope.allowsJob(job.definition(), call.getCaller().name()))
                .limit(limit)
                .toList();
        return new JobList(
                region.getName(),
                readReprotection(jobs).stream().map(JobViews::summarizeJob).toList());
    }

    /** A primary remembers protection only in memory, so the job's log gets each final answer before a client does. */
    private List<Job> readReprotection(List<Job> jobs) {
        List<Job> observedJobs = transfers.readReprotection(jobs);
        return IntStream.range(0, jobs.size())
                .mapToObj(index -> submitter.recordReprotection(jobs.get(index), observedJobs.get(index)))
                .toList();
    }

    private static int getPriority(GroupFinder.FoundGroup group) {
        return requireNonNullElse(group.status() == null ? null : group.status().priority(), Integer.MAX_VALUE);
    }
}
