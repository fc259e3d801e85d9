package dev.custody.storage;

import dev.custody.model.Shards;

/** Divides a volume's free space between new block data and the checkpoints that must follow it. */
final class SpaceMonitor {
    private static final long MEASUREMENT_INTERVAL_MILLIS = 10;
    private static final int LOW_SPACE_TO_RESERVE_RATIO = 3;

    private final StorageContext context;

    private long nextMeasurementMillis = Long.MIN_VALUE;
    private long freeBytes;
    private long reservedBytes;

    SpaceMonitor(StorageContext context) {
        this.context = context;
    }

    /** {@code logBytes} is the length of the log that no checkpoint has covered, here and below. */
    long getAvailableBytes(long logBytes) {
        measureIfDue();
        return Math.max(0, freeBytes - reservedBytes - estimateCheckpointBytes(logBytes));
    }

    /** Returns whether files that are no longer needed should be deleted at once, before writers are refused. */
    boolean isSpaceLow(long logBytes) {
        return getAvailableBytes(logBytes) <= LOW_SPACE_TO_RESERVE_RATIO * reservedBytes;
    }

    boolean canFitCheckpoint(long logBytes) {
        measureIfDue();
        return freeBytes >= estimateCheckpointBytes(logBytes);
    }

    /** The log is copied to archives or runs before it is freed, and every shard on the volume may do so at once. */
    private static long estimateCheckpointBytes(long logBytes) {
        return Shards.COUNT * logBytes;
    }

    private void measureIfDue() {
        long nowMillis = context.loop().getMonotonicMillis();
        if (nowMillis >= nextMeasurementMillis) {
            nextMeasurementMillis = nowMillis + MEASUREMENT_INTERVAL_MILLIS;
            freeBytes = context.volume().getFreeBytes();
            reservedBytes = context.getReservedBytes();
        }
    }
}
