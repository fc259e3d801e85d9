package dev.custody.group.command;

import dev.custody.model.GroupSpec;
import dev.custody.model.RegionHosts;
import dev.custody.model.ServerSpec;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Places the servers of a restore in place. No apply can change a backup's {@code hosts}, so a server whose node the region no
 * longer has gets its host in {@code present}, or the default one.
 */
record RestoredHosts(RegionHosts region, GroupSpec present, GroupSpec backup) {
    GroupSpec computeSpec() {
        return backup.withRestoredServers(backup.servers().stream()
                .map(server -> hasRemovedHost(server) ? replaceHost(server) : server)
                .toList());
    }

    /** Returns a clause of the result's message for each server that gets another host. */
    String formatSuffix() {
        return backup.servers().stream()
                .filter(this::hasRemovedHost)
                .map(server -> "; server %s runs on %s instead of the removed node %s"
                        .formatted(
                                server.name(), region.findHostName(replaceHost(server)), region.findHostName(server)))
                .collect(Collectors.joining());
    }

    private boolean hasRemovedHost(ServerSpec server) {
        return server.driver() != null
                && server.hosts().containsKey(region.regionName())
                && region.listPossibleHosts(server).isEmpty();
    }

    private ServerSpec replaceHost(ServerSpec server) {
        ServerSpec presentServer = present.findServer(server.name());
        String hostName = presentServer == null ? null : presentServer.hosts().get(region.regionName());
        if (hostName != null) {
            return server.withHost(region.regionName(), hostName);
        }
        Map<String, String> hosts = new TreeMap<>(server.hosts());
        hosts.remove(region.regionName());
        return new ServerSpec(
                server.name(), server.bootOrder(), server.driver(), server.parameters(), hosts, server.disks());
    }
}
