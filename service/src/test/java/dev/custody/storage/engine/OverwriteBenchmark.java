package dev.custody.storage.engine;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.storage.engine.StoreFixture.GROUP_ID;
import static dev.custody.storage.engine.StoreFixture.ROOT;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.storage.Layers;
import dev.custody.storage.engine.BenchmarkShard.Change;
import dev.custody.storage.file.FileVolume;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Overwrites single blocks of one group at random, on real files and threads, and then verifies every backup. It prints
 * one JSON line. Its arguments are a directory, the live data in MiB, the number of backups, the seconds of writing,
 * and a divisor for the store's size thresholds.
 */
public final class OverwriteBenchmark {
    private static final int BLOCKS_PER_MIB = 256;
    private static final int WRITES_PER_SYNC = 256;
    private static final int READS_PER_SYNC = 16;
    private static final long SECOND_NANOS = 1_000_000_000;

    /** The rate at which a node admits a group's writes when the backlog is one half. */
    private static final double ADMITTED_BYTES_PER_SECOND = 256 << 20;

    private final BenchmarkShard shard;
    private final Path directory;
    private final int divisor;
    private final SplittableRandom random = new SplittableRandom(1);
    private final int[] versions;
    private final Map<Long, int[]> retainedVersions = new TreeMap<>();
    private final AtomicLong peakBytes = new AtomicLong();
    private final List<String> figures = new ArrayList<>();
    private volatile long snapshotLayerId = ROOT;
    private volatile boolean isFinished;
    private long headLayerId = ROOT;
    private int lastVersion;

    private OverwriteBenchmark(BenchmarkShard shard, Path directory, int liveMib, int divisor) {
        this.shard = shard;
        this.directory = directory;
        this.divisor = divisor;
        versions = new int[liveMib * BLOCKS_PER_MIB];
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory(Path.of(arguments[0]), "overwrite-benchmark");
        int divisor = Integer.parseInt(arguments[4]);
        try (BenchmarkShard shard = new BenchmarkShard(directory, BulkBenchmark.scaleOptions(divisor))) {
            var benchmark = new OverwriteBenchmark(shard, directory, Integer.parseInt(arguments[1]), divisor);
            benchmark.prepareGroup(Integer.parseInt(arguments[2]));
            benchmark.measureGroup(Integer.parseInt(arguments[3]));
        }
        try (FileVolume volume = new FileVolume(directory)) {
            volume.listFiles().forEach(volume::deleteFile);
        }
        Files.delete(directory);
    }

    /** Each backup has overwritten 0.2% of the blocks, and the live history 1% between two backups. */
    private void prepareGroup(int backupCount) {
        shard.callOnLoop(() -> {
            getLayers().setFoldTargetSource(() -> snapshotLayerId);
            return true;
        });
        for (int address = 0; address < versions.length; address += BLOCKS_PER_MIB) {
            shard.commitChanges(List.of(createWrite(headLayerId, versions, address, BLOCKS_PER_MIB)));
        }
        for (int count = 0; count < backupCount; count++) {
            long forkLayerId = headLayerId;
            int[] backupVersions = versions.clone();
            retainedVersions.put(forkLayerId, versions.clone());
            retainedVersions.put(forkLayerId + 1, backupVersions);
            commitCommand(LayerCommand.createChild(forkLayerId + 1, forkLayerId));
            overwriteBlocks(forkLayerId + 1, backupVersions, versions.length / 500);
            takeSnapshot();
            overwriteBlocks(headLayerId, versions, versions.length / 100);
        }
    }

    private void measureGroup(int secondCount) throws InterruptedException {
        Thread sampler = Thread.ofPlatform().daemon().start(this::sampleSpace);
        measureWrites(secondCount);
        long writingPeakBytes = peakBytes.getAndSet(0);
        long stopBytes = measureSpace();
        LockSupport.parkNanos(Long.getLong("custody.idleSeconds", 0) * SECOND_NANOS);
        retainedVersions.forEach(this::verifyLayer);
        verifyLayer(headLayerId, versions);
        isFinished = true;
        sampler.join();
        double dataMib = (double) countDistinctBlocks() / BLOCKS_PER_MIB;
        addFigure("live_and_backup_mib", dataMib);
        addFigure("limit_mib", 1.5 * dataMib + 1024.0 / divisor);
        addFigure("peak_mib", (double) (writingPeakBytes >> 20));
        addFigure("at_last_write_mib", (double) (stopBytes >> 20));
        addFigure("later_peak_mib", (double) (peakBytes.get() >> 20));
        addFigure("final_mib", (double) (measureSpace() >> 20));
        System.out.println("{" + String.join(",", figures) + "}");
    }

