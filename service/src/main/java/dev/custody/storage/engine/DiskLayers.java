package dev.custody.storage.engine;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static java.util.Objects.requireNonNull;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.storage.BlockingQueries;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.CorruptDataException.DamagedBlocks;
import dev.custody.storage.Layers;
import dev.custody.storage.LogEntry;
import dev.custody.storage.ReplicaHeader.LayerLink;
import dev.custody.storage.file.StorageContext;
import dev.custody.storage.layer.BlockReader;
import dev.custody.storage.layer.BlockSource;
import dev.custody.storage.layer.ExtentReader;
import dev.custody.storage.layer.LayerTree;
import dev.custody.storage.layer.Mapping;
import dev.custody.storage.layer.Memtable;
import dev.custody.storage.layer.MergeScan;
import dev.custody.storage.log.EntryLocation;
import dev.custody.storage.log.RecordHeader;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Answers block queries from a group's {@link LayerTree}. */
final class DiskLayers implements Layers {
    private record UncheckedSlice(BlockReader.Result result, long endAddress) {}

    /** Sources for another thread. They end early where their copy of a writable memtable does. */
    private record CapturedSources(List<BlockSource> sources, long endAddress) {
        MergeScan openScan(StorageContext context, long startAddress, long maxEndAddress) {
            return new MergeScan(context, sources, startAddress, Math.min(endAddress, maxEndAddress));
        }
    }

    private final StorageContext context;
    private final StorageContext nonBlockingContext;
    private final DiskGroupStore group;
    private final LayerTree tree;
    private final DiskGroupLog log;
    private final Predicate<DamagedBlocks> isLost;
    private final boolean marksUnreadBlocks;

    /** The blocks that {@link #isLost} has accepted for {@link CapturedQueries}, which cannot call it. */
    private final Set<DamagedBlocks> confirmedLostBlocks = new HashSet<>();

    DiskLayers(StorageContext context, DiskGroupStore group, LayerTree tree, DiskGroupLog log) {
        this(context, group, tree, log, _ -> false, false);
    }

    private DiskLayers(
            StorageContext context,
            DiskGroupStore group,
            LayerTree tree,
            DiskGroupLog log,
            Predicate<DamagedBlocks> isLost,
            boolean marksUnreadBlocks) {
        this.isLost = isLost;
        this.marksUnreadBlocks = marksUnreadBlocks;
        this.context = context;
        nonBlockingContext = context.withoutBlocking();
        this.group = group;
        this.tree = tree;
        this.log = log;
    }

    @Override
    public void createLayer(long layerId, long parentLayerId) {
        group.markDirty();
        tree.createLayer(layerId, parentLayerId);
        group.getChanges().recordLayer(layerId, parentLayerId);
        group.getHoleCheck().recordLayer(layerId, parentLayerId);
    }

    @Override
    public void writeBlocks(long layerId, LogEntry entry) {
        group.markDirty();
        BlockBatch blocks = entry.blocks();
        if (blocks != null && blocks.getExtentCount() > 0) {
            EntryLocation location = log.locateEntry(entry.index());
            long position = (long) location.position() + RecordHeader.BYTES + entry.command().length;
            tree.getWritableMemtable(layerId).writeBlocks(blocks, location.fileName(), position);
            group.recordWrite(layerId, entry.index(), blocks);
        }
    }

    @Override
    public void retainLayers(Set<Long> layerIds) {
        group.markDirty();
        tree.retainLayers(layerIds);
    }

    @Override
    public ExtentSlice listChanges(
            long baseLayerId, long layerId, long startAddress, long endAddress, int maxExtentCount) {
        MergeScan scan = new MergeScan(context, tree.listSources(baseLayerId, layerId), startAddress, endAddress);
        return group.readStoredData(() -> listSlice(scan, maxExtentCount));
    }

    @Override
    public BlockSlice readChanges(
            long baseLayerId, long layerId, long startAddress, long endAddress, int maxBlockCount) {
        MergeScan scan = new MergeScan(context, tree.listSources(baseLayerId, layerId), startAddress, endAddress);
        return group.readStoredData(
                () -> checkSlice(readSlice(scan.advance(maxBlockCount, maxBlockCount)), layerId, isLost));
    }

    @Override
    public boolean containsLayer(long layerId) {
        return tree.containsLayer(layerId);
    }

    @Override
    public Layers withoutBlocking() {
        return withContext(nonBlockingContext);
    }

    @Override
    public ExtentSlice listChangedAddresses(Query query) {
        BlockSource addresses = BlockSource.selectAddresses(tree.listSources(query.baseLayerId(), query.layerId()));
        MergeScan scan = new MergeScan(context, List.of(addresses), query.startAddress(), query.endAddress());
        return group.readStoredData(() -> listSlice(scan, query.maxExtentCount()));
    }

