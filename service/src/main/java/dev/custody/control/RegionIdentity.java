package dev.custody.control;

import java.util.Map;
import java.util.UUID;

/**
 * What one region knows of the other.
 *
 * @param linkAddresses the HOST:PORT to dial across the link, by node name
 */
public record RegionIdentity(String name, UUID id, Map<String, String> linkAddresses) {}
