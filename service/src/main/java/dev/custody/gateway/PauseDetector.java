package dev.custody.gateway;

import dev.custody.runtime.EventLoop;
import java.time.Duration;

/**
 * Notices that the event loop did not run for a while, as when the process was frozen. A request that is read just
 * after such a pause may have been in its socket since the pause began.
 */
final class PauseDetector {
    private static final Duration TICK_INTERVAL = Duration.ofSeconds(1);
    private static final long MIN_PAUSE_MILLIS = 2 * TICK_INTERVAL.toMillis();

    /** The time that the loop gets, after a pause, to read what has accumulated in its sockets. */
    private static final long BACKLOG_MILLIS = 3000;

    private final EventLoop loop;
    private long lastTickMillis;
    private long pauseStartMillis;
    private long backlogEndMillis = Long.MIN_VALUE;

    PauseDetector(EventLoop loop) {
        this.loop = loop;
        lastTickMillis = loop.getMonotonicMillis();
        loop.scheduleRepeatedly(TICK_INTERVAL, this::recordTick);
    }

    /** Returns the earliest monotonic time at which a request that is being read now may have reached this node. */
    long estimateArrivalMillis() {
        recordTick();
        return lastTickMillis < backlogEndMillis ? pauseStartMillis : lastTickMillis;
    }

    private void recordTick() {
        long nowMillis = loop.getMonotonicMillis();
        if (nowMillis - lastTickMillis >= MIN_PAUSE_MILLIS) {
            pauseStartMillis = lastTickMillis < backlogEndMillis ? pauseStartMillis : lastTickMillis;
            backlogEndMillis = nowMillis + BACKLOG_MILLIS;
        }
        lastTickMillis = nowMillis;
    }
}
