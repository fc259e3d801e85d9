package dev.custody.replication;

import java.util.ArrayDeque;
import java.util.Queue;

/** Callbacks that wait, in order, for a rising counter such as the applied index. */
final class CallbackQueue {
    private record Waiter(long threshold, Runnable callback) {}

    private final Queue<Waiter> waiters = new ArrayDeque<>();

    boolean isEmpty() {
        return waiters.isEmpty();
    }

    /** Runs {@code callback} inside this call unless earlier callbacks are waiting, and otherwise right after them. */
    void runInOrder(Runnable callback) {
        if (waiters.isEmpty()) {
            callback.run();
        } else {
            addCallback(0, callback);
        }
    }

    void addCallback(long threshold, Runnable callback) {
        waiters.add(new Waiter(threshold, callback));
    }

    /** Runs callbacks up to the first whose threshold exceeds {@code counter}. They may add others. */
    void runCallbacks(long counter) {
        while (!waiters.isEmpty() && waiters.element().threshold() <= counter) {
            waiters.remove().callback().run();
        }
    }
}
