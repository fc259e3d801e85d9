package dev.custody.api.model;

/**
 * The response of {@code POST /v1/nodes/NAME/drain}, {@code /undrain} and {@code /remove}.
 *
 * @param replicaCount the groups that the node holds or is assigned; a drain is complete at 0
 */
public record NodeChangeView(boolean dryRun, String node, boolean draining, int replicaCount, String message) {}
