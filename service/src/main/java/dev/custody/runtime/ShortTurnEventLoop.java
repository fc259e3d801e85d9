package dev.custody.runtime;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Netty's loop, except that a chain of tasks, such as the steps of a checkpoint, soon yields to the sockets and timers.
 * Netty reads the clock only after every 64 tasks, which for such steps is tens of milliseconds.
 */
final class ShortTurnEventLoop extends SingleThreadIoEventLoop {
    /** Bounds a turn that starts with a long queue. With Netty's default of 1 s, the node could be suspected. */
    private static final long TASK_QUANTUM_MILLIS = 5;

    /** The time in each turn for the tasks that are queued during it. A write is a short chain, and should fit. */
    private static final long CHAIN_QUANTUM_NANOS = 1_000_000;

    private long polledTaskCount;

    /** The tasks that were queued before this turn. They all run, so that reads from the sockets cannot starve them. */
    private int olderTaskCount;

    private long chainStartNanos;

    ShortTurnEventLoop(IoEventLoopGroup group, Executor executor, IoHandlerFactory factory) {
        super(group, executor, factory, Integer.MAX_VALUE, RejectedExecutionHandlers.reject(), TASK_QUANTUM_MILLIS);
    }

    @Override
    protected boolean runAllTasks(long timeoutNanos) {
        polledTaskCount = 0;
        return super.runAllTasks(timeoutNanos);
    }

    /** Null ends the turn. While tasks remain, the loop polls its sockets without blocking. */
    @Override
    protected @Nullable Runnable pollTask() {
        if (polledTaskCount == 0) {
            // Only now does the queue include the timers that are due.
            olderTaskCount = pendingTasks();
        }
        if (polledTaskCount == olderTaskCount) {
            chainStartNanos = System.nanoTime();
        } else if (polledTaskCount > olderTaskCount && System.nanoTime() - chainStartNanos >= CHAIN_QUANTUM_NANOS) {
            return null;
        }
        polledTaskCount++;
        return super.pollTask();
    }
}
