package dev.custody.replication;

import dev.custody.runtime.EventLoop;
import dev.custody.runtime.flow.FollowerWindow;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Limits the entries on their way to one node for the groups that it lags in, because its other groups' commits queue behind them. */
final class CatchUpWindow {
    /** {@code endByteCount} is the credit that covers these entries. */
    private record SentEntries(long endByteCount, long byteCount, long sendMillis) {}

    private final EventLoop loop;
    private final FollowerWindow window = new FollowerWindow();
    private final Queue<SentEntries> uncreditedEntries = new ArrayDeque<>();
    private long uncreditedBytes;
    private @Nullable Long maxQueueMillis;

    CatchUpWindow(EventLoop loop) {
        this.loop = loop;
    }

    /** See {@link StateMachine#findMaxQueueMillis}. */
    void setMaxQueueMillis(@Nullable Long newMaxQueueMillis) {
        maxQueueMillis = newMaxQueueMillis;
    }

    /** Catching up may always take half of {@code totalUncreditedBytes}, so that the delay which writers cause does not starve it. */
    boolean hasRoom(long totalUncreditedBytes) {
        return maxQueueMillis == null || window.getAvailableBytes() > 0 || 2 * uncreditedBytes < totalUncreditedBytes;
    }

    long computeReadBytes() {
        return maxQueueMillis == null ? Long.MAX_VALUE : window.computeChunkBytes();
    }

    void addEntries(long endByteCount, long byteCount) {
        uncreditedEntries.add(new SentEntries(endByteCount, byteCount, loop.getMonotonicMillis()));
        addBytes(byteCount);
    }

    void recordSync(long syncMillis) {
        if (uncreditedBytes > 0) {
            window.recordSync(loop.getMonotonicMillis(), syncMillis);
        }
    }

    void recordCredit(long creditedByteCount) {
        while (!uncreditedEntries.isEmpty() && uncreditedEntries.element().endByteCount() <= creditedByteCount) {
            SentEntries entries = uncreditedEntries.remove();
            long nowMillis = loop.getMonotonicMillis();
            if (maxQueueMillis != null) {
                window.recordCommit(nowMillis, entries.byteCount(), nowMillis - entries.sendMillis(), maxQueueMillis);
            }
            addBytes(-entries.byteCount());
        }
    }

    private void addBytes(long byteCount) {
        uncreditedBytes += byteCount;
        window.addBytes(loop.getMonotonicMillis(), byteCount);
    }
}
