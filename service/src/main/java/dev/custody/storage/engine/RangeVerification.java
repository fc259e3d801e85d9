package dev.custody.storage.engine;

import dev.custody.storage.AddressRange;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.GroupStore;
import dev.custody.storage.Layers;
import dev.custody.storage.ReplicaHeader.LayerLink;
import dev.custody.storage.file.StorageContext;
import dev.custody.storage.layer.BlockReader;
import dev.custody.storage.layer.BlockSource;
import dev.custody.storage.layer.Mapping;
import dev.custody.storage.layer.Memtable;
import dev.custody.storage.layer.MergeScan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/** One call of {@link GroupStore#verifyRanges}. Each read covers a stripe of addresses in all layers, so merges do not affect it. */
final class RangeVerification {
    private static final int STRIPE_BLOCK_COUNT = 256;

    /** A failing disk can take seconds for each read. After this many failures in a row, the rest of a range is given up. */
    private static final int MAX_FAILURE_COUNT = 128;

    private final StorageContext context;
    private final DiskGroupStore group;
    private final Deque<AddressRange> remainingRanges;
    private final List<AddressRange> damagedRanges = new ArrayList<>();
    private final Consumer<List<AddressRange>> onDamagedRanges;
    private int failureCount;

    RangeVerification(
            StorageContext context,
            DiskGroupStore group,
            List<AddressRange> ranges,
            Consumer<List<AddressRange>> onDamagedRanges) {
        this.context = context.withoutCaches();
        this.group = group;
        this.onDamagedRanges = onDamagedRanges;
        remainingRanges = new ArrayDeque<>(ranges);
    }

    void verifyNextStripe() {
        if (remainingRanges.isEmpty() || group.isRetired()) {
            onDamagedRanges.accept(AddressRange.mergeRanges(damagedRanges, List.copyOf(remainingRanges)));
            return;
        }
        AddressRange range = remainingRanges.remove();
        long[] endAddress = {range.endAddress()};
        List<List<BlockSource>> layers = new ArrayList<>();
        for (LayerLink link : group.getTree().listLinks()) {
            layers.add(group.getTree().listSources(link.parentLayerId(), link.layerId(), memtable -> {
                Memtable copy = new Memtable();
                endAddress[0] = memtable.copyRange(range.startAddress(), endAddress[0], STRIPE_BLOCK_COUNT, copy);
                return copy;
            }));
        }
        context.reads()
                .submitRead(
                        () -> readStripe(layers, range.startAddress(), endAddress[0]),
                        address -> {
                            failureCount = 0;
                            continueAt(range, address);
                        },
                        damage -> recordDamage(range, damage));
    }

    /** Returns the end of the stripe, where its densest layer reaches the size of a read. */
    private long readStripe(List<List<BlockSource>> layers, long startAddress, long maxEndAddress) {
        long endAddress = maxEndAddress;
        for (List<BlockSource> sources : layers) {
            endAddress = scanLayer(sources, startAddress, endAddress).endAddress();
        }
        BlockReader reader = new BlockReader(context);
        for (List<BlockSource> sources : layers) {
            MergeScan.Step step = scanLayer(sources, startAddress, endAddress);
            reader.verifyHoles(step);
            List<Mapping.Data> damagedBlocks = reader.readBatch(step).damagedBlocks();
            if (!damagedBlocks.isEmpty()) {
                throw BlockReader.describeDamage(damagedBlocks, Layers.EMPTY);
            }
        }
        return endAddress;
    }

    private MergeScan.Step scanLayer(List<BlockSource> sources, long startAddress, long endAddress) {
        return new MergeScan(context, sources, startAddress, endAddress)
                .advance(STRIPE_BLOCK_COUNT, STRIPE_BLOCK_COUNT);
    }

    private void recordDamage(AddressRange range, CorruptDataException damage) {
        AddressRange first =
                damage.listRanges().isEmpty() ? range : damage.listRanges().getFirst();
        if (first.startAddress() > range.startAddress() && first.startAddress() < range.endAddress()) {
            // The addresses before the damage have not been read in all layers.
            remainingRanges.addFirst(new AddressRange(first.startAddress(), range.endAddress()));
            continueAt(new AddressRange(range.startAddress(), first.startAddress()), range.startAddress());
            return;
        }
        boolean givesUp = ++failureCount >= MAX_FAILURE_COUNT || first.endAddress() <= range.startAddress();
        long endAddress = givesUp ? range.endAddress() : Math.min(first.endAddress(), range.endAddress());
        damagedRanges.add(new AddressRange(range.startAddress(), endAddress));
        continueAt(range, endAddress);
    }

    private void continueAt(AddressRange range, long address) {
        if (address < range.endAddress()) {
            remainingRanges.addFirst(new AddressRange(address, range.endAddress()));
        }
        verifyNextStripe();
    }
}
