package dev.custody.storage;

import dev.custody.model.Shards;
import java.time.Duration;

/**
 * The thresholds of one shard. None is part of the on-disk format.
 *
 * @param segmentBytes the size at which the write-ahead log starts a new file, and at which an archive is complete
 * @param checkpointBytes the log growth that starts a checkpoint
 * @param checkpointInterval the longest time that a change waits for a checkpoint to start
 * @param runSegmentBlockCount the most data blocks or extents in one segment of a run
 * @param cacheBytes the heap for unapplied entries
 * @param maxArchiveBytes the most log that one group retains
 * @param reservedBytes the free space kept for checkpoints, up to an eighth of the volume
 * @param scrubInterval the pause between two passes of the scrub, and before the first
 * @param maxStateBytes the limit of the {@link StateBudget}
 */
public record StorageOptions(
        int segmentBytes,
        long checkpointBytes,
        Duration checkpointInterval,
        int runSegmentBlockCount,
        long cacheBytes,
        long maxArchiveBytes,
        long reservedBytes,
        Duration scrubInterval,
        long maxStateBytes) {
    /** Four segments hold a checkpoint with some slack, so that it rarely ends in a nearly empty fifth. */
    public static final StorageOptions DEFAULT = new StorageOptions(
            34 << 20,
            128 << 20,
            Duration.ofSeconds(15),
            256,
            64 << 20,
            4L << 30,
            4L << 30,
            Duration.ofHours(6),
            64 << 20);

    /** Makes a few dozen blocks exercise segment changes, checkpoints, folds and cache misses. */
    public static final StorageOptions SMALL = new StorageOptions(
            32 << 10, 96 << 10, Duration.ofSeconds(2), 4, 32 << 10, 4 << 20, 1 << 20, Duration.ofMinutes(10), 64 << 20);

    private static final int PADDING_BYTES = 128 << 10;
    private static final int MIN_COPY_STRIPE_BYTES = 32 << 10;
    private static final int CHECKPOINT_TO_STRIPE_RATIO = 16;

    /** Keeps what all shards copy out of their logs at once within half of the reserve. */
    private static final int RESERVE_TO_CHECKPOINT_RATIO = 32;

    /** A replica's state is on the heap twice as objects, and up to five times in encoded form during a checkpoint. */
    private static final int HEAP_TO_STATE_RATIO = 16;

    private static final int HEAP_TO_CACHE_RATIO = 4;

    /** Holds the uncommitted chunks of a shard and of several primaries that it follows. */
    private static final long MAX_CACHE_BYTES = 192 << 20;

    /** Returns the default options, with checkpoints small enough for the reserve of a volume of {@code capacityBytes}. */
    public static StorageOptions createForVolume(long capacityBytes, long heapBytes, Duration scrubInterval) {
        long checkpointBytes = DEFAULT.computeReservedBytes(capacityBytes) / RESERVE_TO_CHECKPOINT_RATIO;
        return new StorageOptions(
                DEFAULT.segmentBytes,
                checkpointBytes,
                DEFAULT.checkpointInterval,
                DEFAULT.runSegmentBlockCount,
                Math.clamp(heapBytes / HEAP_TO_CACHE_RATIO / Shards.COUNT, DEFAULT.cacheBytes, MAX_CACHE_BYTES),
                DEFAULT.maxArchiveBytes,
                DEFAULT.reservedBytes,
                scrubInterval,
                heapBytes / HEAP_TO_STATE_RATIO / Shards.COUNT);
    }

    public StorageOptions withMaxStateBytes(long byteCount) {
        return new StorageOptions(
                segmentBytes,
                checkpointBytes,
                checkpointInterval,
                runSegmentBlockCount,
                cacheBytes,
                maxArchiveBytes,
                reservedBytes,
                scrubInterval,
                byteCount);
    }

    /** The indexes of runs get the same share of the heap as the groups' states, unless the caches are scaled down. */
    public long computeIndexCacheBytes() {
        return cacheBytes < DEFAULT.cacheBytes ? cacheBytes / 2 : Math.max(DEFAULT.cacheBytes / 2, maxStateBytes);
    }

    /** Returns the zeroes written ahead of small batches in the log; none if segments are too short to gain. */
    public int computePaddingBytes() {
        return segmentBytes >= 4 * PADDING_BYTES ? PADDING_BYTES : 0;
    }

    /** Returns the most block data of one layer between two addresses at which a copy can resume. */
    public long computeCopyStripeBytes() {
        return Math.max(MIN_COPY_STRIPE_BYTES, checkpointBytes / CHECKPOINT_TO_STRIPE_RATIO);
    }

    public long computeReservedBytes(long capacityBytes) {
        return Math.min(reservedBytes, capacityBytes / 8);
    }
}
