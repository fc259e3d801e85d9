package dev.custody.group.delta;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the continuations of concurrent background work in the order in which that work was started. */
final class CompletionOrder {
    private static final class Slot {
        @Nullable
        Runnable continuation;
    }

    private final Deque<Slot> slots = new ArrayDeque<>();

    /** Returns the receiver of the next continuation in order. It must be called once, on the event loop. */
    Consumer<Runnable> reserveSlot() {
        Slot slot = new Slot();
        slots.addLast(slot);
        return continuation -> {
            slot.continuation = continuation;
            runCompleted();
        };
    }

    /** The continuations of the slots reserved so far never run. */
    void cancelAll() {
        slots.clear();
    }

    private void runCompleted() {
        for (Slot slot = slots.peekFirst(); slot != null && slot.continuation != null; slot = slots.peekFirst()) {
            slots.removeFirst();
            slot.continuation.run();
        }
    }
}
