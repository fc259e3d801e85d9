package dev.custody.model;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The nodes on which a region can run one group's servers.
 *
 * @param homeNode null if the group has no placement yet, so that any storage node may become its default host
 */
public record RegionHosts(
        @Wire(1) String regionName,
        @Wire(2) @Nullable String homeNode,
        @Wire(3) List<Host> hosts) {
    /**
     * A registered node, with the types of its drivers by name.
     *
     * @param isShuttingDown whether {@code node stop-servers} is in effect
     */
    public record Host(
            @Wire(1) String name,
            @Wire(2) boolean storage,
            @Wire(3) boolean live,
            @Wire(4) Map<String, DriverType> driverTypes,
            @Wire(5) boolean isShuttingDown) {}

    public @Nullable String findHostName(ServerSpec server) {
        return homeNode == null ? server.hosts().get(regionName) : server.chooseHost(regionName, homeNode);
    }

    public List<Host> listPossibleHosts(ServerSpec server) {
        String hostName = findHostName(server);
        return hosts.stream()
                .filter(host -> hostName == null ? host.storage() : host.name().equals(hostName))
                .toList();
    }
}
