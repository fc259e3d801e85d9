package dev.custody.storage.engine;

import static dev.custody.storage.engine.StoreFixture.GROUP_ID;
import static dev.custody.storage.engine.StoreFixture.OTHER_GROUP_ID;
import static dev.custody.storage.engine.StoreFixture.ROOT;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import dev.custody.storage.SpaceLedger;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.engine.BenchmarkShard.Change;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.file.FileVolume;
import dev.custody.storage.file.OutputFiles;
import dev.custody.storage.file.StorageContext;
import dev.custody.storage.layer.Base;
import dev.custody.storage.layer.BaseWriter;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Usage: {@code FoldBenchmark EMPTY_DIRECTORY delta|scattered}. See docs/internals/storage.md. */
final class FoldBenchmark {
    private static final int CHUNK_COUNT = 1536;
    private static final int CHUNK_BLOCK_COUNT = 256;
    private static final int WINDOW_CHUNK_COUNT = 16;
    private static final int PROBE_SECONDS = 10;
    private static final long PROBE_INTERVAL_NANOS = 2_000_000;
    private static final int SCATTERED_BLOCK_COUNT = 8192;

    /** Blocks are 64 checksum pages apart, so that the kernel's read-ahead does not help. */
    private static final long SCATTERED_DISTANCE = 64 * 512;

    private static final int STEP_BLOCK_COUNT = 64;

    private FoldBenchmark() {}

    public static void main(String[] arguments) {
        Path directory = Path.of(arguments[0]);
        switch (arguments[1]) {
            case "delta" -> measureDeltaFold(directory);
            case "scattered" -> measureScatteredFolds(directory);
            default ->
                throw new IllegalArgumentException("mode=%s, expected delta or scattered".formatted(arguments[1]));
        }
    }

    private static void measureDeltaFold(Path directory) {
        try (var shard = new BenchmarkShard(directory)) {
            probeWrites(shard, 2);
            System.out.println("without a fold: " + probeWrites(shard, PROBE_SECONDS));
            var window = new Semaphore(WINDOW_CHUNK_COUNT);
            for (long index = 0; index < CHUNK_COUNT; index++) {
                window.acquireUninterruptibly();
                BlockBatch blocks = TestBlocks.createData(index * CHUNK_BLOCK_COUNT, CHUNK_BLOCK_COUNT, 1);
                shard.submitChange(new Change(GROUP_ID, LayerCommand.createWrite(ROOT), blocks), true, window::release);
            }
            window.acquireUninterruptibly(WINDOW_CHUNK_COUNT);
            while (sumBaseBytes(directory) < 1 << 20) {
                probeWrites(shard, 1);
            }
            long startBytes = sumBaseBytes(directory);
            String latencies = probeWrites(shard, PROBE_SECONDS);
            System.out.printf(
                    "fold at %.0f MB/s: %s%n", (sumBaseBytes(directory) - startBytes) / 1e6 / PROBE_SECONDS, latencies);
        }
    }

    /** Writes are sent on schedule, so a stall counts for all that are due during it. */
    private static String probeWrites(BenchmarkShard shard, int seconds) {
        var change = new Change(OTHER_GROUP_ID, LayerCommand.createWrite(ROOT), TestBlocks.createData(0, 1, 1));
        List<CompletableFuture<Long>> latencies = new ArrayList<>();
        long startNanos = System.nanoTime();
        for (long offsetNanos = 0; offsetNanos < seconds * 1_000_000_000L; offsetNanos += PROBE_INTERVAL_NANOS) {
            long dueNanos = startNanos + offsetNanos;
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            var latency = new CompletableFuture<Long>();
            latencies.add(latency);
            shard.submitChange(change, false, () -> latency.complete(System.nanoTime() - dueNanos));
        }
        long[] nanos =
                latencies.stream().mapToLong(CompletableFuture::join).sorted().toArray();
        return "p50 %.1f ms, p99 %.1f ms"
                .formatted(nanos[nanos.length / 2] / 1e6, nanos[nanos.length * 99 / 100] / 1e6);
    }

    private static long sumBaseBytes(Path directory) {
        return Stream.of(directory.toFile().listFiles((_, name) -> FileKind.BASE_DATA.matchesName(name)))
                .mapToLong(File::length)
                .sum();
    }

    private static void measureScatteredFolds(Path directory) {
        try (var volume = new FileVolume(directory)) {
            var context = StorageContext.create(
                    new SimulatedEventLoop(new Scheduler(1)), volume, StorageOptions.DEFAULT, new SpaceLedger());
            Base base = foldScatteredBlocks(context, Base.EMPTY);
            for (boolean isCached : List.of(true, false, true, false, true, false)) {
                if (!isCached) {
                    base.listFiles().forEach(volume::evictPages);
                }
                long startNanos = System.nanoTime();
                base = foldScatteredBlocks(context, base);
                System.out.printf(
                        "cached=%s: %.0f blocks/s%n",
                        isCached, SCATTERED_BLOCK_COUNT * 1e9 / (System.nanoTime() - startNanos));
            }
        }
    }

    private static Base foldScatteredBlocks(StorageContext context, Base base) {
        var output = new OutputFiles(context);
        var writer = new BaseWriter(context, output, base, true);
        for (long firstIndex = 0; firstIndex < SCATTERED_BLOCK_COUNT; firstIndex += STEP_BLOCK_COUNT) {
            List<Extent> extents = LongStream.range(firstIndex, firstIndex + STEP_BLOCK_COUNT)
                    .mapToObj(index -> new Extent(index * SCATTERED_DISTANCE, index * SCATTERED_DISTANCE + 1, false))
                    .toList();
            writer.writeBlocks(TestBlocks.createBatch(extents, 1));
            OutputFiles.syncAll(context.volume(), List.of(output));
        }
        return writer.finishBase();
    }
}
