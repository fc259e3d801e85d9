package dev.custody.node;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import dev.custody.control.NodeRegistration;
import dev.custody.control.RegionIdentity;
import dev.custody.control.Worker;
import dev.custody.control.ZooKeeperRegion;
import dev.custody.model.Addresses;
import dev.custody.transport.Transport;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;

/** Keeps the transports' addresses equal to those in the configuration store. */
record Routes(ZooKeeperRegion region, NodeSecurity security, Transport regionTransport, Transport linkTransport) {
    private static final Duration DNS_REFRESH_INTERVAL = Duration.ofSeconds(30);

    /** Opens the transports for traffic, so all handlers must be registered. {@code worker} may block on DNS. */
    void start(Worker worker) {
        linkTransport.setReplacementListener(
                (peerId, replacementId) -> region.recordReplacement(UUID.fromString(peerId), replacementId));
        updateRoutes();
        region.addTopologyListener(() -> worker.execute(this::updateRoutes));
        worker.scheduleRepeatedly(DNS_REFRESH_INTERVAL, this::updateRoutes);
    }

    private void updateRoutes() {
        String regionId = region.getId().toString();
        regionTransport.setNodeAddresses(resolveAddresses(region.listRegistrations().stream()
                .collect(toMap(NodeRegistration::name, NodeRegistration::nodeAddress))));
        regionTransport.setRegionIds(regionId, regionId);
        RegionIdentity peer = region.findPeerIdentity();
        if (peer != null) {
            security.setPeerRegion(peer.name());
            linkTransport.setNodeAddresses(resolveAddresses(peer.linkAddresses()));
            linkTransport.setRegionIds(regionId, peer.id().toString());
            linkTransport.setReplacedRegionIds(region.listReplacedPeerIds().stream()
                    .filter(id -> !id.equals(peer.id()))
                    .map(UUID::toString)
                    .collect(toSet()));
        }
    }

    /** A node whose host has never resolved is left out until it does. The JDK keeps all others' last addresses. */
    private static Map<String, InetSocketAddress> resolveAddresses(Map<String, String> addressesByName) {
        Map<String, InetSocketAddress> resolved = new HashMap<>();
        addressesByName.forEach((name, text) -> {
            InetSocketAddress parsed = Addresses.parseAddress(text);
            resolved.put(name, new InetSocketAddress(parsed.getHostString(), parsed.getPort()));
        });
        resolved.values().removeIf(InetSocketAddress::isUnresolved);
        return resolved;
    }
}
