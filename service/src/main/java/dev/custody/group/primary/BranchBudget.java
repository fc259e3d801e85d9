package dev.custody.group.primary;

import dev.custody.replication.ReplicatedLog;
import dev.custody.runtime.EventLoop;
import dev.custody.storage.ShardStore;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongSupplier;

/** Limits a shard's peer branches and automatic copies to the space and the node's time that nothing else needs. */
public final class BranchBudget {
    private static final long RESYNC_IDLE_MILLIS = 1_000;
    private static final long MIN_COMPETING_BYTES = 1 << 20;
    private static final Duration CLEANUP_INTERVAL = Duration.ofSeconds(5);

    /** Branches are discarded below one reserve of available space, so those that grow back are not discarded again. */
    private static final int GROWTH_MARGIN_RESERVE_COUNT = 2;

    private final EventLoop loop;
    private final ShardStore store;
    private final NodeBranchLoad node;
    private final LongSupplier resyncReservedBytes;
    private final Map<UUID, Long> discardableBytesByGroupId = new HashMap<>();

    public BranchBudget(EventLoop loop, ShardStore store, NodeBranchLoad node, LongSupplier resyncReservedBytes) {
        this.loop = loop;
        this.store = store;
        this.node = node;
        this.resyncReservedBytes = resyncReservedBytes;
    }

    public void start() {
        loop.scheduleRepeatedly(CLEANUP_INTERVAL, this::removeDeletedReplicas);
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

    /** Returns the data in the branches of all this node's replicas that a shortage would discard. */
    public long getDiscardableBytes() {
        return node.discardableBytes.get();
    }

    public void recordDiscardableBytes(UUID groupId, long byteCount) {
        Long previousBytes = byteCount == 0
                ? discardableBytesByGroupId.remove(groupId)
                : discardableBytesByGroupId.put(groupId, byteCount);
        long addedBytes = byteCount - (previousBytes == null ? 0 : previousBytes);
        if (addedBytes != 0) {
            node.discardableBytes.addAndGet(addedBytes);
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

    private void removeDeletedReplicas() {
        if (!discardableBytesByGroupId.isEmpty()) {
            Set<UUID> deletedIds = new HashSet<>(discardableBytesByGroupId.keySet());
            store.listGroups().forEach(deletedIds::remove);
            deletedIds.forEach(groupId -> recordDiscardableBytes(groupId, 0));
        }
    }
}
