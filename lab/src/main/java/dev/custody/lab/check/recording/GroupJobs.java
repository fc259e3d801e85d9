package dev.custody.lab.check.recording;

import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.JobRequest;
import dev.custody.api.model.JobView;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.Deadline;
import dev.custody.lab.bench.ParallelTasks;
import dev.custody.lab.check.history.Event.JobAnswer;
import dev.custody.lab.check.history.Interval;
import dev.custody.model.JobAction;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Sends one group's requests, and records the answer to each attempt. */
final class GroupJobs {
    private static final Duration POLL_DURATION = Duration.ofSeconds(1);

    /** A request, which can be attempted any number of times. */
    record Request(String requestId, String region, JobAction action, boolean force, AtomicInteger lastAttempt) {}

    private final RecordingContext context;
    private final String group;
    private final List<Request> requests = new ArrayList<>();

    GroupJobs(RecordingContext context, String group) {
        this.context = context;
        this.group = group;
    }

    Request createRequest(String region, JobAction action, boolean force) {
        var request = new Request(group + ":" + requests.size(), region, action, force, new AtomicInteger());
        requests.add(request);
        return request;
    }

    List<Request> listRequests() {
        return List.copyOf(requests);
    }

    /** Runs the next attempt of each of {@code concurrentRequests}, sending every one twice at the same time. */
    void runAttempts(List<Request> concurrentRequests) throws IOException {
        long startMicros = context.history.getNowMicros();
        concurrentRequests.forEach(request -> request.lastAttempt().incrementAndGet());
        List<Request> copies = new ArrayList<>(concurrentRequests);
        copies.addAll(concurrentRequests);
        ParallelTasks.runForEach(copies, copies.size(), request -> {
            JobView.Result result = awaitResult(request);
            Interval time = context.history.getIntervalSince(startMicros);
            context.history.appendEvent(
                    new JobAnswer(group, request.region(), request.action(), request.requestId(), time, result));
        });
    }

    void runRequest(String region, JobAction action, boolean force) throws IOException {
        runAttempts(List.of(createRequest(region, action, force)));
    }

    private JobView.Result awaitResult(Request request) throws IOException {
        ApiClient region = context.client.getRegion(request.region());
        var body = new JobRequest(
                request.requestId(),
                request.action(),
                GroupSelection.selectNames(List.of(group)),
                request.force(),
                false,
                "checker",
                request.lastAttempt().get());
        Deadline deadline = new Deadline(RecordingContext.STALL_TIMEOUT);
        JobView job = RecordingContext.retryStep(() -> region.submitJob(body));
        while (!job.finished()) {
            if (deadline.hasExpired()) {
                throw new IOException("timeout: the job did not finish: " + job);
            }
            job = RecordingContext.retryStep(() -> region.pollJob(request.requestId(), POLL_DURATION));
        }
        return job.results().getFirst();
    }
}
