package dev.custody.api;

import dev.custody.api.model.JobProgress;
import dev.custody.control.jobs.Job;
import dev.custody.group.GroupReply.ResyncProgress;
import dev.custody.group.GroupRequest;
import dev.custody.model.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The transfers that a resync job has caused, which outlast the job: their priority and their progress. */
record ResyncTransfers(GroupCalls calls) {
    private static final Set<Outcome> TRANSFER_OUTCOMES = Set.of(Outcome.QUEUED, Outcome.RUNNING, Outcome.DONE);
    private static final Duration BACKGROUND_TIMEOUT = Duration.ofMinutes(10);
    private static final long MIN_RATE_INTERVAL_MILLIS = 1_000;

    /** Like {@link #applyPriority}, without waiting, so that an unavailable group does not delay a submission. */
    void startApplyingPriority(Job job) {
        GroupRequest.PrioritizeResync request = job.createPriorityRequest();
        if (request != null) {
            listOutcomes(job).keySet().forEach(groupName -> calls.startCall(groupName, request, BACKGROUND_TIMEOUT));
        }
    }

    /** Returns once every group has committed the job's priority. */
    void applyPriority(Job job) {
        GroupRequest.PrioritizeResync request = job.createPriorityRequest();
        if (request == null) {
            return;
        }
        Set<String> groupNames = listOutcomes(job).keySet();
        groupNames.removeAll(calls.callGroups(groupNames, _ -> request, GroupCalls.COMMAND_TIMEOUT)
                .keySet());
        if (!groupNames.isEmpty()) {
            throw ApiException.createUnavailable(groupNames.iterator().next());
        }
    }

    JobProgress readProgress(Job job, long nowMillis) {
        // Half of the job's age leaves out the stand-down, during which little is sent.
        long intervalMillis = Math.clamp(
                (nowMillis - job.definition().submitTimeMillis()) / 2,
                MIN_RATE_INTERVAL_MILLIS,
                GroupRequest.GetResyncProgress.MAX_INTERVAL_MILLIS);
        var request = new GroupRequest.GetResyncProgress(job.getRequestId(), intervalMillis);
        Map<String, Outcome> outcomes = listOutcomes(job);
        Map<String, ResyncProgress> replies =
                calls.callGroups(outcomes.keySet(), _ -> request, GroupCalls.QUERY_TIMEOUT);
        List<ResyncProgress> groups = new ArrayList<>();
        replies.forEach((groupName, reply) -> {
            // Otherwise a later resync has replaced what the group recorded of this one.
            if (reply.begun() || outcomes.get(groupName) != Outcome.DONE) {
                groups.add(reply);
            }
        });
        int incompleteCount =
                (int) groups.stream().filter(group -> !group.complete()).count();
        int unavailableCount = outcomes.size() - replies.size();
        long totalBytes = sumBytes(groups, ResyncProgress::totalBytes);
        long transferredBytes = sumBytes(groups, ResyncProgress::receivedBytes);
        long bytesPerSecond = sumBytes(groups, ResyncProgress::recentDataBytes) * 1000 / intervalMillis;
        long linkBytesPerSecond = sumBytes(groups, ResyncProgress::recentLinkBytes) * 1000 / intervalMillis;
        long ceilingBytesPerSecond = groups.stream()
                .mapToLong(ResyncProgress::ceilingBytesPerSecond)
                .max()
                .orElse(1);
        return new JobProgress(
                job.getRequestId(),
                job.priority() == null ? null : job.priority().value(),
                outcomes.size(),
                replies.size() - incompleteCount,
                unavailableCount,
                totalBytes,
                transferredBytes,
                bytesPerSecond,
                linkBytesPerSecond,
                (double) linkBytesPerSecond / ceilingBytesPerSecond,
                unavailableCount > 0
                        ? null
                        : estimateSeconds(incompleteCount, totalBytes - transferredBytes, bytesPerSecond));
    }

    private static @Nullable Double estimateSeconds(int incompleteCount, long remainingBytes, long bytesPerSecond) {
        if (incompleteCount == 0) {
            return 0.0;
        }
        return bytesPerSecond == 0 ? null : (double) remainingBytes / bytesPerSecond;
    }

    private static long sumBytes(List<ResyncProgress> groups, ToLongFunction<ResyncProgress> getBytes) {
        return groups.stream().mapToLong(getBytes).sum();
    }

    /** Returns, by name, the groups that have a transfer or may get one. */
    private static Map<String, Outcome> listOutcomes(Job job) {
        Map<String, Outcome> outcomes = new LinkedHashMap<>();
        for (int groupIndex = 0; groupIndex < job.groups().size(); groupIndex++) {
            outcomes.put(
                    job.getGroupName(groupIndex), job.groups().get(groupIndex).getOutcome());
        }
        outcomes.values().retainAll(TRANSFER_OUTCOMES);
        return outcomes;
    }
}
