package dev.custody.model;

import org.jspecify.annotations.Nullable;

/**
 * One entry of a region's audit trail: an API request that asked for a change, or a change or result that a group committed.
 *
 * @param id the same in every copy of an event that was recorded twice
 * @param actor the name of an API token, or {@link #AUTOMATIC_ACTOR}
 * @param group null for a request
 * @param outcome {@link #DONE}, {@link #STARTED}, another final {@link Outcome}, or a request's API error code
 */
public record AuditEvent(
        @Stored("id") String id,
        @Stored("timeMillis") long timeMillis,
        @Stored("actor") String actor,
        @Stored("action") String action,
        @Stored("requestId") String requestId,
        @Stored("group") @Nullable String group,
        @Stored("outcome") String outcome,
        @Stored("detail") String detail) {
    /** No token can have this name. */
    public static final String AUTOMATIC_ACTOR = "(automatic)";

    /** The request is running, or its node failed before it could record the outcome. */
    public static final String STARTED = "started";

    public static final String DONE = "done";

    public AuditEvent withOutcome(String newOutcome) {
        return new AuditEvent(id, timeMillis, actor, action, requestId, group, newOutcome, detail);
    }
}
