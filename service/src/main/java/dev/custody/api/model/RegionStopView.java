package dev.custody.api.model;

import java.util.List;

/** The response of {@code POST /v1/region/stop}. {@code nodes} are those that were running. */
public record RegionStopView(boolean dryRun, List<String> nodes, String message) {}
