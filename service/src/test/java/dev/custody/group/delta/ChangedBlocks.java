package dev.custody.group.delta;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.runtime.EventLoop;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.Layers;
import dev.custody.storage.LogEntry;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** Layers between which the first blocks of the first disk have changed to {@code content}. */
final class ChangedBlocks implements Layers {
    private final EventLoop loop;
    private final byte[] content;
    private final int blockCount;
    private long damagedAddress = -1;

    ChangedBlocks(EventLoop loop, byte[] content) {
        this.loop = loop;
        this.content = content;
        this.blockCount = content.length / BLOCK_BYTES;
    }

    void setDamagedAddress(long address) {
        damagedAddress = address;
    }

    @Override
    public BlockSlice readChanges(
            long baseLayerId, long layerId, long startAddress, long endAddress, int maxBlockCount) {
        int sliceEndAddress = (int) Math.min(startAddress + maxBlockCount, blockCount);
        BlockBatch blocks = BlockBatch.create(
                List.of(new Extent(startAddress, sliceEndAddress, false)),
                Arrays.copyOfRange(content, (int) startAddress * BLOCK_BYTES, sliceEndAddress * BLOCK_BYTES));
        return new BlockSlice(blocks, sliceEndAddress == blockCount ? endAddress : sliceEndAddress);
    }

    @Override
    public void readChangesInBackground(
            Query query,
            LongConsumer onScanned,
            Consumer<BlockSlice> onSlice,
            Consumer<CorruptDataException> onDamage) {
        BlockSlice slice = readChanges(
                query.baseLayerId(), query.layerId(), query.startAddress(), query.endAddress(), query.maxBlockCount());
        loop.execute(() -> onScanned.accept(slice.endAddress()));
        loop.runInBackground(
                () -> query.startAddress() <= damagedAddress && damagedAddress < slice.endAddress(), isDamaged -> {
                    if (isDamaged) {
                        onDamage.accept(new CorruptDataException("address=" + damagedAddress));
                    } else {
                        onSlice.accept(slice);
                    }
                });
    }

    @Override
    public ChangeEstimate estimateChanges(long baseLayerId, long layerId) {
        return new ChangeEstimate(blockCount, blockCount, 1);
    }

    @Override
    public ExtentSlice listChanges(
            long baseLayerId, long layerId, long startAddress, long endAddress, int maxExtentCount) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void listChangesInBackground(
            Query query, Consumer<ExtentSlice> onSlice, Consumer<CorruptDataException> onDamage) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void readBlocks(
            long layerId,
            long startAddress,
            int blockCount,
            Consumer<byte[]> onContent,
            Consumer<CorruptDataException> onDamage) {
        loop.execute(() -> {
            if (startAddress <= damagedAddress && damagedAddress < startAddress + blockCount) {
                onDamage.accept(new CorruptDataException("address=" + damagedAddress));
            } else {
                int offset = (int) startAddress * BLOCK_BYTES;
                onContent.accept(Arrays.copyOfRange(content, offset, offset + blockCount * BLOCK_BYTES));
            }
        });
    }

    /** The base has no data. */
    @Override
    public void readExtents(
            long layerId,
            List<Extent> extents,
            Consumer<BlockBatch> onBlocks,
            Consumer<CorruptDataException> onDamage) {
        loop.execute(() -> onBlocks.accept(BlockBatch.EMPTY));
    }

    @Override
    public void createLayer(long layerId, long parentLayerId) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void writeBlocks(long layerId, LogEntry entry) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void retainLayers(Set<Long> layerIds) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void setStagingLayerSource(LongSupplier source) {}

    @Override
    public void setFoldTargetSource(LongSupplier source) {}

    @Override
    public Layers markLostBlocks(Predicate<CorruptDataException.DamagedBlocks> isLost) {
        return this;
    }
}
