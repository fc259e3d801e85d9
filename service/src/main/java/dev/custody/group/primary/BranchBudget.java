package dev.custody.group.primary;

import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.replication.Catalog;
import dev.custody.replication.ReplicatedLog;
import dev.custody.runtime.EventLoop;
import dev.custody.runtime.flow.FollowerWindow;
import dev.custody.storage.ShardStore;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Limits a shard's peer branches and automatic copies to the space and the node's time that nothing else needs. */
public final class BranchBudget {
    private static final long RESYNC_IDLE_MILLIS = 1_000;
    private static final long MIN_COMPETING_BYTES = 1 << 20;
    private static final Duration CLEANUP_INTERVAL = Duration.ofSeconds(5);

    /** Covers the wait between two steps of a stand-down, and several advances of an idle primary. */
    private static final long MAX_SIGHTING_AGE_MILLIS = 15_000;

    /** Half the time for which a job's submission waits for a group. */
    private static final long SPLIT_QUEUE_MILLIS = 5_000;

    /** Branches are discarded below one reserve of available space, so those that grow back are not discarded again. */
    private static final int GROWTH_MARGIN_RESERVE_COUNT = 2;

    private record Branch(long byteCount, List<String> nodeNames) {}

    private final EventLoop loop;
    private final ShardStore store;
    private final Catalog catalog;
    private final NodeBranchLoad node;
    private final LongSupplier resyncReservedBytes;
    private final Map<UUID, Branch> discardableBranches = new HashMap<>();

    public BranchBudget(
            EventLoop loop, ShardStore store, Catalog catalog, NodeBranchLoad node, LongSupplier resyncReservedBytes) {
        this.loop = loop;
        this.store = store;
        this.catalog = catalog;
        this.node = node;
        this.resyncReservedBytes = resyncReservedBytes;
    }

    public void start() {
        loop.scheduleRepeatedly(CLEANUP_INTERVAL, this::refreshBranches);
    }

    /** Returns whether {@code byteCount} fit in the spare space of every replica of the group of {@code log}. */
    public boolean hasSpareSpace(ReplicatedLog log, long byteCount) {
        return countUnreservedBytes(log) - GROWTH_MARGIN_RESERVE_COUNT * store.getReservedBytes()
                > Math.max(0, byteCount);
    }

    /** Returns whether writers or resyncs are about to need the space that the group of {@code log} could free. */
    public boolean isSpaceShort(ReplicatedLog log) {
        return countUnreservedBytes(log) <= store.getReservedBytes();
    }

    /** Returns a lower bound on the branches that a shortage would discard on each in-sync replica of the group. */
    public long getDiscardableBytes(UUID groupId) {
        return listInSyncNames(groupId).stream()
                .mapToLong(name -> node.discardableBytesByNodeName.getOrDefault(name, 0L))
                .min()
                .orElse(0);
    }

    public void recordDiscardableBytes(UUID groupId, long byteCount) {
        Branch previous = discardableBranches.remove(groupId);
        if (previous != null) {
            addDiscardableBytes(previous.nodeNames(), -previous.byteCount());
        }
        if (byteCount > 0) {
            List<String> nodeNames = listInSyncNames(groupId);
            discardableBranches.put(groupId, new Branch(byteCount, nodeNames));
            addDiscardableBytes(nodeNames, byteCount);
        }
    }

    /** Call it for each chunk of a resync that this node sends or stores. */
    public void recordResyncChunk() {
        node.lastResyncChunkMillis.lazySet(loop.getMonotonicMillis());
    }

    /** Call it at each step of a stand-down in either region. */
    public void recordStandDown() {
        node.lastStandDownMillis.lazySet(loop.getMonotonicMillis());
    }

    /** Call it at each advance of a split group's primary. */
    public void recordSplit() {
        node.lastSplitMillis.lazySet(loop.getMonotonicMillis());
    }

    /**
     * Returns how long this node's bulk data may queue for a follower, or null for any time. Only stand-downs need a short
     * queue. The limit starves that data wherever other traffic keeps a longer one, so it applies no more than they require.
     */
    public @Nullable Long findMaxQueueMillis() {
        long oldestMillis = loop.getMonotonicMillis() - MAX_SIGHTING_AGE_MILLIS;
        if (node.lastStandDownMillis.get() > oldestMillis) {
            return FollowerWindow.SHORT_QUEUE_MILLIS;
        }
        return node.lastSplitMillis.get() > oldestMillis ? SPLIT_QUEUE_MILLIS : null;
    }

    /** Every chunk or commit of a branch would then delay the fences of a job's other groups. */
    public boolean isStandDownRunning() {
        return isRecent(node.lastStandDownMillis.get());
    }

    /** The link's schedule cannot protect a resync from the opposite direction, which shares its disks and cores. */
    public boolean pausesTransfer(long remainingBytes) {
        return isStandDownRunning()
                || (remainingBytes >= MIN_COMPETING_BYTES && isRecent(node.lastResyncChunkMillis.get()));
    }

    private boolean isRecent(long monotonicMillis) {
        return monotonicMillis > loop.getMonotonicMillis() - RESYNC_IDLE_MILLIS;
    }

    private long countUnreservedBytes(ReplicatedLog log) {
        return log.getMinAvailableBytes() - resyncReservedBytes.getAsLong();
    }

    private void addDiscardableBytes(List<String> nodeNames, long byteCount) {
        nodeNames.forEach(name -> node.discardableBytesByNodeName.merge(name, byteCount, Long::sum));
    }

    private List<String> listInSyncNames(UUID groupId) {
        Placement placement = catalog.findPlacement(groupId);
        return placement == null
                ? List.of()
                : placement.inSync().stream().map(NodeId::name).toList();
    }

    /** Follows the changes of in-sync sets, and forgets deleted replicas. */
    private void refreshBranches() {
        if (!discardableBranches.isEmpty()) {
            Set<UUID> storedIds = new HashSet<>(store.listGroups());
            new HashMap<>(discardableBranches)
                    .forEach((groupId, branch) ->
                            recordDiscardableBytes(groupId, storedIds.contains(groupId) ? branch.byteCount() : 0));
        }
    }
}
