package dev.custody.cli.client;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** The threads for concurrent requests. They are daemons, so one that waits for a frozen node never blocks the exit. */
public final class BackgroundTasks {
    static final ExecutorService EXECUTOR = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("api-client-", 0).daemon().factory());

    private BackgroundTasks() {}

    /** Returns the result of a task that throws no checked exception, or rethrows its exception. */
    public static <T> T awaitResult(Future<T> task) {
        try {
            return task.get();
        } catch (InterruptedException exception) {
            task.cancel(true);
            throw IncompleteException.createForInterrupt();
        } catch (ExecutionException exception) {
            throw exception.getCause() instanceof RuntimeException failure
                    ? failure
                    : new IllegalStateException(exception.getCause());
        }
    }
}
