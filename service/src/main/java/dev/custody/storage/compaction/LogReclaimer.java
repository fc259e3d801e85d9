package dev.custody.storage.compaction;

import dev.custody.runtime.CoalescedTask;
import dev.custody.storage.file.StorageContext;
import dev.custody.storage.log.WriteAheadLog;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the blocks in the oldest part of the log are copied out of it, in rounds of about one checkpoint. The
 * later that happens, the more of them have been overwritten. A long log is reclaimed exactly as fast as it grows, so
 * writers see a steady load on the disk.
 */
public final class LogReclaimer {
    /** The log that is kept while space is ample, in eighths of a checkpoint: four, and time for the last of them to complete. */
    private static final int TARGET_EIGHTHS = 33;

    /** Writers stop once the log exceeds its target by this many checkpoints. */
    private static final int BACKLOG_CHECKPOINT_COUNT = 2;

    /** Steps are short until the log exceeds its target by this fraction of a checkpoint. */
    private static final int SHORT_STEP_EXCESS_DIVISOR = 8;

    /** A checkpoint's blocks stay in the log for at most this many checkpoint intervals before their round starts. */
    private static final int MAX_AGE_INTERVAL_COUNT = 4;

    /** A shard counts as busy for this many intervals, so that a slow disk does not make it start scattered folds too. */
    private static final int PRESSURE_INTERVAL_COUNT = 3;

    /** The log that one checkpoint has indexed. */
    private record Generation(long endSegmentNumber, long endOffset, long millis) {}

    private record Round(long logBytes, long inputBytes, long startMillis) {}

    private final StorageContext context;
    private final WriteAheadLog writeAheadLog;
    private final ShardLoad load;
    private final RewriteQueue queue;
    private final LongConsumer roundPlanner;
    private final Deque<Generation> generations = new ArrayDeque<>();
    private final CoalescedTask roundCheck;
    private final long intervalMillis;
    private @Nullable Round round;

    /** Where the log starts once the current round is complete. */
    private long reclaimedOffset;

    private long pressureEndMillis = Long.MIN_VALUE;
    private boolean hasFallenBehind;

    /** {@code roundPlanner} calls {@link #addRewrite} for all that refers to the log before a segment number. */
    LogReclaimer(
            StorageContext context,
            WriteAheadLog writeAheadLog,
            ShardLoad load,
            LongConsumer roundPlanner,
            Consumer<Rewrite> onEnd) {
        this.context = context;
        this.writeAheadLog = writeAheadLog;
        this.load = load;
        this.roundPlanner = roundPlanner;
        intervalMillis = context.options().checkpointInterval().toMillis();
        roundCheck = new CoalescedTask(context.loop(), this::startRoundIfDue);
        queue = new RewriteQueue(context, writeAheadLog, _ -> choosePace(), rewrite -> {
            onEnd.accept(rewrite);
            roundCheck.scheduleRun();
        });
    }

    /** Accounts for the log that earlier processes have indexed, which precedes offset 0. */
    void adoptGeneration(long endSegmentNumber, long byteCount) {
        reclaimedOffset = -byteCount;
        addGeneration(endSegmentNumber, 0);
    }

    public void addGeneration(long endSegmentNumber, long endOffset) {
        generations.add(new Generation(endSegmentNumber, endOffset, getNowMillis()));
    }

    void addRewrite(Rewrite rewrite) {
        queue.addRewrite(rewrite);
    }

    long getPendingBytes() {
        return queue.getPendingBytes();
    }

    /** See {@link ShardStore#measureBacklog}. */
    double measureBacklog() {
        double maxExcessBytes =
                (double) BACKLOG_CHECKPOINT_COUNT * context.options().checkpointBytes();
        return Math.clamp(countExcessBytes() / maxExcessBytes, 0, 1);
    }

    /** Returns whether the size of the log has forced a round recently. */
    boolean isUnderPressure() {
        return getNowMillis() < pressureEndMillis;
    }

