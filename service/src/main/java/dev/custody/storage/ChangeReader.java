package dev.custody.storage;

import dev.custody.model.Blocks;
import java.util.function.Consumer;

/**
 * Reads the changes between two layers as consecutive slices, several at a time, without blocking the event loop. Close
 * it before either layer stops being retained.
 */
public final class ChangeReader {
    private final Layers layers;
    private final long baseLayerId;
    private final long layerId;
    private final Consumer<Layers.BlockSlice> onSlice;
    private final Consumer<CorruptDataException> onDamage;
    private final ReadPipeline pipeline = new ReadPipeline();
    private long nextAddress;

    /**
     * The callbacks run in address order, never inside a call. The reader closes itself before it delivers damage or
     * the slice that ends at {@link Blocks#END_ADDRESS}, so surplus requests get no callback.
     */
    public ChangeReader(
            Layers layers,
            long baseLayerId,
            long layerId,
            long startAddress,
            Consumer<Layers.BlockSlice> onSlice,
            Consumer<CorruptDataException> onDamage) {
        this.layers = layers;
        this.baseLayerId = baseLayerId;
        this.layerId = layerId;
        this.onSlice = onSlice;
        this.onDamage = onDamage;
        nextAddress = startAddress;
    }

    /** Requests the slice after those requested so far. The caller bounds how many are pending. */
    public void requestSlice(int maxBlockCount, int maxExtentCount) {
        pipeline.addRead(slot -> layers.readChangesInBackground(
                new Layers.Query(baseLayerId, layerId, nextAddress, Blocks.END_ADDRESS, maxBlockCount, maxExtentCount),
                endAddress -> {
                    nextAddress = endAddress;
                    if (endAddress < Blocks.END_ADDRESS) {
                        slot.finishScan();
                    }
                },
                slice -> slot.deliver(slice.endAddress() == Blocks.END_ADDRESS, () -> onSlice.accept(slice)),
                damage -> slot.deliver(true, () -> onDamage.accept(damage))));
    }

    /** Drops all pending callbacks. Idempotent. */
    public void close() {
        pipeline.close();
    }
}
