package dev.custody.simulation;

import dev.custody.model.BlockBuffer;
import dev.custody.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The event loop of one run of a process; a restart needs a new instance. Tasks take no virtual time, and an exception
 * that escapes one propagates to the caller of the {@link Scheduler}.
 */
public final class SimulatedEventLoop implements EventLoop {
    public static final long WALL_CLOCK_ORIGIN_MILLIS = 1_800_000_000_000L;
    private static final Duration MIN_BACKGROUND_DELAY = Duration.ofNanos(50_000);

    private final Scheduler scheduler;
    private final RandomGenerator random;
    private long monotonicOriginMillis;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private Duration minBackgroundDelay = MIN_BACKGROUND_DELAY;
    private Duration maxBackgroundDelay = Duration.ofMillis(2);
    private LongSupplier holdCounter = () -> 0;
    private Consumer<Runnable> callbackHolder = _ -> {};
    private final Map<Class<?>, Duration> timerDelaysByOwner = new HashMap<>();
    private Runnable clockReadListener = () -> {};
    private long wallClockOffsetMillis;
    private double clockRate = 1;
    private long resumeMillis = -1;
    private boolean killed;
    private boolean paused;
    private boolean dispatchScheduled;
    private boolean isOnLoopThread;

    public SimulatedEventLoop(Scheduler scheduler) {
        this.scheduler = scheduler;
        random = scheduler.getRandom().split();
        // Monotonic clocks of different processes are unrelated, and may be negative.
        monotonicOriginMillis = random.nextLong(-1_000_000_000L, 1_000_000_000L);
    }

    /** Discards all pending and future tasks, including background work that has not started. */
    public void kill() {
        killed = true;
        tasks.clear();
    }

    /** Queues tasks without running them until {@link #resume}. The clocks keep advancing. */
    public void pause() {
        paused = true;
    }

    public void resume() {
        paused = false;
        resumeMillis = scheduler.getTimeMillis();
        scheduleDispatch();
    }

    /** Returns the scheduler's time at the last {@link #resume}, or -1. */
    public long getResumeMillis() {
        return resumeMillis;
    }

    /** Returns whether the caller runs in a task of this loop, and not in its background work or in the test. */
    public boolean isOnLoopThread() {
        return isOnLoopThread;
    }

    public boolean isKilled() {
        return killed;
    }

    public boolean isRunning() {
        return !killed && !paused;
    }

    /** Sets the upper bound of the random delays before background work and before its callback. */
    public void setMaxBackgroundDelay(Duration delay) {
        minBackgroundDelay = MIN_BACKGROUND_DELAY;
        maxBackgroundDelay = delay;
    }

    /** Makes each of those delays exactly {@code delay}. */
    public void setFixedBackgroundDelay(Duration delay) {
        minBackgroundDelay = delay;
        maxBackgroundDelay = delay;
    }

    /** Passes the callback of all background work that changes {@code counter} to {@code holder}, instead of running it. */
    public void holdBackgroundCallbacks(LongSupplier counter, Consumer<Runnable> holder) {
        holdCounter = counter;
        callbackHolder = holder;
    }

    /** Delays the timers whose task is defined in {@code owner}, as if that class had a long queue of work. */
    public void delayTimers(Class<?> owner, Duration delay) {
        timerDelaysByOwner.put(owner, delay);
    }

    /** Moves both clocks forward, as a long pause does. Timers are unaffected. */
    public void skipTime(Duration duration) {
        monotonicOriginMillis += duration.toMillis();
        stepWallClock(duration);
    }

    /** Runs {@code listener} before each read of the monotonic clock, so that time can pass within a task. */
    public void setClockReadListener(Runnable listener) {
        clockReadListener = listener;
    }

    /** Changes the rate of the monotonic clock, without a step. Timers are unaffected. */
    public void setClockRate(double rate) {
        long nowMillis = getMonotonicMillis();
        clockRate = rate;
        monotonicOriginMillis += nowMillis - getMonotonicMillis();
    }

    /** Moves the wall clock, backwards if {@code step} is negative. The monotonic clock is unaffected. */
    public void stepWallClock(Duration step) {
        wallClockOffsetMillis += step.toMillis();
    }

    @Override
    public void execute(Runnable task) {
        if (!killed) {
            tasks.add(task);
            scheduleDispatch();
        }
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
        scheduler.schedule(
                delay.plus(timerDelaysByOwner.getOrDefault(task.getClass().getNestHost(), Duration.ZERO)),
                () -> execute(task));
    }

    @Override
    public <T> void runInBackground(Supplier<T> work, Consumer<T> callback) {
        schedule(drawBackgroundDelay(), () -> {
            long previousCount = holdCounter.getAsLong();
            isOnLoopThread = false;
            T result = work.get();
            if (holdCounter.getAsLong() == previousCount) {
                schedule(drawBackgroundDelay(), () -> callback.accept(result));
            } else {
                callbackHolder.accept(() -> callback.accept(result));
            }
        });
    }

    @Override
    public long getMonotonicMillis() {
        clockReadListener.run();
        return monotonicOriginMillis + (long) (scheduler.getTimeMillis() * clockRate);
    }

    @Override
    public long getWallClockMillis() {
        return WALL_CLOCK_ORIGIN_MILLIS + wallClockOffsetMillis + scheduler.getTimeMillis();
    }

    @Override
    public BlockBuffer allocateBuffer(int byteCount) {
        return scheduler.getBuffers().allocateBuffer(byteCount);
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    private Duration drawBackgroundDelay() {
        return scheduler.drawDuration(minBackgroundDelay, maxBackgroundDelay);
    }

    private void scheduleDispatch() {
        if (!dispatchScheduled && !tasks.isEmpty()) {
            dispatchScheduled = true;
            scheduler.schedule(Duration.ZERO, this::dispatchTask);
        }
    }

    /** Runs one task per event, so that a test can inject a fault between any two tasks. */
    private void dispatchTask() {
        dispatchScheduled = false;
        if (isRunning()) {
            isOnLoopThread = true;
            tasks.remove().run();
            isOnLoopThread = false;
            scheduleDispatch();
        }
    }
}
