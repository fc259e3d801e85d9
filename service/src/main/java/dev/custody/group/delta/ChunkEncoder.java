package dev.custody.group.delta;

import dev.custody.mirror.ChunkPayload;
import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.runtime.EventLoop;
import dev.custody.storage.Layers;
import java.util.List;
import java.util.function.Consumer;

/**
 * Chooses the form of each chunk of one {@link ChunkSource}: compressed against the delta's base, compressed alone, or
 * uncompressed. The first costs a read of the base in both regions, so it needs a saturated link and a sample that gains.
 */
final class ChunkEncoder {
    /** Below this size, the saving is not worth two thread hand-offs on each side. */
    private static final int MIN_COMPRESSED_BYTES = 2048;

    /** Ten times the region's largest window, which plain chunks must fill before the saturation shows again. */
    private static final long MIN_HOLD_MILLIS = 4_000;

    private static final long MAX_HOLD_MILLIS = 16_000;

    /** Counts consecutive attempts that gained nothing. After each further one it skips more chunks. */
    private static final class Backoff {
        private static final int MAX_SKIPPED_CHUNK_COUNT = 8;

        private int failureCount;
        private int chunksUntilAttempt;

        boolean skipChunk() {
            boolean isSkipped = chunksUntilAttempt > 0;
            chunksUntilAttempt = Math.max(0, chunksUntilAttempt - 1);
            return isSkipped;
        }

        void recordResult(boolean hasGain) {
            failureCount = hasGain ? 0 : failureCount + 1;
            chunksUntilAttempt = Math.clamp(failureCount - 1L, 0, MAX_SKIPPED_CHUNK_COUNT);
        }
    }

    private final EventLoop loop;
    private final ChunkCompressor compressor;
    private final Layers layers;
    private final long baseLayerId;
    private final Backoff baseBackoff = new Backoff();
    private final Backoff plainBackoff = new Backoff();
    private long holdMillis = MIN_HOLD_MILLIS / 2;
    private long holdEndMillis = Long.MIN_VALUE;
    private boolean closed;

    ChunkEncoder(EventLoop loop, ChunkCompressor compressor, Layers layers, long baseLayerId) {
        this.loop = loop;
        this.compressor = compressor;
        this.layers = layers;
        this.baseLayerId = baseLayerId;
    }

    /** Calls back on the event loop, possibly inside this call. */
    void encodeBlocks(BlockBatch blocks, Consumer<ChunkPayload> callback) {
        if (baseLayerId == Layers.EMPTY
                || blocks.getDataBlockCount() == 0
                || !isLinkBottleneck()
                || baseBackoff.skipChunk()) {
            encodePlain(blocks, callback);
            return;
        }
        Runnable onNoGain = () -> {
            baseBackoff.recordResult(false);
            encodePlain(blocks, callback);
        };
        BaseSample sample = new BaseSample(blocks);
        readBase(
                sample.listExtents(),
                onNoGain,
                sampleBase -> compressor.submitTask(() -> sample.showsGain(sampleBase), hasGain -> {
                    if (hasGain) {
                        baseBackoff.recordResult(true);
                        compressAgainstBase(blocks, onNoGain, callback);
                    } else {
                        onNoGain.run();
                    }
                }));
    }

    /** Like {@link #encodeBlocks}, but the result does not refer to the base. */
    void encodePlain(BlockBatch blocks, Consumer<ChunkPayload> callback) {
        if (closed
                || blocks.getByteCount() < MIN_COMPRESSED_BYTES
                || compressor.isProcessorBottleneck()
                || plainBackoff.skipChunk()) {
            callback.accept(ChunkPayload.createUncompressed(blocks));
            return;
        }
        compressor.submitTask(() -> ChunkPayload.compressBlocks(blocks), payload -> {
            plainBackoff.recordResult(payload.isCompressed());
            callback.accept(payload);
        });
    }

    /** Starts no further read, so the base need not stay retained. */
    void close() {
        closed = true;
    }

    /**
     * Using the base can end the saturation that plain chunks would bring back, so the answer stays true for a hold time.
     * That time doubles whenever the saturation returns.
     */
    private boolean isLinkBottleneck() {
        long nowMillis = loop.getMonotonicMillis();
        if (compressor.isLinkSaturated()) {
            if (nowMillis >= holdEndMillis) {
                holdMillis = Math.min(2 * holdMillis, MAX_HOLD_MILLIS);
            }
            holdEndMillis = nowMillis + holdMillis;
        }
        return nowMillis < holdEndMillis;
    }

    private void compressAgainstBase(BlockBatch blocks, Runnable onNoBase, Consumer<ChunkPayload> callback) {
        List<Extent> extents =
                blocks.listExtents().stream().filter(extent -> !extent.zero()).toList();
        readBase(
                extents,
                onNoBase,
                base -> compressor.submitTask(() -> ChunkPayload.compressBlocks(blocks, base), callback));
    }

    /** The store reports damage by itself. */
    private void readBase(List<Extent> extents, Runnable onNoBase, Consumer<BlockBatch> onBase) {
        if (closed) {
            onNoBase.run();
            return;
        }
        Consumer<BlockBatch> onBlocks = base -> {
            if (base.getDataBlockCount() == 0) {
                onNoBase.run();
            } else {
                onBase.accept(base);
            }
        };
        layers.readExtents(baseLayerId, extents, onBlocks, _ -> onNoBase.run());
    }
}
