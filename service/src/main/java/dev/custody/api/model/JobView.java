package dev.custody.api.model;

import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import dev.custody.model.Reprotection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code POST /v1/jobs}, {@code POST /v1/jobs/{request_id}/cancel} and
 * {@code GET /v1/jobs/{request_id}[?wait_seconds=N]}. The last returns when the job is finished or after N seconds,
 * which is at most 60 and may be a fraction.
 *
 * @param finished no group is queued or running
 * @param planGroupCount the number of rows of the whole plan, in both regions; null unless the job applies a plan
 * @param unprotectedGroups the groups that the job has stood down and that have not been protected since, with the reason
 * @param newGroup the group that a restore creates
 * @param needsPeerPart whether the request is complete only with a job of the same ID in the other region
 */
public record JobView(
        String requestId,
        String region,
        JobAction action,
        boolean force,
        boolean dryRun,
        String operator,
        long submitTimeMillis,
        int attempt,
        boolean finished,
        List<Result> results,
        JobState state,
        @Nullable Integer planGroupCount,
        Map<String, Reprotection> unprotectedGroups,
        @Nullable String newGroup,
        boolean needsPeerPart) {
    /** Returns one request's jobs in both regions as one. A job without groups is left out. */
    public static JobView mergeJobs(List<JobView> jobs) {
        List<JobView> usedJobs =
                jobs.stream().filter(job -> !job.results.isEmpty()).toList();
        if (usedJobs.size() < 2) {
            return usedJobs.isEmpty() ? jobs.getFirst() : usedJobs.getFirst();
        }
        Map<String, Reprotection> unprotected = new TreeMap<>();
        usedJobs.forEach(job -> unprotected.putAll(job.unprotectedGroups));
        return usedJobs.getFirst()
                .withResults(
                        usedJobs.stream().map(JobView::region).collect(Collectors.joining(",")),
                        usedJobs.stream()
                                .flatMap(job -> job.results.stream())
                                .sorted(Comparator.comparing(Result::group))
                                .toList(),
                        unprotected);
    }

    /** Returns the regions of the jobs that this one was merged from. */
    public List<String> listRegionNames() {
        return List.of(region.split(","));
    }

    public JobView withoutDoneResults() {
        return withResults(
                region,
                results.stream()
                        .filter(result -> result.outcome() != Outcome.DONE)
                        .toList(),
                Map.of());
    }

    public JobView withState(JobState newState) {
        return new JobView(
                requestId,
                region,
                action,
                force,
                dryRun,
                operator,
                submitTimeMillis,
                attempt,
                finished,
                results,
                newState,
                planGroupCount,
                unprotectedGroups,
                newGroup,
                needsPeerPart);
    }

    private JobView withResults(String newRegion, List<Result> newResults, Map<String, Reprotection> unprotected) {
        List<Outcome> outcomes = newResults.stream().map(Result::outcome).toList();
        return new JobView(
                requestId,
                newRegion,
                action,
                force,
                dryRun,
                operator,
                submitTimeMillis,
                attempt,
                JobState.deriveState(outcomes, List.of()) != JobState.RUNNING,
                newResults,
                JobState.deriveState(outcomes, unprotected.values()),
                planGroupCount,
                unprotected,
                newGroup,
                needsPeerPart);
    }

    /** {@code epoch} is the local epoch after the command or, until then, at submission; null if it is unknown. {@code downtimeSeconds} is set when a failover is done. */
    public record Result(
            String group,
            Outcome outcome,
            @Nullable RefusalReason reason,
            @Nullable String backupId,
            @Nullable Long epoch,
            String message,
            @Nullable Double downtimeSeconds) {
        public Result(
                String group,
                Outcome outcome,
                @Nullable RefusalReason reason,
                @Nullable String backupId,
                @Nullable Long epoch,
                String message) {
            this(group, outcome, reason, backupId, epoch, message, null);
        }
    }
}
