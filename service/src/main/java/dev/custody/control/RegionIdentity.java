package dev.custody.control;

import dev.custody.model.FeatureLevels;
import dev.custody.model.Stored;
import dev.custody.model.Wire;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;

/**
 * What one region knows of the other.
 *
 * @param linkAddresses the HOST:PORT to dial across the link, by node name
 * @param apiAddresses the HOST:PORT of each node's API, which the console needs to reach both regions
 * @param replacedPeerIds the peers that this region has replaced; release 0.2.0 recorded none
 * @param featureLevel a level that all the region's nodes support; see {@link FeatureLevelStore}
 */
public record RegionIdentity(
        @Wire(1) @Stored("name") String name,
        @Wire(2) @Stored("id") UUID id,
        @Wire(3) @Stored("linkAddresses") Map<String, String> linkAddresses,
        @Wire(4) @Stored("apiAddresses") List<String> apiAddresses,
        @Wire(5) @Stored("replacedPeerIds") List<UUID> replacedPeerIds,
        @Wire(6) @Stored("featureLevel") int featureLevel) {
    public RegionIdentity {
        replacedPeerIds = Objects.requireNonNullElse(replacedPeerIds, List.of());
    }

    public RegionIdentity(String name, UUID id, Map<String, String> linkAddresses, List<String> apiAddresses) {
        this(name, id, linkAddresses, apiAddresses, List.of(), FeatureLevels.SUPPORTED);
    }
}
