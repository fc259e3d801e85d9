package dev.custody.control;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One thread for blocking control work. A task that ends with a {@link RegionException} is dropped, so tasks must be
 * ones that are repeated anyway. Any other exception is fatal.
 */
public final class Worker implements Executor, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Worker.class);

    private final ScheduledThreadPoolExecutor executor;
    private final Consumer<Throwable> fatalHandler;

    public Worker(String threadName, Consumer<Throwable> fatalHandler) {
        this.fatalHandler = fatalHandler;
        executor = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name(threadName).daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());
    }

    @Override
    public void execute(Runnable task) {
        executor.execute(() -> runGuarded(task));
    }

    public void scheduleRepeatedly(Duration interval, Runnable task) {
        executor.scheduleWithFixedDelay(
                () -> runGuarded(task), interval.toMillis(), interval.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private void runGuarded(Runnable task) {
        try {
            task.run();
        } catch (RegionException failure) {
            LOG.debug("a control task did not complete", failure);
        } catch (Throwable failure) {
            if (!executor.isShutdown()) {
                fatalHandler.accept(failure);
            }
        }
    }
}
