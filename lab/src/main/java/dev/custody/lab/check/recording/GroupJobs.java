package dev.custody.lab.check.recording;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.JobRequest;
import dev.custody.api.model.JobView;
import dev.custody.api.model.PlanRow;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ApiException;
import dev.custody.cli.client.Deadline;
import dev.custody.lab.bench.ParallelTasks;
import dev.custody.lab.check.history.Event.JobAnswer;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Sends one group's requests, and records the answer to each attempt. */
final class GroupJobs {
    private static final Duration POLL_DURATION = Duration.ofSeconds(1);

    /** A request, which can be attempted any number of times. */
    record Request(
            String requestId,
            String region,
            JobAction action,
            boolean force,
            JobTarget target,
            @Nullable PlanRow plan,
            AtomicInteger lastAttempt) {}

    private final RecordingContext context;
    private final String group;
    private final List<Request> requests = new ArrayList<>();
    private final Map<Request, JobView.Result> lastResults = new ConcurrentHashMap<>();
    private int cloneRequestCount;
    private int unforcedRestoreCount;
    private int clearCount;

    GroupJobs(RecordingContext context, String group) {
        this.context = context;
        this.group = group;
    }

    Request createRequest(String region, JobAction action, boolean force) {
        return addRequest(formatNextId(), region, action, force, JobTarget.NONE, null);
    }

    /** A restore in place is forced, so that it races with the attached writers. */
    Request createRequest(String region, JobAction action, JobTarget target) {
        boolean force = action == JobAction.RESTORE_IN_PLACE;
        return addRequest(formatNextId(), region, action, force, target, null);
    }

    /** The request is not listed, so it is never retried after its caller's connection has ended. */
    Request createUnforcedRestore(String region, String backupId) {
        return new Request(
                group + ":unforced:" + unforcedRestoreCount++,
                region,
                JobAction.RESTORE_IN_PLACE,
                false,
                JobTarget.selectBackup(backupId),
                null,
                new AtomicInteger());
    }

    /** Returns the plan's takeover, which has no group if the survivor needs none, and its resync. */
    List<Request> createPlanRequests(PlanRow row) {
        String requestId = formatNextId();
        return List.of(
                addRequest(
                        requestId + PlanRow.TAKEOVER_SUFFIX,
                        row.keep(),
                        JobAction.TAKEOVER,
                        false,
                        JobTarget.NONE,
                        row),
                addRequest(requestId, row.findLosingRegion(), JobAction.RESYNC, false, JobTarget.NONE, row));
    }

    List<Request> listRequests() {
        return List.copyOf(requests);
    }

    boolean hasResult(Request request) {
        return lastResults.containsKey(request);
    }

    boolean hasDeleted(String backupId) {
        return lastResults.entrySet().stream()
                .anyMatch(entry -> entry.getKey().action() == JobAction.DELETE_BACKUP
                        && backupId.equals(entry.getKey().target().backupId())
                        && entry.getValue().outcome() == Outcome.DONE);
    }

    /** Runs the next attempt of each of {@code concurrentRequests}, sending every one twice at the same time. */
    void runAttempts(List<Request> concurrentRequests) throws IOException {
        long startMicros = context.history.getNowMicros();
        concurrentRequests.forEach(request -> request.lastAttempt().incrementAndGet());
        List<Request> copies = new ArrayList<>(concurrentRequests);
        copies.addAll(concurrentRequests);
        ParallelTasks.runForEach(copies, copies.size(), request -> {
            for (JobView.Result result : awaitResultsOrConflict(request)) {
                lastResults.put(request, result);
                context.history.appendEvent(new JobAnswer(
                        group,
                        request.region(),
                        request.action(),
                        request.requestId(),
                        request.target().backupId(),
                        context.history.getIntervalSince(startMicros),
                        result));
            }
        });
    }

    void runRequest(String region, JobAction action, boolean force) throws IOException {
        runAttempts(List.of(createRequest(region, action, force)));
    }

