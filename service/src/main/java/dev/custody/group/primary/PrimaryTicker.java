package dev.custody.group.primary;

import dev.custody.runtime.DeferredTasks;
import dev.custody.runtime.DeferredTasks.Priority;
import dev.custody.runtime.EventLoop;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Passes time to a shard's primaries, at an interval that depends on their {@link Activity}, and to all of them whenever
 * the link changes. A primary that understates its activity is therefore late by a few seconds at most.
 */
public final class PrimaryTicker {
    public enum Activity {
        /** Has requests or data under way, and is advanced on every tick. */
        BUSY,
        /** Waits for a timeout, and is advanced once a second. */
        WAITING,
        /** Is in contact with its peer and has nothing to do until a message arrives. */
        IDLE
    }

    private static final Duration TICK_INTERVAL = Duration.ofMillis(100);
    private static final long WAITING_INTERVAL_MILLIS = 1_000;
    private static final long IDLE_INTERVAL_MILLIS = 5_000;

    /** A longer interval between two ticks means that this process was paused. */
    private static final long PAUSE_MILLIS = 2_000;

    /** What the ticker needs of a group's primary. */
    public interface Primary {
        Priority getPriority();

        void advance(long nowMillis);

        Activity computeActivity();
    }

    private final EventLoop loop;
    private final DeferredTasks deferredTasks;
    private final Collection<? extends Primary> primaries;
    private final Set<Primary> busyPrimaries = new LinkedHashSet<>();

    /** Includes the busy ones. */
    private final Set<Primary> nonIdlePrimaries = new LinkedHashSet<>();

    /** The primaries whose advance is queued, with its highest priority. It is never iterated. */
    private final Map<Primary, Priority> queuedPriorities = new HashMap<>();

    private long nextWaitingMillis = Long.MIN_VALUE;
    private long nextIdleMillis = Long.MIN_VALUE;
    private long lastTickMillis;
    private long resumeMillis;

    /** {@code primaries} is a live view of the shard's primaries. */
    public PrimaryTicker(EventLoop loop, DeferredTasks deferredTasks, Collection<? extends Primary> primaries) {
        this.loop = loop;
        this.deferredTasks = deferredTasks;
        this.primaries = primaries;
    }

    /** {@code samplePaths} is called on each tick, and returns whether the link has changed. */
    public void start(BooleanSupplier samplePaths) {
        lastTickMillis = loop.getMonotonicMillis();
        resumeMillis = lastTickMillis;
        loop.scheduleRepeatedly(
                () -> nonIdlePrimaries.isEmpty() && queuedPriorities.isEmpty()
                        ? EventLoop.IDLE_TICK_INTERVAL
                        : TICK_INTERVAL,
                () -> runTick(samplePaths.getAsBoolean()));
    }

    /** Returns when this process last started or resumed from a pause. Silence before that time proves nothing. */
    public long computeResumeMillis(long nowMillis) {
        return nowMillis - lastTickMillis > PAUSE_MILLIS ? nowMillis : resumeMillis;
    }

    public void markBusy(Primary primary) {
        if (busyPrimaries.add(primary)) {
            nonIdlePrimaries.add(primary);
        }
    }

    /** Advances the primary in a deferred task, once for all the requests that precede that task. */
    public void requestAdvance(Primary primary) {
        Priority priority = primary.getPriority();
        if (queuedPriorities.get(primary) != Priority.HIGH && queuedPriorities.put(primary, priority) != priority) {
            deferredTasks.addTask(priority, () -> advanceIfQueued(primary));
        }
    }

    public void removePrimary(Primary primary) {
        queuedPriorities.remove(primary);
        busyPrimaries.remove(primary);
        nonIdlePrimaries.remove(primary);
    }

    private void runTick(boolean hasLinkChanged) {
        long nowMillis = loop.getMonotonicMillis();
        resumeMillis = computeResumeMillis(nowMillis);
        lastTickMillis = nowMillis;
        selectDuePrimaries(nowMillis, hasLinkChanged).forEach(this::requestAdvance);
    }

    private void advanceIfQueued(Primary primary) {
        if (queuedPriorities.remove(primary) == null) {
            return;
        }
        primary.advance(loop.getMonotonicMillis());
        switch (primary.computeActivity()) {
            case BUSY -> markBusy(primary);
            case WAITING -> {
                busyPrimaries.remove(primary);
                nonIdlePrimaries.add(primary);
            }
            case IDLE -> {
                busyPrimaries.remove(primary);
                nonIdlePrimaries.remove(primary);
            }
        }
    }

    private Collection<? extends Primary> selectDuePrimaries(long nowMillis, boolean hasLinkChanged) {
        if (hasLinkChanged || nowMillis >= nextIdleMillis) {
            nextIdleMillis = nowMillis + IDLE_INTERVAL_MILLIS;
            return primaries;
        }
        if (nowMillis >= nextWaitingMillis) {
            nextWaitingMillis = nowMillis + WAITING_INTERVAL_MILLIS;
            return nonIdlePrimaries;
        }
        return busyPrimaries;
    }
}
