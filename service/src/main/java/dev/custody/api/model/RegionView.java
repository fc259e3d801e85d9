package dev.custody.api.model;

import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET /v1/region} and {@code POST /v1/region/pair}.
 *
 * @param linkAddresses the HOST:PORT at which the peer region reaches each storage node, by node name
 * @param apiAddresses the HOST:PORT of each node's API
 * @param peerRegion like {@code issuesOddEpochs}, null until the region is paired
 * @param peerApiAddresses the peer's {@code apiAddresses} when it was last heard
 * @param predecessorIds the regions that the peer had replaced when it was last heard; null before 0.3.0
 * @param version the answering node's release; null before 0.3.0
 * @param featureLevel the highest that all the region's nodes support
 * @param replacedRegionIds the regions that this one has given up; null before 0.5.0
 * @param peerReachable whether a node of the peer answers on the answering node's link
 * @param replacedBy the region that the peer has adopted in place of this one, once this one has learned of it
 */
public record RegionView(
        String name,
        UUID regionId,
        Map<String, String> linkAddresses,
        List<String> apiAddresses,
        @Nullable String peerRegion,
        @Nullable Boolean issuesOddEpochs,
        List<String> peerApiAddresses,
        @Nullable UUID peerRegionId,
        @Nullable List<UUID> predecessorIds,
        @Nullable String version,
        int featureLevel,
        @Nullable List<UUID> replacedRegionIds,
        boolean peerReachable,
        @Nullable UUID replacedBy) {}
