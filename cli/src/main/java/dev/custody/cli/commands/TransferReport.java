package dev.custody.cli.commands;

import static dev.custody.cli.commands.Formats.formatBytes;
import static dev.custody.cli.commands.Formats.formatCount;

import dev.custody.api.model.JobProgress;

/** The progress of a resync's transfers as the commands print it. */
record TransferReport(JobProgress progress) {
    String formatText() {
        return "%d of %s transferred%s%s\n%s"
                .formatted(
                        progress.completedGroupCount(),
                        formatCount(progress.groupCount(), "group"),
                        progress.unavailableGroupCount() == 0
                                ? ""
                                : ", " + progress.unavailableGroupCount() + " unavailable",
                        progress.priority() == null ? "" : ", priority " + progress.priority(),
                        formatSummary());
    }

    /** Returns text such as {@code 1.0 GiB of 4.0 GiB, 45.0 MiB/s, 94% of the link, about 1m8s left}. */
    String formatSummary() {
        String bytes = formatBytes(progress.transferredBytes()) + " of " + formatBytes(progress.totalBytes());
        if (progress.completedGroupCount() == progress.groupCount()) {
            return bytes;
        }
        Double seconds = progress.remainingSeconds();
        return "%s, %s/s, %d%% of the link%s"
                .formatted(
                        bytes,
                        formatBytes(progress.bytesPerSecond()),
                        Math.round(100 * progress.linkUtilization()),
                        seconds == null ? "" : ", about " + Formats.formatDuration(seconds) + " left");
    }
}
