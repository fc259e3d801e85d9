package dev.custody.group.primary;

import dev.custody.runtime.EventLoop;
import dev.custody.runtime.flow.DutyCycle;
import dev.custody.storage.ShardStore;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;

/** Runs a shard's long scans in turn, one bounded step per task, so that other work on the loop is not held up. */
public final class ScanQueue {
    /** A step may wait for a cold disk, and the loop's time is what bounds a resync on a fast link. */
    private static final DutyCycle RESYNC_DUTY_CYCLE = new DutyCycle(5, 1_000);

    /** The node's other shards may still be receiving, and their commits wait behind a scan's reads on the same disk. */
    private static final long RESYNC_IDLE_MILLIS = 10_000;

    private final EventLoop loop;
    private final ShardStore store;
    private final Deque<BooleanSupplier> scans = new ArrayDeque<>();
    private long yieldUntilMillis = Long.MIN_VALUE;

    public ScanQueue(EventLoop loop, ShardStore store) {
        this.store = store;
        this.loop = loop;
    }

    /** Calls {@code step} repeatedly until it returns false. */
    void startScan(BooleanSupplier step) {
        if (scans.isEmpty()) {
            loop.execute(this::runStep);
        }
        scans.addLast(step);
    }

    /** Limits the scans to a twentieth of the loop's time, until {@link #RESYNC_IDLE_MILLIS} after the last call. */
    public void yieldToResync() {
        yieldUntilMillis = loop.getMonotonicMillis() + RESYNC_IDLE_MILLIS;
    }

    /** Makes the scans and rewrites of all the node's shards yield to a bulk delta that this shard sends. */
    void yieldToBulkTransfer() {
        store.recordBulkTransfer();
    }

    private void runStep() {
        long startMillis = loop.getMonotonicMillis();
        // The scan stays queued during its step, so that a scan started by it schedules no second task.
        BooleanSupplier step = scans.getFirst();
        if (step.getAsBoolean()) {
            scans.addLast(step);
        }
        scans.removeFirst();
        if (!scans.isEmpty()) {
            long nowMillis = loop.getMonotonicMillis();
            long pauseMillis = nowMillis < yieldUntilMillis || store.hasBulkTransfer()
                    ? RESYNC_DUTY_CYCLE.computePauseMillis(nowMillis - startMillis)
                    : 0;
            // A timer runs after the sockets are polled. A chain of queued tasks would keep them waiting for a second.
            loop.schedule(Duration.ofMillis(pauseMillis), this::runStep);
        }
    }
}
