package dev.custody.storage;

/** Tells background work how much of the disk it may take from writers. */
record ShardLoad(StorageContext context, WriteAheadLog writeAheadLog, WriteActivity activity, SpaceMonitor space) {
    private static final long SHORT_IDLE_MILLIS = 1000;

    /** Work of this fraction of a checkpoint is over before it can disturb the other shards on the disk. */
    private static final int SMALL_WORK_DIVISOR = 4;

    /** What paced work may write for each byte that is appended to the log. */
    private static final double COST_PER_LOG_BYTE = 1.5;

    /** Even without appends, paced work runs for a tenth of the time. */
    private static final int PAUSE_TO_STEP_RATIO = 9;

    boolean isVolumeFull() {
        return space.getAvailableBytes(writeAheadLog.countUncheckpointedBytes()) == 0;
    }

    /** Returns whether work on {@code byteCount} bytes need not be paced, because nobody writes or space is short. */
    boolean allowsFullSpeed(long byteCount) {
        StorageOptions options = context.options();
        long idleMillis = writeAheadLog.getIdleMillis();
        long intervalMillis = options.checkpointInterval().toMillis();
        boolean isIdle = byteCount <= options.checkpointBytes() / SMALL_WORK_DIVISOR
                ? idleMillis >= SHORT_IDLE_MILLIS
                : idleMillis >= intervalMillis
                        && activity.isIdleSince(context.loop().getMonotonicMillis() - intervalMillis);
        return isIdle || isVolumeFull();
    }

    /** Paces a queue in proportion to the writes that create its work. */
    boolean isStepDue(RewriteQueue queue) {
        RewriteQueue.Step step = queue.getLastStep();
        long pauseMillis = PAUSE_TO_STEP_RATIO * (step.endMillis() - step.startMillis());
        return (writeAheadLog.getEndOffset() - step.startLogOffset()) * COST_PER_LOG_BYTE >= step.costBytes()
                || context.loop().getMonotonicMillis() >= step.endMillis() + pauseMillis
                || allowsFullSpeed(queue.getRemainingBytes());
    }
}
