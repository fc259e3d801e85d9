package dev.custody.group.peer;

import dev.custody.runtime.EventLoop;
import dev.custody.storage.LogEntry;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Keeps the monotonic time at which a replica received each uncommitted entry, until it applies that entry. */
public final class ArrivalTimes {
    private record Arrival(long term, long index, long monotonicMillis) {}

    private final EventLoop loop;
    private final Deque<Arrival> arrivals = new ArrayDeque<>(1);

    public ArrivalTimes(EventLoop loop) {
        this.loop = loop;
    }

    public void recordArrival(LogEntry entry) {
        while (!arrivals.isEmpty() && arrivals.getLast().index() >= entry.index()) {
            arrivals.removeLast();
        }
        arrivals.add(new Arrival(entry.term(), entry.index(), loop.getMonotonicMillis()));
    }

    /** Returns null for an entry that was replayed or that arrived after its commit. Entries must be passed in order. */
    public @Nullable Long pollArrivalMillis(LogEntry entry) {
        while (!arrivals.isEmpty() && arrivals.getFirst().index() <= entry.index()) {
            Arrival arrival = arrivals.removeFirst();
            if (arrival.index() == entry.index() && arrival.term() == entry.term()) {
                return arrival.monotonicMillis();
            }
        }
        return null;
    }
}
