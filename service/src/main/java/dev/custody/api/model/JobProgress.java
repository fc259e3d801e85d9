package dev.custody.api.model;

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
 * @param remainingSeconds null while nothing arrives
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
        @Nullable Double remainingSeconds) {}
