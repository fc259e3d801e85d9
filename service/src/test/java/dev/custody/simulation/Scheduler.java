package dev.custody.simulation;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Runs events in virtual time on the caller's thread. Events with equal times run in the order of scheduling. */
public final class Scheduler {
    private record Event(long timeMicros, long sequence, Runnable task) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::timeMicros).thenComparingLong(Event::sequence));
    private final SplittableRandom random;
    private final BufferLedger buffers = new BufferLedger();
    private long timeMicros;
    private long scheduledEventCount;

    public Scheduler(long seed) {
        random = new SplittableRandom(seed);
    }

    public SplittableRandom getRandom() {
        return random;
    }

    public BufferLedger getBuffers() {
        return buffers;
    }

    public long getTimeMillis() {
        return timeMicros / 1000;
    }

    public long getTimeMicros() {
        return timeMicros;
    }

    /** Returns a uniformly distributed duration between the bounds, both inclusive. */
    public Duration drawDuration(Duration minimum, Duration maximum) {
        return Duration.ofNanos(random.nextLong(minimum.toNanos(), maximum.toNanos() + 1));
    }

    public void schedule(Duration delay, Runnable task) {
        scheduleAt(timeMicros + TimeUnit.MICROSECONDS.convert(delay), task);
    }

    public void scheduleAt(long eventTimeMicros, Runnable task) {
        events.add(new Event(Math.max(timeMicros, eventTimeMicros), scheduledEventCount++, task));
    }

    public void runFor(Duration duration) {
        tryRunUntil(() -> false, duration);
    }

    /** Runs events until {@code condition} holds, and throws {@link AssertionError} after {@code timeout}. */
    public void runUntil(String description, BooleanSupplier condition, Duration timeout) {
        if (!tryRunUntil(condition, timeout)) {
            throw new AssertionError("timeout=%s expired while waiting until %s".formatted(timeout, description));
        }
    }

    /** Checks {@code condition} after every event, and returns whether it held within {@code timeout}. */
    public boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
        long deadlineMicros = timeMicros + TimeUnit.MICROSECONDS.convert(timeout);
        while (!condition.getAsBoolean()) {
            if (events.isEmpty() || events.peek().timeMicros() > deadlineMicros) {
                timeMicros = deadlineMicros;
                return condition.getAsBoolean();
            }
            Event event = events.remove();
            timeMicros = event.timeMicros();
            event.task().run();
        }
        return true;
    }
}
