package dev.custody.group.delta;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.runtime.EventLoop;
import dev.custody.storage.BlockingQueries;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.Layers;
import dev.custody.storage.LogEntry;
import java.io.ByteArrayOutputStream;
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
    private byte[] baseContent = new byte[0];
    private long baseReadBlockCount;
    private long damagedAddress = -1;

    ChangedBlocks(EventLoop loop, byte[] content) {
        this.loop = loop;
        this.content = content;
        this.blockCount = content.length / BLOCK_BYTES;
    }

    void setBaseContent(byte[] newBaseContent) {
        baseContent = newBaseContent;
    }

    long getBaseReadBlockCount() {
        return baseReadBlockCount;
    }

    void setDamagedAddress(long address) {
        damagedAddress = address;
    }

    @Override
    public boolean containsLayer(long layerId) {
        return true;
    }

    @Override
    public Layers withoutBlocking() {
        return this;
    }

    @Override
    public ExtentSlice listChangedAddresses(Query query) {
        throw new UnsupportedOperationException();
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
    public boolean includesChanges(long baseLayerId, long forkLayerId, long layerId) {
        throw new UnsupportedOperationException();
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
        throw new UnsupportedOperationException();
    }

    @Override
    public void readExtents(
            long layerId,
            List<Extent> extents,
            Consumer<BlockBatch> onBlocks,
            Consumer<CorruptDataException> onDamage) {
        baseReadBlockCount += Extent.countBlocks(extents);
        List<Extent> dataExtents = extents.stream()
                .filter(extent -> extent.endAddress() * BLOCK_BYTES <= baseContent.length)
                .toList();
        var data = new ByteArrayOutputStream();
        for (Extent extent : dataExtents) {
            data.write(
                    baseContent, (int) extent.startAddress() * BLOCK_BYTES, (int) extent.countBlocks() * BLOCK_BYTES);
        }
        loop.runInBackground(() -> BlockBatch.create(dataExtents, data.toByteArray()), onBlocks);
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
    public long estimateStoredBytes() {
        throw new UnsupportedOperationException();
    }

    @Override
    public long estimateStoredBytes(List<Long> layerIds, long liveLayerId) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Layers markLostBlocks(Predicate<CorruptDataException.DamagedBlocks> isLost) {
        return this;
    }

    @Override
    public void runQueriesInBackground(
            Query query, Consumer<BlockingQueries> work, Runnable onEnd, Consumer<CorruptDataException> onDamage) {
        throw new UnsupportedOperationException();
    }
}
