package dev.custody.cli.commands;

import static dev.custody.cli.commands.Formats.formatBytes;
import static dev.custody.cli.commands.Formats.formatCount;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.custody.api.model.JobProgress;
import dev.custody.api.model.JobView;
import dev.custody.cli.Output;
import dev.custody.model.NameLists;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The progress of a resync's transfers as the commands print it. {@code progressByRegion} is keyed by the receiving region. */
record TransferReport(Map<String, JobProgress> progressByRegion) {
    record Document(@JsonUnwrapped JobProgress total, Map<String, JobProgress> regions) {}

    static TransferReport queryJobs(List<JobView> jobs, Function<JobView, JobProgress> query) {
        Map<String, JobProgress> progressByRegion = new TreeMap<>();
        jobs.forEach(job -> progressByRegion.put(job.region(), query.apply(job)));
        return new TransferReport(progressByRegion);
    }

    void printResult(Output output) {
        JobProgress total = JobProgress.mergeDirections(List.copyOf(progressByRegion.values()));
        output.printResult(new Document(total, progressByRegion), () -> formatText(total));
    }

    /** Returns text such as {@code 1.0 GiB of 4.0 GiB, 45.0 MiB/s, 94% of the link, 57s to 1m22s left}. */
    static String formatSummary(JobProgress progress) {
        if (progress.groupCount() == 0) {
            return "nothing to transfer";
        }
        String bytes = formatBytes(progress.transferredBytes()) + " of " + formatBytes(progress.totalBytes());
        String stall = progress.stalledGroups().isEmpty()
                ? ""
                : ", stalled: " + NameLists.abbreviateNames(progress.stalledGroups());
        if (progress.completedGroupCount() == progress.groupCount()) {
            return bytes + stall;
        }
        return "%s, %s/s, %d%% of the link%s"
                .formatted(
                        bytes,
                        formatBytes(progress.bytesPerSecond()),
                        Math.round(100 * progress.linkUtilization()),
                        formatRemainingTime(progress.minRemainingSeconds(), progress.maxRemainingSeconds()) + stall);
    }

    private static String formatRemainingTime(@Nullable Double minSeconds, @Nullable Double maxSeconds) {
        return minSeconds == null || maxSeconds == null
                ? ""
                : ", %s to %s left".formatted(Formats.formatDuration(minSeconds), Formats.formatDuration(maxSeconds));
    }

    private String formatText(JobProgress total) {
        StringJoiner lines = new StringJoiner("\n");
        lines.add("%d of %s transferred"
                        .formatted(
                                total.completedGroupCount(),
                                formatCount(total.groupCount() + total.excludedGroupCount(), "group"))
                + formatPositiveCount(total.excludedGroupCount(), "not stood down")
                + formatPositiveCount(total.unavailableGroupCount(), "unavailable")
                + formatPositiveCount(total.peerUnreachableGroupCount(), "cannot reach the survivor")
                + (total.priority() == null ? "" : ", priority " + total.priority()));
        progressByRegion.forEach((region, progress) ->
                lines.add((progressByRegion.size() > 1 ? "to " + region + ": " : "") + formatSummary(progress)));
        total.priorityByGroup().forEach((group, priority) -> lines.add(group + " has priority " + priority));
        return lines.toString();
    }

    private static String formatPositiveCount(int count, String description) {
        return count == 0 ? "" : ", " + count + " " + description;
    }
}
