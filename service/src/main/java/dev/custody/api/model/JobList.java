package dev.custody.api.model;

import dev.custody.model.JobAction;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The response of {@code GET /v1/jobs[?limit=N]}: the newest jobs first, 100 by default. */
public record JobList(String region, List<Summary> jobs) {
    public record Summary(
            String requestId,
            JobAction action,
            String operator,
            long submitTimeMillis,
            boolean finished,
            int groupCount,
            Map<String, Integer> groupCountByOutcome,
            JobState state,
            @Nullable Integer planGroupCount,
            Map<String, Integer> unprotectedGroupCountByReason,
            boolean needsPeerPart) {}
}
