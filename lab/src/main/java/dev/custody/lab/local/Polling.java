package dev.custody.lab.local;

import dev.custody.cli.client.Deadline;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;

/** Waits for a condition that has no notification. */
public final class Polling {
    private static final Duration DEFAULT_INTERVAL = Duration.ofMillis(20);

    /** A failure ends the wait. */
    @FunctionalInterface
    public interface Condition {
        boolean isMet() throws IOException;
    }

    private Polling() {}

    /** Returns false if {@code condition} was not met within {@code timeout}. */
    public static boolean waitUntil(Duration timeout, Condition condition) throws IOException {
        return waitUntil(timeout, DEFAULT_INTERVAL, condition);
    }

    public static boolean waitUntil(Duration timeout, Duration interval, Condition condition) throws IOException {
        Deadline deadline = new Deadline(timeout);
        while (!condition.isMet()) {
            if (deadline.hasExpired()) {
                return false;
            }
            sleepFor(interval);
        }
        return true;
    }

    /** Returns at once if {@code duration} is negative. */
    public static void sleepFor(Duration duration) throws InterruptedIOException {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting");
        }
    }
}