    /** The standby acknowledges a snapshot after each 256 MiB, scaled like the store's thresholds. */
    private void measureWrites(int secondCount) {
        int[] writeCounts = new int[secondCount];
        long initialWrittenBytes = StorageBenchmark.readIoCounter("wchar");
        long startNanos = System.nanoTime();
        int batchCount = 0;
        List<Long> readNanos = new ArrayList<>();
        for (long nowNanos = startNanos;
                nowNanos - startNanos < secondCount * SECOND_NANOS;
                nowNanos = System.nanoTime()) {
            overwriteBlocks(headLayerId, versions, WRITES_PER_SYNC);
            writeCounts[(int) ((nowNanos - startNanos) / SECOND_NANOS)] += WRITES_PER_SYNC;
            if (++batchCount % (256 / divisor) == 0) {
                takeSnapshot();
            }
            if (batchCount == versions.length / WRITES_PER_SYNC) {
                addFigure(
                        "first_pass_writes_per_second",
                        (double) versions.length * SECOND_NANOS / (double) (nowNanos - startNanos));
            }
            readNanos.add(measureReadNanos());
            double backlog = Math.min(0.99, shard.callOnLoop(shard.getStore()::measureBacklog));
            double delaySeconds = WRITES_PER_SYNC * BLOCK_BYTES / ADMITTED_BYTES_PER_SECOND * backlog / (1 - backlog);
            LockSupport.parkNanos(nowNanos + (long) (delaySeconds * SECOND_NANOS) - System.nanoTime());
        }
        double writeCount = (double) batchCount * WRITES_PER_SYNC;
        System.err.println("writes in each second: " + Arrays.toString(writeCounts));
        Arrays.sort(writeCounts);
        addFigure("writes_per_second", writeCount / secondCount);
        Collections.sort(readNanos);
        addFigure("reads_per_second", (double) READS_PER_SYNC * SECOND_NANOS / readNanos.get(batchCount / 2));
        addFigure("median_second", writeCounts[secondCount / 2]);
        addFigure("slowest_second", writeCounts[0]);
        addFigure(
                "amplification",
                (double) (StorageBenchmark.readIoCounter("wchar") - initialWrittenBytes) / writeCount / BLOCK_BYTES);
    }

    private long measureReadNanos() {
        return shard.callOnLoop(() -> {
            long startNanos = System.nanoTime();
            random.ints(READS_PER_SYNC, 0, versions.length)
                    .forEach(address -> verifyBlocks(headLayerId, versions, address, 1));
            return System.nanoTime() - startNanos;
        });
    }

    private void takeSnapshot() {
        commitCommand(LayerCommand.createChild(headLayerId + 2, headLayerId));
        snapshotLayerId = headLayerId;
        headLayerId += 2;
        List<Long> layerIds = new ArrayList<>(retainedVersions.keySet());
        layerIds.addAll(List.of(snapshotLayerId, headLayerId));
        commitCommand(LayerCommand.createRetention(layerIds));
    }

    private void commitCommand(LayerCommand command) {
        shard.commitChanges(List.of(new Change(GROUP_ID, command, null)));
    }

    private void overwriteBlocks(long layerId, int[] layerVersions, int writeCount) {
        shard.commitChanges(random.ints(writeCount, 0, versions.length)
                .mapToObj(address -> createWrite(layerId, layerVersions, address, 1))
                .toList());
    }

    /** Each block starts with its address and version. Its checksum covers the rest. */
    private Change createWrite(long layerId, int[] layerVersions, int startAddress, int blockCount) {
        ByteBuffer data = ByteBuffer.allocate(blockCount * BLOCK_BYTES);
        for (int index = 0; index < blockCount; index++) {
            layerVersions[startAddress + index] = ++lastVersion;
            data.position(index * BLOCK_BYTES).putInt(startAddress + index).putInt(lastVersion);
        }
        List<Extent> extents = List.of(new Extent(startAddress, (long) startAddress + blockCount, false));
        return new Change(GROUP_ID, LayerCommand.createWrite(layerId), BlockBatch.create(extents, data.array()));
    }

    private void verifyLayer(long layerId, int[] layerVersions) {
        IntStream.range(0, versions.length / BLOCKS_PER_MIB)
                .forEach(index -> shard.callOnLoop(() -> {
                    verifyBlocks(layerId, layerVersions, index * BLOCKS_PER_MIB, BLOCKS_PER_MIB);
                    return true;
                }));
    }

    private void verifyBlocks(long layerId, int[] layerVersions, int startAddress, int blockCount) {
        BlockBatch blocks = getLayers()
                .readChanges(Layers.EMPTY, layerId, startAddress, (long) startAddress + blockCount, blockCount)
                .blocks();
        for (int address = startAddress; address < startAddress + blockCount; address++) {
            ByteBuffer header = ByteBuffer.allocate(2 * Integer.BYTES);
            blocks.copyTo(address, 0, header.array());
            if (header.getInt() != address || header.getInt() != layerVersions[address]) {
                throw new AssertionError("layerId=%d has a wrong block at address=%d".formatted(layerId, address));
            }
        }
    }

    private long countDistinctBlocks() {
        return IntStream.range(0, versions.length)
                .mapToLong(address -> 1
                        + retainedVersions.values().stream()
                                .mapToInt(layerVersions -> layerVersions[address])
                                .filter(version -> version != versions[address])
                                .distinct()
                                .count())
                .sum();
    }

    private void sampleSpace() {
        while (!isFinished) {
            peakBytes.accumulateAndGet(measureSpace(), Math::max);
            LockSupport.parkNanos(SECOND_NANOS / 20);
        }
    }

    /** Java has no call for the allocated size of a sparse file. */
    private long measureSpace() {
        try {
            Process process = new ProcessBuilder("du", "-sB1", directory.toString())
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start();
            String output = new String(process.getInputStream().readAllBytes(), UTF_8);
            return Long.parseLong(output.substring(0, output.indexOf('\t')));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private Layers getLayers() {
        return shard.getStore().openGroup(GROUP_ID).getLayers();
    }

    private void addFigure(String name, double value) {
        figures.add(String.format(Locale.ROOT, "\"%s\":%.2f", name, value));
    }
}
