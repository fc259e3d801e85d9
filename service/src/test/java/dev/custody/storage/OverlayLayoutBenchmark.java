package dev.custody.storage;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.model.Blocks.END_ADDRESS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Compares three layouts for scattered blocks, with the store's own code and a cold page cache, and prints a JSON line
 * for each. Its arguments are a directory and the MiB of 4 KiB blocks to scatter over 64 GiB.
 */
public final class OverlayLayoutBenchmark {
    private static final long ADDRESS_COUNT = 1 << 24;
    private static final int READER_COUNT = 8;
    private static final int STEP_BLOCK_COUNT = 256;
    private static final int POINT_READ_COUNT = 2000;

    private enum Layout {
        /** A base file: each block at its address. */
        SPARSE,
        /** The log and a reference run: blocks in arrival order, and a sorted index. */
        PACKED,
        /** A packed run, copied from the log: blocks in address order. */
        SORTED
    }

    private final FileVolume volume;
    private final long[] addresses;
    private StorageContext context;

    private OverlayLayoutBenchmark(FileVolume volume, int blockCount) {
        this.volume = volume;
        addresses = new SplittableRandom(1)
                .longs(0, ADDRESS_COUNT)
                .distinct()
                .limit(blockCount)
                .toArray();
        evictCaches();
    }

    public static void main(String[] arguments) throws Exception {
        Path directory = Files.createTempDirectory(Path.of(arguments[0]), "overlay-benchmark");
        try (FileVolume volume = new FileVolume(directory)) {
            var benchmark = new OverlayLayoutBenchmark(volume, Integer.parseInt(arguments[1]) * STEP_BLOCK_COUNT);
            for (Layout layout : Layout.values()) {
                benchmark.measureLayout(layout);
            }
        }
        Files.delete(directory);
    }

    private void measureLayout(Layout layout) {
        Memtable log = writeLog();
        List<BlockSource> sources = new ArrayList<>();
        double writeSeconds = measureSeconds(() -> sources.addAll(writeOverlay(layout, log)));
        evictCaches();
        double deltaSeconds = measureSeconds(() -> readDelta(sources));
        evictCaches();
        double pointSeconds = measureSeconds(() -> readPoints(sources));
        double deleteSeconds = measureSeconds(() -> {
            BlockSource.listFiles(sources).forEach(volume::deleteFile);
            volume.syncDirectory();
        });
        volume.listFiles().forEach(volume::deleteFile);
        System.out.printf(
                Locale.ROOT,
                "{\"layout\":\"%s\",\"write_seconds\":%.2f,\"delta_read_seconds\":%.2f,"
                        + "\"point_read_micros\":%.0f,\"delete_seconds\":%.2f}%n",
                layout,
                writeSeconds,
                deltaSeconds,
                pointSeconds * 1e6 / POINT_READ_COUNT,
                deleteSeconds);
    }

    /** Every layout starts from the log, so writing that is not timed. */
    private Memtable writeLog() {
        OutputFiles output = new OutputFiles(context);
        AppendFile file = new AppendFile(output, FileKind.SEGMENT);
        Memtable memtable = new Memtable();
        SplittableRandom random = new SplittableRandom(2);
        byte[] data = new byte[BLOCK_BYTES];
        for (long address : addresses) {
            random.nextBytes(data);
            BlockBatch blocks = BlockBatch.create(List.of(new Extent(address, address + 1, false)), data);
            memtable.writeBlocks(blocks, file.getName(), file.getLength());
            file.appendBytes(ByteBuffer.wrap(blocks.getBytes()));
        }
        OutputFiles.syncAll(volume, List.of(output));
        return memtable;
    }

    private List<? extends BlockSource> writeOverlay(Layout layout, Memtable log) {
        OutputFiles output = new OutputFiles(context);
        BlockReader reader = new BlockReader(context);
        BaseWriter baseWriter = new BaseWriter(context, output, Base.EMPTY, true);
        RunWriter runWriter = new RunWriter(new AppendFile(output, FileKind.RUN));
        List<? extends BlockSource> sources = switch (layout) {
            case SPARSE -> {
                scanSources(List.of(log), step -> baseWriter.writeBlocks(reader.readVerified(step, 0)));
                yield List.of(baseWriter.finishBase());
            }
            case PACKED -> {
                scanSources(List.of(log), runWriter::writeReferences);
                yield runWriter.finishReferenceRun(0);
            }
            case SORTED -> {
                scanSources(List.of(log), step -> runWriter.writeBlocks(reader.readVerified(step, 0)));
                yield runWriter.finishPackedRun();
            }
        };
        OutputFiles.syncAll(volume, List.of(output));
        return sources;
    }

    /** Reads all blocks in address order, several steps at a time, as a delta does. */
    private void readDelta(List<BlockSource> sources) {
        List<CompletableFuture<Integer>> blockCounts = new ArrayList<>();
        try (ExecutorService readers = Executors.newFixedThreadPool(READER_COUNT)) {
            scanSources(sources, step -> {
                Supplier<Integer> read =
                        () -> new BlockReader(context).readVerified(step, 0).getDataBlockCount();
                blockCounts.add(CompletableFuture.supplyAsync(read, readers));
            });
        }
        assertThat(blockCounts.stream().mapToInt(CompletableFuture::join).sum()).isEqualTo(addresses.length);
    }

    private void readPoints(List<BlockSource> sources) {
        new SplittableRandom(3).ints(POINT_READ_COUNT, 0, addresses.length).forEach(index -> {
            MergeScan scan = new MergeScan(context, sources, addresses[index], addresses[index] + 1);
            assertThat(new BlockReader(context)
                            .readVerified(scan.advance(1, 1), 0)
                            .getDataBlockCount())
                    .isEqualTo(1);
        });
    }

    private void scanSources(List<? extends BlockSource> sources, Consumer<MergeScan.Step> consumer) {
        for (MergeScan scan = new MergeScan(context, sources, 0, END_ADDRESS); !scan.isFinished(); ) {
            consumer.accept(scan.advance(STEP_BLOCK_COUNT, STEP_BLOCK_COUNT));
        }
    }

    private void evictCaches() {
        volume.listFiles().forEach(volume::evictPages);
        context = StorageContext.create(new SimulatedEventLoop(new Scheduler(1)), volume, StorageOptions.DEFAULT);
    }

    private static double measureSeconds(Runnable action) {
        long startNanos = System.nanoTime();
        action.run();
        return (System.nanoTime() - startNanos) / 1e9;
    }
}
