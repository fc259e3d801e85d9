package dev.custody.api.model;

/** The body of {@code POST /v1/jobs/{request_id}/priority}. The response is a {@link JobProgress}. 1 goes first. */
public record JobPriorityRequest(Integer priority) {}
