package dev.custody.group.delta;

import static dev.custody.runtime.flow.FollowerWindow.MIN_WINDOW_BYTES;

import dev.custody.runtime.EventLoop;
import dev.custody.runtime.flow.FollowerWindow;
import java.util.List;

/** One transfer's part in the {@link FollowerWindow}s of its standby's followers. Without windows, it limits nothing. */
final class FollowerShare {
    private final EventLoop loop;
    private List<FollowerWindow> windows = List.of();
    private long uncommittedBytes;
    private long maxQueueMillis;
    private boolean isLate;

    FollowerShare(EventLoop loop) {
        this.loop = loop;
    }

    /** {@code newMaxQueueMillis} runs from a chunk's receipt to its acknowledgement. */
    void setWindows(List<FollowerWindow> newWindows, long newMaxQueueMillis) {
        maxQueueMillis = newMaxQueueMillis;
        if (!newWindows.equals(windows)) {
            long byteCount = uncommittedBytes;
            setUncommittedBytes(0);
            windows = newWindows;
            setUncommittedBytes(byteCount);
        }
    }

    void setUncommittedBytes(long byteCount) {
        for (FollowerWindow window : windows) {
            window.addBytes(loop.getMonotonicMillis(), byteCount - uncommittedBytes);
        }
        uncommittedBytes = byteCount;
    }

    void recordSync(long syncMillis) {
        windows.forEach(window -> window.recordSync(loop.getMonotonicMillis(), syncMillis));
    }

    /**
     * A late commit shrinks the windows of both followers, although one may be fast. A transfer that is not late has a reserve,
     * with which it can start beside late ones and so enlarge the fast follower's window.
     */
    long getAvailableBytes() {
        long availableBytes = Long.MAX_VALUE;
        for (FollowerWindow window : windows) {
            availableBytes = Math.min(availableBytes, window.getAvailableBytes() + (isLate ? 0 : MIN_WINDOW_BYTES));
        }
        return availableBytes;
    }

    /** Returns whether the last commit exceeded the target delay, or the transfer has stalled since. */
    boolean isLate() {
        return isLate;
    }

    int limitChunkBytes(int maxBytes) {
        long chunkBytes = maxBytes;
        for (FollowerWindow window : windows) {
            chunkBytes = Math.min(chunkBytes, window.computeChunkBytes());
        }
        return (int) chunkBytes;
    }

    void recordCommit(long byteCount, long delayMillis) {
        isLate = false;
        for (FollowerWindow window : windows) {
            window.recordCommit(loop.getMonotonicMillis(), byteCount, delayMillis, maxQueueMillis);
            isLate |= delayMillis > window.computeTargetMillis(maxQueueMillis);
        }
    }

    /** A group that cannot commit must not block the others. Those start with small windows, in case a follower is the cause. */
    void releaseAfterStall() {
        if (uncommittedBytes > 0) {
            isLate = true;
            setUncommittedBytes(0);
            windows.forEach(FollowerWindow::resetWindow);
        }
    }
}
