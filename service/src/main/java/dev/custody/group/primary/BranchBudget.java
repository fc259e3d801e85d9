package dev.custody.group.primary;

import dev.custody.runtime.EventLoop;
import dev.custody.runtime.flow.FollowerWindow;
import org.jspecify.annotations.Nullable;

/** Limits a shard's peer branches and automatic copies to the node's time that nothing else needs. */
public final class BranchBudget {
    private static final long RESYNC_IDLE_MILLIS = 1_000;
    private static final long MIN_COMPETING_BYTES = 1 << 20;

    /** Covers the wait between two steps of a stand-down, and several advances of an idle primary. */
    private static final long MAX_SIGHTING_AGE_MILLIS = 15_000;

    /** Half the time for which a job's submission waits for a group. */
    private static final long SPLIT_QUEUE_MILLIS = 5_000;

    private final EventLoop loop;
    private final NodeBranchLoad node;

    public BranchBudget(EventLoop loop, NodeBranchLoad node) {
        this.loop = loop;
        this.node = node;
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
}
