package dev.custody.runtime.flow;

/**
 * Limits one shard's uncommitted bulk data for one follower, in either region, to what that node takes within a target delay.
 * Commands, calls and heartbeats of all its groups queue behind that data (journal/bugs/bulk-traffic-interrupts-stand-downs.md).
 */
public final class FollowerWindow {
    public static final int MIN_WINDOW_BYTES = 32 << 10;

    /** A target that is well below the 2 s after which a silent node is suspected. */
    public static final long SHORT_QUEUE_MILLIS = 500;

    /** The target for branches and copies. A group's point of no return commits after its branch's queued chunks. */
    public static final long BACKGROUND_QUEUE_MILLIS = 50;

    /** A smaller window would not shorten a sync, so the target covers it with room for growth. */
    private static final int SYNCS_PER_TARGET_DELAY = 4;

    /** A commit can wait for several syncs of very different durations, so the longest recent one counts. */
    private static final double SYNC_HALF_LIFE_MILLIS = 5_000;

    private static final int MAX_GROWTH_FACTOR = 4;

    /** A node may have become slow since an older measurement. */
    private static final long MAX_IDLE_MILLIS = 2_000;

    private static final int CHUNKS_PER_WINDOW = 4;

    private long windowBytes = MIN_WINDOW_BYTES;
    private long uncommittedBytes;
    private long lastCommitMillis;
    private long lastSyncReportMillis;
    private double maxSyncMillis;

    public long getWindowBytes() {
        return windowBytes;
    }

    public long computeChunkBytes() {
        return Math.max(MIN_WINDOW_BYTES, windowBytes / CHUNKS_PER_WINDOW);
    }

    public long getAvailableBytes() {
        return windowBytes - uncommittedBytes;
    }

    /** {@code byteCount} is negative for a release. */
    public void addBytes(long nowMillis, long byteCount) {
        if (uncommittedBytes == 0 && nowMillis > lastCommitMillis + MAX_IDLE_MILLIS) {
            resetWindow();
        }
        uncommittedBytes += byteCount;
    }

    public void recordSync(long nowMillis, long syncMillis) {
        double decayFactor = StrictMath.pow(0.5, Math.max(0, nowMillis - lastSyncReportMillis) / SYNC_HALF_LIFE_MILLIS);
        maxSyncMillis = Math.max((double) syncMillis, maxSyncMillis * decayFactor);
        lastSyncReportMillis = nowMillis;
    }

    public double computeTargetMillis(long maxQueueMillis) {
        return Math.max((double) maxQueueMillis, SYNCS_PER_TARGET_DELAY * maxSyncMillis);
    }

    /** The commits of a whole window scale it by the ratio of the target to their {@code delayMillis}. */
    public void recordCommit(long nowMillis, long byteCount, long delayMillis, long maxQueueMillis) {
        double targetRatio = computeTargetMillis(maxQueueMillis) / Math.max(1, delayMillis);
        lastCommitMillis = nowMillis;
        if (targetRatio < 1 || windowBytes <= MAX_GROWTH_FACTOR * uncommittedBytes) {
            long changeBytes = Math.round(byteCount * (Math.min(targetRatio, MAX_GROWTH_FACTOR) - 1));
            windowBytes = Math.max(MIN_WINDOW_BYTES, windowBytes + changeBytes);
        }
    }

    public void resetWindow() {
        windowBytes = MIN_WINDOW_BYTES;
    }
}
