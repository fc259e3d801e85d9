package dev.custody.group.backup;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.group.rpc.GroupReply.DiskDiff;
import dev.custody.mirror.Layout;
import dev.custody.model.BlockBatch;
import dev.custody.model.Blocks;
import dev.custody.model.Extent;
import dev.custody.storage.BlockingQueries;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.Layers;
import dev.custody.storage.Layers.BlockSlice;
import dev.custody.storage.Layers.ExtentSlice;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares, in bounded steps, the blocks written since a fork with the fork's content, disk by disk. */
final class LayerComparison {
    private static final int STEP_EXTENT_COUNT = 2_048;
    private static final int STEP_READ_COUNT = 32;
    private static final int STEP_BLOCK_COUNT = 128;
    private static final ByteBuffer ZERO_BLOCK =
            ByteBuffer.allocate(BLOCK_BYTES).asReadOnlyBuffer();

    private final Layers layers;
    private final Layout layout;
    private final List<String> diskNames;
    private final List<String> forkDiskNames;
    private final long[] diskEndAddresses;
    private final long forkLayerId;
    private final List<DiskDiff> results = new ArrayList<>();
    private long address;

    /** The fork holds no data from {@link #address} up to here, as far as is known. */
    private long forkHoleEndAddress;

    private long divergedBlockCount;
    private long differingBlockCount;

    /** {@code forkDiskNames} is null if the fork has the disk numbers of {@code layout}. */
    LayerComparison(Layers layers, Layout layout, long forkLayerId, @Nullable List<String> forkDiskNames) {
        this.forkDiskNames = Objects.requireNonNullElse(forkDiskNames, layout.diskNames());
        this.layers = layers;
        this.layout = layout;
        this.diskNames = layout.diskNames();
        this.diskEndAddresses = layout.listEndAddresses();
        this.forkLayerId = forkLayerId;
    }

    List<DiskDiff> listResults() {
        // A removed disk keeps its number, and has no blocks.
        return IntStream.range(0, results.size())
                .filter(number -> diskEndAddresses[number] > Blocks.toAddress(number, 0))
                .mapToObj(results::get)
                .toList();
    }

    boolean isFinished() {
        return results.size() == diskNames.size();
    }

    /** Compares the next ranges as they are in {@code layerId}, on another thread. No method may be called until a callback runs. */
    void compareNextRanges(long layerId, Runnable onCompared, Consumer<CorruptDataException> onDamage) {
        if (isFinished()) {
            onCompared.run();
            return;
        }
        var query = new Layers.Query(
                forkLayerId, layerId, address, diskEndAddresses[results.size()], STEP_BLOCK_COUNT, STEP_EXTENT_COUNT);
        layers.runQueriesInBackground(
                query, queries -> compareRanges(queries, layerId, query.endAddress()), onCompared, onDamage);
    }

    /** The counts cover the blocks below {@link #address} at each query, so it can continue after one has thrown. */
    private void compareRanges(BlockingQueries queries, long layerId, long diskEndAddress) {
        ExtentSlice changes = address < diskEndAddress && layout.isRenumbered(results.size(), forkDiskNames)
                ? new ExtentSlice(List.of(new Extent(address, diskEndAddress, false)), diskEndAddress)
                : queries.listChanges(forkLayerId, layerId, address, diskEndAddress, STEP_EXTENT_COUNT);
        boolean isNewDisk = forkLayerId == Layers.EMPTY || !forkDiskNames.contains(diskNames.get(results.size()));
        int readCount = 0;
        long readBlockCount = 0;
        for (Extent extent : changes.extents()) {
            if (isNewDisk) {
                // A block of zeroes is never stored as data, so every block of data differs.
                divergedBlockCount += extent.countBlocks();
                differingBlockCount += extent.zero() ? 0 : extent.countBlocks();
                continue;
            }
            if (extent.zero() && extent.endAddress() <= forkHoleEndAddress) {
                address = extent.endAddress();
                divergedBlockCount += extent.countBlocks();
                continue;
            }
            address = comparePrefix(queries, layerId, extent);
            readBlockCount += address - extent.startAddress();
            if (extent.zero()) {
                findForkHole(queries, diskEndAddress);
            }
            if (address < extent.endAddress()
                    || ((++readCount == STEP_READ_COUNT || readBlockCount >= STEP_BLOCK_COUNT)
                            && address < diskEndAddress)) {
                return;
            }
        }
        address = changes.endAddress();
        if (address == diskEndAddress) {
            results.add(new DiskDiff(
                    diskNames.get(results.size()),
                    divergedBlockCount * BLOCK_BYTES,
                    differingBlockCount * BLOCK_BYTES));
            address = Blocks.toAddress(results.size(), 0);
            divergedBlockCount = 0;
            differingBlockCount = 0;
        }
    }

    /** Zeroes in a hole of the fork cannot differ from it, so a thin disk's trims are counted without any read. */
    private void findForkHole(BlockingQueries queries, long diskEndAddress) {
        if (address == diskEndAddress) {
            forkHoleEndAddress = diskEndAddress;
            return;
        }
        long shift = computeForkShift();
        ExtentSlice data = queries.listChanges(Layers.EMPTY, forkLayerId, address + shift, diskEndAddress + shift, 1);
        forkHoleEndAddress = (data.extents().isEmpty()
                        ? data.endAddress()
                        : data.extents().getFirst().startAddress())
                - shift;
    }

    /** Returns the distance from the current disk to the fork's disk of that name. */
    private long computeForkShift() {
        int diskNumber = results.size();
        int forkDiskNumber = forkDiskNames.indexOf(diskNames.get(diskNumber));
        return Blocks.toAddress(forkDiskNumber, 0) - Blocks.toAddress(diskNumber, 0);
    }

    /** Compares as much of the extent as one read of each side covers, and returns where that ends. */
    private long comparePrefix(BlockingQueries queries, long layerId, Extent extent) {
        long startAddress = extent.startAddress();
        BlockSlice current =
                queries.readChanges(Layers.EMPTY, layerId, startAddress, extent.endAddress(), STEP_BLOCK_COUNT);
        long shift = computeForkShift();
        BlockSlice fork = queries.readChanges(
                Layers.EMPTY, forkLayerId, startAddress + shift, current.endAddress() + shift, STEP_BLOCK_COUNT);
        long endAddress = fork.endAddress() - shift;
        Map<Long, ByteBuffer> currentBlocks = indexBlocks(current.blocks(), endAddress, shift);
        Map<Long, ByteBuffer> forkBlocks = indexBlocks(fork.blocks(), fork.endAddress(), 0);
        differingBlockCount += Stream.concat(currentBlocks.keySet().stream(), forkBlocks.keySet().stream())
                .distinct()
                .filter(key ->
                        !currentBlocks.getOrDefault(key, ZERO_BLOCK).equals(forkBlocks.getOrDefault(key, ZERO_BLOCK)))
                .count();
        divergedBlockCount += endAddress - startAddress;
        return endAddress;
    }

    /** Maps each address below {@code endAddress}, plus {@code shift}, to its block. The batch has no zero extents. */
    private static Map<Long, ByteBuffer> indexBlocks(BlockBatch batch, long endAddress, long shift) {
        Map<Long, ByteBuffer> blocks = new HashMap<>();
        for (Extent extent : batch.listExtents()) {
            for (long key = extent.startAddress(); key < Math.min(extent.endAddress(), endAddress); key++) {
                blocks.put(
                        key + shift,
                        ByteBuffer.wrap(batch.getBytes(), batch.getDataOffset(blocks.size()), BLOCK_BYTES));
            }
        }
        return blocks;
    }
}
