package dev.custody.cli.client;

import dev.custody.api.model.JobProgress;
import dev.custody.api.model.JobState;
import dev.custody.api.model.JobView;
import dev.custody.model.Reprotection;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Waits for the jobs that one request has in the regions of {@code cluster}. Each method returns them as they are at {@code deadline}, at the latest. */
public record JobWaiter(
        ClusterClient cluster,
        Deadline deadline,
        Consumer<String> warningListener,
        Consumer<JobView> progressListener,
        Duration maxPeerOutage) {
    public JobWaiter(
            ClusterClient cluster,
            Deadline deadline,
            Consumer<String> warningListener,
            Consumer<JobView> progressListener) {
        this(cluster, deadline, warningListener, progressListener, OutageRetrier.MAX_OUTAGE);
    }

    private static final long MIN_POLL_INTERVAL_MILLIS = 50;
    private static final long MAX_POLL_INTERVAL_MILLIS = 500;

    /** Between those limits the interval is this fraction of the time waited, since each poll asks every awaited group. */
    private static final int POLL_INTERVAL_DIVISOR = 10;

    /** Returns once no group is queued or running. */
    public List<JobView> awaitResults(List<JobView> submittedJobs) {
        List<JobView> jobs = submittedJobs;
        while (!jobs.stream().allMatch(JobView::finished) && !deadline.hasExpired()) {
            progressListener.accept(JobView.mergeJobs(jobs));
            jobs = jobs.stream()
                    .map(job -> new JobRunner(cluster.getRegion(job.region()), deadline, warningListener).pollJob(job))
                    .toList();
        }
        return jobs;
    }

    /** Returns the present state of each job that {@code mergedJob} was merged from. */
    public List<JobView> readParts(JobView mergedJob) {
        OutageRetrier retrier = new OutageRetrier(deadline, warningListener);
        return mergedJob.listRegionNames().stream()
                .map(regionName -> retrier.retryRequest(
                        () -> cluster.getRegion(regionName).pollJob(mergedJob.requestId(), Duration.ZERO)))
                .toList();
    }

    /**
     * Also waits until each group that has stood down is protected, or superseded. Throws {@link IncompleteException}
     * once a surviving region has answered neither its peer nor this client for {@code maxPeerOutage}.
     */
    public List<JobView> awaitProtection(List<JobView> submittedJobs) {
        OutageRetrier retrier = new OutageRetrier(deadline, warningListener);
        List<JobView> jobs = awaitResults(submittedJobs);
        long waitedMillis = 0;
        Deadline peerOutage = new Deadline(maxPeerOutage);
        while (JobView.mergeJobs(jobs).state() == JobState.RUNNING && !deadline.hasExpired()) {
            long intervalMillis = Math.clamp(
                    waitedMillis / POLL_INTERVAL_DIVISOR, MIN_POLL_INTERVAL_MILLIS, MAX_POLL_INTERVAL_MILLIS);
            waitedMillis += intervalMillis;
            deadline.sleepFor(Duration.ofMillis(intervalMillis));
            jobs = jobs.stream()
                    .map(job -> job.state() == JobState.RUNNING
                            ? retrier.retryRequest(
                                    () -> cluster.getRegion(job.region()).pollJob(job.requestId(), Duration.ZERO))
                            : job)
                    .toList();
            progressListener.accept(JobView.mergeJobs(jobs));
            String failure = findSilentSurvivor(jobs);
            if (failure == null) {
                peerOutage.restartTimeout();
            } else if (peerOutage.hasExpired()) {
                throw new IncompleteException("timeout: " + failure);
            }
        }
        return jobs;
    }

    /**
     * Release 0.1.0 recorded no wait for protection, so its jobs are done at the seal. This waits for their transfers,
     * and throws {@link IncompleteException} at the deadline.
     */
    public void awaitTransfers(JobView mergedJob) {
        OutageRetrier retrier = new OutageRetrier(deadline, warningListener);
        for (String regionName : mergedJob.listRegionNames()) {
            while (hasRunningTransfer(
                    retrier.retryRequest(() -> cluster.getRegion(regionName).getJobProgress(mergedJob.requestId())))) {
                if (deadline.hasExpired()) {
                    throw new IncompleteException(
                            "timeout before the transfers to %s were complete".formatted(regionName));
                }
                deadline.sleepFor(Duration.ofMillis(MAX_POLL_INTERVAL_MILLIS));
            }
        }
    }

    private static boolean hasRunningTransfer(JobProgress progress) {
        return progress.completedGroupCount() + progress.unavailableGroupCount() < progress.groupCount();
    }

    /** Returns why a region that a job cannot reach did not answer this client either, or null. */
    private @Nullable String findSilentSurvivor(List<JobView> jobs) {
        for (JobView job : jobs) {
            if (job.unprotectedGroups().containsValue(Reprotection.PEER_UNREACHABLE) && !deadline.hasExpired()) {
                try {
                    cluster.getPeerOf(job.region()).getRegion();
                } catch (ApiException exception) {
                    return exception.getMessage();
                }
            }
        }
        return null;
    }
}
