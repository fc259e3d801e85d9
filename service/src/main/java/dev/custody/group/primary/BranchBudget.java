package dev.custody.group.primary;

import dev.custody.runtime.EventLoop;

/** Limits a shard's peer branches and automatic copies to the node's time that nothing else needs. */
public final class BranchBudget {
    private static final long RESYNC_IDLE_MILLIS = 1_000;
    private static final long MIN_COMPETING_BYTES = 1 << 20;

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
