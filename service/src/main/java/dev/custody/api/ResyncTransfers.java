package dev.custody.api;

import dev.custody.api.model.JobProgress;
import dev.custody.control.jobs.Job;
import dev.custody.group.GroupReply.ResyncProgress;
import dev.custody.group.GroupRequest;
import dev.custody.group.GroupRequest.GetResyncProgress;
import dev.custody.mirror.link.CompletionForecast;
import dev.custody.mirror.link.RateHistory;
import dev.custody.model.Outcome;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The transfers that a resync job has caused, which outlast the job: their priority and their progress. */
record ResyncTransfers(GroupCalls calls, ProgressCache cache) {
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
        long ageMillis = nowMillis - job.definition().submitTimeMillis();
        // Half of the job's age leaves out the stand-down, during which little is sent.
        int intervalSeconds =
                (int) Math.clamp(ageMillis / 2, MIN_RATE_INTERVAL_MILLIS, GetResyncProgress.MAX_INTERVAL_MILLIS) / 1000;
        var request = new GetResyncProgress(job.getRequestId(), intervalSeconds * 1000L);
        Map<String, Outcome> outcomes = listOutcomes(job);
        long startMillis = readMonotonicMillis();
        Map<String, ResyncProgress> replies =
                calls.callGroups(outcomes.keySet(), _ -> request, GroupCalls.QUERY_TIMEOUT);
        Map<String, ResyncProgress> known = cache.completeReplies(job.getRequestId(), replies, startMillis);
        known.keySet().retainAll(outcomes.keySet());
        // The others are done, and a later resync has replaced what they recorded of this one.
        List<ResyncProgress> groups = known.entrySet().stream()
                .filter(entry -> entry.getValue().begun() || outcomes.get(entry.getKey()) != Outcome.DONE)
                .map(Map.Entry::getValue)
                .toList();
        int completedCount = known.size()
                - (int) groups.stream().filter(group -> !group.complete()).count();
        long linkBytesPerSecond = sumBytes(groups, ResyncProgress::recentLinkBytes) / intervalSeconds;
        long ceilingBytesPerSecond = groups.stream()
                .mapToLong(ResyncProgress::ceilingBytesPerSecond)
                .max()
                .orElse(1);
        Double remainingSeconds = completedCount == outcomes.size()
                ? Double.valueOf(0)
                : estimateSeconds(groups, intervalSeconds, ageMillis, readMonotonicMillis() - startMillis);
        return new JobProgress(
                job.getRequestId(),
                job.priority() == null ? null : job.priority().value(),
                outcomes.size(),
                completedCount,
                outcomes.size() - replies.size(),
                sumBytes(groups, ResyncProgress::totalBytes),
                sumBytes(groups, ResyncProgress::receivedBytes),
                RateHistory.addHistories(
                                groups.stream().map(ResyncProgress::dataHistory).toList())
                        .computeTypicalBytesPerSecond(intervalSeconds),
                linkBytesPerSecond,
                (double) linkBytesPerSecond / ceilingBytesPerSecond,
                remainingSeconds);
    }

    /** The replies are up to {@code queryMillis} old, which is seconds if the query waited for an unavailable group. */
    private static @Nullable Double estimateSeconds(
            List<ResyncProgress> groups, int intervalSeconds, long ageMillis, long queryMillis) {
        if (groups.stream().allMatch(ResyncProgress::complete)) {
            // Nothing is known of the groups that remain.
            return null;
        }
        Double seconds = CompletionForecast.predictSeconds(
                groups.stream()
                        .map(group -> new CompletionForecast.Transfer(
                                group.totalBytes() - group.receivedBytes(), group.dataHistory()))
                        .toList(),
                intervalSeconds,
                sumBytes(groups, ResyncProgress::receivedBytes) * 1000.0 / Math.max(1, ageMillis),
                groups.stream().mapToInt(ResyncProgress::peerNodeCount).max().orElseThrow());
        return seconds == null ? null : Math.max(0, seconds - queryMillis / 1000.0);
    }

    private static long readMonotonicMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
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
