package dev.custody.storage.compaction;

import dev.custody.storage.StorageOptions;
import dev.custody.storage.file.SpaceMonitor;
import dev.custody.storage.file.StorageContext;
import dev.custody.storage.log.WriteActivity;
import dev.custody.storage.log.WriteAheadLog;

/** Tells background work how much of the disk it may take from writers. */
public record ShardLoad(
        StorageContext context, WriteAheadLog writeAheadLog, WriteActivity activity, SpaceMonitor space) {
    private static final long SHORT_IDLE_MILLIS = 1000;
    private static final long BULK_TIMEOUT_MILLIS = 3000;

    /** Work of this fraction of a checkpoint is short, and need not wait for a long idle time. */
    private static final int SMALL_WORK_DIVISOR = 4;

    /**
     * Paced work may write one byte for each byte of log when a layer has this many packed runs. Slow rewrites let runs
     * accumulate, so the pace settles at what the workload needs, and the disk sees no bursts.
     */
    private static final double UNIT_PACE_RUN_COUNT = 32;

    private static final double MIN_COST_PER_LOG_BYTE = 0.25;
    private static final double MAX_COST_PER_LOG_BYTE = 2;

    /** Large work runs unpaced after this many checkpoint intervals without a write. */
    private static final int LONG_IDLE_INTERVAL_COUNT = 4;

    /** See {@link SpaceMonitor#computeHeadroom}. */
    double computeHeadroom() {
        return space.computeHeadroom(writeAheadLog.countUncheckpointedBytes());
    }

    boolean hasSpareSpace() {
        return computeHeadroom() >= SpaceMonitor.SPARE_FILE_HEADROOM;
    }

    /** Returns whether any shard of the node is sending or receiving bulk data. */
    public boolean hasBulkTransfer() {
        return activity.hasBulkTransferAfter(context.loop().getMonotonicMillis() - BULK_TIMEOUT_MILLIS);
    }

    /** Returns whether the node is measuring a disk that may be failing. */
    public boolean isBackgroundPaused() {
        return activity.isBackgroundPaused(context.loop().getMonotonicMillis());
    }

    long getAvailableBytes() {
        return space.getAvailableBytes(writeAheadLog.countUncheckpointedBytes());
    }

    boolean isVolumeFull() {
        return getAvailableBytes() == 0;
    }

    /** Returns whether work on {@code byteCount} bytes need not be paced, because nobody writes or space is short. */
    boolean allowsFullSpeed(long byteCount) {
        boolean isNodeIdle = activity.isIdleSince(context.loop().getMonotonicMillis() - SHORT_IDLE_MILLIS);
        return (isNodeIdle && isIdle(byteCount, LONG_IDLE_INTERVAL_COUNT)) || isVolumeFull();
    }

    /** Returns whether to reclaim a log of {@code byteCount} bytes although it is neither long nor old. */
    boolean allowsEarlyRound(long byteCount) {
        return isIdle(byteCount, 1) || isVolumeFull();
    }

    /** Paces a queue in proportion to the writes that create its work. {@code packedRunCount} is the most in any layer. */
    Pace choosePace(RewriteQueue queue, int packedRunCount) {
        RewriteQueue.Step step = queue.getLastStep();
        long appendedBytes = writeAheadLog.getEndOffset() - step.startLogOffset();
        // A short step follows an idle one only once the appends would have paid for either.
        long dueBytes = Math.max(step.costBytes(), Pace.SHORT_STEP.getCostBytes());
        return Pace.choosePace(
                appendedBytes * computeCostPerLogByte(packedRunCount) - dueBytes,
                Pace.SHORT_STEP.getCostBytes(),
                allowsIdleStep(queue));
    }

    /** Work that nothing waits for leaves the disk to a resync or a seeding, unless space is short. */
    boolean yieldsToBulkTransfer() {
        return hasBulkTransfer() && hasSpareSpace();
    }

    boolean allowsIdleStep(RewriteQueue queue) {
        long nowMillis = context.loop().getMonotonicMillis();
        return queue.getLastStep().hasPauseEnded(nowMillis) && !yieldsToBulkTransfer();
    }

    /** Rewrites free the space of overwritten blocks, so a shortage of it speeds them up too. */
    private double computeCostPerLogByte(int packedRunCount) {
        double cost = Math.max(packedRunCount / UNIT_PACE_RUN_COUNT, (1 - computeHeadroom()) * MAX_COST_PER_LOG_BYTE);
        return Math.clamp(cost, MIN_COST_PER_LOG_BYTE, MAX_COST_PER_LOG_BYTE);
    }

    private boolean isIdle(long byteCount, int intervalCount) {
        StorageOptions options = context.options();
        if (byteCount <= options.checkpointBytes() / SMALL_WORK_DIVISOR) {
            return writeAheadLog.getIdleMillis() >= SHORT_IDLE_MILLIS;
        }
        long requiredMillis = intervalCount * options.checkpointInterval().toMillis();
        return writeAheadLog.hasNoWriteSince(context.loop().getMonotonicMillis() - requiredMillis);
    }
}
