package dev.custody.group.delta;

import dev.custody.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs one shard's compression on a bounded number of threads. */
final class ChunkCompressor {
    private final EventLoop loop;
    private final int threadCount;
    private final Queue<Runnable> waitingTasks = new ArrayDeque<>();
    private int runningCount;

    ChunkCompressor(EventLoop loop, int threadCount) {
        this.loop = loop;
        this.threadCount = threadCount;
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
        if (runningCount < threadCount && !waitingTasks.isEmpty()) {
            runningCount++;
            waitingTasks.remove().run();
        }
    }
}
