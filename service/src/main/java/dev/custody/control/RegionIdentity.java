package dev.custody.control;

import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * What one region knows of the other.
 *
 * @param linkAddresses the HOST:PORT to dial across the link, by node name
 * @param apiAddresses the HOST:PORT of each node's API, which the console needs to reach both regions
 */
public record RegionIdentity(String name, UUID id, Map<String, String> linkAddresses, List<String> apiAddresses) {}
