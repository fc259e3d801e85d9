package dev.custody.cli.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A timeout that is running, on the monotonic clock. */
public final class Deadline {
    private static final Duration UNLIMITED = Duration.ofMillis(Long.MAX_VALUE);

    private final Duration timeout;
    private volatile long startNanos = System.nanoTime();

    /** With a null {@code timeout}, the deadline never expires. */
    public Deadline(@Nullable Duration timeout) {
        this.timeout = timeout == null ? UNLIMITED : timeout;
    }

    public void restartTimeout() {
        startNanos = System.nanoTime();
    }

    public Duration getElapsed() {
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }

    public boolean hasExpired() {
        return getElapsed().compareTo(timeout) >= 0;
    }

    boolean hasExpiredFor(Duration duration) {
        return getElapsed().minus(duration).compareTo(timeout) >= 0;
    }

    /** Returns a deadline that starts now, and expires after {@code duration} or with this one. */
    public Deadline limitTo(Duration duration) {
        return new Deadline(limitDuration(duration));
    }

    /** Returns {@code duration}, or the remaining time if that is shorter. */
    Duration limitDuration(Duration duration) {
        return Duration.ofMillis(Math.clamp(timeout.minus(getElapsed()).toMillis(), 0, duration.toMillis()));
    }

    /** Sleeps for {@code duration}, or until the deadline. */
    public void sleepFor(Duration duration) {
        try {
            Thread.sleep(limitDuration(duration));
        } catch (InterruptedException exception) {
            throw IncompleteException.createForInterrupt();
        }
    }
}
