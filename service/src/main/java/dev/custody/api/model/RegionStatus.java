package dev.custody.api.model;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET /v1/status}.
 *
 * @param node the node that answered
 * @param groupCountByState keyed by custody state; like {@code groupCountByProtection}, it omits unavailable groups
 */
public record RegionStatus(
        String region,
        String node,
        @Nullable String peerRegion,
        @Nullable String controller,
        int nodeCount,
        int liveNodeCount,
        int groupCount,
        int unavailableGroupCount,
        int splitGroupCount,
        Map<String, Integer> groupCountByState,
        Map<String, Integer> groupCountByProtection) {}
