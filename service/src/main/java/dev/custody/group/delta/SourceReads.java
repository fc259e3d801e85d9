package dev.custody.group.delta;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.storage.Layers;
import java.util.List;
import java.util.function.Consumer;

/** Reads the sources of a {@link dev.custody.mirror.ChunkCodec}, without which a transfer can continue. */
final class SourceReads {
    private SourceReads() {}

    /** Calls back on the event loop, possibly inside this call. Damage gives an empty batch; the store reports it by itself. */
    static void readOrOmit(Layers layers, long layerId, List<Extent> extents, Consumer<BlockBatch> onBlocks) {
        if (layerId == Layers.EMPTY || extents.isEmpty()) {
            onBlocks.accept(BlockBatch.EMPTY);
        } else {
            layers.readExtents(layerId, extents, onBlocks, _ -> onBlocks.accept(BlockBatch.EMPTY));
        }
    }
}
