package dev.custody.api.model;

import java.util.List;

/** The response of {@code POST /v1/region/recover}. {@code message} says what could be lost. */
public record RegionRecoveryView(boolean dryRun, List<String> lostMembers, String message) {}
