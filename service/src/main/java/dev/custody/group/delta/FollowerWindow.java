package dev.custody.group.delta;

/**
 * Limits one shard's uncommitted chunks for one follower in the peer region to what that node takes within a target delay.
 * Commands, calls and heartbeats of all its groups queue behind those chunks (journal/bugs/bulk-traffic-interrupts-stand-downs.md).
 */
final class FollowerWindow {
    static final int MIN_WINDOW_BYTES = 32 << 10;

    /** From a chunk's receipt to its acknowledgement. It is well below the 2 s after which a silent node is suspected. */
    private static final long TARGET_DELAY_MILLIS = 500;

    /** A smaller window would not shorten a sync, so the target covers it with room for growth. */
    private static final int SYNCS_PER_TARGET_DELAY = 4;

    /** A commit can wait for several syncs of very different durations, so the longest recent one counts. */
    private static final double SYNC_HALF_LIFE_MILLIS = 5_000;

    private static final int MAX_GROWTH_FACTOR = 4;

    /** A node may have become slow since an older measurement. */
    private static final long MAX_IDLE_MILLIS = 2_000;

    private long windowBytes = MIN_WINDOW_BYTES;
    private long uncommittedBytes;
    private long lastCommitMillis;
    private long lastSyncReportMillis;
    private double maxSyncMillis;

    long getWindowBytes() {
        return windowBytes;
    }

    long getAvailableBytes() {
        return windowBytes - uncommittedBytes;
    }

    /** {@code byteCount} is negative for a release. */
    void addBytes(long nowMillis, long byteCount) {
        if (uncommittedBytes == 0 && nowMillis > lastCommitMillis + MAX_IDLE_MILLIS) {
            resetWindow();
        }
        uncommittedBytes += byteCount;
    }

    void recordSync(long nowMillis, long syncMillis) {
        double decayFactor = StrictMath.pow(0.5, Math.max(0, nowMillis - lastSyncReportMillis) / SYNC_HALF_LIFE_MILLIS);
        maxSyncMillis = Math.max((double) syncMillis, maxSyncMillis * decayFactor);
        lastSyncReportMillis = nowMillis;
    }

    double computeTargetMillis() {
        return Math.max((double) TARGET_DELAY_MILLIS, SYNCS_PER_TARGET_DELAY * maxSyncMillis);
    }

    /** The commits of a whole window scale it by the ratio of the target to their {@code delayMillis}. */
    void recordCommit(long nowMillis, long byteCount, long delayMillis) {
        double targetRatio = computeTargetMillis() / Math.max(1, delayMillis);
        lastCommitMillis = nowMillis;
        if (targetRatio < 1 || windowBytes <= MAX_GROWTH_FACTOR * uncommittedBytes) {
            long changeBytes = Math.round(byteCount * (Math.min(targetRatio, MAX_GROWTH_FACTOR) - 1));
            windowBytes = Math.max(MIN_WINDOW_BYTES, windowBytes + changeBytes);
        }
    }

    void resetWindow() {
        windowBytes = MIN_WINDOW_BYTES;
    }
}
