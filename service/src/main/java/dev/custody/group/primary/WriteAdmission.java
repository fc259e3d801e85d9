package dev.custody.group.primary;

import dev.custody.runtime.CoalescedTask;
import dev.custody.runtime.EventLoop;
import dev.custody.runtime.flow.FairQueue;
import dev.custody.runtime.flow.Flow;
import dev.custody.runtime.flow.TokenBucket;
import dev.custody.runtime.flow.TrafficClass;
import dev.custody.runtime.flow.WaitMeter;
import dev.custody.runtime.flow.WaitTimes;
import dev.custody.storage.Backlog;
import dev.custody.storage.ShardStore;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares a shard's log among its primaries, and retries the queues that wait. While the store has a {@link Backlog}, all groups
 * have one budget. It pays for writes after they are logged and in fair installments, so a light group never waits for a large write.
 */
public final class WriteAdmission {
    static final Duration POLL_INTERVAL = Duration.ofMillis(5);

    /** A group counts as a writer of the log for this long after each of its writes. */
    static final long WRITER_TIMEOUT_MILLIS = 2000;

    /** The budget at half of the store's maximum backlog: 256 MiB/s. */
    private static final double HALF_BACKLOG_BYTES_PER_MILLISECOND = (256 << 20) / 1000.0;

    private static final long INSTALLMENT_BYTES = 64 << 10;

    private record Debtor(Flow flow, LogLimits limits) {}

    private final EventLoop loop;
    private final Supplier<Backlog> backlogSource;
    private final TokenBucket budget;
    private final FairQueue<Debtor> debtors = new FairQueue<>();
    private Backlog backlog = Backlog.NONE;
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
        this(loop, () -> store.getAvailableBytes() == 0 ? Backlog.NONE : store.describeBacklog(), chunkWaitTimes);
    }

    WriteAdmission(EventLoop loop, Supplier<Backlog> backlogSource, WaitTimes chunkWaitTimes) {
        this.loop = loop;
        this.backlogSource = backlogSource;
        this.chunkWaitTimes = chunkWaitTimes;
        budget = new TokenBucket(loop.getMonotonicMillis());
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

    boolean allowsWrite(long debtBytes) {
        refillBudget();
        return backlog.level() == 0 || (backlog.level() < 1 && debtBytes <= LogLimits.MAX_DEBT_BYTES);
    }

    /** Charges a logged entry to the budget if that has room and no other group waits for it, and otherwise to the group's debt. */
    void chargeEntry(LogLimits limits, TrafficClass trafficClass, long byteCount, long extentCount) {
        long costBytes = backlog.estimateCostBytes(byteCount, extentCount);
        if (backlog.level() == 0 || costBytes == 0) {
            return;
        }
        if (debtors.isEmpty() && budget.getTokenBytes() >= (double) costBytes) {
            budget.chargeTokens(costBytes);
            return;
        }
        if (!limits.isDebtor) {
            limits.isDebtor = true;
            var debtor = new Debtor(new Flow(trafficClass, limits.getGroupId()), limits);
            debtors.addItem(debtor.flow(), debtor);
            schedulePoll();
        }
        limits.debtBytes += costBytes;
    }

    void addWaitingQueue(AdmissionQueue queue) {
        waitingQueues.add(queue);
        schedulePoll();
    }

    private void schedulePoll() {
        if (!isPollScheduled) {
            isPollScheduled = true;
            loop.schedule(POLL_INTERVAL, () -> {
                isPollScheduled = false;
                payDebts();
                admitWaitingWrites();
            });
        }
    }

    /** Unused budget carries over to the next poll, even a late one, and no further. */
    private void refillBudget() {
        backlog = backlogSource.get();
        double level = backlog.level();
        double bytesPerMillisecond = level == 0 ? 0 : HALF_BACKLOG_BYTES_PER_MILLISECOND * (1 - level) / level;
        budget.refillTokens(loop.getMonotonicMillis(), bytesPerMillisecond, 2 * POLL_INTERVAL.toMillis());
    }

    /** A group's next writes follow each installment, so that its share does not depend on their size. */
    private void payDebts() {
        refillBudget();
        for (Debtor debtor = debtors.peekHead(); debtor != null; debtor = debtors.peekHead()) {
            LogLimits limits = debtor.limits();
            if (backlog.level() == 0) {
                limits.debtBytes = 0;
            } else if (budget.getTokenBytes() > 0) {
                long paidBytes = Math.min(limits.debtBytes, INSTALLMENT_BYTES);
                budget.chargeTokens(paidBytes);
                debtors.chargeHead(paidBytes);
                limits.debtBytes -= paidBytes;
                limits.admitWaitingWrites();
            } else {
                schedulePoll();
                return;
            }
            if (limits.debtBytes == 0) {
                limits.isDebtor = false;
                debtors.removeItem(debtor.flow(), debtor);
            }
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
