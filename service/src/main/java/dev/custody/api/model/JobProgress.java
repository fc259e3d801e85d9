package dev.custody.api.model;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET /v1/jobs/{request_id}/progress}: how much of the survivor's deltas a resync has received.
 * It covers the groups that are queued, running or done. Rates cover the last 1 to 30 seconds.
 *
 * @param priority null if each group has its own
 * @param unavailableGroupCount the groups whose primary did not answer, which count with their last answer, if any
 * @param totalBytes uncompressed; an upper bound for a group whose delta is not complete
 * @param linkBytesPerSecond after compression
 * @param linkUtilization that rate as a fraction of the configured link rate
 * @param remainingSeconds the likely time within the range from {@code minRemainingSeconds} to {@code maxRemainingSeconds}.
 *     All three are null without a steady rate, while a group is stalled, cut off or unknown, and if no group has a transfer
 * @param excludedGroupCount the job's groups that have no transfer, because they ended without standing down
 * @param peerUnreachableGroupCount the unprotected groups that cannot reach the survivor
 * @param stalledGroups those that are blocked, or have stored nothing for 5 s although they do not wait for the link
 * @param priorityByGroup the groups that have a priority of their own within the job
 */
public record JobProgress(
        String requestId,
        @Nullable Integer priority,
        int groupCount,
        int completedGroupCount,
        int unavailableGroupCount,
        long totalBytes,
        long transferredBytes,
        long bytesPerSecond,
        long linkBytesPerSecond,
        double linkUtilization,
        @Nullable Double remainingSeconds,
        @Nullable Double minRemainingSeconds,
        @Nullable Double maxRemainingSeconds,
        int excludedGroupCount,
        int peerUnreachableGroupCount,
        List<String> stalledGroups,
        Map<String, Integer> priorityByGroup) {
    /** Sums one request's transfers to both regions. They run side by side, so the time and the link's use are the larger ones. */
    public static JobProgress mergeDirections(List<JobProgress> directions) {
        return directions.stream().reduce(JobProgress::addDirection).orElseThrow();
    }

    private JobProgress addDirection(JobProgress other) {
        Map<String, Integer> priorities = new TreeMap<>(priorityByGroup);
        priorities.putAll(other.priorityByGroup);
        return new JobProgress(
                requestId,
                Objects.equals(priority, other.priority) ? priority : null,
                groupCount + other.groupCount,
                completedGroupCount + other.completedGroupCount,
                unavailableGroupCount + other.unavailableGroupCount,
                totalBytes + other.totalBytes,
                transferredBytes + other.transferredBytes,
                bytesPerSecond + other.bytesPerSecond,
                linkBytesPerSecond + other.linkBytesPerSecond,
                Math.max(linkUtilization, other.linkUtilization),
                findLongerTime(other, JobProgress::remainingSeconds),
                findLongerTime(other, JobProgress::minRemainingSeconds),
                findLongerTime(other, JobProgress::maxRemainingSeconds),
                excludedGroupCount + other.excludedGroupCount,
                peerUnreachableGroupCount + other.peerUnreachableGroupCount,
                Stream.concat(stalledGroups.stream(), other.stalledGroups.stream())
                        .sorted()
                        .toList(),
                priorities);
    }

    private @Nullable Double findLongerTime(JobProgress other, Function<JobProgress, @Nullable Double> getSeconds) {
        Double seconds = getSeconds.apply(this);
        Double otherSeconds = getSeconds.apply(other);
        if (groupCount == 0 || other.groupCount == 0) {
            return groupCount == 0 ? otherSeconds : seconds;
        }
        return seconds == null || otherSeconds == null ? null : Double.valueOf(Math.max(seconds, otherSeconds));
    }
}
