package dev.custody.group.delta;

import dev.custody.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs one shard's compression on a bounded number of threads, and tells whether they or the link are the limit. */
final class ChunkCompressor {
    private static final int MAX_THREAD_COUNT = 4;

    private final EventLoop loop;
    private final BooleanSupplier isLinkSaturated;
    private final Queue<Runnable> waitingTasks = new ArrayDeque<>();
    private int runningCount;

    ChunkCompressor(EventLoop loop, BooleanSupplier isLinkSaturated) {
        this.loop = loop;
        this.isLinkSaturated = isLinkSaturated;
    }

    boolean isLinkSaturated() {
        return isLinkSaturated.getAsBoolean();
    }

    /** While the link is the limit, waiting for a thread costs nothing: other shards use the link meanwhile. */
    boolean isProcessorBottleneck() {
        return runningCount == MAX_THREAD_COUNT && !isLinkSaturated.getAsBoolean();
    }

    /** Runs {@code work} on another thread, then {@code callback} on the event loop. */
    <T> void submitTask(Supplier<T> work, Consumer<T> callback) {
        waitingTasks.add(() -> loop.runInBackground(work, result -> {
            runningCount--;
            startNextTask();
            callback.accept(result);
        }));
        startNextTask();
    }

    private void startNextTask() {
        if (runningCount < MAX_THREAD_COUNT && !waitingTasks.isEmpty()) {
            runningCount++;
            waitingTasks.remove().run();
        }
    }
}
