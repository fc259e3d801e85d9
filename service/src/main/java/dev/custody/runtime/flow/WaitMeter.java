package dev.custody.runtime.flow;

import dev.custody.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/** Integrates the length of one queue over time, which equals the sum of its elements' wait times. */
public final class WaitMeter {
    private final EventLoop loop;
    private final WaitTimes totals;
    private @Nullable WaitReason reason;
    private int waitingCount;
    private long updateMillis;

    public WaitMeter(EventLoop loop, WaitTimes totals) {
        this.loop = loop;
        this.totals = totals;
    }

    /** From now until the next call, {@code newWaitingCount} elements wait for {@code newReason}; none if it is null. */
    public void recordState(@Nullable WaitReason newReason, int newWaitingCount) {
        if (waitingCount == 0 && newWaitingCount == 0) {
            return;
        }
        long nowMillis = loop.getMonotonicMillis();
        if (reason != null && waitingCount > 0 && nowMillis > updateMillis) {
            totals.addMillis(reason, (nowMillis - updateMillis) * waitingCount);
        }
        reason = newReason;
        waitingCount = newWaitingCount;
        updateMillis = nowMillis;
    }
}
