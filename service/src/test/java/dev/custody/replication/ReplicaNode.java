package dev.custody.replication;

import dev.custody.model.BlockBatch;
import dev.custody.model.NodeId;
import dev.custody.runtime.flow.IntakeCredit;
import dev.custody.simulation.InMemoryVolume;
import dev.custody.simulation.SimulatedEventLoop;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.GroupLog;
import dev.custody.storage.ShardStore;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.engine.DiskShardStore;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;

/** One simulated node: a volume, and successive boots of a {@link ReplicaManager} over the real store. */
final class ReplicaNode {
    private final ReplicaRegion region;
    private final String name;
    private final StorageOptions options;
    private final Map<UUID, CheckedStateMachine> stateMachines = new HashMap<>();
    private InMemoryVolume volume = new InMemoryVolume();
    private SimulatedEventLoop loop;
    private SyncTrackingStore store;
    private NodeId nodeId;
    private ReplicaManager manager;

    ReplicaNode(ReplicaRegion region, String name, StorageOptions options) {
        this.region = region;
        this.name = name;
        this.options = options;
    }

    void start() {
        loop = new SimulatedEventLoop(region.getScheduler());
        nodeId = new NodeId(name, loop.getRandom().nextLong() | 1);
        store = new SyncTrackingStore(openStore());
        manager = new ReplicaManager(
                loop,
                region.getFabric().attachNode(nodeId, loop, region.listNodeNames()),
                region.getCatalog().openView(name, loop),
                store,
                new IntakeCredit(),
                (groupId, layers, encodedState) -> {
                    var stateMachine = new CheckedStateMachine(region.getHistory(groupId), layers, encodedState);
                    stateMachines.put(groupId, stateMachine);
                    return stateMachine;
                });
        loop.execute(manager::start);
    }

    void beginShutdown() {
        loop.execute(manager::beginShutdown);
    }

    void cachePayload(UUID payloadId, BlockBatch blocks) {
        manager.cachePayload(payloadId, blocks);
    }

    void setBacklogged(boolean isBacklogged) {
        store.setBacklogged(isBacklogged);
    }

    ShardStore getStore() {
        return store;
    }

    ReplicaManager getManager() {
        return manager;
    }

    /** Returns 0 for an empty log. */
    long getLastTerm(UUID groupId) {
        if (!storesGroup(groupId)) {
            return 0;
        }
        GroupLog log = store.openGroup(groupId).getLog();
        return log.getTerm(log.getLastIndex());
    }

    int countPendingHandovers() {
        return manager.countPendingHandovers();
    }

    /** Ends the process. Unsynced data stays in the page cache. */
    void kill() {
        loop.kill();
        stateMachines.clear();
    }

    void cutPower() {
        kill();
        volume.crash(region.getScheduler().getRandom());
    }

    void replaceVolume(InMemoryVolume newVolume) {
        kill();
        volume = newVolume;
    }

    String getName() {
        return name;
    }

    NodeId getNodeId() {
        return nodeId;
    }

    InMemoryVolume getVolume() {
        return volume;
    }

    SimulatedEventLoop getLoop() {
        return loop;
    }

    boolean storesGroup(UUID groupId) {
        return store.listGroups().contains(groupId);
    }

    boolean holdsDurably(UUID groupId, long index) {
        return storesGroup(groupId)
                && Math.min(
                                store.getSyncedIndex(groupId),
                                store.openGroup(groupId).getLog().getLastIndex())
                        >= index;
    }

    /** Returns null if this boot has not opened the group. */
    CheckedStateMachine findStateMachine(UUID groupId) {
        return stateMachines.get(groupId);
    }

    boolean isPrimaryOf(UUID groupId) {
        return stateMachines.containsKey(groupId) && stateMachines.get(groupId).isPrimary();
    }

    private ShardStore openStore() {
        try {
            return DiskShardStore.open(loop, volume, options);
        } catch (CorruptDataException exception) {
            if (!region.hasFlippedBits()) {
                throw exception;
            }
            // The store's shared structures are damaged, so the operator replaces the disk.
            loop.kill();
            loop = new SimulatedEventLoop(region.getScheduler());
            volume = new InMemoryVolume();
            return DiskShardStore.open(loop, volume, options);
        }
    }
}
