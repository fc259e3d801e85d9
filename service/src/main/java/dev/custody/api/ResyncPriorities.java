package dev.custody.api;

import static java.util.Objects.requireNonNull;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.JobPriorityRequest;
import dev.custody.control.jobs.Job;
import dev.custody.control.jobs.JobEvent;
import dev.custody.control.jobs.JobSubmitter;
import dev.custody.model.NameLists;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Changes the link priority of a resync's transfers: first in the job's log, then in each group's. */
record ResyncPriorities(GroupCalls calls, JobSubmitter submitter) {
    private static final Duration BACKGROUND_TIMEOUT = Duration.ofMinutes(10);

    /** Does not wait for the groups, so that an unavailable one does not delay a submission. */
    void applyAtSubmission(Job submitted, @Nullable Integer initialPriority) {
        Job job = initialPriority == null ? submitted : submitter.setInitialPriority(submitted, initialPriority);
        if (job.priorities().wasEverSet()) {
            ResyncTransfers.listTransfers(job)
                    .forEach((groupName, groupIndex) ->
                            calls.startCall(groupName, job.createPriorityRequest(groupIndex), BACKGROUND_TIMEOUT));
        }
    }

    /** Returns the job once every selected group has committed its priority. A dry run only validates {@code request}. */
    Job changePriority(Job job, JobPriorityRequest request, boolean isDryRun) {
        JobRequests.checkPriorityRequest(job.definition().parameters().action(), request);
        Map<String, Integer> groupIndexes = ResyncTransfers.listTransfers(job);
        if (request.groups() != null) {
            checkGroups(job, request.groups(), groupIndexes.keySet());
            groupIndexes.keySet().retainAll(new HashSet<>(request.groups()));
        }
        if (isDryRun) {
            return job;
        }
        Job changed = submitter.setPriority(
                job,
                new JobEvent.SetPriority(
                        request.priority(), request.groups() == null ? null : List.copyOf(groupIndexes.values())));
        if (changed.priorities().wasEverSet()) {
            sendPriorities(changed, groupIndexes);
        }
        return changed;
    }

    private void sendPriorities(Job job, Map<String, Integer> groupIndexes) {
        Set<String> answeredNames = calls.callGroups(
                        groupIndexes.keySet(),
                        groupName -> job.createPriorityRequest(requireNonNull(groupIndexes.get(groupName))),
                        GroupCalls.COMMAND_TIMEOUT)
                .keySet();
        for (String groupName : groupIndexes.keySet()) {
            if (!answeredNames.contains(groupName)) {
                throw ApiException.createUnavailable(groupName);
            }
        }
    }

    private static void checkGroups(Job job, List<String> groupNames, Set<String> namesWithTransfer) {
        List<String> otherNames = groupNames.stream()
                .filter(name -> !namesWithTransfer.contains(name))
                .toList();
        if (!otherNames.isEmpty()) {
            throw new ApiException(
                    ApiError.Code.UNKNOWN_GROUP,
                    "job %s has no transfer for %s in this region; see `custody job show %1$s`"
                            .formatted(job.getRequestId(), NameLists.abbreviateNames(otherNames)));
        }
    }
}
