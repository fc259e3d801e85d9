package dev.custody.storage.engine;

import static java.util.Objects.requireNonNull;

import dev.custody.storage.CacheMissException;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.Layers;
import dev.custody.storage.file.StorageContext;
import dev.custody.storage.layer.BlockReader;
import dev.custody.storage.layer.BlockSource;
import dev.custody.storage.layer.LayerTree;
import dev.custody.storage.layer.Memtable;
import dev.custody.storage.layer.MergeScan;
import dev.custody.storage.layer.RunDirectory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Serves one group's {@link Layers#readBlocks}: on the event loop from memory, and otherwise on a thread. A miss on the loop
 * submits the device's read there. So while most reads miss and several are in flight, they go to a thread in batches at once.
 */
final class ContentReader {
    /** Copying and verifying more than this on the event loop would cost its other groups more than a hand-off does. */
    private static final int MAX_INLINE_BLOCK_COUNT = 32;

    /** Each read of a batch waits for the submission and the end of the others. */
    private static final int MAX_BATCH_READ_COUNT = 4;

    /** The weight of the latest read in {@link #missFraction}. */
    private static final double MISS_WEIGHT = 1.0 / 16;

    /** With the sources of the layer at the call. Other threads may use it once {@link #captureSources} has run. */
    private static final class Read {
        final long layerId;
        final long startAddress;
        final int blockCount;
        final @Nullable RunDirectory directory;
        final List<BlockSource> sources;
        final Consumer<byte[]> onContent;
        final Consumer<CorruptDataException> onDamage;
        UnaryOperator<BlockSource> captureSource = UnaryOperator.identity();
        byte @Nullable [] content;

        @Nullable
        CorruptDataException damage;

        Read(
                LayerTree tree,
                StorageContext context,
                long layerId,
                long startAddress,
                int blockCount,
                Consumer<byte[]> onContent,
                Consumer<CorruptDataException> onDamage) {
            this.layerId = layerId;
            this.startAddress = startAddress;
            this.blockCount = blockCount;
            this.onContent = onContent;
            this.onDamage = onDamage;
            directory = tree.findDirectory(layerId, context.indexCache());
            sources = directory == null ? tree.listSources(Layers.EMPTY, layerId) : List.of();
        }

        @SuppressWarnings("ReferenceEquality") // Memtables have no other equality.
        void captureSources(LayerTree tree) {
            Memtable writable = tree.findWritableMemtable(layerId);
            if (writable != null) {
                Memtable copy = new Memtable();
                writable.copyRange(startAddress, startAddress + blockCount, blockCount, copy);
                captureSource = source -> source == writable ? copy : source;
            }
        }

        /** Returns false after a miss, which has started the device's read. It leaves damage too to {@link #finishRead}. */
        boolean tryRead(StorageContext nonBlockingContext) {
            try {
                content = readContent(nonBlockingContext);
                return true;
            } catch (CacheMissException | CorruptDataException _) {
                return false;
            }
        }

        void finishRead(StorageContext context) {
            try {
                content = content == null ? readContent(context) : content;
            } catch (CorruptDataException exception) {
                damage = exception;
            }
        }

        private byte[] readContent(StorageContext context) {
            long endAddress = startAddress + blockCount;
            List<BlockSource> selected = new ArrayList<>(
                    directory == null ? sources : directory.selectSources(context, startAddress, endAddress));
            selected.replaceAll(captureSource);
            // With one extent allowed per block, a single step covers the whole range.
            int maxCount = Math.max(1, blockCount);
            MergeScan.Step step =
                    new MergeScan(context, selected, startAddress, endAddress).advance(maxCount, maxCount);
            return new BlockReader(context).readContent(step, layerId);
        }
    }

    /** {@code start} hands it to a thread. Deletions and folds wait for it from its first read on. */
    private record Batch(List<Read> reads, Runnable start) {}

    private final StorageContext context;
    private final StorageContext nonBlockingContext;
    private final LayerTree tree;
    private final Consumer<CorruptDataException> damageReporter;
    private @Nullable Batch openBatch;
    private int pendingReadCount;
    private double missFraction;

    ContentReader(StorageContext context, LayerTree tree, Consumer<CorruptDataException> damageReporter) {
        this.context = context;
        nonBlockingContext = context.withoutBlocking();
        this.tree = tree;
        this.damageReporter = damageReporter;
    }

    void readBlocks(
            long layerId,
            long startAddress,
            int blockCount,
            Consumer<byte[]> onContent,
            Consumer<CorruptDataException> onDamage) {
        var read = new Read(tree, context, layerId, startAddress, blockCount, onContent, onDamage);
        boolean isShort = blockCount <= MAX_INLINE_BLOCK_COUNT;
        boolean isBatched = isShort && missFraction > 0.5 && pendingReadCount > 0;
        if (isShort && !isBatched) {
            boolean isHit = read.tryRead(nonBlockingContext);
            recordLookups(1, isHit ? 0 : 1);
            if (isHit) {
                onContent.accept(requireNonNull(read.content));
                return;
            }
        }
        read.captureSources(tree);
        pendingReadCount++;
        if (isBatched) {
            addToBatch(read);
        } else {
            context.reads().submitRead(() -> finishReads(List.of(read)), this::deliverResults, onDamage);
        }
    }

    private void addToBatch(Read read) {
        if (openBatch == null) {
            List<Read> reads = new ArrayList<>(MAX_BATCH_READ_COUNT);
            openBatch = new Batch(
                    reads,
                    context.reads()
                            .prepareRead(
                                    () -> runBatch(reads),
                                    missCount -> {
                                        recordLookups(reads.size(), missCount);
                                        deliverResults(reads);
                                    },
                                    read.onDamage));
            context.loop().execute(this::startOpenBatch);
        }
        openBatch.reads().add(read);
        if (openBatch.reads().size() == MAX_BATCH_READ_COUNT) {
            startOpenBatch();
        }
    }

    private void startOpenBatch() {
        if (openBatch != null) {
            openBatch.start().run();
            openBatch = null;
        }
    }

    /** Starts all the device's reads before it waits for one, and returns their number. */
    private int runBatch(List<Read> reads) {
        int missCount = 0;
        for (Read read : reads) {
            missCount += read.tryRead(nonBlockingContext) ? 0 : 1;
        }
        finishReads(reads);
        return missCount;
    }

    private List<Read> finishReads(List<Read> reads) {
        reads.forEach(read -> read.finishRead(context));
        return reads;
    }

    private void deliverResults(List<Read> reads) {
        pendingReadCount -= reads.size();
        for (Read read : reads) {
            if (read.damage == null) {
                read.onContent.accept(requireNonNull(read.content));
            } else {
                damageReporter.accept(read.damage);
                read.onDamage.accept(read.damage);
            }
        }
    }

    private void recordLookups(int readCount, int missCount) {
        missFraction += MISS_WEIGHT * (missCount - readCount * missFraction);
    }
}
