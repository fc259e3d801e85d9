package dev.custody.api.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/region/pair}: the other region's identity. Send one to each region. It is idempotent.
 *
 * @param apiAddresses if null, they are learnt across the link
 * @param featureLevel if null, the level of release 0.4.0
 * @param replace adopts a new region of the same name in place of the stored peer
 * @param replacedRegionIds the regions that the other one has given up; if null, they are learnt across the link
 */
public record PairRequest(
        String name,
        UUID regionId,
        Map<String, String> linkAddresses,
        @Nullable List<String> apiAddresses,
        @Nullable Integer featureLevel,
        boolean replace,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable
        List<UUID> replacedRegionIds) {
    public static PairRequest describePeer(RegionView peer) {
        return new PairRequest(
                peer.name(),
                peer.regionId(),
                peer.linkAddresses(),
                peer.apiAddresses(),
                peer.featureLevel(),
                false,
                peer.replacedRegionIds());
    }
}