    @Override
    public void listChangesInBackground(
            Query query, Consumer<ExtentSlice> onSlice, Consumer<CorruptDataException> onDamage) {
        MergeScan scan = captureScan(query);
        group.submitRead(() -> listSlice(scan, query.maxExtentCount()), onSlice, onDamage);
    }

    @Override
    public void readChangesInBackground(
            Query query,
            LongConsumer onScanned,
            Consumer<BlockSlice> onSlice,
            Consumer<CorruptDataException> onDamage) {
        MergeScan scan = captureScan(query);
        Supplier<UncheckedSlice> read = () -> {
            MergeScan.Step step = scan.advance(query.maxExtentCount(), query.maxBlockCount());
            context.loop().execute(() -> onScanned.accept(step.endAddress()));
            return readSlice(step);
        };
        Consumer<UncheckedSlice> deliver = unchecked -> {
            BlockSlice slice;
            try {
                slice = group.readStoredData(() -> checkSlice(unchecked, query.layerId(), isLost));
            } catch (CorruptDataException damage) {
                onDamage.accept(damage);
                return;
            }
            onSlice.accept(slice);
        };
        group.submitRead(read, deliver, onDamage);
    }

    @Override
    public void runQueriesInBackground(
            Query query, Consumer<BlockingQueries> work, Runnable onEnd, Consumer<CorruptDataException> onDamage) {
        var queries = new CapturedQueries(query);
        Supplier<Runnable> read = () -> {
            work.accept(queries);
            return onEnd;
        };
        context.reads().submitRead(read, Runnable::run, damage -> {
            if (confirmLostBlocks(damage)) {
                onEnd.run();
            } else {
                group.reportDamage(damage);
                onDamage.accept(damage);
            }
        });
    }

    @Override
    public void setStagingLayerSource(LongSupplier source) {
        group.setStagingLayerSource(source);
    }

    @Override
    public void setFoldTargetSource(LongSupplier source) {
        group.setFoldTargetSource(source);
    }

    @Override
    public Layers markLostBlocks(Predicate<DamagedBlocks> isLostBlock, boolean marksUnread) {
        return new DiskLayers(context, group, tree, log, isLostBlock, marksUnread);
    }

    @Override
    public void readBlocks(
            long layerId,
            long startAddress,
            int blockCount,
            Consumer<byte[]> onContent,
            Consumer<CorruptDataException> onDamage) {
        group.getContentReader().readBlocks(layerId, startAddress, blockCount, onContent, onDamage);
    }

    @Override
    public void readExtents(
            long layerId,
            List<Extent> extents,
            Consumer<BlockBatch> onBlocks,
            Consumer<CorruptDataException> onDamage) {
        List<BlockSource> sources = tree.listSources(EMPTY, layerId, memtable -> memtable.copyExtents(extents));
        group.submitRead(() -> new ExtentReader(context, sources, extents).readBlocks(layerId), onBlocks, onDamage);
    }

    @Override
    public long estimateStoredBytes() {
        return BlockSource.estimateMerge(tree.listAllSources()).dataBlockCount() * BLOCK_BYTES;
    }

    @Override
    public long estimateStoredBytes(List<Long> layerIds, long liveLayerId) {
        return BlockSource.estimateMerge(tree.listOwnSources(layerIds, liveLayerId))
                        .dataBlockCount()
                * BLOCK_BYTES;
    }

    @Override
    public boolean includesChanges(long baseLayerId, long forkLayerId, long layerId) {
        return tree.includesChanges(baseLayerId, forkLayerId, layerId);
    }

    @Override
    public ChangeEstimate estimateChanges(long baseLayerId, long layerId) {
        ChangeEstimate estimate = BlockSource.estimateMerge(tree.listSources(baseLayerId, layerId));
        long dataBlockCount = estimate.dataBlockCount();
        return baseLayerId == EMPTY
                ? new ChangeEstimate(dataBlockCount, dataBlockCount, Math.min(estimate.extentCount(), dataBlockCount))
                : estimate;
    }

    /** Returns a view of these layers that reads through {@code readContext}. */
    DiskLayers withContext(StorageContext readContext) {
        return new DiskLayers(readContext, group, tree, log, isLost, marksUnreadBlocks);
    }

    /** Reports the blocks that background work found damaged, in whichever layers read them now. */
    void verifyAddresses(List<Long> addresses) {
        for (long address : addresses) {
            for (LayerLink layer : tree.listLinks()) {
                var query = new Query(layer.parentLayerId(), layer.layerId(), address, address + 1, 1, 1);
                readChangesInBackground(query, _ -> {}, slice -> slice.blocks().releaseData(), _ -> {});
            }
        }
    }