    /** Reseeds only if a takeover from a backup explains why the regions retain no common snapshot. */
    void standDown(String region) throws IOException {
        Request resync = createRequest(region, JobAction.RESYNC, false);
        runAttempts(List.of(resync));
        JobView.Result result = lastResults.get(resync);
        if (result != null
                && result.reason() == RefusalReason.NO_COMMON_SNAPSHOT
                && lastResults.values().stream()
                        .anyMatch(earlier -> earlier.message().contains("recovered from backup"))) {
            runRequest(region, JobAction.RESEED, false);
        }
    }

    /** Retries an interrupted request, so that no later retry can make it act. Returns null unless it is done. */
    JobView.@Nullable Result runToCompletion(Request request) throws IOException {
        JobView.Result result;
        do {
            runAttempts(List.of(request));
            result = lastResults.get(request);
        } while (result != null && result.outcome() == Outcome.INTERRUPTED);
        return result != null && result.outcome() == Outcome.DONE ? result : null;
    }

    /** Runs an unrecorded request for a clone of the group. The list is empty if the action does not apply to it. */
    List<JobView.Result> runForClone(String cloneName, String region, JobAction action) throws IOException {
        return runUnrecorded(cloneName, region, action, false);
    }

    List<JobView.Result> runUnrecorded(String groupName, String region, JobAction action, boolean force)
            throws IOException {
        String requestId = group + ":clone:" + cloneRequestCount++;
        return awaitResults(
                new Request(requestId, region, action, force, JobTarget.NONE, null, new AtomicInteger(1)), groupName);
    }

    /** Clears the client entries of the group or of its clone. */
    void clearAttachments(String groupName, String region) throws IOException {
        if (groupName.equals(group)) {
            // The request is not listed, so no retry can clear the entry of a later client.
            runToCompletion(new Request(
                    group + ":clear:" + clearCount++,
                    region,
                    JobAction.CLEAR_ATTACHMENTS,
                    false,
                    JobTarget.NONE,
                    null,
                    new AtomicInteger()));
        } else {
            runForClone(groupName, region, JobAction.CLEAR_ATTACHMENTS);
        }
    }

    boolean wasRefusedForClients(Request request) {
        JobView.Result result = lastResults.get(request);
        return result != null && result.reason() == RefusalReason.CLIENTS_ATTACHED;
    }

    private String formatNextId() {
        return group + ":" + requests.size();
    }

    private Request addRequest(
            String requestId,
            String region,
            JobAction action,
            boolean force,
            JobTarget target,
            @Nullable PlanRow plan) {
        var request = new Request(requestId, region, action, force, target, plan, new AtomicInteger());
        requests.add(request);
        return request;
    }

    /** A job that is rejected as a whole for its request ID counts as a refusal for the group. */
    private List<JobView.Result> awaitResultsOrConflict(Request request) throws IOException {
        try {
            return awaitResults(request, group);
        } catch (ApiException failure) {
            if (failure.getCode() != ApiError.Code.REQUEST_ID_CONFLICT) {
                throw failure;
            }
            return List.of(new JobView.Result(
                    group,
                    Outcome.REFUSED,
                    RefusalReason.REQUEST_ID_CONFLICT,
                    null,
                    null,
                    String.valueOf(failure.getMessage())));
        }
    }

    private List<JobView.Result> awaitResults(Request request, String groupName) throws IOException {
        ApiClient region = context.client.getRegion(request.region());
        PlanRow plan = request.plan();
        var body = new JobRequest(
                request.requestId(),
                request.action(),
                plan == null ? GroupSelection.selectNames(List.of(groupName)) : null,
                request.force(),
                false,
                "checker",
                request.lastAttempt().get(),
                request.target(),
                null,
                plan == null ? null : List.of(plan),
                null,
                null,
                null,
                null);
        Deadline deadline = new Deadline(RecordingContext.STALL_TIMEOUT);
        JobView job = RecordingContext.retryStep(() -> region.submitJob(body));
        while (!job.finished()) {
            if (deadline.hasExpired()) {
                throw new IOException("timeout: the job did not finish: " + job);
            }
            job = RecordingContext.retryStep(() -> region.pollJob(request.requestId(), POLL_DURATION));
        }
        return job.results();
    }
}
