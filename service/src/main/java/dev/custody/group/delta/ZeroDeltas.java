package dev.custody.group.delta;

import dev.custody.model.Blocks;
import dev.custody.model.Extent;
import dev.custody.storage.BlockingQueries;
import dev.custody.storage.CacheMissException;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.Layers;
import dev.custody.storage.Layers.ChangeEstimate;
import java.util.LinkedHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/** Recognizes the deltas that only zero blocks. A full standby accepts them, because they need no space and may free some. */
final class ZeroDeltas {
    private static final int SLICE_EXTENT_COUNT = 256;
    private static final int MAX_SLICE_COUNT = 256;
    private static final int MAX_RESULT_COUNT = 8;

    private record Changes(long baseLayerId, long layerId, ChangeEstimate estimate) {}

    private final Layers layers;

    /** Spares a sender that waits for space a scan at every tick. A background scan counts as false until it ends. */
    private final LinkedHashMap<Changes, AtomicBoolean> results = new LinkedHashMap<>();

    ZeroDeltas(Layers layers) {
        this.layers = layers;
    }

    /** Also returns false for more extents than a bounded scan covers, unless the layers never held data. */
    boolean hasOnlyZeroes(long baseLayerId, long layerId) {
        var changes = new Changes(baseLayerId, layerId, layers.estimateChanges(baseLayerId, layerId));
        if (changes.estimate().dataBlockCount() == 0) {
            return true;
        }
        if (results.size() > MAX_RESULT_COUNT) {
            results.pollFirstEntry();
        }
        return results.computeIfAbsent(changes, this::startScan).get();
    }

    private AtomicBoolean startScan(Changes changes) {
        var result = new AtomicBoolean();
        try {
            result.set(scanForZeroes(layers.withoutBlocking(), changes));
        } catch (CacheMissException | CorruptDataException _) {
            layers.runQueriesInBackground(
                    Layers.Query.createUnlimited(changes.baseLayerId(), changes.layerId()),
                    queries -> result.set(scanForZeroes(queries, changes)),
                    () -> {},
                    // The store reports the damage to its listener, which starts the repair.
                    _ -> results.remove(changes));
        }
        return result;
    }

    private static boolean scanForZeroes(BlockingQueries queries, Changes changes) {
        long address = 0;
        for (int count = 0; count < MAX_SLICE_COUNT && address < Blocks.END_ADDRESS; count++) {
            Layers.ExtentSlice slice = queries.listChanges(
                    changes.baseLayerId(), changes.layerId(), address, Blocks.END_ADDRESS, SLICE_EXTENT_COUNT);
            if (!slice.extents().stream().allMatch(Extent::zero)) {
                return false;
            }
            address = slice.endAddress();
        }
        return address == Blocks.END_ADDRESS;
    }
}
