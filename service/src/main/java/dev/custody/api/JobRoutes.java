package dev.custody.api;

import static java.util.Objects.requireNonNullElse;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.JobList;
import dev.custody.api.model.JobRequest;
import dev.custody.api.model.JobView;
import dev.custody.api.model.Json;
import dev.custody.control.Region;
import dev.custody.control.jobs.GroupProgress;
import dev.custody.control.jobs.Job;
import dev.custody.control.jobs.JobDefinition;
import dev.custody.control.jobs.JobParameters;
import dev.custody.control.jobs.JobStore;
import dev.custody.control.jobs.JobSubmitter;
import dev.custody.model.CommandResult;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import java.time.Duration;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Submitting, watching and cancelling jobs. */
final class JobRoutes {
    private static final Pattern REQUEST_ID = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._:-]{0,127}");
    private static final Pattern OPERATOR = Pattern.compile("\\P{Cc}{1,128}");
    private static final String DEFAULT_OPERATOR = "unknown";
    private static final int MAX_ATTEMPT = 1_000_000;
    private static final int MAX_WAIT_SECONDS = 60;
    private static final int DEFAULT_LIST_LIMIT = 100;
    private static final int MAX_LIST_LIMIT = 10_000;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private final Region region;
    private final GroupFinder finder;
    private final JobStore store;
    private final JobSubmitter submitter;
    private final JobDryRun dryRun;

    JobRoutes(Region region, GroupFinder finder, GroupCalls calls, JobStore store) {
        this.region = region;
        this.finder = finder;
        this.store = store;
        submitter = new JobSubmitter(store);
        dryRun = new JobDryRun(calls);
    }

    List<Route> listRoutes() {
        return List.of(
                Route.createPost("/v1/jobs", call -> submitJob(call.readBody(JobRequest.class))),
                Route.createGet(
                        "/v1/jobs",
                        call -> listJobs((int) call.getInteger("limit", DEFAULT_LIST_LIMIT, MAX_LIST_LIMIT)),
                        "limit"),
                Route.createGet(
                        "/v1/jobs/{request_id}",
                        call -> describeJob(
                                awaitJob(
                                        call.getPathParameter("request_id"),
                                        call.getSeconds("wait_seconds", MAX_WAIT_SECONDS)),
                                false),
                        "wait_seconds"),
                Route.createPost(
                        "/v1/jobs/{request_id}/cancel",
                        call -> describeJob(submitter.cancelJob(getJob(call.getPathParameter("request_id"))), false)));
    }

    private JobView submitJob(JobRequest request) {
        checkRequest(request);
        JobParameters parameters =
                new JobParameters(request.action(), request.force(), digestSelection(request.groups()));
        Supplier<JobDefinition> resolveDefinition = () -> new JobDefinition(
                request.requestId(),
                parameters,
                requireNonNullElse(request.operator(), DEFAULT_OPERATOR),
                System.currentTimeMillis(),
                resolveGroups(request.groups()));
        Job job = request.dryRun()
                ? dryRun.evaluateJob(submitter.previewJob(request.requestId(), parameters, resolveDefinition))
                : submitter.submitJob(request.requestId(), parameters, request.attempt(), resolveDefinition);
        return describeJob(job, request.dryRun());
    }

    /** The controller dispatches groups in this order: by priority, then by name. */
    private List<JobDefinition.Group> resolveGroups(GroupSelection selection) {
        return finder.selectGroups(selection, false, GroupCalls.COMMAND_TIMEOUT).stream()
                .sorted(Comparator.comparingInt(JobRoutes::getPriority))
                .map(group -> new JobDefinition.Group(
                        group.getName(),
                        group.status() == null ? null : group.status().epoch()))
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

    private Job getJob(String requestId) {
        checkRequestId(requestId);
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
        return new JobList(
                region.getName(),
                store.listNewestJobs(limit).stream()
                        .map(this::getJob)
                        .map(JobRoutes::summarizeJob)
                        .toList());
    }

    private JobView describeJob(Job job, boolean isDryRun) {
        JobDefinition definition = job.definition();
        List<JobView.Result> results = IntStream.range(0, job.groups().size())
                .mapToObj(groupIndex -> describeResult(job, groupIndex))
                .sorted(Comparator.comparing(JobView.Result::group))
                .toList();
        return new JobView(
                job.getRequestId(),
                region.getName(),
                definition.parameters().action(),
                definition.parameters().force(),
                isDryRun,
                definition.operator(),
                definition.submitTimeMillis(),
                job.attempt(),
                job.isFinished(),
                results);
    }

    private static JobView.Result describeResult(Job job, int groupIndex) {
        JobDefinition.Group group = job.definition().groups().get(groupIndex);
        CommandResult result = job.groups().get(groupIndex).result();
        return new JobView.Result(
                group.name(),
                result.outcome(),
                result.reason(),
                result.backupId(),
                group.epoch() == null ? null : result.epoch(),
                result.message());
    }

    private static JobList.Summary summarizeJob(Job job) {
        JobDefinition definition = job.definition();
        return new JobList.Summary(
                job.getRequestId(),
                definition.parameters().action(),
                definition.operator(),
                definition.submitTimeMillis(),
                job.isFinished(),
                job.groups().size(),
                Counts.countByName(job.groups().stream().map(GroupProgress::getOutcome)));
    }

    private static int getPriority(GroupFinder.FoundGroup group) {
        GroupSpec spec = group.status() == null ? null : group.status().spec();
        return spec == null ? Integer.MAX_VALUE : spec.priority();
    }

    /** The digest is stored with the job, so this canonical form must not change. */
    private static String digestSelection(GroupSelection selection) {
        List<Object> canonical = List.of(
                new TreeSet<>(selection.names()),
                new TreeMap<>(selection.selector()),
                selection.split(),
                selection.all());
        return HexFormat.of()
                .formatHex(
                        Digests.computeDigest(Json.MAPPER.valueToTree(canonical).toString()));
    }

    private static void checkRequest(JobRequest request) {
        ApiCall.checkPresent("request_id", request.requestId());
        ApiCall.checkPresent("action", request.action());
        ApiCall.checkPresent("groups", request.groups());
        checkRequestId(request.requestId());
        GroupFinder.checkSelection(request.groups());
        if (request.force() && request.action() != JobAction.TAKEOVER) {
            throw ApiException.createInvalidRequest("force applies only to action takeover");
        }
        if (request.operator() != null && !OPERATOR.matcher(request.operator()).matches()) {
            throw ApiException.createInvalidRequest(
                    "operator: expected 1 to 128 characters without control characters");
        }
        if (request.attempt() != null && (request.attempt() < 1 || request.attempt() > MAX_ATTEMPT)) {
            throw ApiException.createInvalidRequest(
                    "attempt: %d is outside the range 1 to %d".formatted(request.attempt(), MAX_ATTEMPT));
        }
    }

    private static void checkRequestId(String requestId) {
        if (!REQUEST_ID.matcher(requestId).matches()) {
            throw ApiException.createInvalidRequest(
                    "request ID \"%s\" is invalid: use 1 to 128 letters, digits, '.', '_', ':' or '-', starting with a letter or digit"
                            .formatted(requestId));
        }
    }
}