    /** Returns whether short steps have been too slow for the writers, at any time under the current pressure. */
    boolean hasFallenBehind() {
        return hasFallenBehind;
    }

    /** Returns whether the disk has time for scattered writes: no round runs, and size has forced none recently. */
    boolean hasSpareCapacity() {
        return queue.isEmpty() && !isUnderPressure();
    }

    public void startRoundIfLogIsLong() {
        if (queue.isEmpty() && !generations.isEmpty() && countExcessBytes() >= 0) {
            roundCheck.scheduleRun();
        }
    }

    public void startRoundIfDue() {
        while (queue.isEmpty() && !generations.isEmpty()) {
            round = null;
            hasFallenBehind = (hasFallenBehind && isUnderPressure()) || countExcessBytes() > computeShortStepExcessBytes();
            if (countExcessBytes() >= 0) {
                pressureEndMillis = getNowMillis() + PRESSURE_INTERVAL_COUNT * intervalMillis;
            } else if (getNowMillis() - generations.element().millis() < MAX_AGE_INTERVAL_COUNT * intervalMillis
                    && !load.allowsEarlyRound(writeAheadLog.getEndOffset() - reclaimedOffset)) {
                return;
            }
            startRound();
        }
    }

    private void startRound() {
        long maxEndOffset = reclaimedOffset + context.options().checkpointBytes() * 3 / 2;
        Generation last = generations.remove();
        while (!generations.isEmpty() && generations.element().endOffset() <= maxEndOffset) {
            last = generations.remove();
        }
        roundPlanner.accept(last.endSegmentNumber());
        round = new Round(last.endOffset() - reclaimedOffset, queue.getRemainingBytes(), getNowMillis());
        reclaimedOffset = last.endOffset();
    }

    /**
     * A round that size does not drive takes at least one checkpoint interval. It takes a small part of the disk's time, unless
     * it would then outlast the age limit, and let reference runs accumulate.
     */
    private Pace choosePace() {
        if (load.isBackgroundPaused()) {
            return Pace.WAIT;
        }
        if (round == null) {
            return Pace.FULL_STEP;
        }
        long logBytes = writeAheadLog.getEndOffset() - reclaimedOffset + round.logBytes();
        if (load.allowsFullSpeed(logBytes)) {
            return Pace.FULL_STEP;
        }
        long excessBytes = countExcessBytes();
        if (excessBytes > 2 * computeShortStepExcessBytes() && queue.isFoldingScatteredBlocks()) {
            return Pace.LONG_STEP;
        }
        long elapsedMillis = getNowMillis() - round.startMillis();
        double dueMillis = (1 - getRemainingFraction(round)) * intervalMillis;
        boolean isOverdue = elapsedMillis > intervalMillis + MAX_AGE_INTERVAL_COUNT * dueMillis;
        if (excessBytes < 0 && isOverdue && !load.yieldsToBulkTransfer()) {
            return Pace.SHORT_STEP;
        }
        return Pace.choosePace(
                (double) excessBytes,
                computeShortStepExcessBytes(),
                elapsedMillis >= dueMillis && load.allowsIdleStep(queue));
    }

    private long computeShortStepExcessBytes() {
        return context.options().checkpointBytes() / SHORT_STEP_EXCESS_DIVISOR;
    }

    /** Returns by how much the log exceeds its target, counting the finished part of the round as reclaimed. */
    private long countExcessBytes() {
        long roundBytes = round == null ? 0 : (long) (round.logBytes() * getRemainingFraction(round));
        return writeAheadLog.getEndOffset()
                - reclaimedOffset
                + roundBytes
                - (long) (load.computeHeadroom() * context.options().checkpointBytes() * TARGET_EIGHTHS / 8);
    }

    private double getRemainingFraction(Round current) {
        return (double) queue.getRemainingBytes() / Math.max(1, current.inputBytes());
    }

    private long getNowMillis() {
        return context.loop().getMonotonicMillis();
    }
}
