package dev.custody.group.delta;

import dev.custody.mirror.ChunkCodec;
import dev.custody.mirror.ChunkPayload;
import dev.custody.model.BlockBatch;
import dev.custody.runtime.EventLoop;
import dev.custody.storage.Layers;
import java.util.Optional;
import java.util.function.Consumer;

/** Reads the sources of one compressed chunk, and decodes it off the event loop. */
public final class ChunkDecoding {
    private final EventLoop loop;
    private final ChunkPayload payload;
    private final boolean movesToHeap;
    private final Consumer<Optional<BlockBatch>> callback;
    private BlockBatch base = BlockBatch.EMPTY;
    private BlockBatch referenced = BlockBatch.EMPTY;
    private int pendingReadCount = 2;

    /** {@code callback} receives no blocks if {@code payload} cannot be decoded. Only bulk data stays in a pooled buffer. */
    public ChunkDecoding(
            EventLoop loop, ChunkPayload payload, boolean isBulk, Consumer<Optional<BlockBatch>> callback) {
        this.movesToHeap = !isBulk;
        this.loop = loop;
        this.payload = payload;
        this.callback = callback;
    }

    /** Starts both reads now, because the layers may not stay retained. */
    public void readSources(Layers layers, long baseLayerId, long stagingLayerId) {
        SourceReads.readOrOmit(layers, baseLayerId, payload.baseExtents(), blocks -> {
            base = blocks;
            completeRead();
        });
        SourceReads.readOrOmit(layers, stagingLayerId, payload.referencedExtents(), blocks -> {
            referenced = blocks;
            completeRead();
        });
    }

    private void completeRead() {
        if (--pendingReadCount == 0) {
            loop.runInBackground(this::decodeBlocks, callback);
        }
    }

    private Optional<BlockBatch> decodeBlocks() {
        BlockBatch blocks = ChunkCodec.decodeBlocks(payload, base, referenced);
        base.releaseData();
        referenced.releaseData();
        if (blocks != null && movesToHeap) {
            blocks.moveToHeap();
        }
        return Optional.ofNullable(blocks);
    }
}
