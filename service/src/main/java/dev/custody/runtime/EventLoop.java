package dev.custody.runtime;

import dev.custody.model.BlockBuffer;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The thread, clock and randomness of one shard. Protocol and storage logic uses no others, so a simulator can run it
 * deterministically. Only {@link #execute} may be called from another thread. An exception that escapes a task is a
 * defect or a failed disk, and halts the node.
 */
public interface EventLoop extends Executor {
    /** The interval of the heartbeats, for which even an idle loop wakes up. */
    Duration IDLE_TICK_INTERVAL = Duration.ofMillis(250);

    /** Queues {@code task} behind the tasks already queued. It never runs inside this call. */
    @Override
    void execute(Runnable task);

    /** Runs {@code task} once after {@code delay}. Schedule per shard, not per group. */
    void schedule(Duration delay, Runnable task);

    /** Runs blocking {@code work} on another thread, then {@code callback} on this loop. */
    <T> void runInBackground(Supplier<T> work, Consumer<T> callback);

    /** Returns a monotonic time, which advances while the process is paused. */
    long getMonotonicMillis();

    long getWallClockMillis();

    RandomGenerator getRandom();

    /** Returns memory for at most {@link BlockBuffer#MAX_POOLED_BYTES} of blocks, with unspecified content. */
    BlockBuffer allocateBuffer(int byteCount);

    default void scheduleRepeatedly(Duration interval, Runnable task) {
        scheduleRepeatedly(() -> interval, task);
    }

    /** Reads the next interval after each run. */
    default void scheduleRepeatedly(Supplier<Duration> intervalSource, Runnable task) {
        schedule(intervalSource.get(), () -> {
            task.run();
            scheduleRepeatedly(intervalSource, task);
        });
    }
}
