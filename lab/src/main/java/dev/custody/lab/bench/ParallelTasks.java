package dev.custody.lab.bench;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Collection;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** Runs blocking tasks on virtual threads. */
public final class ParallelTasks {
    @FunctionalInterface
    public interface Task<T> {
        void runTask(T item) throws IOException;
    }

    @FunctionalInterface
    public interface Action {
        void runAction() throws IOException;
    }

    private ParallelTasks() {}

    /** Runs {@code action} in the background. Cancelling the result interrupts it. */
    public static Future<?> startTask(Action action) {
        FutureTask<Void> task = new FutureTask<>(() -> {
            action.runAction();
            return null;
        });
        Thread.startVirtualThread(task);
        return task;
    }

    /** Returns when {@code task} has run for every item. The first failure interrupts the rest and is rethrown. */
    public static <T> void runForEach(Collection<T> items, int concurrency, Task<T> task) throws IOException {
        runTasks(items, concurrency, Thread.ofVirtual(), task);
    }

    /** Like {@link #runForEach}, with one platform thread for each item: file I/O blocks a virtual thread's carrier. */
    public static <T> void runOnPlatformThreads(Collection<T> items, Task<T> task) throws IOException {
        runTasks(items, items.size(), Thread.ofPlatform(), task);
    }

    private static <T> void runTasks(Collection<T> items, int concurrency, Thread.Builder threads, Task<T> task)
            throws IOException {
        try (ExecutorService executor = Executors.newFixedThreadPool(concurrency, threads.factory())) {
            CompletionService<T> completions = new ExecutorCompletionService<>(executor);
            for (T item : items) {
                completions.submit(() -> {
                    task.runTask(item);
                    return item;
                });
            }
            try {
                for (int remainingCount = items.size(); remainingCount > 0; remainingCount--) {
                    awaitTask(completions.take());
                }
            } catch (InterruptedException _) {
                throw createInterruptedException();
            } finally {
                executor.shutdownNow();
            }
        }
    }

    /** Returns the result of {@code task}, or rethrows its failure. */
    public static <T> T awaitTask(Future<T> task) throws IOException {
        try {
            return task.get();
        } catch (InterruptedException _) {
            throw createInterruptedException();
        } catch (ExecutionException exception) {
            switch (exception.getCause()) {
                case IOException failure -> throw failure;
                case RuntimeException failure -> throw failure;
                case null, default -> throw new IllegalStateException(exception);
            }
        }
    }

    private static InterruptedIOException createInterruptedException() {
        Thread.currentThread().interrupt();
        return new InterruptedIOException("interrupted while waiting for a task");
    }
}
