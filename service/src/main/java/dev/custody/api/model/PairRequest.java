package dev.custody.api.model;

import java.util.Map;
import java.util.UUID;

/** The body of {@code POST /v1/region/pair}: the other region's identity. Send one to each region. It is idempotent. */
public record PairRequest(String name, UUID regionId, Map<String, String> linkAddresses) {
    public static PairRequest describePeer(RegionView peer) {
        return new PairRequest(peer.name(), peer.regionId(), peer.linkAddresses());
    }
}
