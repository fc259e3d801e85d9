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
        @Wire(1) @Stored("name") String name,
        @Wire(2) @Stored("bootOrder") int bootOrder,
        @Wire(3) @Stored("driver") @Nullable String driver,
        @Wire(4) @Stored("parameters") Map<String, String> parameters,
        @Wire(5) @Stored("hosts") Map<String, String> hosts,
        @Wire(6) @Stored("disks") List<DiskSpec> disks) {
    public String chooseHost(String region, String homeNode) {
        return hosts.getOrDefault(region, homeNode);
    }

    public List<String> listDiskNames() {
        return disks.stream().map(DiskSpec::name).toList();
    }
}
