package dev.custody.group.delta;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.model.Blocks.END_ADDRESS;

import dev.custody.group.primary.PrimaryContext;
import dev.custody.group.primary.ScanQueue;
import dev.custody.mirror.ChangeSize;
import dev.custody.mirror.PeerReport;
import dev.custody.model.Extent;
import dev.custody.storage.Layers;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Recognizes the deltas whose zero extents free more of a full standby than their data takes. The standby stages them in a
 * part of its reserve, and enforces that limit itself, so an outdated answer is safe.
 */
final class FreeingDeltas {
    private static final int EXTENTS_PER_STEP = 4_096;
    private static final long MIN_REUSE_MILLIS = 5_000;

    /** An answer is reused for this many times its scan's duration, so that polling cannot keep a scan running. */
    private static final int REUSE_FACTOR = 9;

    private record Changes(long baseLayerId, long layerId) {}

    private record Answer(boolean freesSpace, long expiryMillis) {}

    private final PrimaryContext context;
    private final Map<Changes, Answer> answers = new HashMap<>();

    FreeingDeltas(PrimaryContext context) {
        this.context = context;
    }

    /** Returns the answer of the last background scan, or false before the first has ended. */
    boolean freesSpace(PeerReport report, long baseLayerId, long layerId) {
        ChangeSize estimate = ChangeSize.estimateChanges(context.getLayers(), baseLayerId, layerId);
        if (report.maxFreeingDeltaBytes() == 0 || estimate.changedBytes() == estimate.dataBytes()) {
            return false;
        }
        var changes = new Changes(baseLayerId, layerId);
        Answer answer = answers.getOrDefault(changes, new Answer(false, Long.MIN_VALUE));
        if (context.getLoop().getMonotonicMillis() >= answer.expiryMillis()) {
            answers.keySet().removeIf(other -> !isRetained(other));
            answers.put(changes, new Answer(answer.freesSpace(), Long.MAX_VALUE));
            context.startScan(new Scan(changes, report));
        }
        return answer.freesSpace();
    }

    private boolean isRetained(Changes changes) {
        Set<Long> layerIds = new HashSet<>(Set.of(Layers.EMPTY));
        context.getCommitted().getChain().collectLayerIds(layerIds);
        return layerIds.contains(changes.baseLayerId()) && layerIds.contains(changes.layerId());
    }

    private final class Scan implements ScanQueue.Scan {
        private final Changes changes;
        private final long maxAddedBytes;
        private final long startMillis = context.getLoop().getMonotonicMillis();

        /** Those of the last slice in which the base's data has not been counted. */
        private final Deque<Extent> zeroExtents = new ArrayDeque<>();

        private long address;

        /** The delta's data less the staged data, which is either a part of it or is discarded for it. */
        private long addedBytes;

        private long freedBytes;

        Scan(Changes changes, PeerReport report) {
            this.changes = changes;
            maxAddedBytes = report.maxFreeingDeltaBytes();
            addedBytes = -report.stagedBytes();
        }

        @Override
        public void startStep(Consumer<BooleanSupplier> onRead) {
            if (!isRetained(changes) || addedBytes > maxAddedBytes) {
                onRead.accept(() -> endScan(false));
            } else if (!zeroExtents.isEmpty() && freedBytes <= maxAddedBytes) {
                Extent zeroExtent = zeroExtents.removeFirst();
                listExtents(
                        new Changes(Layers.EMPTY, changes.baseLayerId()),
                        zeroExtent,
                        slice -> countFreedBytes(zeroExtent, slice),
                        onRead);
            } else if (address < END_ADDRESS) {
                listExtents(changes, new Extent(address, END_ADDRESS, false), this::countAddedBytes, onRead);
            } else {
                onRead.accept(() -> endScan(freedBytes > addedBytes));
            }
        }

        private void listExtents(
                Changes layers,
                Extent range,
                Consumer<Layers.ExtentSlice> countSlice,
                Consumer<BooleanSupplier> onRead) {
            context.getLayers()
                    .listChangesInBackground(
                            new Layers.Query(
                                    layers.baseLayerId(),
                                    layers.layerId(),
                                    range.startAddress(),
                                    range.endAddress(),
                                    0,
                                    EXTENTS_PER_STEP),
                            slice -> {
                                countSlice.accept(slice);
                                onRead.accept(() -> true);
                            },
                            // The store reports the damage to its listener, which starts the repair.
                            _ -> onRead.accept(() -> endScan(false)));
        }

        private void countAddedBytes(Layers.ExtentSlice slice) {
            address = slice.endAddress();
            zeroExtents.clear();
            for (Extent extent : slice.extents()) {
                if (extent.zero()) {
                    zeroExtents.add(extent);
                } else {
                    addedBytes += extent.countBlocks() * BLOCK_BYTES;
                }
            }
        }

        private void countFreedBytes(Extent zeroExtent, Layers.ExtentSlice slice) {
            freedBytes +=
                    slice.extents().stream().mapToLong(Extent::countBlocks).sum() * BLOCK_BYTES;
            if (slice.endAddress() < zeroExtent.endAddress()) {
                zeroExtents.addFirst(new Extent(slice.endAddress(), zeroExtent.endAddress(), true));
            }
        }

        private boolean endScan(boolean freesSpace) {
            long nowMillis = context.getLoop().getMonotonicMillis();
            long reuseMillis = Math.max(MIN_REUSE_MILLIS, REUSE_FACTOR * (nowMillis - startMillis));
            answers.put(changes, new Answer(freesSpace, nowMillis + reuseMillis));
            return false;
        }
    }
}
