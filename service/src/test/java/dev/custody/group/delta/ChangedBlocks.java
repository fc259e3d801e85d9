package dev.custody.group.delta;

import static dev.custody.model.Blocks.BLOCK_BYTES;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.runtime.EventLoop;
import dev.custody.storage.BlockingQueries;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.Layers;
import dev.custody.storage.LogEntry;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** Layers between which the first blocks of the first disk have changed. Layer 0 is the base. */
final class ChangedBlocks implements Layers {
    private record Content(int blockCount, LongFunction<byte[]> blockSource) {
        static Content wrapBytes(byte[] bytes) {
            return new Content(
                    bytes.length / BLOCK_BYTES,
                    address ->
                            Arrays.copyOfRange(bytes, (int) address * BLOCK_BYTES, (int) (address + 1) * BLOCK_BYTES));
        }

        BlockBatch readExtents(List<Extent> extents) {
            long[] addresses = extents.stream()
                    .flatMapToLong(extent ->
                            LongStream.range(extent.startAddress(), Math.min(extent.endAddress(), blockCount)))
                    .toArray();
            ByteBuffer data = ByteBuffer.allocate(addresses.length * BLOCK_BYTES);
            LongStream.of(addresses).mapToObj(blockSource).forEach(data::put);
            return BlockBatch.create(Extent.joinAddresses(LongStream.of(addresses)), data.array());
        }
    }

    private final EventLoop loop;
    private final Content content;
    private final int blockCount;
    private Content baseContent = Content.wrapBytes(new byte[0]);
    private long baseReadBlockCount;
    private long damagedAddress = -1;
    private double sourceBytesPerMilli = Double.POSITIVE_INFINITY;
    private double sourceReadEndMillis = Double.NEGATIVE_INFINITY;

    ChangedBlocks(EventLoop loop, byte[] content) {
        this(loop, content.length / BLOCK_BYTES, Content.wrapBytes(content).blockSource());
    }

    ChangedBlocks(EventLoop loop, int blockCount, LongFunction<byte[]> blockSource) {
        this.loop = loop;
        this.content = new Content(blockCount, blockSource);
        this.blockCount = blockCount;
    }

    void setBaseContent(byte[] newBaseContent) {
        baseContent = Content.wrapBytes(newBaseContent);
    }

    void setBaseContent(int baseBlockCount, LongFunction<byte[]> blockSource) {
        baseContent = new Content(baseBlockCount, blockSource);
    }

    /** Makes the calls of {@link #readExtents} queue at a disk with this rate. */
    void setSourceReadRate(long bytesPerSecond) {
        sourceBytesPerMilli = bytesPerSecond / 1000.0;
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
        BlockBatch blocks = content.readExtents(List.of(new Extent(startAddress, sliceEndAddress, false)));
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
        baseReadBlockCount += layerId == 0 ? Extent.countBlocks(extents) : 0;
        long nowMillis = loop.getMonotonicMillis();
        sourceReadEndMillis = Math.max(sourceReadEndMillis, (double) nowMillis)
                + Extent.countBlocks(extents) * BLOCK_BYTES / sourceBytesPerMilli;
        loop.schedule(
                Duration.ofMillis((long) sourceReadEndMillis - nowMillis),
                () -> loop.runInBackground(
                        () -> (layerId == 0 ? baseContent : content).readExtents(extents), onBlocks));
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
    public Layers markLostBlocks(Predicate<CorruptDataException.DamagedBlocks> isLost, boolean marksUnreadBlocks) {
        return this;
    }

    @Override
    public void runQueriesInBackground(
            Query query, Consumer<BlockingQueries> work, Runnable onEnd, Consumer<CorruptDataException> onDamage) {
        throw new UnsupportedOperationException();
    }
}
