package dev.custody.storage;

/** Tells background work how much of the disk it may take from writers. */
record ShardLoad(StorageContext context, WriteAheadLog writeAheadLog, WriteActivity activity, SpaceMonitor space) {
    private static final long SHORT_IDLE_MILLIS = 1000;

    /** Work of this fraction of a checkpoint is over before it can disturb the other shards on the disk. */
    private static final int SMALL_WORK_DIVISOR = 4;

    /** What paced work may write for each byte that is appended to the log. */
    private static final double COST_PER_LOG_BYTE = 1.5;

    /** Even without appends, paced work runs for a twentieth of the time. */
    private static final int PAUSE_TO_STEP_RATIO = 19;

    /** Large work runs unpaced after this many checkpoint intervals without a write. */
    private static final int LONG_IDLE_INTERVAL_COUNT = 4;

    /** See {@link SpaceMonitor#computeHeadroom}. */
    double computeHeadroom() {
        return space.computeHeadroom(writeAheadLog.countUncheckpointedBytes());
    }

    boolean isVolumeFull() {
        return space.getAvailableBytes(writeAheadLog.countUncheckpointedBytes()) == 0;
    }

    /** Returns whether work on {@code byteCount} bytes need not be paced, because nobody writes or space is short. */
    boolean allowsFullSpeed(long byteCount) {
        return isIdle(byteCount, LONG_IDLE_INTERVAL_COUNT) || isVolumeFull();
    }

    /** Returns whether to reclaim a log of {@code byteCount} bytes although it is neither long nor old. */
    boolean allowsEarlyRound(long byteCount) {
        return isIdle(byteCount, 1) || isVolumeFull();
    }

    /** Paces a queue in proportion to the writes that create its work. */
    Pace choosePace(RewriteQueue queue) {
        RewriteQueue.Step step = queue.getLastStep();
        long appendedBytes = writeAheadLog.getEndOffset() - step.startLogOffset();
        long pauseMillis = PAUSE_TO_STEP_RATIO * (step.endMillis() - step.startMillis());
        return Pace.choosePace(
                appendedBytes * COST_PER_LOG_BYTE > step.costBytes() || allowsFullSpeed(queue.getRemainingBytes()),
                context.loop().getMonotonicMillis() >= step.endMillis() + pauseMillis);
    }

    private boolean isIdle(long byteCount, int intervalCount) {
        StorageOptions options = context.options();
        if (byteCount <= options.checkpointBytes() / SMALL_WORK_DIVISOR) {
            return writeAheadLog.getIdleMillis() >= SHORT_IDLE_MILLIS;
        }
        long requiredMillis = intervalCount * options.checkpointInterval().toMillis();
        return writeAheadLog.getIdleMillis() >= requiredMillis
                && activity.isIdleSince(context.loop().getMonotonicMillis() - requiredMillis);
    }
}
