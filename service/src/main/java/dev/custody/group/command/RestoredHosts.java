package dev.custody.group.command;

import dev.custody.model.GroupSpec;
import dev.custody.model.RegionHosts;
import dev.custody.model.ServerSpec;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Places the servers of a restore in place. No apply can change a backup's {@code hosts}, so a server whose node a region no
 * longer has gets its host in {@code present}, or the default one.
 *
 * @param peer null if the peer region has not listed its nodes. The servers of {@code present} then keep their hosts there
 */
record RestoredHosts(
        RegionHosts region, String peerRegion, @Nullable RegionHosts peer, GroupSpec present, GroupSpec backup) {
    GroupSpec computeSpec() {
        return backup.withRestoredServers(
                backup.servers().stream().map(this::placeServer).toList());
    }

    /** Returns a clause of the result's message for each host that is not restored. */
    String formatSuffix() {
        var suffix = new StringBuilder();
        for (ServerSpec server : backup.servers()) {
            if (hasRemovedHost(region, server)) {
                suffix.append("; server %s runs on %s instead of the removed node %s"
                        .formatted(
                                server.name(), region.findHostName(placeServer(server)), region.findHostName(server)));
            }
            if (mayLackPeerHost(server)) {
                suffix.append("; in %s, server %s has %s instead of the %s node %s"
                        .formatted(
                                peerRegion,
                                server.name(),
                                placeServer(server).hosts().getOrDefault(peerRegion, "the default host"),
                                peer == null ? "unconfirmed" : "removed",
                                server.hosts().get(peerRegion)));
            }
        }
        return suffix.toString();
    }

    private ServerSpec placeServer(ServerSpec server) {
        ServerSpec placed = hasRemovedHost(region, server) ? replaceHost(server, region.regionName()) : server;
        return mayLackPeerHost(server) ? replaceHost(placed, peerRegion) : placed;
    }

    private boolean mayLackPeerHost(ServerSpec server) {
        if (peer != null) {
            return hasRemovedHost(peer, server);
        }
        ServerSpec presentServer = present.findServer(server.name());
        String hostName = server.hosts().get(peerRegion);
        return server.driver() != null
                && hostName != null
                && presentServer != null
                && !hostName.equals(presentServer.hosts().get(peerRegion));
    }

    private static boolean hasRemovedHost(RegionHosts hosts, ServerSpec server) {
        return server.driver() != null
                && server.hosts().containsKey(hosts.regionName())
                && hosts.listPossibleHosts(server).isEmpty();
    }

    private ServerSpec replaceHost(ServerSpec server, String regionName) {
        ServerSpec presentServer = present.findServer(server.name());
        String hostName = presentServer == null ? null : presentServer.hosts().get(regionName);
        if (hostName != null) {
            return server.withHost(regionName, hostName);
        }
        Map<String, String> hosts = new TreeMap<>(server.hosts());
        hosts.remove(regionName);
        return new ServerSpec(
                server.name(), server.bootOrder(), server.driver(), server.parameters(), hosts, server.disks());
    }
}
