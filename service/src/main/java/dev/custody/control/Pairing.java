package dev.custody.control;

import static dev.custody.control.Znodes.CBOR;

import dev.custody.control.Znodes.RegionState;
import dev.custody.model.Addresses;
import dev.custody.model.Names;
import dev.custody.model.RegionPair;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/** Writes the region's own identity, once, and that of its peer. */
record Pairing(CuratorFramework curator, RegionCaches caches) {
    /** Gives a new configuration store its random ID, and refuses a store that this node cannot use. */
    void initializeRegion(String regionName, NodeRegistration node) {
        RegionState initial =
                new RegionState(Znodes.FORMAT_VERSION, regionName, UUID.randomUUID(), null, false, List.of(), 0);
        StoreClient.tryWrite(() ->
                curator.create().creatingParentsIfNeeded().forPath(Znodes.REGION_STATE_PATH, CBOR.encode(initial)));
        new FeatureLevelStore(curator, caches).checkSupported(node);
        RegionState state = readState(new Stat());
        if (state.formatVersion() != Znodes.FORMAT_VERSION || !state.name().equals(regionName)) {
            throw RegionException.createRefusal(
                    "zookeeper_members hold region=%s with format_version=%d, expected region=%s with format_version=%d"
                            .formatted(state.name(), state.formatVersion(), regionName, Znodes.FORMAT_VERSION));
        }
    }

    RegionPair pairWith(
            RegionIdentity peer, boolean issuesOddEpochs, boolean replace, Supplier<@Nullable Integer> checkChange) {
        checkIdentity(peer);
        while (true) {
            Stat stat = new Stat();
            RegionState state = readState(stat);
            checkPairable(state, peer, issuesOddEpochs, replace);
            List<UUID> replacedIds = new ArrayList<>(state.replacedPeerIds());
            if (state.peer() != null && !state.peer().id().equals(peer.id())) {
                // The lost peer's own replacements must still count, or a later region would issue their epochs again.
                replacedIds = new ArrayList<>(state.listReplacedIds());
                replacedIds.add(state.peer().id());
            }
            RegionState paired = new RegionState(
                    state.formatVersion(),
                    state.name(),
                    state.id(),
                    peer,
                    issuesOddEpochs,
                    replacedIds,
                    state.featureLevel());
            if (new ZooKeeperChangeRequestCounter(curator)
                    .tryWrite(
                            checkChange,
                            () -> curator.transactionOp()
                                    .setData()
                                    .withVersion(stat.getVersion())
                                    .forPath(Znodes.REGION_STATE_PATH, CBOR.encode(paired)))) {
                StoreClient.awaitResult(caches.region().synchronizeValues());
                return Objects.requireNonNull(paired.findPair());
            }
        }
    }

    private RegionState readState(Stat stat) {
        return CBOR.decode(
                StoreClient.callStore(
                        () -> curator.getData().storingStatIn(stat).forPath(Znodes.REGION_STATE_PATH)),
                RegionState.class);
    }

    private static void checkIdentity(RegionIdentity peer) {
        try {
            Names.checkName("region", peer.name());
            peer.linkAddresses().forEach((nodeName, address) -> {
                Names.checkName("node", nodeName);
                Addresses.parseAddress(address);
            });
        } catch (IllegalArgumentException invalid) {
            throw RegionException.createRefusal("the peer's identity is invalid: " + invalid.getMessage());
        }
        if (peer.linkAddresses().isEmpty()) {
            throw RegionException.createRefusal("region %s has no storage node to pair with".formatted(peer.name()));
        }
    }

    private static void checkPairable(
            RegionState state, RegionIdentity peer, boolean issuesOddEpochs, boolean replace) {
        if (peer.name().equals(state.name()) || peer.id().equals(state.id())) {
            throw RegionException.createRefusal(
                    "region %s cannot be paired with itself or with a region of the same name".formatted(state.name()));
        }
        RegionIdentity storedPeer = state.peer();
        if (storedPeer == null) {
            return;
        }
        if ((!replace && !storedPeer.id().equals(peer.id()))
                || !storedPeer.name().equals(peer.name())) {
            throw RegionException.createRefusal(
                    "region %s is already paired with %s (id=%s), not with %s (id=%s); an empty region of the same name can be adopted with custody region pair --replace"
                            .formatted(state.name(), storedPeer.name(), storedPeer.id(), peer.name(), peer.id()));
        }
        if (state.replacedPeerIds().contains(peer.id())) {
            throw RegionException.createRefusal("region %s has replaced %s (id=%s), and never accepts it again"
                    .formatted(state.name(), peer.name(), peer.id()));
        }
        if (!storedPeer.id().equals(peer.id()) && peer.featureLevel() < state.featureLevel()) {
            throw RegionException.createRefusal(
                    "the replacement of region %s has feature_level=%d, expected at least %d; install the release of region %s there"
                            .formatted(peer.name(), peer.featureLevel(), state.featureLevel(), state.name()));
        }
        if (state.issuesOddEpochs() != issuesOddEpochs) {
            throw RegionException.createRefusal("region %s is already paired with issues_odd_epochs=%s, which is final"
                    .formatted(state.name(), state.issuesOddEpochs()));
        }
    }
}
