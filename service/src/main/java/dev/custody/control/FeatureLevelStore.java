package dev.custody.control;

import static dev.custody.control.Znodes.CBOR;

import com.fasterxml.jackson.databind.JsonNode;
import dev.custody.control.Znodes.RegionState;
import dev.custody.model.FeatureLevels;
import java.util.List;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.api.transaction.TransactionOp;
import org.apache.zookeeper.data.Stat;

/**
 * Keeps the invariant that every registered node supports the region's feature level, which only rises. A registration is
 * conditional on the version of the region's state, and a rise on that of {@link Znodes#NODES}, which each registration
 * increments. See journal/feature-level.md.
 */
record FeatureLevelStore(CuratorFramework curator, RegionCaches caches) {
    /** Refuses a node that cannot read the region's data. Returns the version of the region's state that it checked. */
    int checkSupported(NodeRegistration node) {
        Stat stat = new Stat();
        // A state of a higher level can have fields that RegionState lacks.
        int regionLevel = CBOR.decode(readState(stat), JsonNode.class)
                .path("featureLevel")
                .asInt();
        if (node.featureLevel() < regionLevel) {
            throw RegionException.createRefusal(
                    "the region has feature_level=%d, and release %s supports only %d; install the release that the region's other nodes run"
                            .formatted(regionLevel, node.version(), node.featureLevel()));
        }
        return stat.getVersion();
    }

    /** Lists the running nodes of releases without feature levels, which halt if they read a later registration. */
    List<String> listLiveNodesWithoutLevel() {
        return caches.nodes().getValues().values().stream()
                .filter(node -> node.featureLevel() < FeatureLevels.FIRST)
                .map(NodeRegistration::name)
                .filter(name -> caches.liveNodes().getValues().containsKey(name))
                .toList();
    }

    void registerNode(NodeRegistration node) {
        while (!tryRegisterNode(node, checkSupported(node))) {}
        StoreClient.awaitResult(caches.nodes().synchronizeValues());
    }

    /** Raises the level to the lowest that a registered node supports, whether that node runs or not. */
    void raiseLevel() {
        if (computeLowestLevel() <= caches.getRegionState().featureLevel()) {
            return;
        }
        int registrationsVersion = StoreClient.callStore(
                () -> curator.checkExists().forPath(Znodes.NODES).getVersion());
        StoreClient.awaitResult(caches.nodes().synchronizeValues());
        tryRaiseLevel(computeLowestLevel(), registrationsVersion);
    }

    /** Does nothing if a node has registered since {@code registrationsVersion}. */
    void tryRaiseLevel(int level, int registrationsVersion) {
        Stat stat = new Stat();
        RegionState state = CBOR.decode(readState(stat), RegionState.class);
        if (level > state.featureLevel()) {
            TransactionOp operations = curator.transactionOp();
            StoreClient.tryWrite(() -> curator.transaction()
                    .forOperations(
                            operations.check().withVersion(registrationsVersion).forPath(Znodes.NODES),
                            operations
                                    .setData()
                                    .withVersion(stat.getVersion())
                                    .forPath(Znodes.REGION_STATE_PATH, CBOR.encode(state.withFeatureLevel(level)))));
        }
    }

    /** Returns false if the region's state has changed since {@code stateVersion}. */
    boolean tryRegisterNode(NodeRegistration node, int stateVersion) {
        String path = Znodes.NODES + "/" + node.name();
        TransactionOp operations = curator.transactionOp();
        return StoreClient.tryWrite(() -> curator.transaction()
                .forOperations(
                        operations.check().withVersion(stateVersion).forPath(Znodes.REGION_STATE_PATH),
                        operations.setData().forPath(Znodes.NODES),
                        curator.checkExists().forPath(path) == null
                                ? operations.create().forPath(path, CBOR.encode(node))
                                : operations.setData().forPath(path, CBOR.encode(node))));
    }

    private int computeLowestLevel() {
        return caches.nodes().getValues().values().stream()
                .mapToInt(NodeRegistration::featureLevel)
                .min()
                .orElse(0);
    }

    private byte[] readState(Stat stat) {
        return StoreClient.callStore(() -> curator.getData().storingStatIn(stat).forPath(Znodes.REGION_STATE_PATH));
    }
}
