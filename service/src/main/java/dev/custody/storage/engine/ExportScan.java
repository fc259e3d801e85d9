package dev.custody.storage.engine;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.model.Blocks.END_ADDRESS;

import dev.custody.storage.AddressRange;
import dev.custody.storage.CopyBasis;
import dev.custody.storage.Layers;
import dev.custody.storage.ReplicaChunk;
import dev.custody.storage.ReplicaHeader;
import dev.custody.storage.ReplicaHeader.LayerLink;
import dev.custody.storage.file.StorageContext;
import dev.custody.storage.layer.BlockSource;
import dev.custody.storage.layer.Memtable;
import dev.custody.storage.layer.MergeScan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the blocks of an export. It covers one <em>stripe</em> of addresses in all layers before the next, so that one address
 * describes the progress whichever layers are merged later. One thread at a time uses it.
 */
final class ExportScan {
    /** {@code completedAddress} is the end of the stripe that this step completes, or else 0. */
    record LayerStep(long layerId, MergeScan.Step step, long completedAddress) {}

    private record LayerWrites(long layerId, List<BlockSource> sources) {}

    private record Range(long endAddress, List<LayerWrites> layers) {}

    private record LayerScan(long layerId, MergeScan scan) {}

    private final Deque<Range> ranges = new ArrayDeque<>();
    private final Queue<LayerScan> stripeScans = new ArrayDeque<>();
    private final Set<Long> unchangedIds;

    /** The changes since the oldest index of the basis, or null without a basis. */
    private final @Nullable List<BlockSource> allChanges;

    private long stripeEndAddress;

    /** Captures the sources of {@code group}, whose memtables are frozen. */
    ExportScan(DiskGroupStore group, ReplicaHeader header) {
        List<LayerWrites> layers = header.layers().stream()
                .map(link -> new LayerWrites(
                        link.layerId(), group.getTree().listSources(link.parentLayerId(), link.layerId())))
                .toList();
        CopyBasis basis = header.basis();
        unchangedIds = basis == null ? Set.of() : listUnchangedLayers(header);
        allChanges = basis == null ? null : group.getChanges().listSourcesSince(basis.getOldestIndex());
        if (basis != null) {
            for (CopyBasis.HeldRange range : basis.ranges()) {
                List<BlockSource> changes = group.getChanges().listSourcesSince(range.appliedIndex());
                List<LayerWrites> changedLayers = selectChanges(layers, unchangedIds, changes);
                // Interrupted copies have replaced the damaged ranges below the last held range.
                if (range.endAddress() == END_ADDRESS) {
                    basis.damagedRanges().forEach(damaged -> addDamagedRange(damaged, layers, changedLayers));
                }
                addRange(range.endAddress(), changedLayers);
            }
        }
        ranges.add(new Range(END_ADDRESS, layers));
    }

    boolean isFinished() {
        return stripeEndAddress == END_ADDRESS && stripeScans.isEmpty();
    }

    /** See {@link ReplicaChunk.LostBlock#isUnchanged}. Any thread may call it. */
    boolean isUnchanged(StorageContext context, long layerId, long address) {
        return allChanges != null
                && (unchangedIds.contains(layerId)
                        || new MergeScan(context, allChanges, address, address + 1)
                                .advance(1, 1)
                                .extents()
                                .isEmpty());
    }

    /** Returns an empty step once the scan is finished. */
    LayerStep advance(StorageContext context, int maxExtentCount, int maxBlockCount) {
        if (stripeScans.isEmpty()) {
            startStripe(context);
        }
        LayerScan layer = stripeScans.element();
        MergeScan.Step step = layer.scan().advance(maxExtentCount, maxBlockCount);
        if (layer.scan().isFinished()) {
            stripeScans.remove();
        }
        return new LayerStep(layer.layerId(), step, stripeScans.isEmpty() ? stripeEndAddress : 0);
    }

    /** The root's gaps are sent as zeroes, which hide the receiver's base. */
    private void addDamagedRange(AddressRange range, List<LayerWrites> layers, List<LayerWrites> changedLayers) {
        addRange(range.startAddress(), changedLayers);
        addRange(range.endAddress(), selectChanges(layers, Set.of(), List.of(Memtable.createZeroes(range))));
    }

    private void addRange(long endAddress, List<LayerWrites> layers) {
        if (endAddress > (ranges.isEmpty() ? 0 : ranges.getLast().endAddress())) {
            ranges.add(new Range(endAddress, layers));
        }
    }

    /**
     * A layer whose child has another origin has had a descendant all along, and so has not been written. The receiver may
     * have folded later layers into it, and then cannot add a run there.
     */
    private static Set<Long> listUnchangedLayers(ReplicaHeader header) {
        Map<Long, Long> originIds = CopyBasis.mapOrigins(header.listFirstOrigins());
        Set<Long> layerIds = new HashSet<>();
        for (LayerLink link : header.layers()) {
            if (link.parentLayerId() != Layers.EMPTY
                    && !Objects.equals(originIds.get(link.layerId()), originIds.get(link.parentLayerId()))) {
                layerIds.add(link.parentLayerId());
            }
        }
        return layerIds;
    }

    /** The root, which is first, has no record of a trim that was folded, so its gaps are sent as zeroes. */
    private static List<LayerWrites> selectChanges(
            List<LayerWrites> layers, Set<Long> unchangedIds, List<BlockSource> changes) {
        long rootId = layers.getFirst().layerId();
        return layers.stream()
                .filter(layer -> !unchangedIds.contains(layer.layerId()))
                .map(layer -> new LayerWrites(
                        layer.layerId(),
                        List.of(
                                layer.layerId() == rootId
                                        ? BlockSource.selectContent(changes, layer.sources())
                                        : BlockSource.selectWrites(changes, layer.sources()))))
                .toList();
    }

    /** Reads only indexes, to end the stripe where the densest layer reaches its size. */
    private void startStripe(StorageContext context) {
        long startAddress = stripeEndAddress;
        if (ranges.element().endAddress() == startAddress && startAddress < END_ADDRESS) {
            ranges.remove();
        }
        Range range = ranges.element();
        int maxBlockCount = (int) (context.options().computeCopyStripeBytes() / BLOCK_BYTES);
        stripeEndAddress = range.endAddress();
        List<MergeScan.Step> steps = new ArrayList<>();
        for (LayerWrites layer : range.layers()) {
            steps.add(new MergeScan(context, layer.sources(), startAddress, stripeEndAddress)
                    .advance(maxBlockCount, maxBlockCount));
            stripeEndAddress = steps.getLast().endAddress();
        }
        for (int layerIndex = 0; layerIndex < steps.size(); layerIndex++) {
            LayerWrites layer = range.layers().get(layerIndex);
            boolean isOnlyCandidate = stripeScans.isEmpty() && layerIndex == steps.size() - 1;
            if (isOnlyCandidate || hasContentInStripe(steps.get(layerIndex))) {
                stripeScans.add(new LayerScan(
                        layer.layerId(), new MergeScan(context, layer.sources(), startAddress, stripeEndAddress)));
            }
        }
    }

    /** Holes count, because they must be verified. */
    private boolean hasContentInStripe(MergeScan.Step step) {
        return (!step.extents().isEmpty() && step.extents().getFirst().startAddress() < stripeEndAddress)
                || !step.holes().isEmpty()
                || !step.unreadable().isEmpty();
    }
}
