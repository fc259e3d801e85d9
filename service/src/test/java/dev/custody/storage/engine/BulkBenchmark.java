package dev.custody.storage.engine;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.storage.engine.StoreFixture.GROUP_ID;
import static dev.custody.storage.engine.StoreFixture.OTHER_GROUP_ID;
import static dev.custody.storage.engine.StoreFixture.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.storage.Layers;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.engine.BenchmarkShard.Change;
import dev.custody.storage.file.FileVolume;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;

/**
 * Stages one delta beside a backup, on real files and threads, while another group writes single blocks. It prints a
 * JSON line for each eighth, and verifies the data. Its arguments are a directory, the size in MiB, and a divisor for
 * all of the store's size thresholds: "3200 64" crosses those that 200 GiB crosses with the default options.
 */
public final class BulkBenchmark {
    private static final int CHUNK_BLOCK_COUNT = 256;
    private static final int WINDOW_CHUNK_COUNT = 48;
    private static final int PART_COUNT = 8;
    private static final long BACKUP = 1;
    private static final long STAGING = 2;

    private final BenchmarkShard shard;
    private final int windowChunkCount;
    private final Semaphore window;
    private final byte[] data = new byte[CHUNK_BLOCK_COUNT * BLOCK_BYTES];
    private volatile boolean isFinished;

    private BulkBenchmark(BenchmarkShard shard, int divisor) {
        this.shard = shard;
        windowChunkCount = Math.ceilDiv(WINDOW_CHUNK_COUNT, divisor);
        window = new Semaphore(windowChunkCount);
        new SplittableRandom(1).nextBytes(data);
    }

    public static void main(String[] arguments) throws IOException {
        Path directory = Files.createTempDirectory(Path.of(arguments[0]), "bulk-benchmark");
        int divisor = Integer.parseInt(arguments[2]);
        try (BenchmarkShard shard = new BenchmarkShard(directory, scaleOptions(divisor))) {
            new BulkBenchmark(shard, divisor).measureDelta(Integer.parseInt(arguments[1]) / PART_COUNT);
        }
        try (FileVolume volume = new FileVolume(directory)) {
            volume.listFiles().forEach(volume::deleteFile);
        }
        Files.delete(directory);
    }

    static StorageOptions scaleOptions(int divisor) {
        StorageOptions defaults = StorageOptions.DEFAULT;
        return new StorageOptions(
                defaults.segmentBytes() / divisor,
                defaults.checkpointBytes() / divisor,
                defaults.checkpointInterval(),
                defaults.runSegmentBlockCount(),
                defaults.cacheBytes() / divisor,
                defaults.maxArchiveBytes() / divisor,
                defaults.reservedBytes() / divisor,
                defaults.scrubInterval(),
                defaults.maxStateBytes());
    }

    private void measureDelta(long partChunkCount) {
        for (long layerId : List.of(BACKUP, STAGING)) {
            shard.commitChanges(List.of(new Change(GROUP_ID, LayerCommand.createChild(layerId, ROOT), null)));
        }
        CompletableFuture<List<Long>> probe = CompletableFuture.supplyAsync(this::measureWriteLatencies);
        for (int partIndex = 0; partIndex < PART_COUNT; partIndex++) {
            measurePart(partIndex * partChunkCount, partChunkCount);
        }
        isFinished = true;
        List<Long> latencies = probe.join();
        LongStream.range(0, PART_COUNT * partChunkCount).forEach(this::verifyChunk);
        System.out.printf(
                Locale.ROOT,
                "{\"other_group_p50_ms\":%.2f,\"other_group_p99_ms\":%.2f}%n",
                latencies.get(latencies.size() / 2) / 1e6,
                latencies.get(latencies.size() * 99 / 100) / 1e6);
    }

    private void measurePart(long firstChunkIndex, long chunkCount) {
        long startWrittenBytes = StorageBenchmark.readIoCounter("wchar");
        long startCpuNanos = StorageBenchmark.measureCpuNanos();
        long startNanos = System.nanoTime();
        for (long chunkIndex = firstChunkIndex; chunkIndex < firstChunkIndex + chunkCount; chunkIndex++) {
            BlockBatch blocks = createChunk(chunkIndex);
            window.acquireUninterruptibly();
            shard.submitChange(new Change(GROUP_ID, LayerCommand.createWrite(STAGING), blocks), true, window::release);
        }
        window.acquireUninterruptibly(windowChunkCount);
        window.release(windowChunkCount);
        double byteCount = (double) chunkCount * data.length;
        System.out.printf(
                Locale.ROOT,
                "{\"gb_per_second\":%.2f,\"amplification\":%.3f,\"cpu_seconds_per_gb\":%.2f,\"live_heap_mib\":%.1f}%n",
                byteCount / (double) (System.nanoTime() - startNanos),
                (double) (StorageBenchmark.readIoCounter("wchar") - startWrittenBytes) / byteCount,
                (double) (StorageBenchmark.measureCpuNanos() - startCpuNanos) / byteCount,
                measureLiveHeapBytes() / (double) (1 << 20));
    }

    private static long measureLiveHeapBytes() {
        System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }

    /** Returns sorted nanoseconds. */
    private List<Long> measureWriteLatencies() {
        var change = new Change(OTHER_GROUP_ID, LayerCommand.createWrite(ROOT), TestBlocks.createData(0, 1, 1));
        List<Long> latencies = new ArrayList<>();
        while (!isFinished) {
            long startNanos = System.nanoTime();
            CompletableFuture<Long> endNanos = new CompletableFuture<>();
            shard.submitChange(change, false, () -> endNanos.complete(System.nanoTime()));
            latencies.add(endNanos.join() - startNanos);
            LockSupport.parkNanos(2_000_000);
        }
        return latencies.stream().sorted().toList();
    }

    private BlockBatch createChunk(long chunkIndex) {
        long address = chunkIndex * CHUNK_BLOCK_COUNT;
        ByteBuffer.wrap(data).putLong(chunkIndex);
        return BlockBatch.create(List.of(new Extent(address, address + CHUNK_BLOCK_COUNT, false)), data);
    }

    private void verifyChunk(long chunkIndex) {
        long address = chunkIndex * CHUNK_BLOCK_COUNT;
        Layers.BlockSlice slice = shard.callOnLoop(() -> shard.getStore()
                .openGroup(GROUP_ID)
                .getLayers()
                .readChanges(ROOT, STAGING, address, address + CHUNK_BLOCK_COUNT, CHUNK_BLOCK_COUNT));
        assertThat(Arrays.mismatch(
                        slice.blocks().getBytes(), createChunk(chunkIndex).getBytes()))
                .isEqualTo(-1);
    }
}
