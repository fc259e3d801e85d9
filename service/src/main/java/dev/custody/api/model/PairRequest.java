package dev.custody.api.model;

import java.util.Map;
import java.util.UUID;

/**
 * The body of {@code POST /v1/region/pair}: the other region's identity. Send one to each region. It is idempotent.
 *
 * @param replace adopts a new region of the same name in place of the stored peer
 */
public record PairRequest(String name, UUID regionId, Map<String, String> linkAddresses, boolean replace) {
    public static PairRequest describePeer(RegionView peer) {
        return new PairRequest(peer.name(), peer.regionId(), peer.linkAddresses(), false);
    }
}
