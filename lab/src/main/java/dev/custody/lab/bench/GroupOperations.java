package dev.custody.lab.bench;

import dev.custody.api.model.GroupFile;
import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.JobView;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.Deadline;
import dev.custody.cli.client.GroupApplier;
import dev.custody.cli.client.GroupCondition;
import dev.custody.cli.client.GroupWaiter;
import dev.custody.cli.client.IncompleteException;
import dev.custody.cli.client.JobRunner;
import dev.custody.cli.client.MergedGroup;
import dev.custody.model.JobAction;
import dev.custody.model.NameLists;
import dev.custody.model.Outcome;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The API operations that benchmarks share. Each throws unless it succeeds for every group within {@code timeout}. */
public record GroupOperations(ClusterClient client, Duration timeout, Consumer<String> warningListener) {
    /** Only the keys that every version accepts, because a benchmark may measure an older build, which refuses others. */
    record BasicJobRequest(String requestId, JobAction action, GroupSelection groups, boolean force, int attempt) {}

    public void applyGroups(List<GroupFile.Group> groups) throws IOException {
        var applier = new GroupApplier(client, new Deadline(timeout), warningListener);
        for (GroupApplier.Result result : applier.applyFile(new GroupFile(groups), false)) {
            if (result.outcome() != Outcome.DONE) {
                throw new IOException("cannot create a group: " + result);
            }
        }
    }

    public void awaitGroups(GroupSelection selection, GroupCondition condition) {
        awaitGroups(selection, condition.toString(), condition::isMetBy);
    }

    public void awaitGroups(GroupSelection selection, String expectation, Predicate<MergedGroup> condition) {
        List<MergedGroup> pendingGroups = new GroupWaiter(client, new Deadline(timeout), warningListener)
                .awaitGroups(selection, condition, _ -> {}).stream()
                        .filter(condition.negate())
                        .toList();
        if (!pendingGroups.isEmpty()) {
            List<String> names = pendingGroups.stream().map(MergedGroup::name).toList();
            throw new IncompleteException("timeout: not %s: %s; the first is %s"
                    .formatted(expectation, NameLists.abbreviateNames(names), pendingGroups.getFirst()));
        }
    }

    public void runJob(JobAction action, String region, GroupSelection selection, boolean force) throws IOException {
        runJob(UUID.randomUUID().toString(), action, region, selection, force);
    }

    public void runJob(String requestId, JobAction action, String region, GroupSelection selection, boolean force)
            throws IOException {
        List<JobView.Result> failures = runAttempt(region, new BasicJobRequest(requestId, action, selection, force, 1));
        if (!failures.isEmpty()) {
            throw new IOException("action=%s in region=%s is not done for %d groups; the first is %s"
                    .formatted(action, region, failures.size(), failures.getFirst()));
        }
    }

    /** Returns the results that are not done. */
    private List<JobView.Result> runAttempt(String region, BasicJobRequest request) {
        ApiClient regionClient = client.getRegion(region);
        JobView job = regionClient.sendRequest("/v1/jobs", request, JobView.class);
        return new JobRunner(regionClient, new Deadline(timeout), warningListener)
                .awaitJob(job, _ -> {}).results().stream()
                        .filter(result -> result.outcome() != Outcome.DONE)
                        .toList();
    }
}
