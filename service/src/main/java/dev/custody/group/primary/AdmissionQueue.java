package dev.custody.group.primary;

import dev.custody.runtime.EventLoop;
import dev.custody.runtime.flow.TokenBucket;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.UUID;

/**
 * Delays one primary's block writes, in their order, by two limits that a light group never reaches. Its rate falls
 * gradually as the store's background work falls behind. And while other groups write too, its uncommitted bytes are
 * bounded, because each of their writes waits for the sync of those bytes.
 */
public final class AdmissionQueue {
    static final long MAX_UNCOMMITTED_BYTES = 2 << 20;

    /** What a group may write ahead of its rate. */
    private static final long BURST_BYTES = 64 << 10;

    private final EventLoop loop;
    private final WriteAdmission admission;
    private final UUID groupId;
    private final Queue<Runnable> waitingWrites = new ArrayDeque<>();
    private final TokenBucket bucket;
    private long uncommittedBytes;
    private boolean closed;

    AdmissionQueue(EventLoop loop, WriteAdmission admission, UUID groupId) {
        this.loop = loop;
        this.admission = admission;
        this.groupId = groupId;
        bucket = new TokenBucket(loop.getMonotonicMillis());
    }

    void runWhenAdmitted(Runnable write) {
        if (closed) {
            return;
        }
        if (waitingWrites.isEmpty() && isWithinLimits()) {
            write.run();
        } else {
            waitingWrites.add(write);
            admission.addWaitingQueue(this);
        }
    }

    /** Charges the blocks that an admitted write has logged to the group's rate. */
    void recordLoggedBytes(long byteCount) {
        bucket.chargeTokens(byteCount);
    }

    /** Counts a client's write until {@link #removeUncommittedBytes}. A delta has a window of its own. */
    public void addUncommittedBytes(long byteCount) {
        uncommittedBytes += byteCount;
    }

    /** Runs no write inside this call. */
    public void removeUncommittedBytes(long byteCount) {
        uncommittedBytes -= byteCount;
        if (hasWaitingWrites()) {
            admission.scheduleRetry();
        }
    }

    boolean hasWaitingWrites() {
        return !waitingWrites.isEmpty();
    }

    /** Returns whether a write was run. */
    boolean admitNextWrite() {
        boolean isAdmitted = hasWaitingWrites() && isWithinLimits();
        if (isAdmitted) {
            waitingWrites.remove().run();
        }
        return isAdmitted;
    }

    /** Drops the waiting writes and all later ones. Their callers resend them to the next primary. */
    void close() {
        closed = true;
        waitingWrites.clear();
    }

    private boolean isWithinLimits() {
        return isWithinRate() && (uncommittedBytes < MAX_UNCOMMITTED_BYTES || !admission.hasOtherWriter(groupId));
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
