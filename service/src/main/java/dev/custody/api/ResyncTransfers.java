package dev.custody.api;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toMap;

import dev.custody.api.model.JobProgress;
import dev.custody.control.jobs.Job;
import dev.custody.group.rpc.GroupReply.ResyncProgress;
import dev.custody.group.rpc.GroupRequest.GetResyncProgress;
import dev.custody.mirror.link.CompletionForecast;
import dev.custody.mirror.link.CompletionRange;
import dev.custody.mirror.link.DeltaBacklog;
import dev.custody.mirror.link.MeasuredBounds;
import dev.custody.mirror.link.RateHistory;
import dev.custody.model.Outcome;
import dev.custody.model.Reprotection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The transfers that follow a resync job's stand-downs: their progress, and whether their groups are protected. */
record ResyncTransfers(GroupCalls calls, ProgressCache cache) {
    private static final long MIN_RATE_INTERVAL_MILLIS = 1_000;

    private record AwaitedGroup(String requestId, String name) {}

    /** Returns {@code jobs} with the present state of their awaited groups, all of which are asked at once. */
    List<Job> readReprotection(List<Job> jobs) {
        List<AwaitedGroup> groups = jobs.stream()
                .flatMap(job -> job.listAwaitedGroups().stream()
                        .map(groupIndex -> new AwaitedGroup(job.getGroupRequestId(), job.getGroupName(groupIndex))))
                .toList();
        Map<AwaitedGroup, ResyncProgress> replies = calls.callGroups(
                groups,
                AwaitedGroup::name,
                group -> new GetResyncProgress(group.requestId()),
                GroupCalls.QUERY_TIMEOUT);
        return jobs.stream().map(job -> applyReplies(job, replies)).toList();
    }

    JobProgress readProgress(Job job, long nowMillis) {
        long ageMillis = nowMillis - job.definition().submitTimeMillis();
        // Half of the job's age leaves out the stand-down, during which little is sent.
        int intervalSeconds =
                (int) Math.clamp(ageMillis / 2, MIN_RATE_INTERVAL_MILLIS, GetResyncProgress.MAX_INTERVAL_MILLIS) / 1000;
        var request = new GetResyncProgress(job.getGroupRequestId(), intervalSeconds * 1000L)
                .withAction(job.definition().parameters().action());
        Map<String, Outcome> outcomes = new HashMap<>();
        listTransfers(job)
                .forEach((name, groupIndex) ->
                        outcomes.put(name, job.groups().get(groupIndex).getOutcome()));
        long startMillis = readMonotonicMillis();
        Map<String, ResyncProgress> replies =
                calls.callGroups(outcomes.keySet(), _ -> request, GroupCalls.QUERY_TIMEOUT);
        Map<String, ResyncProgress> known = cache.completeReplies(job.getGroupRequestId(), replies, startMillis);
        known.keySet().retainAll(outcomes.keySet());
        List<ResyncProgress> groups = known.entrySet().stream()
                .filter(entry -> isCurrent(entry.getValue(), outcomes.get(entry.getKey())))
                .map(Map.Entry::getValue)
                .toList();
        int completedCount = known.size()
                - (int) groups.stream().filter(group -> !group.complete()).count();
        long linkBytesPerSecond = sumBytes(groups, group -> group.arrivals().recentLinkBytes()) / intervalSeconds;
        long ceilingBytesPerSecond = groups.stream()
                .mapToLong(ResyncProgress::ceilingBytesPerSecond)
                .max()
                .orElse(1);
        List<String> stalledGroups = replies.entrySet().stream()
                .filter(entry -> isCurrent(entry.getValue(), outcomes.get(entry.getKey()))
                        && isStalled(entry.getValue(), intervalSeconds))
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
        // Nothing bounds the time of a group that is stalled, cut off or unknown.
        boolean isBounded = !known.isEmpty()
                && known.size() == outcomes.size()
                && stalledGroups.isEmpty()
                && countPeerUnreachable(groups) == 0;
        CompletionRange range =
                isBounded ? estimateRange(groups, intervalSeconds, readMonotonicMillis() - startMillis) : null;
        return new JobProgress(
                JobKeys.formatRequestId(job),
                job.priorities().jobPriority(),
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
                range == null ? null : range.likelySeconds(),
                range == null ? null : range.minSeconds(),
                range == null ? null : range.maxSeconds(),
                job.groups().size() - outcomes.size(),
                countPeerUnreachable(groups),
                stalledGroups,
                JobViews.mapByGroupName(job, job.priorities().byGroupIndex()));
    }

