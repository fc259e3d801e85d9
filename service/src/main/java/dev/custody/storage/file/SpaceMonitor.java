package dev.custody.storage.file;

import static java.util.Objects.requireNonNullElse;

import dev.custody.model.Shards;
import dev.custody.runtime.EventLoop;
import dev.custody.storage.SpaceLedger;
import dev.custody.storage.StorageOptions;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Divides a volume's free space between new block data and the checkpoints that must follow it. Its answers come from the last measurement, and start the next one in the background, because {@code statvfs} can wait for the disk. */
public final class SpaceMonitor {
    /** From this headroom on, a shard spends space on spare files and on runs that it could merge. */
    public static final double SPARE_FILE_HEADROOM = 0.5;

    private static final long MEASUREMENT_INTERVAL_MILLIS = 10;
    private static final int AMPLE_SPACE_TO_RESERVE_RATIO = 3;

    /** Rewrites may use half of the reserve, so they keep room to fold what the extension holds. */
    private static final int RESERVE_TO_EXTENSION_RATIO = 4;

    /** Recovery points and peer branches give way below one reserve, so the retained log goes well before them. */
    private static final int LOG_RETENTION_RESERVE_COUNT = 2;

    private record Measurement(long freeBytes, long reservedBytes, long retainedLogBytes) {}

    private final EventLoop loop;
    private final Volume volume;
    private final StorageOptions options;
    private final SpaceLedger ledger;
    private final Map<String, Long> retainedBytesByFile = new ConcurrentHashMap<>();

    private long nextMeasurementMillis = Long.MIN_VALUE;
    private long freeBytes;
    private long reservedBytes;
    private long retainedLogBytes;

    /** Blocks for the first measurement. */
    SpaceMonitor(EventLoop loop, Volume volume, StorageOptions options, SpaceLedger ledger) {
        this.ledger = ledger;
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

    /** Like {@link #getAvailableBytes}, plus the retained log, which is discarded long before that is 0. */
    public long getObtainableBytes(long logBytes) {
        long availableBytes = getAvailableBytes(logBytes);
        return availableBytes == 0 ? 0 : availableBytes + retainedLogBytes;
    }

    /** Returns whether writers, resyncs or rebuilds may soon need the space of the log that is retained for other replicas. */
    public boolean needsRetainedLogSpace(long logBytes) {
        long claimedBytes = ledger.getReservedBytes(SpaceLedger.Purpose.REBUILD)
                + ledger.getReservedBytes(SpaceLedger.Purpose.RESYNC);
        return getAvailableBytes(logBytes) - claimedBytes <= LOG_RETENTION_RESERVE_COUNT * reservedBytes;
    }

    /** Counts {@code byteCount} of the file as retained log, until {@link #recordDeletion}. */
    public void recordRetainedLog(String fileName, long byteCount) {
        ledger.addRetainedLogBytes(byteCount - requireNonNullElse(retainedBytesByFile.put(fileName, byteCount), 0L));
    }

    /** May be called from a background thread. */
    void recordDeletion(String fileName) {
        ledger.addRetainedLogBytes(-requireNonNullElse(retainedBytesByFile.remove(fileName), 0L));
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
        // In this order, a file that is deleted meanwhile is not missing from both figures.
        long logBytes = ledger.getRetainedLogBytes();
        return new Measurement(
                volume.getFreeBytes(), options.computeReservedBytes(volume.getCapacityBytes()), logBytes);
    }

    private void recordMeasurement(Measurement space) {
        freeBytes = space.freeBytes();
        reservedBytes = space.reservedBytes();
        retainedLogBytes = space.retainedLogBytes();
        nextMeasurementMillis = loop.getMonotonicMillis() + MEASUREMENT_INTERVAL_MILLIS;
    }
}
