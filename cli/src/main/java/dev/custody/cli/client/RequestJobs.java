package dev.custody.cli.client;

import static java.util.Objects.requireNonNull;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.JobState;
import dev.custody.api.model.JobView;
import dev.custody.api.model.PlanRow;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The jobs of one request ID, which an operator handles as one. A plan with mixed survivors has a job in each region.
 *
 * @param parts not empty; the plan's takeovers, if no region has received its stand-downs
 * @param missingGroupCount the plan's rows that no part stands down, because a region has not received the plan or did not answer
 * @param failures why each region that was asked did not answer, or has deleted its part
 * @param unsubmittedRegions those that have not received a part that the request needs
 */
public record RequestJobs(
        String requestId,
        List<JobView> parts,
        int missingGroupCount,
        Map<String, String> failures,
        List<String> unsubmittedRegions) {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    /** Asks one region for its job. */
    public interface Lookup {
        Optional<JobView> findJob(ApiClient region, String requestId);
    }

    /** Throws an {@link ApiException} if no region that answers has a part. */
    public static RequestJobs findJobs(ClusterClient cluster, String requestId) {
        return findJobs(cluster, requestId, ApiClient::findJob);
    }

    public static RequestJobs findJobs(ClusterClient cluster, String requestId, Lookup lookup) {
        RegionResponses<Optional<JobView>> answers = cluster.queryRegions(region -> lookup.findJob(region, requestId));
        List<JobView> jobs =
                answers.responses().values().stream().flatMap(Optional::stream).toList();
        if (jobs.isEmpty()) {
            List<JobView> takeovers = findPlanTakeovers(cluster.restrictToAnsweredRegions(answers), requestId, lookup);
            if (takeovers.isEmpty()) {
                throw answers.createNotFoundError(ApiError.Code.NOT_FOUND, "job " + requestId);
            }
            return new RequestJobs(
                    requestId,
                    takeovers,
                    requireNonNull(takeovers.getFirst().planGroupCount()),
                    answers.failures(),
                    List.of());
        }
        JobView merged = JobView.mergeJobs(jobs);
        int missingGroupCount = merged.planGroupCount() != null
                        && merged.action().isStandDown()
                        && answers.regionNames().size() > 1
                ? Math.max(0, merged.planGroupCount() - merged.results().size())
                : 0;
        Map<String, String> failures = new LinkedHashMap<>(answers.failures());
        answers.responses().forEach((regionName, job) -> {
            if (job.isEmpty() && mayHavePeerPart(jobs)) {
                cluster.getRegion(regionName)
                        .findJobExpiry(requestId)
                        .ifPresent(reason -> failures.put(regionName, reason));
            }
        });
        List<String> unsubmittedRegions = answers.responses().entrySet().stream()
                .filter(answer -> merged.needsPeerPart() && answer.getValue().isEmpty())
                .map(Map.Entry::getKey)
                .filter(regionName -> !failures.containsKey(regionName))
                .toList();
        return new RequestJobs(requestId, jobs, missingGroupCount, failures, unsubmittedRegions);
    }

    /** Returns the jobs that raise the survivors' epochs for the plan with {@code requestId}. */
    public static List<JobView> findPlanTakeovers(ClusterClient cluster, String requestId) {
        return findPlanTakeovers(cluster, requestId, ApiClient::findJob);
    }

    private static List<JobView> findPlanTakeovers(ClusterClient cluster, String requestId, Lookup lookup) {
        String takeoverRequestId = requestId + PlanRow.TAKEOVER_SUFFIX;
        if (!Names.isValidId(takeoverRequestId)) {
            return List.of();
        }
        return cluster.queryRegions(region -> lookup.findJob(region, takeoverRequestId)).responses().values().stream()
                .flatMap(Optional::stream)
                .filter(job -> job.planGroupCount() != null)
                .toList();
    }

    /** Returns once no row of the plan is missing, or at {@code deadline}. */
    public RequestJobs awaitMissingGroups(ClusterClient cluster, Deadline deadline) {
        RequestJobs jobs = this;
        while (jobs.missingGroupCount > 0 && !deadline.hasExpired()) {
            deadline.sleepFor(POLL_INTERVAL);
            jobs = findJobs(cluster, requestId);
        }
        return jobs;
    }

    public RequestJobs withParts(List<JobView> newParts) {
        return new RequestJobs(requestId, newParts, missingGroupCount, failures, unsubmittedRegions);
    }

    /** Returns whether a region that did not answer may have a part. {@link #missingGroupCount} covers plans. */
    public boolean mayHaveSilentPart() {
        return !failures.isEmpty() && mayHavePeerPart(parts);
    }

    /** Returns whether a region that did not answer may still run a takeover of the plan. A done stand-down has followed its own. */
    public boolean mayHaveSilentTakeover() {
        return !failures.isEmpty()
                && parts.getFirst().planGroupCount() != null
                && parts.stream()
                        .flatMap(part -> part.results().stream())
                        .anyMatch(result -> result.outcome() != Outcome.DONE);
    }

    private static boolean mayHavePeerPart(List<JobView> parts) {
        return parts.stream()
                .anyMatch(part -> part.needsPeerPart() || part.action().mayRunInBothRegions());
    }

    public JobView mergeParts() {
        JobView job = JobView.mergeJobs(parts);
        return (missingGroupCount > 0 || mayHaveSilentPart() || !unsubmittedRegions.isEmpty())
                        && job.state() == JobState.DONE
                ? job.withState(JobState.INCOMPLETE)
                : job;
    }
}
