package dev.custody.api.model;

/** The response of {@code GET /v1/ready}, which needs no token. The status is 200 if {@code ready}, and 503 if not. */
public record Readiness(boolean ready) {}
