package dev.custody.api;

import dev.custody.api.model.ApiError;
import dev.custody.control.Region;
import dev.custody.control.jobs.Job;
import dev.custody.control.jobs.JobDefinition;
import dev.custody.control.jobs.JobParameters;
import dev.custody.control.jobs.JobStore;
import dev.custody.model.FeatureLevels;
import dev.custody.model.Names;
import dev.custody.model.RegionPair;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Maps a limited token's request IDs to keys of the job store. If jobs that share no group with the token have an ID, its job takes the first
 * free one of the keys {@code ID:2}, {@code ID:3} and so on. So a group never sees one ID from two jobs. An unlimited token uses keys as IDs.
 */
record JobKeys(Region region, JobStore store) {
    /** The stored jobs of one request ID, and the first keys without a job. */
    private record Probe(List<JobDefinition> jobs, @Nullable String expiredKey, String freeKey) {}

    /** Returns the key under which a submission creates its job, joins one, or conflicts with one. */
    String chooseKey(String requestId, JobParameters parameters, String callerName) {
        if (CallerScope.getGroups().allowsAllGroups()) {
            return requestId;
        }
        Probe probe = probeKeys(requestId);
        for (JobDefinition job : probe.jobs()) {
            if (CallerScope.allowsGroupsOf(job) && job.parameters().isRepeatedBy(parameters)) {
                return job.getKey();
            }
        }
        for (JobDefinition job : probe.jobs()) {
            if (CallerScope.allowsJob(job, callerName)) {
                return job.getKey();
            }
            if (CallerScope.allowsAnyGroupOf(job)) {
                throw createConflict(requestId);
            }
        }
        // The deleted job may have been this caller's, which must not act again.
        if (probe.expiredKey() != null) {
            return probe.expiredKey();
        }
        RegionPair pair = region.findRegionPair();
        if (!probe.freeKey().equals(requestId) && (pair == null || pair.featureLevel() < FeatureLevels.SECOND)) {
            throw createConflict(requestId);
        }
        return probe.freeKey();
    }

    /** Returns null if the caller has no job with {@code requestId}, and throws if that job has other teams' groups too. */
    @Nullable
    Job findJob(String requestId, String callerName) {
        if (CallerScope.getGroups().allowsAllGroups()) {
            return store.findJob(requestId);
        }
        List<JobDefinition> jobs = probeKeys(requestId).jobs();
        for (JobDefinition job : jobs) {
            if (CallerScope.allowsAnyGroupOf(job)) {
                CallerScope.checkJob(job);
                return store.findJob(job.getKey());
            }
        }
        return jobs.stream()
                .filter(job -> CallerScope.allowsJob(job, callerName))
                .findFirst()
                .map(job -> store.findJob(job.getKey()))
                .orElse(null);
    }

    /** Returns the ID by which the caller addresses {@code job}. */
    static String formatRequestId(Job job) {
        return CallerScope.getGroups().allowsAllGroups() ? job.getKey() : job.getRequestId();
    }

    /** Like {@link #formatRequestId(Job)}, for the ID that a group has recorded. It needs no job, which may be the peer's or deleted. */
    static String formatRequestId(String groupRequestId) {
        return CallerScope.getGroups().allowsAllGroups()
                ? Names.formatJobKey(groupRequestId)
                : Names.removeJobNumber(groupRequestId);
    }

    private Probe probeKeys(String requestId) {
        List<JobDefinition> jobs = new ArrayList<>();
        String expiredKey = null;
        for (int keyNumber = 1; ; keyNumber++) {
            String key = keyNumber == 1 ? requestId : requestId + ":" + keyNumber;
            Job job = store.findJob(key);
            if (job != null) {
                if (job.getRequestId().equals(requestId)) {
                    jobs.add(job.definition());
                }
            } else if (store.hasExpired(key)) {
                expiredKey = expiredKey == null ? key : expiredKey;
            } else {
                return new Probe(jobs, expiredKey, key);
            }
        }
    }

    private static ApiException createConflict(String requestId) {
        return new ApiException(
                ApiError.Code.REQUEST_ID_CONFLICT,
                "request ID \"%s\" belongs to a job that the token does not allow; use a new request ID"
                        .formatted(requestId));
    }
}
