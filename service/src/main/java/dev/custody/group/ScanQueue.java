package dev.custody.group;

import dev.custody.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;

/** Runs a shard's long scans in turn, one bounded step per task, so that other work on the loop is not held up. */
final class ScanQueue {
    private final EventLoop loop;
    private final Deque<BooleanSupplier> scans = new ArrayDeque<>();

    ScanQueue(EventLoop loop) {
        this.loop = loop;
    }

    /** Calls {@code step} repeatedly until it returns false. */
    void startScan(BooleanSupplier step) {
        if (scans.isEmpty()) {
            loop.execute(this::runStep);
        }
        scans.addLast(step);
    }

    private void runStep() {
        // The scan stays queued during its step, so that a scan started by it schedules no second task.
        BooleanSupplier step = scans.getFirst();
        if (step.getAsBoolean()) {
            scans.addLast(step);
        }
        scans.removeFirst();
        if (!scans.isEmpty()) {
            loop.execute(this::runStep);
        }
    }
}
