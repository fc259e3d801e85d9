package dev.custody.group.primary;

import dev.custody.runtime.EventLoop;
import dev.custody.runtime.flow.TokenBucket;
import dev.custody.runtime.flow.WaitReason;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Two limits on one group's use of the shard's log, which a light group never reaches. Its rate falls gradually as the
 * store's background work falls behind. And while other groups write too, its uncommitted bytes are bounded, because
 * each of their writes waits for the sync of those bytes.
 */
public final class LogLimits {
    static final long MAX_UNCOMMITTED_BYTES = 2 << 20;

    /** What a group may write ahead of its rate. */
    private static final long BURST_BYTES = 64 << 10;

    private final EventLoop loop;
    private final WriteAdmission admission;
    private final UUID groupId;
    private final TokenBucket bucket;
    private long uncommittedBytes;

    LogLimits(EventLoop loop, WriteAdmission admission, UUID groupId) {
        this.loop = loop;
        this.admission = admission;
        this.groupId = groupId;
        bucket = new TokenBucket(loop.getMonotonicMillis());
    }

    /** Returns null if the group may log blocks now. */
    public @Nullable WaitReason findWaitReason() {
        if (!isWithinRate()) {
            return WaitReason.STORE_BACKLOG;
        }
        return uncommittedBytes >= MAX_UNCOMMITTED_BYTES && admission.hasOtherWriter(groupId)
                ? WaitReason.UNCOMMITTED_BYTES
                : null;
    }

    /** Runs {@code write} and returns null, or returns why it must wait. */
    @Nullable
    WaitReason runIfWithinLimits(Runnable write) {
        WaitReason reason = findWaitReason();
        if (reason == null) {
            write.run();
        }
        return reason;
    }

    /** Counts a client's write; {@code byteCount} is negative for its commit. A delta has a window of its own. */
    public void addUncommittedBytes(long byteCount) {
        uncommittedBytes += byteCount;
    }

    void recordLoggedBytes(long byteCount) {
        bucket.chargeTokens(byteCount);
    }

    private boolean isWithinRate() {
        double bytesPerMillisecond = admission.computeGroupRate();
        if (bytesPerMillisecond == Double.POSITIVE_INFINITY) {
            bucket.clearTokens();
            return true;
        }
        // Unused rate carries over from one poll to the next, and no further.
        bucket.refillTokens(loop.getMonotonicMillis(), bytesPerMillisecond, WriteAdmission.POLL_INTERVAL.toMillis());
        return bytesPerMillisecond > 0 && bucket.getTokenBytes() >= -BURST_BYTES;
    }
}
