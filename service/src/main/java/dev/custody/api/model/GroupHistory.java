package dev.custody.api.model;

import java.util.List;

/** The response of {@code GET /v1/groups/{name}/history}: this region's custody changes, oldest first. */
public record GroupHistory(String region, String group, List<Event> events) {
    /** {@code action} is create, takeover, release or stand_down. */
    public record Event(String action, long epoch, long timeMillis, String requestId, String operator) {}
}
