package dev.custody.api.model;

import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code POST /v1/jobs}, {@code POST /v1/jobs/{request_id}/cancel} and
 * {@code GET /v1/jobs/{request_id}[?wait_seconds=N]}. The last returns when the job is finished or after N seconds,
 * which is at most 60 and may be a fraction.
 *
 * @param finished no group is queued or running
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
        List<Result> results) {
    /** Returns one request's jobs in both regions as one. A job without groups is left out. */
    public static JobView mergeJobs(List<JobView> jobs) {
        List<JobView> usedJobs =
                jobs.stream().filter(job -> !job.results.isEmpty()).toList();
        if (usedJobs.size() < 2) {
            return usedJobs.isEmpty() ? jobs.getFirst() : usedJobs.getFirst();
        }
        JobView first = usedJobs.getFirst();
        return new JobView(
                first.requestId,
                usedJobs.stream().map(JobView::region).collect(Collectors.joining(",")),
                first.action,
                first.force,
                first.dryRun,
                first.operator,
                first.submitTimeMillis,
                first.attempt,
                usedJobs.stream().allMatch(JobView::finished),
                usedJobs.stream()
                        .flatMap(job -> job.results.stream())
                        .sorted(Comparator.comparing(Result::group))
                        .toList());
    }

    public JobView withoutDoneResults() {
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
                results.stream()
                        .filter(result -> result.outcome() != Outcome.DONE)
                        .toList());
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
