package dev.custody.node.monitoring;

import dev.custody.runtime.EventLoop;
import java.time.Duration;

/** Lets other threads see whether an event loop still runs its timers. */
final class LoopProbe {
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    private volatile long lastRunNanos = System.nanoTime();

    /** Call it on {@code loop}. */
    LoopProbe(EventLoop loop) {
        loop.scheduleRepeatedly(INTERVAL, () -> lastRunNanos = System.nanoTime());
    }

    /** Returns for how long the probe's timer has been overdue. */
    Duration getDelay() {
        return Duration.ofNanos(Math.max(0, System.nanoTime() - lastRunNanos - INTERVAL.toNanos()));
    }
}
