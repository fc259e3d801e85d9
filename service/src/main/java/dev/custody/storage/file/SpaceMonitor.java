package dev.custody.storage.file;

import dev.custody.model.Shards;
import dev.custody.runtime.EventLoop;
import dev.custody.storage.StorageOptions;

/** Divides a volume's free space between new block data and the checkpoints that must follow it. Its answers come from the last measurement, and start the next one in the background, because {@code statvfs} can wait for the disk. */
public final class SpaceMonitor {
    /** From this headroom on, a shard spends space on spare files and on runs that it could merge. */
    public static final double SPARE_FILE_HEADROOM = 0.5;

    private static final long MEASUREMENT_INTERVAL_MILLIS = 10;
    private static final int AMPLE_SPACE_TO_RESERVE_RATIO = 3;

    /** Rewrites may use half of the reserve, so they keep room to fold what the extension holds. */
    private static final int RESERVE_TO_EXTENSION_RATIO = 4;

    private record Measurement(long freeBytes, long reservedBytes) {}

    private final EventLoop loop;
    private final Volume volume;
    private final StorageOptions options;

    private long nextMeasurementMillis = Long.MIN_VALUE;
    private long freeBytes;
    private long reservedBytes;

    /** Blocks for the first measurement. */
    SpaceMonitor(EventLoop loop, Volume volume, StorageOptions options) {
        this.loop = loop;
        this.volume = volume;
        this.options = options;
        recordMeasurement(measureSpace());
    }

    /** Keeps the answers recent on a shard that is rarely asked. */
    public void startPolling() {
        loop.scheduleRepeatedly(EventLoop.IDLE_TICK_INTERVAL, this::measureIfDue);
    }

    public long getReservedBytes() {
        measureIfDue();
        return reservedBytes;
    }

    /** {@code logBytes} is the length of the log that no checkpoint has covered, here and below. */
    public long getAvailableBytes(long logBytes) {
        measureIfDue();
        return Math.max(0, freeBytes - reservedBytes - estimateCheckpointBytes(logBytes));
    }

    /** See {@link dev.custody.storage.ShardStore#getExtendedBytes}. */
    public long getExtendedBytes(long logBytes) {
        measureIfDue();
        long keptBytes = reservedBytes - reservedBytes / RESERVE_TO_EXTENSION_RATIO;
        return Math.max(0, freeBytes - keptBytes - estimateCheckpointBytes(logBytes));
    }

    /** Returns 1 while space is ample, and falls to 0 as writers come close to being refused. */
    public double computeHeadroom(long logBytes) {
        double availableBytes = (double) getAvailableBytes(logBytes);
        return Math.min(1, availableBytes / (double) Math.max(1, AMPLE_SPACE_TO_RESERVE_RATIO * reservedBytes));
    }

    public boolean canFitCheckpoint(long logBytes) {
        measureIfDue();
        return freeBytes >= estimateCheckpointBytes(logBytes);
    }

    /** The log is copied to archives or runs before it is freed, and every shard on the volume may do so at once. */
    private static long estimateCheckpointBytes(long logBytes) {
        return Shards.COUNT * logBytes;
    }

    /** Blocks, and returns the space that a fold or compaction may use. The other half of the reserve stays free for checkpoints. */
    public long measureMaintenanceBytes() {
        Measurement space = measureSpace();
        return computeMaintenanceBytes(space.freeBytes(), space.reservedBytes());
    }

    /** Like {@link #measureMaintenanceBytes}, from the last measurement. */
    public long getMaintenanceBytes() {
        return computeMaintenanceBytes(freeBytes, reservedBytes);
    }

    private static long computeMaintenanceBytes(long freeBytes, long reservedBytes) {
        return Math.max(0, freeBytes - reservedBytes / 2);
    }

    private void measureIfDue() {
        if (loop.getMonotonicMillis() >= nextMeasurementMillis) {
            nextMeasurementMillis = Long.MAX_VALUE;
            loop.runInBackground(this::measureSpace, this::recordMeasurement);
        }
    }

    private Measurement measureSpace() {
        return new Measurement(volume.getFreeBytes(), options.computeReservedBytes(volume.getCapacityBytes()));
    }

    private void recordMeasurement(Measurement space) {
        freeBytes = space.freeBytes();
        reservedBytes = space.reservedBytes();
        nextMeasurementMillis = loop.getMonotonicMillis() + MEASUREMENT_INTERVAL_MILLIS;
    }
}
