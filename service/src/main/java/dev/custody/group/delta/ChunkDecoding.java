package dev.custody.group.delta;

import dev.custody.mirror.ChunkCodec;
import dev.custody.mirror.ChunkPayload;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.model.BlockBatch;
import dev.custody.runtime.EventLoop;
import dev.custody.storage.Layers;
import java.util.function.Consumer;

/** Reads the sources of one compressed chunk, and decodes it off the event loop. */
final class ChunkDecoding {
    private final EventLoop loop;
    private final DeltaChunk chunk;
    private final Consumer<DeltaChunk> callback;
    private BlockBatch base = BlockBatch.EMPTY;
    private BlockBatch referenced = BlockBatch.EMPTY;
    private int pendingReadCount = 2;

    /** {@code callback} receives {@code chunk} itself if that cannot be decoded. */
    ChunkDecoding(EventLoop loop, DeltaChunk chunk, Consumer<DeltaChunk> callback) {
        this.loop = loop;
        this.chunk = chunk;
        this.callback = callback;
    }

    /** Starts both reads now, because the layers may not stay retained. */
    void readSources(Layers layers, long baseLayerId, long stagingLayerId) {
        SourceReads.readOrOmit(layers, baseLayerId, chunk.payload().baseExtents(), blocks -> {
            base = blocks;
            completeRead();
        });
        SourceReads.readOrOmit(layers, stagingLayerId, chunk.payload().referencedExtents(), blocks -> {
            referenced = blocks;
            completeRead();
        });
    }

    private void completeRead() {
        if (--pendingReadCount == 0) {
            loop.runInBackground(this::decodeChunk, callback);
        }
    }

    private DeltaChunk decodeChunk() {
        BlockBatch blocks = ChunkCodec.decodeBlocks(chunk.payload(), base, referenced);
        base.releaseData();
        referenced.releaseData();
        if (blocks == null) {
            return chunk;
        }
        if (chunk.getDetachedBlocks() == null) {
            // The result takes the form in which the chunk would have arrived uncompressed.
            blocks.moveToHeap();
        }
        return chunk.withPayload(ChunkPayload.createUncompressed(blocks));
    }
}
