package dev.custody.api.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/jobs/{request_id}/priority}, with either {@code priority} or {@code reset}. The response is a
 * {@link JobProgress}.
 *
 * @param priority 1 goes first
 * @param groups null for the whole job
 */
public record JobPriorityRequest(
        @Nullable Integer priority, boolean reset, @Nullable List<String> groups) {}
