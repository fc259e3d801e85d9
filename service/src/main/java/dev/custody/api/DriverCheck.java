package dev.custody.api;

import dev.custody.control.NodeStatus;
import dev.custody.model.GroupSpec;
import dev.custody.model.Placement;
import dev.custody.model.ServerSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks that the nodes of {@code regionName} that would host a group's servers define their drivers. */
record DriverCheck(String regionName, List<NodeStatus> nodes) {
    /** Returns null if they do. Without a {@code placement}, any storage node may become the default host. */
    @Nullable
    String describeMissingDriver(GroupSpec spec, @Nullable Placement placement) {
        for (ServerSpec server : spec.servers()) {
            if (server.driver() == null) {
                continue;
            }
            String host = placement == null
                    ? server.hosts().get(regionName)
                    : server.chooseHost(regionName, placement.homeNode());
            for (NodeStatus node : nodes) {
                boolean mayBeHost = host == null ? node.storage() : node.name().equals(host);
                if (mayBeHost
                        && node.driverNames() != null
                        && !node.driverNames().contains(server.driver())) {
                    return "server %s has driver %s, but node %s of region %s defines only %s. Next: correct driver or hosts, or add the driver to the node's configuration and restart the node"
                            .formatted(server.name(), server.driver(), node.name(), regionName, node.driverNames());
                }
            }
        }
        return null;
    }
}
