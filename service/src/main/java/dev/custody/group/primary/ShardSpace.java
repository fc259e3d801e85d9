package dev.custody.group.primary;

import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.replication.Catalog;
import dev.custody.replication.ReplicatedLog;
import dev.custody.runtime.EventLoop;
import dev.custody.storage.ShardStore;
import dev.custody.storage.SpaceLedger;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/** Maintains the entries of one shard's groups in the node's {@link SpaceLedger}, whichever nodes lead them. */
public final class ShardSpace {
    private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(5);

    private record DiscardableData(long byteCount, List<String> nodeNames) {}

    private final EventLoop loop;
    private final ShardStore store;
    private final Catalog catalog;
    private final SpaceReservations resyncReservations;
    private final SpaceReservations reserveLocks;
    private final Map<UUID, DiscardableData> discardableDataByGroup = new HashMap<>();

    public ShardSpace(ShardContext context, ShardStore store) {
        this.store = store;
        loop = context.loop();
        catalog = context.catalog();
        resyncReservations = new SpaceReservations(loop, context.regionNetwork(), store, SpaceLedger.Purpose.RESYNC);
        reserveLocks = new SpaceReservations(loop, context.regionNetwork(), store, SpaceLedger.Purpose.RESERVE_LOCK);
    }

    public void start() {
        loop.scheduleRepeatedly(REFRESH_INTERVAL, this::refreshDiscardableData);
        resyncReservations.start();
        reserveLocks.start();
    }

    public GroupSpace createGroupSpace(UUID groupId, ReplicatedLog log) {
        return new GroupSpace(store, log, () -> listInSyncNames(groupId), resyncReservations, reserveLocks);
    }

    public SpaceReservations selectReservations(boolean isLock) {
        return isLock ? reserveLocks : resyncReservations;
    }

    /** Replaces the size of the data that the group would discard in a shortage. */
    public void recordDiscardableBytes(UUID groupId, long byteCount) {
        DiscardableData previous = discardableDataByGroup.remove(groupId);
        if (previous != null) {
            store.getSpaceLedger().addDiscardableBytes(previous.nodeNames(), -previous.byteCount());
        }
        if (byteCount > 0) {
            List<String> nodeNames = listInSyncNames(groupId);
            discardableDataByGroup.put(groupId, new DiscardableData(byteCount, nodeNames));
            store.getSpaceLedger().addDiscardableBytes(nodeNames, byteCount);
        }
    }

    private List<String> listInSyncNames(UUID groupId) {
        Placement placement = catalog.findPlacement(groupId);
        return placement == null
                ? List.of()
                : placement.inSync().stream().map(NodeId::name).toList();
    }

    /** Follows the changes of in-sync sets, and forgets deleted replicas. */
    private void refreshDiscardableData() {
        if (!discardableDataByGroup.isEmpty()) {
            Set<UUID> storedIds = new HashSet<>(store.listGroups());
            new HashMap<>(discardableDataByGroup)
                    .forEach((groupId, data) ->
                            recordDiscardableBytes(groupId, storedIds.contains(groupId) ? data.byteCount() : 0));
        }
    }
}
