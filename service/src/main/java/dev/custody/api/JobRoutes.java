package dev.custody.api;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.JobList;
import dev.custody.api.model.JobPriorityRequest;
import dev.custody.api.model.JobProgress;
import dev.custody.api.model.JobRequest;
import dev.custody.api.model.JobView;
import dev.custody.api.model.PlanRow;
import dev.custody.control.Region;
import dev.custody.control.jobs.Job;
import dev.custody.control.jobs.JobDefinition;
import dev.custody.control.jobs.JobParameters;
import dev.custody.control.jobs.JobStore;
import dev.custody.control.jobs.JobSubmitter;
import dev.custody.model.PlannedCustody;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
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
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private final Region region;
    private final GroupFinder finder;
    private final BackupFinder backups;
    private final JobStore store;
    private final JobSubmitter submitter;
    private final JobDryRun dryRun;
    private final ResyncTransfers transfers;
    private final ResyncPriorities priorities;

    JobRoutes(Region region, GroupFinder finder, GroupCalls calls, JobStore store) {
        this.region = region;
        this.finder = finder;
        this.store = store;
        backups = new BackupFinder(region, finder, calls);
        submitter = new JobSubmitter(store);
        dryRun = new JobDryRun(calls);
        transfers = new ResyncTransfers(calls, new ProgressCache());
        priorities = new ResyncPriorities(calls, submitter);
    }

    List<Route> listRoutes() {
        return List.of(
                Route.createChange(
                        JOBS_PATH,
                        "submit_job",
                        call -> submitJob(
                                call.readBody(JobRequest.class),
                                call.getCaller().name())),
                Route.createGet(
                        "/v1/jobs",
                        call -> listJobs((int) call.getInteger("limit", DEFAULT_LIST_LIMIT, MAX_LIST_LIMIT)),
                        "limit"),
                Route.createGet("/v1/jobs/{request_id}", this::showJob, "wait_seconds"),
                Route.createGet("/v1/jobs/{request_id}/progress", this::showProgress),
                Route.createChange("/v1/jobs/{request_id}/priority", "set_job_priority", this::setPriority, "dry_run"),
                Route.createChange("/v1/jobs/{request_id}/cancel", "cancel_job", this::cancelJob));
    }

    private JobView submitJob(JobRequest request, String operator) {
        JobRequests.checkRequest(request);
        JobParameters parameters = JobRequests.deriveParameters(request);
        Supplier<JobDefinition> resolveDefinition = () -> new JobDefinition(
                request.requestId(),
                parameters,
                operator,
                System.currentTimeMillis(),
                resolveGroups(request),
                request.plan() == null ? null : request.plan().size());
        Job job = request.dryRun()
                ? dryRun.evaluateJob(submitter.previewJob(request.requestId(), parameters, resolveDefinition))
                : submitter.submitJob(request.requestId(), parameters, request.attempt(), resolveDefinition);
        if (!request.dryRun()) {
            priorities.applyAtSubmission(job, request.priority());
        }
        return JobViews.describeJob(region.getName(), job, request.dryRun());
    }

    private JobProgress showProgress(ApiCall call) {
        Job job = getJob(call.getPathParameter("request_id"));
        JobRequests.checkHasTransfers(job.definition().parameters().action(), "progress");
        return transfers.readProgress(job, System.currentTimeMillis());
    }

    private JobProgress setPriority(ApiCall call) {
        JobPriorityRequest request = call.readBody(JobPriorityRequest.class);
        Job job = priorities.changePriority(getJobForChange(call), request, call.getFlag("dry_run"));
        return transfers.readProgress(job, System.currentTimeMillis());
    }

    /** A long poll asks no group, so that an unavailable one does not delay the others' results. */
    private JobView showJob(ApiCall call) {
        Duration timeout = call.getSeconds("wait_seconds", MAX_WAIT_SECONDS);
        Job job = awaitJob(call.getPathParameter("request_id"), timeout);
        return JobViews.describeJob(
                region.getName(),
                timeout.isZero() ? readReprotection(List.of(job)).getFirst() : job,
                false);
    }

    private JobView cancelJob(ApiCall call) {
        call.checkEmptyBody();
        Job job = submitter.cancelJob(getJobForChange(call));
        return JobViews.describeJob(region.getName(), job, false);
    }

    private List<JobDefinition.Group> resolveGroups(JobRequest request) {
        if (request.backups() != null) {
            return backups.resolveJobRows(request.backups());
        }
        List<PlanRow> plan = request.plan();
        if (plan == null) {
            return applyClientView(
                    request,
                    describeGroups(
                            finder.selectForAction(request.action(), requireNonNull(request.groups())).stream(),
                            Map.of()));
        }
        Map<String, PlannedCustody> preconditions = PlanSteps.listPreconditions(request, plan, region.getName());
        // Every row is looked up, so that the first job already fails if a later one would find an unknown name.
        return describeGroups(
                finder.selectPlannedGroups(PlanRow.selectGroups(plan)).stream()
                        .filter(group -> preconditions.containsKey(group.getName())),
                preconditions);
    }

    /** Restricts a new job to the groups and the custody that the client has shown to its operator. */
    private static List<JobDefinition.Group> applyClientView(JobRequest request, List<JobDefinition.Group> groups) {
        Map<String, @Nullable Long> confirmedGroups = request.confirmedGroups();
        Map<String, Long> peerEpochs = request.peerEpochs();
        return groups.stream()
                .filter(group -> confirmedGroups == null || confirmedGroups.containsKey(group.name()))
                .map(group -> group.withExpectedEpochs(
                        confirmedGroups == null ? null : confirmedGroups.get(group.name()),
                        peerEpochs == null ? null : peerEpochs.get(group.name())))
                .toList();
    }

    /** The controller dispatches groups in this order: by priority, then by name. */
    private static List<JobDefinition.Group> describeGroups(
            Stream<GroupFinder.FoundGroup> groups, Map<String, PlannedCustody> preconditions) {
        return groups.sorted(Comparator.comparingInt(JobRoutes::getPriority))
                .map(group -> group.status() == null
                        ? new JobDefinition.Group(group.getName(), null, 0)
                        : new JobDefinition.Group(
                                group.getName(),
                                group.status().epoch(),
                                group.status().requestRecordCount(),
                                preconditions.get(group.getName()),
                                !group.status().runningServers().isEmpty(),
                                null))
                .toList();
    }

    private Job awaitJob(String requestId, Duration timeout) {
        long startNanos = System.nanoTime();
        Job job = getJob(requestId);
        try {
            while (!job.isFinished() && System.nanoTime() - startNanos < timeout.toNanos()) {
                Thread.sleep(POLL_INTERVAL);
                job = getJob(requestId);
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
        return job;
    }

    private Job getJobForChange(ApiCall call) {
        Job job = getJob(call.getPathParameter("request_id"));
        call.checkNotSuperseded();
        return job;
    }

    private Job getJob(String requestId) {
        JobRequests.checkRequestId(requestId);
        Job job = store.findJob(requestId);
        if (job == null) {
            throw new ApiException(
                    ApiError.Code.UNKNOWN_JOB,
                    "region %s has no job with request ID \"%s\"; see `custody job list`"
                            .formatted(region.getName(), requestId));
        }
        return job;
    }

    private JobList listJobs(int limit) {
        List<Job> jobs = store.listNewestJobs(limit).stream()
                .map(store::findJob)
                .filter(Objects::nonNull)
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
