package dev.custody.api.model;

/** The response of {@code GET /v1/health}, which needs no token. The status is 200 if {@code healthy}, and 503 if not. */
public record Health(boolean healthy) {}
