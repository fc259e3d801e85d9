package dev.custody.group.delta;

import dev.custody.model.Blocks;
import dev.custody.model.Extent;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.Layers;
import dev.custody.storage.Layers.ChangeEstimate;
import org.jspecify.annotations.Nullable;

/** Recognizes the deltas that only zero blocks. A full standby accepts them, because they need no space and may free some. */
final class ZeroDeltas {
    private static final int SLICE_EXTENT_COUNT = 256;
    private static final int MAX_SLICE_COUNT = 256;

    private record Changes(long baseLayerId, long layerId, ChangeEstimate estimate) {}

    private final Layers layers;

    /** Spares a sender that waits for space a scan at every tick. */
    private @Nullable Changes lastChangesWithData;

    ZeroDeltas(Layers layers) {
        this.layers = layers;
    }

    /** Also returns false for more extents than a bounded scan covers, unless the layers never held data. */
    boolean hasOnlyZeroes(long baseLayerId, long layerId) {
        var changes = new Changes(baseLayerId, layerId, layers.estimateChanges(baseLayerId, layerId));
        if (changes.estimate().dataBlockCount() == 0) {
            return true;
        }
        if (!changes.equals(lastChangesWithData) && scanForZeroes(baseLayerId, layerId)) {
            return true;
        }
        lastChangesWithData = changes;
        return false;
    }

    private boolean scanForZeroes(long baseLayerId, long layerId) {
        long address = 0;
        try {
            for (int count = 0; count < MAX_SLICE_COUNT && address < Blocks.END_ADDRESS; count++) {
                Layers.ExtentSlice slice =
                        layers.listChanges(baseLayerId, layerId, address, Blocks.END_ADDRESS, SLICE_EXTENT_COUNT);
                if (!slice.extents().stream().allMatch(Extent::zero)) {
                    return false;
                }
                address = slice.endAddress();
            }
        } catch (CorruptDataException _) {
            // The store reports the damage to its listener, which starts the repair.
            return false;
        }
        return address == Blocks.END_ADDRESS;
    }
}
