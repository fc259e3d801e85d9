package dev.custody.control;

import dev.custody.model.RegionPair;
import dev.custody.runtime.EventLoop;
import dev.custody.transport.Network;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Keeps each region's list of its peer's nodes current. Every node regularly sends its own region's list to one peer
 * node, which stores it if it differs. A list that was outdated when it was sent is corrected by the next.
 */
final class PeerDirectory {
    private static final Duration SEND_INTERVAL = Duration.ofSeconds(2);

    private final ZooKeeperRegion region;
    private final Network linkNetwork;
    private final Executor executor;

    /** The latest list that is waiting to be stored. Older ones are dropped while the store is unavailable. */
    private final AtomicReference<RegionIdentity> receivedIdentity = new AtomicReference<>();

    PeerDirectory(ZooKeeperRegion region, Network linkNetwork, Executor executor) {
        this.region = region;
        this.linkNetwork = linkNetwork;
        this.executor = executor;
    }

    void start(EventLoop loop) {
        linkNetwork.registerHandler(PeerDirectoryMessage.class, (_, message) -> receiveIdentity(message.sender()));
        loop.scheduleRepeatedly(SEND_INTERVAL, () -> sendIdentity(loop));
    }

    private void sendIdentity(EventLoop loop) {
        List<String> reachableNodes = linkNetwork.listNodes().stream()
                .filter(linkNetwork::isReachable)
                .toList();
        // A disconnected node's list could stay outdated for long.
        if (!reachableNodes.isEmpty() && region.isConnected()) {
            String receiver = reachableNodes.get(loop.getRandom().nextInt(reachableNodes.size()));
            linkNetwork.send(receiver, new PeerDirectoryMessage(region.getIdentity()));
        }
    }

    private void receiveIdentity(RegionIdentity peer) {
        region.recordAcceptance();
        RegionPair pair = region.findRegionPair();
        if (pair != null && !peer.equals(region.findPeerIdentity()) && receivedIdentity.getAndSet(peer) == null) {
            executor.execute(
                    () -> region.pairWith(receivedIdentity.getAndSet(null), pair.issuesOddEpochs(), () -> null));
        }
    }
}
