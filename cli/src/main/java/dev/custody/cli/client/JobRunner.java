package dev.custody.cli.client;

import dev.custody.api.model.BackupSelection;
import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.JobRequest;
import dev.custody.api.model.JobView;
import dev.custody.api.model.PlanRow;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Submits jobs to one region and waits for them, through failures of its nodes. */
public final class JobRunner {
    /**
     * What an operator asks of a region.
     *
     * @param confirmedGroups by region, see {@link JobRequest#confirmedGroups}
     * @param confirmedMessages by region, see {@link JobRequest#confirmedMessages}
     */
    public record Order(
            String requestId,
            JobAction action,
            GroupSelection groups,
            boolean force,
            boolean dryRun,
            JobTarget target,
            @Nullable Integer priority,
            @Nullable List<PlanRow> plan,
            @Nullable BackupSelection backups,
            @Nullable Map<String, Map<String, @Nullable Long>> confirmedGroups,
            @Nullable Map<String, Long> peerEpochs,
            @Nullable Map<String, Map<String, String>> confirmedMessages) {
        public Order(
                String requestId,
                JobAction action,
                GroupSelection groups,
                boolean force,
                boolean dryRun,
                JobTarget target) {
            this(requestId, action, groups, force, dryRun, target, null, null, null, null, null, null);
        }

        public Order(String requestId, JobAction action, GroupSelection groups, boolean force, boolean dryRun) {
            this(requestId, action, groups, force, dryRun, JobTarget.NONE);
        }

        public Order asDryRun() {
            return new Order(
                    requestId,
                    action,
                    groups,
                    force,
                    true,
                    target,
                    priority,
                    plan,
                    backups,
                    confirmedGroups,
                    peerEpochs,
                    confirmedMessages);
        }

        public Order withPriority(@Nullable Integer newPriority) {
            return new Order(
                    requestId,
                    action,
                    groups,
                    force,
                    dryRun,
                    target,
                    newPriority,
                    plan,
                    backups,
                    confirmedGroups,
                    peerEpochs,
                    confirmedMessages);
        }

        public Order withBackups(BackupSelection newBackups) {
            return new Order(
                    requestId,
                    action,
                    groups,
                    force,
                    dryRun,
                    target,
                    priority,
                    plan,
                    newBackups,
                    confirmedGroups,
                    peerEpochs,
                    confirmedMessages);
        }

        public Order withConfirmedGroups(Map<String, Map<String, @Nullable Long>> epochsByRegion) {
            return new Order(
                    requestId,
                    action,
                    groups,
                    force,
                    dryRun,
                    target,
                    priority,
                    plan,
                    backups,
                    epochsByRegion,
                    peerEpochs,
                    confirmedMessages);
        }

        public Order withPeerEpochs(Map<String, Long> epochs) {
            return new Order(
                    requestId,
                    action,
                    groups,
                    force,
                    dryRun,
                    target,
                    priority,
                    plan,
                    backups,
                    confirmedGroups,
                    epochs,
                    confirmedMessages);
        }

        public Order withConfirmedMessages(Map<String, Map<String, String>> messagesByRegion) {
            return new Order(
                    requestId,
                    action,
                    groups,
                    force,
                    dryRun,
                    target,
                    priority,
                    plan,
                    backups,
                    confirmedGroups,
                    peerEpochs,
                    messagesByRegion);
        }

        /** Returns the order for one step of a resync plan. */
        public static Order createPlanStep(String requestId, JobAction action, List<PlanRow> rows, boolean dryRun) {
            return new Order(
                    requestId,
                    action,
                    PlanRow.selectGroups(rows),
                    false,
                    dryRun,
                    JobTarget.NONE,
                    null,
                    rows,
                    null,
                    null,
                    null,
                    null);
        }
    }

    private static final Duration POLL_DURATION = Duration.ofSeconds(1);

    private final ApiClient region;
    private final Deadline deadline;
    private final OutageRetrier retrier;

    public JobRunner(ApiClient region, Deadline deadline, Consumer<String> warningListener) {
        this.region = region;
        this.deadline = deadline;
        this.retrier = new OutageRetrier(deadline, warningListener);
    }

    /**
     * Submits {@code order} as one attempt: the first, or the next if its request ID is known. The attempt's number is
     * fixed before the first send, so a resend after a node failure never retries an interrupted group, which is the
     * operator's decision. A region that does not answer at the start fails the call at once, with nothing submitted.
     */
    public JobView submitJob(Order order) {
        int attempt =
                region.findJob(order.requestId()).map(job -> job.attempt() + 1).orElse(1);
        JobRequest request = new JobRequest(
                order.requestId(),
                order.action(),
                order.plan() == null && order.backups() == null ? order.groups() : null,
                order.force(),
                order.dryRun(),
                System.getProperty("user.name"),
                attempt,
                order.target(),
                order.priority(),
                order.plan(),
                order.backups(),
                order.confirmedGroups() == null
                        ? null
                        : order.confirmedGroups().getOrDefault(region.getRegionName(), Map.of()),
                order.peerEpochs(),
                order.confirmedMessages() == null
                        ? null
                        : order.confirmedMessages().get(region.getRegionName()));
        return retrier.retryRequest(() -> region.submitJob(request));
    }

    /** Returns the job when it is finished or, unfinished, at the deadline. */
    public JobView awaitJob(JobView submittedJob, Consumer<JobView> progressListener) {
        JobView job = submittedJob;
        while (!job.finished() && !deadline.hasExpired()) {
            progressListener.accept(job);
            job = pollJob(job);
        }
        return job;
    }

    /** Returns the job's state once it is finished, or after about a second. */
    public JobView pollJob(JobView job) {
        return job.finished()
                ? job
                : retrier.retryRequest(() -> region.pollJob(job.requestId(), deadline.limitDuration(POLL_DURATION)));
    }
}
