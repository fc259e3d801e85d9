package dev.custody.group.delta;

import dev.custody.group.delta.DuplicateFinder.Candidates;
import dev.custody.mirror.ChunkCodec;
import dev.custody.mirror.ChunkPayload;
import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.storage.Layers;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads the sources for the chunks of one {@link ChunkSource}, and encodes as many chunks as the {@link EncodingBudget} allows.
 * It skips the reads and the compression that have recently gained nothing.
 */
final class ChunkEncoder {
    /** Below this size, the saving is not worth two thread hand-offs on each side. */
    private static final int MIN_COMPRESSED_BYTES = 2048;

    /** If a chunk uses more than this fraction of the base blocks read for it, the next chunk needs no sample. */
    private static final double MIN_BASE_FRACTION = 0.125;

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

    private final ChunkCompressor compressor;
    private final EncodingBudget budget;
    private final Layers layers;
    private final long baseLayerId;
    private final long targetLayerId;
    private final Backoff sampleBackoff = new Backoff();
    private final Backoff plainBackoff = new Backoff();
    private boolean needsSample = true;
    private boolean closed;

    ChunkEncoder(
            ChunkCompressor compressor, EncodingBudget budget, Layers layers, long baseLayerId, long targetLayerId) {
        this.compressor = compressor;
        this.budget = budget;
        this.layers = layers;
        boolean hasBaseData = baseLayerId != Layers.EMPTY
                && layers.estimateChanges(Layers.EMPTY, baseLayerId).dataBlockCount() > 0;
        this.baseLayerId = hasBaseData ? baseLayerId : Layers.EMPTY;
        this.targetLayerId = targetLayerId;
    }

    /** Calls back on the event loop, possibly inside this call. The result needs no sources outside {@code candidates}. */
    void encodeBlocks(BlockBatch blocks, Candidates candidates, Consumer<ChunkPayload> callback) {
        if (blocks.getByteCount() < MIN_COMPRESSED_BYTES || !budget.tryAcquireBytes(blocks.getByteCount())) {
            callback.accept(ChunkPayload.createUncompressed(blocks));
            return;
        }
        Runnable recordEnd = budget.startEncoding(blocks.getByteCount());
        Consumer<ChunkPayload> onPayload = payload -> {
            recordEnd.run();
            callback.accept(payload);
        };
        readUsefulBase(
                blocks,
                candidates.baseAddresses(),
                base -> readSources(
                        targetLayerId,
                        candidates.targetExtents(),
                        duplicates -> compressBlocks(blocks, base, duplicates, onPayload)));
    }

    /** Starts no further read, so the layers need not stay retained. */
    void close() {
        closed = true;
    }

    private void readUsefulBase(BlockBatch blocks, long[] addresses, Consumer<BlockBatch> onBase) {
        Runnable readBase = () -> readSources(baseLayerId, Extent.joinAddresses(Arrays.stream(addresses)), onBase);
        if (!needsSample || addresses.length == 0) {
            readBase.run();
        } else if (sampleBackoff.skipChunk()) {
            onBase.accept(BlockBatch.EMPTY);
        } else {
            readSources(baseLayerId, BaseSample.selectExtents(addresses), sample -> {
                boolean hasGain = BaseSample.showsGain(blocks, sample);
                sample.releaseData();
                sampleBackoff.recordResult(hasGain);
                if (hasGain) {
                    readBase.run();
                } else {
                    onBase.accept(BlockBatch.EMPTY);
                }
            });
        }
    }

    private void readSources(long layerId, List<Extent> extents, Consumer<BlockBatch> onBlocks) {
        SourceReads.readOrOmit(layers, closed ? Layers.EMPTY : layerId, extents, onBlocks);
    }

    private void compressBlocks(
            BlockBatch blocks, BlockBatch base, BlockBatch duplicates, Consumer<ChunkPayload> callback) {
        boolean isPlain = base.getDataBlockCount() + duplicates.getDataBlockCount() == 0;
        if (isPlain && (closed || plainBackoff.skipChunk())) {
            callback.accept(ChunkPayload.createUncompressed(blocks));
            return;
        }
        compressor.submitTask(() -> ChunkCodec.encodeBlocks(blocks, base, duplicates), payload -> {
            base.releaseData();
            duplicates.releaseData();
            if (isPlain) {
                plainBackoff.recordResult(payload.isCompressed());
            } else {
                needsSample = Extent.countBlocks(payload.baseExtents()) <= base.getDataBlockCount() * MIN_BASE_FRACTION;
            }
            callback.accept(payload);
        });
    }
}
