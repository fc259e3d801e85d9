package dev.custody.servers;

import dev.custody.model.ServerSpec;
import dev.custody.model.Units;
import dev.custody.runtime.EventLoop;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Probes one instance until it is ready. It runs beside the driver's calls, so a hung probe never delays a stop. */
final class ReadinessProbe {
    private static final long RETRY_MILLIS = 1_000;
    private static final long RETRY_AFTER_TIMEOUT_MILLIS = 5_000;

    private final EventLoop loop;
    private final HostCommands commands;
    private final ServerInstance instance;
    private final Duration timeout;
    private final Runnable readyListener;
    private final long startMillis;
    private @Nullable CompletableFuture<Optional<String>> run;
    private int cancellationCount;
    private long nextRunMillis;
    private boolean isReady;
    private String lastFailure = "its first run has not ended";

    ReadinessProbe(
            EventLoop loop, HostCommands commands, ServerInstance instance, Duration timeout, Runnable readyListener) {
        this.loop = loop;
        this.commands = commands;
        this.instance = instance;
        this.timeout = timeout;
        this.readyListener = readyListener;
        startMillis = loop.getMonotonicMillis();
        nextRunMillis = startMillis;
    }

    void runIfDue(ServerSpec server) {
        if (isReady || run != null || loop.getMonotonicMillis() < nextRunMillis) {
            return;
        }
        int cancellationCountAtStart = cancellationCount;
        run = commands.runProbe(instance, server);
        run.thenAccept(failure -> loop.execute(() -> {
            if (cancellationCount == cancellationCountAtStart) {
                recordResult(failure);
            }
        }));
    }

    void cancelRun() {
        if (run != null) {
            run.cancel(false);
            cancellationCount++;
            run = null;
        }
    }

    boolean isReady() {
        return isReady;
    }

    boolean isWaiting() {
        return !isReady && !hasTimedOut();
    }

    /** Returns null unless the probe has timed out, and has not passed since. */
    @Nullable
    String findFailure() {
        return isReady || !hasTimedOut()
                ? null
                : "not ready after %s; ready_command: %s"
                        .formatted(Units.formatExactDuration(timeout.toMillis()), lastFailure);
    }

    private boolean hasTimedOut() {
        return loop.getMonotonicMillis() - startMillis >= timeout.toMillis();
    }

    private void recordResult(Optional<String> failure) {
        run = null;
        nextRunMillis = loop.getMonotonicMillis() + (hasTimedOut() ? RETRY_AFTER_TIMEOUT_MILLIS : RETRY_MILLIS);
        if (failure.isPresent()) {
            lastFailure = failure.get();
        } else {
            isReady = true;
            readyListener.run();
        }
    }
}
