package dev.custody.runtime;

import dev.custody.model.BlockBuffer;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.IoEventLoop;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** An {@link EventLoop} on one Netty thread, which also serves the shard's sockets. */
public final class NettyEventLoop implements EventLoop {
    private static final long MAX_ALIGNMENT_NANOS = IDLE_TICK_INTERVAL.toNanos();

    private final IoEventLoop thread;
    private final Executor backgroundPool;
    private final Consumer<Throwable> fatalHandler;

    // Identifiers drawn on different nodes must not collide, so a generator seeded from the clock is not enough.
    private final RandomGenerator random = createRandom();

    NettyEventLoop(IoEventLoop thread, Executor backgroundPool, Consumer<Throwable> fatalHandler) {
        this.thread = thread;
        this.backgroundPool = backgroundPool;
        this.fatalHandler = fatalHandler;
    }

    @Override
    public void execute(Runnable task) {
        submitUnlessClosed(() -> thread.execute(() -> runGuarded(task)));
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
        submitUnlessClosed(() -> thread.schedule(() -> runGuarded(task), delay.toNanos(), TimeUnit.NANOSECONDS));
    }

    /**
     * Rounds each deadline to a grid of the wall clock, so that an idle loop's timers share their wake-ups, and so do the
     * heartbeats that arrive from nodes with synchronized clocks.
     */
    @Override
    public void scheduleRepeatedly(Supplier<Duration> intervalSource, Runnable task) {
        schedule(alignDelay(intervalSource.get(), ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now())), () -> {
            task.run();
            scheduleRepeatedly(intervalSource, task);
        });
    }

    /** The result differs from {@code interval} by at most half of it, and by at most 125 ms. */
    static Duration alignDelay(Duration interval, long nowNanos) {
        long gridNanos = Math.min(interval.toNanos(), MAX_ALIGNMENT_NANOS);
        long deadlineNanos = nowNanos + interval.toNanos() + gridNanos / 2;
        return Duration.ofNanos(deadlineNanos - Math.floorMod(deadlineNanos, gridNanos) - nowNanos);
    }

    @Override
    public <T> void runInBackground(Supplier<T> work, Consumer<T> callback) {
        submitUnlessClosed(() -> backgroundPool.execute(() -> runGuarded(() -> {
            T result = work.get();
            execute(() -> callback.accept(result));
        })));
    }

    @Override
    public long getMonotonicMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    @Override
    public long getWallClockMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    /** All instances of the default algorithm share one lock, for which a loop would wait behind any other thread. */
    private static SecureRandom createRandom() {
        try {
            return SecureRandom.getInstance("DRBG");
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException(exception);
        }
    }

    @Override
    public BlockBuffer allocateBuffer(int byteCount) {
        return BlockBufferPool.SHARED.acquireBuffer(byteCount);
    }

    public boolean isCurrentThread() {
        return thread.inEventLoop();
    }

    /** Runs {@code task} inside this call if that is on this loop, and otherwise queues it. */
    public void runOnLoop(Runnable task) {
        if (isCurrentThread()) {
            runGuarded(task);
        } else {
            execute(task);
        }
    }

    /** Runs {@code task} now, and passes an exception to the fatal handler. Netty would only log it and continue. */
    public void runGuarded(Runnable task) {
        try {
            task.run();
        } catch (Throwable failure) {
            reportFatal(failure);
        }
    }

    public void reportFatal(Throwable failure) {
        fatalHandler.accept(failure);
    }

    /** Returns a bootstrap for outgoing connections that are served by this loop. */
    public Bootstrap createBootstrap() {
        return Sockets.createClientBootstrap(thread);
    }

    /**
     * Moves {@code channel} from its current loop to this one, then runs {@code onMoved} on this loop. The channel must
     * have no read or write in progress. If it closes meanwhile, {@code onMoved} does not run.
     */
    public void adoptChannel(Channel channel, Runnable onMoved) {
        channel.deregister().addListener(_ -> {
            ChannelFuture registration = thread.register(channel);
            registration.addListener(_ -> {
                if (registration.isSuccess() && channel.isActive()) {
                    runGuarded(onMoved);
                }
            });
        });
    }

    private void submitUnlessClosed(Runnable submission) {
        try {
            submission.run();
        } catch (RejectedExecutionException exception) {
            if (!thread.isShuttingDown()) {
                throw exception;
            }
        }
    }
}
