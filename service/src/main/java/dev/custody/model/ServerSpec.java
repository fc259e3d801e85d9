package dev.custody.model;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A server of a group.
 *
 * @param bootOrder lower values start first and stop last; equal values start together
 * @param driver the name of a driver in the node configuration, or null if the server is managed externally
 * @param hosts the node that runs the server, by region name; the default is the group's home node
 */
public record ServerSpec(
        String name,
        int bootOrder,
        @Nullable String driver,
        Map<String, String> parameters,
        Map<String, String> hosts,
        List<DiskSpec> disks) {}