    /** Returns whether all blocks of {@code damage} are lost. */
    private boolean confirmLostBlocks(CorruptDataException damage) {
        DamagedBlocks range = damage.getDamagedBlocks();
        if (range == null
                || (!marksUnreadBlocks
                        && damage.listLocations().stream().anyMatch(location -> damage.isUnread(location.address())))) {
            return false;
        }
        List<DamagedBlocks> blocks = damage.listLocations().stream()
                .map(location -> new DamagedBlocks(range.layerId(), location.address(), location.address() + 1))
                .toList();
        return blocks.stream().allMatch(isLost) && confirmedLostBlocks.addAll(blocks);
    }

    private MergeScan captureScan(Query query) {
        return captureSources(query).openScan(context, query.startAddress(), query.endAddress());
    }

    private CapturedSources captureSources(Query query) {
        long[] endAddress = {query.endAddress()};
        int maxCount = Math.max(query.maxBlockCount(), query.maxExtentCount());
        List<BlockSource> sources = tree.listSources(query.baseLayerId(), query.layerId(), memtable -> {
            Memtable copy = new Memtable();
            endAddress[0] = memtable.copyRange(query.startAddress(), endAddress[0], maxCount, copy);
            return copy;
        });
        return new CapturedSources(sources, endAddress[0]);
    }

    private ExtentSlice listSlice(MergeScan scan, int maxExtentCount) {
        MergeScan.Step step = scan.advance(maxExtentCount, Long.MAX_VALUE);
        return new ExtentSlice(new BlockReader(context).listVerified(step), step.endAddress());
    }

    private UncheckedSlice readSlice(MergeScan.Step step) {
        BlockReader reader = new BlockReader(context);
        reader.verifyHoles(step);
        return new UncheckedSlice(reader.readBatch(step), step.endAddress());
    }

    private BlockSlice checkSlice(UncheckedSlice slice, long layerId, Predicate<DamagedBlocks> isLostBlock) {
        List<Mapping.Data> damagedBlocks = slice.result().damagedBlocks();
        if (damagedBlocks.isEmpty()) {
            return new BlockSlice(slice.result().blocks(), slice.endAddress());
        }
        Set<Mapping.Data> unreadBlocks = Set.copyOf(slice.result().unreadBlocks());
        List<Mapping.Data> repairableBlocks = damagedBlocks.stream()
                .filter(block -> (!marksUnreadBlocks && unreadBlocks.contains(block))
                        || !isLostBlock.test(new DamagedBlocks(layerId, block.startAddress(), block.endAddress())))
                .toList();
        if (!repairableBlocks.isEmpty()) {
            throw BlockReader.describeDamage(repairableBlocks, unreadBlocks, layerId);
        }
        List<Long> lostAddresses =
                damagedBlocks.stream().map(Mapping.Data::startAddress).toList();
        return new BlockSlice(slice.result().blocks().withLostBlocks(lostAddresses), slice.endAddress());
    }

    /** The two layers of a query, and the changes between them, as they were at its construction. */
    private final class CapturedQueries implements BlockingQueries {
        private final Set<DamagedBlocks> lostBlocks = Set.copyOf(confirmedLostBlocks);
        private final CapturedSources changes;
        private final Map<Long, CapturedSources> contentByLayerId = new HashMap<>();

        CapturedQueries(Query query) {
            changes = captureSources(query);
            contentByLayerId.put(
                    query.layerId(),
                    captureSources(new Query(
                            EMPTY,
                            query.layerId(),
                            query.startAddress(),
                            changes.endAddress(),
                            query.maxBlockCount(),
                            query.maxExtentCount())));
            if (query.baseLayerId() != EMPTY) {
                contentByLayerId.computeIfAbsent(
                        query.baseLayerId(), layerId -> captureSources(Query.createUnlimited(EMPTY, layerId)));
            }
        }

        @Override
        public ExtentSlice listChanges(
                long baseLayerId, long layerId, long startAddress, long endAddress, int maxExtentCount) {
            return listSlice(
                    getSources(baseLayerId, layerId).openScan(context, startAddress, endAddress), maxExtentCount);
        }

        @Override
        public BlockSlice readChanges(
                long baseLayerId, long layerId, long startAddress, long endAddress, int maxBlockCount) {
            MergeScan scan = getSources(baseLayerId, layerId).openScan(context, startAddress, endAddress);
            return checkSlice(readSlice(scan.advance(maxBlockCount, maxBlockCount)), layerId, lostBlocks::contains);
        }

        private CapturedSources getSources(long baseLayerId, long layerId) {
            return baseLayerId == EMPTY ? requireNonNull(contentByLayerId.get(layerId)) : changes;
        }
    }
}