    /** Any other group is done, and a later resync has replaced what it recorded of this one. */
    private static boolean isCurrent(ResyncProgress group, @Nullable Outcome outcome) {
        return group.begun() || outcome != Outcome.DONE;
    }

    /** In a job's first seconds, an empty history shows no stall. */
    private static boolean isStalled(ResyncProgress group, int intervalSeconds) {
        return group.reprotection() == Reprotection.BLOCKED
                || (intervalSeconds >= MeasuredBounds.RECENT_SECONDS
                        && group.reprotection() != Reprotection.PEER_UNREACHABLE
                        && describeTransfer(group).isStalled());
    }

    private static int countPeerUnreachable(List<ResyncProgress> groups) {
        return (int) groups.stream()
                .filter(group -> group.reprotection() == Reprotection.PEER_UNREACHABLE)
                .count();
    }

    /** The replies are up to {@code queryMillis} old, which is seconds if the query waited for an unavailable group. */
    private static @Nullable CompletionRange estimateRange(
            List<ResyncProgress> groups, int intervalSeconds, long queryMillis) {
        if (groups.stream().noneMatch(ResyncTransfers::needsDelta)) {
            return new CompletionRange(0, 0, 0);
        }
        CompletionRange range = CompletionRange.predictRange(
                groups.stream()
                        .map(group -> new CompletionRange.Sample(
                                describeTransfer(group), group.arrivals(), !group.complete()))
                        .toList(),
                intervalSeconds);
        return range == null ? null : range.subtractSeconds(queryMillis / 1000.0);
    }

    private static boolean needsDelta(ResyncProgress group) {
        return !group.complete() || group.reprotection() == Reprotection.CATCHING_UP;
    }

    /** A delta that the survivor has not reported is not waiting for the link. */
    private static CompletionForecast.Transfer describeTransfer(ResyncProgress group) {
        return new CompletionForecast.Transfer(
                requireNonNullElse(
                        group.backlog(),
                        DeltaBacklog.createWithoutWrites(group.totalBytes() - group.receivedBytes(), true)),
                group.dataHistory(),
                group.nodes());
    }

    private static long readMonotonicMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    private static long sumBytes(List<ResyncProgress> groups, ToLongFunction<ResyncProgress> getBytes) {
        return groups.stream().mapToLong(getBytes).sum();
    }

    private static Job applyReplies(Job job, Map<AwaitedGroup, ResyncProgress> replies) {
        Map<Integer, Reprotection> unprotected = new HashMap<>(job.unprotectedGroups());
        unprotected.replaceAll((groupIndex, recorded) -> {
            ResyncProgress reply = replies.get(new AwaitedGroup(job.getGroupRequestId(), job.getGroupName(groupIndex)));
            return reply == null ? recorded : reply.reprotection();
        });
        unprotected.values().removeIf(Reprotection.PROTECTED::equals);
        return job.withUnprotectedGroups(unprotected);
    }

    /** Returns, by name, the index of each group that has a transfer or may get one. */
    static Map<String, Integer> listTransfers(Job job) {
        return IntStream.range(0, job.groups().size())
                .filter(groupIndex -> job.groups().get(groupIndex).getOutcome().mayTakeEffect())
                .boxed()
                .collect(toMap(job::getGroupName, groupIndex -> groupIndex, (first, _) -> first, LinkedHashMap::new));
    }
}
