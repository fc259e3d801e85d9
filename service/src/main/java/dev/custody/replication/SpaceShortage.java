package dev.custody.replication;

import dev.custody.model.NodeId;

/**
 * The block data that a primary has had to refuse for lack of space. A member counts as full only while it causes such a
 * refusal, so a group that stores nothing new keeps all its copies.
 */
final class SpaceShortage {
    /** A checkpoint often ends a shortage within this time. */
    private static final int GRACE_TICKS = 4;

    private static final int EXPIRY_TICKS = 40;

    private final ReplicationContext context;

    /** The largest refused request; 0 without a shortage. */
    private long requestedBytes;

    private long startTick;
    private long lastRefusalTick;

    SpaceShortage(ReplicationContext context) {
        this.context = context;
    }

    void recordRefusal(long byteCount) {
        lastRefusalTick = context.getTickCount();
        if (!isActive()) {
            startTick = lastRefusalTick;
        }
        requestedBytes = Math.max(requestedBytes, byteCount);
    }

    /** Ends the shortage once the request fits in {@code availableBytes}, or is no longer repeated. */
    void endIfResolved(long availableBytes) {
        if (availableBytes >= requestedBytes || context.getTickCount() - lastRefusalTick > EXPIRY_TICKS) {
            requestedBytes = 0;
        }
    }

    boolean isActive() {
        return requestedBytes > 0;
    }

    boolean isFull(NodeId node) {
        return isActive()
                && context.getTickCount() - startTick >= GRACE_TICKS
                && context.getAvailableBytes(node) < requestedBytes;
    }
}
