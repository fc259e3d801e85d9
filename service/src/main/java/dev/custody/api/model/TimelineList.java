package dev.custody.api.model;

import dev.custody.model.RecoveryTimeline;
import java.util.List;

/** The response of {@code GET /v1/reports/rto}: the groups and drills that have a timeline of the request in this region. */
public record TimelineList(String region, List<Entry> groups, List<String> unavailableGroups) {
    public record Entry(String group, RecoveryTimeline timeline) {}
}
