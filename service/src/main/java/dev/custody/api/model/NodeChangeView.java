package dev.custody.api.model;

import java.time.Duration;

/**
 * The response of {@code POST /v1/nodes/NAME/drain}, {@code /undrain}, {@code /maintenance}, {@code /maintenance/cancel} and {@code /remove}.
 *
 * @param replicaCount the groups that the node holds or is assigned; a drain is complete at 0
 */
public record NodeChangeView(boolean dryRun, String node, boolean draining, int replicaCount, String message) {
    /** Bounds how long a forgotten maintenance leaves groups with two copies. */
    public static final Duration MAX_MAINTENANCE_DURATION = Duration.ofDays(7);
}
