package dev.custody.api.model;

import java.util.List;

/** The response of {@code GET /v1/groups/{name}/history}: this region's changes of the group, oldest first. */
public record GroupHistory(String region, String group, List<Event> events) {
    /** {@code action} is create, change_spec, stand_down or a job's. Only change_spec has a {@code detail}. */
    public record Event(String action, long epoch, long timeMillis, String requestId, String operator, String detail) {}
}
