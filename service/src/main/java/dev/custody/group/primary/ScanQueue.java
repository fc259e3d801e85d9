package dev.custody.group.primary;

import dev.custody.runtime.EventLoop;
import dev.custody.runtime.flow.DutyCycle;
import dev.custody.storage.ShardStore;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Runs the bounded steps of a shard's long scans one at a time, in order of arrival. A step adds its successor. */
public final class ScanQueue {
    public interface Step {
        /** Runs {@code endStep} exactly once, when the step's background reads have ended. */
        void startStep(Runnable endStep);
    }

    public interface Scan {
        /** Starts a step's background reads, and passes {@code onRead} the rest of the step, which returns whether another follows. */
        void startStep(Consumer<BooleanSupplier> onRead);
    }

    private static final Duration PAUSE_POLL_INTERVAL = Duration.ofMillis(250);
    private static final DutyCycle RESYNC_DUTY_CYCLE = new DutyCycle(5, 1_000);

    /** The node's other shards may still be receiving, and their commits wait behind a scan's reads on the same disk. */
    private static final long RESYNC_IDLE_MILLIS = 10_000;

    private final EventLoop loop;
    private final ShardStore store;
    private final Deque<Step> steps = new ArrayDeque<>();
    private boolean isRunning;
    private long yieldUntilMillis = Long.MIN_VALUE;

    public ScanQueue(EventLoop loop, ShardStore store) {
        this.store = store;
        this.loop = loop;
    }

    /** Starts {@code step} later, never inside this call. */
    public void addStep(Step step) {
        steps.addLast(step);
        if (!isRunning) {
            isRunning = true;
            loop.execute(this::startNextStep);
        }
    }

    /** Runs the steps of {@code scan}. No part of one starts once {@code isCancelled} is true. */
    void startScan(Scan scan, BooleanSupplier isCancelled) {
        addStep(endStep -> {
            if (isCancelled.getAsBoolean()) {
                endStep.run();
                return;
            }
            scan.startStep(finishStep -> {
                if (!isCancelled.getAsBoolean() && finishStep.getAsBoolean()) {
                    startScan(scan, isCancelled);
                }
                endStep.run();
            });
        });
    }

    /** Limits the scans to a twentieth of the time, until {@link #RESYNC_IDLE_MILLIS} after the last call. */
    public void yieldToResync() {
        yieldUntilMillis = loop.getMonotonicMillis() + RESYNC_IDLE_MILLIS;
    }

    /** Makes the scans and rewrites of all the node's shards yield to a bulk delta that this shard sends. */
    void yieldToBulkTransfer() {
        store.recordBulkTransfer();
    }

    private void startNextStep() {
        isRunning = !steps.isEmpty();
        if (!isRunning) {
            return;
        }
        if (store.isBackgroundPaused()) {
            loop.schedule(PAUSE_POLL_INTERVAL, this::startNextStep);
            return;
        }
        long startMillis = loop.getMonotonicMillis();
        steps.removeFirst().startStep(() -> {
            long nowMillis = loop.getMonotonicMillis();
            long pauseMillis = nowMillis < yieldUntilMillis || store.hasBulkTransfer()
                    ? RESYNC_DUTY_CYCLE.computePauseMillis(nowMillis - startMillis)
                    : 0;
            // A timer runs after the sockets are polled. A chain of queued tasks would keep them waiting for a second.
            loop.schedule(Duration.ofMillis(pauseMillis), this::startNextStep);
        });
    }
}
