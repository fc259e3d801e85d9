package dev.custody.group.primary;

import dev.custody.runtime.CoalescedTask;
import dev.custody.runtime.EventLoop;
import dev.custody.runtime.flow.WaitMeter;
import dev.custody.runtime.flow.WaitTimes;
import dev.custody.storage.ShardStore;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.UUID;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/** Measures the load of a shard's log for the {@link LogLimits} of each primary, and retries the queues that wait. */
public final class WriteAdmission {
    static final Duration POLL_INTERVAL = Duration.ofMillis(5);

    /** A group counts as a writer of the log for this long after each of its writes. */
    static final long WRITER_TIMEOUT_MILLIS = 2000;

    /** The rate of each group at half of the store's maximum backlog: 256 MiB/s. */
    private static final double HALF_BACKLOG_BYTES_PER_MILLISECOND = (256 << 20) / 1000.0;

    private final EventLoop loop;
    private final DoubleSupplier backlogSource;
    private final WaitTimes writeWaitTimes = new WaitTimes();
    private final WaitTimes chunkWaitTimes;
    private final CoalescedTask retryTask;
    private final SequencedSet<AdmissionQueue> waitingQueues = new LinkedHashSet<>();
    private boolean isPollScheduled;
    private @Nullable UUID lastWriterId;
    private long lastWriteMillis = Long.MIN_VALUE;

    /** Of the last write by a group other than {@link #lastWriterId}. */
    private long otherWriteMillis = Long.MIN_VALUE;

    public WriteAdmission(EventLoop loop, ShardStore store, WaitTimes chunkWaitTimes) {
        // On a full volume a checkpoint may never run, and a write is refused instead of delayed.
        this(loop, () -> store.getAvailableBytes() == 0 ? 0 : store.measureBacklog(), chunkWaitTimes);
    }

    /** {@code backlogSource} is like {@link ShardStore#measureBacklog}. */
    WriteAdmission(EventLoop loop, DoubleSupplier backlogSource, WaitTimes chunkWaitTimes) {
        this.loop = loop;
        this.backlogSource = backlogSource;
        this.chunkWaitTimes = chunkWaitTimes;
        retryTask = new CoalescedTask(loop, this::admitWaitingWrites);
    }

    public WaitTimes getWriteWaitTimes() {
        return writeWaitTimes;
    }

    WaitMeter createWriteMeter() {
        return new WaitMeter(loop, writeWaitTimes);
    }

    WaitMeter createChunkMeter() {
        return new WaitMeter(loop, chunkWaitTimes);
    }

    /** Called for followers too, since their entries share the log. */
    public void recordWriter(UUID groupId) {
        if (!groupId.equals(lastWriterId)) {
            lastWriterId = groupId;
            otherWriteMillis = lastWriteMillis;
        }
        lastWriteMillis = loop.getMonotonicMillis();
    }

    boolean hasOtherWriter(UUID groupId) {
        long writeMillis = groupId.equals(lastWriterId) ? otherWriteMillis : lastWriteMillis;
        return writeMillis > loop.getMonotonicMillis() - WRITER_TIMEOUT_MILLIS;
    }

    /** Returns the bytes per millisecond that each group may log: from infinity without a backlog to 0 at its maximum. */
    double computeGroupRate() {
        double backlog = backlogSource.getAsDouble();
        return HALF_BACKLOG_BYTES_PER_MILLISECOND * (1 - backlog) / backlog;
    }

    void addWaitingQueue(AdmissionQueue queue) {
        waitingQueues.add(queue);
        if (!isPollScheduled) {
            isPollScheduled = true;
            loop.schedule(POLL_INTERVAL, () -> {
                isPollScheduled = false;
                admitWaitingWrites();
            });
        }
    }

    void scheduleRetry() {
        retryTask.scheduleRun();
    }

    /** The groups take turns, one write each, and one that is refused keeps its position. */
    private void admitWaitingWrites() {
        SequencedSet<AdmissionQueue> refusedQueues = new LinkedHashSet<>();
        while (!waitingQueues.isEmpty()) {
            AdmissionQueue queue = waitingQueues.removeFirst();
            if (queue.admitNextWrite()) {
                waitingQueues.add(queue);
            } else if (queue.hasWaitingWrites()) {
                refusedQueues.add(queue);
            }
        }
        refusedQueues.forEach(this::addWaitingQueue);
    }
}
