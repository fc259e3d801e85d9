package dev.custody.api.model;

import java.util.List;

/** The response of {@code GET /v1/ready/restart}. The status is 200 if there are no {@code blockers}, and 503 otherwise. */
public record RestartReadiness(boolean ready, List<String> blockers) {}
