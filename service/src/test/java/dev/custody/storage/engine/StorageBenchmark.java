package dev.custody.storage.engine;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.storage.engine.StoreFixture.GROUP_ID;
import static dev.custody.storage.engine.StoreFixture.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.BlockBatch;
import dev.custody.model.Blocks;
import dev.custody.model.Extent;
import dev.custody.storage.Layers;
import dev.custody.storage.engine.BenchmarkShard.Change;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.file.FileVolume;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/**
 * Measures one shard on real files and threads, and prints a JSON line for each figure. Its arguments are a directory,
 * in which it uses up to 5 GiB, and the names of the rows to run.
 */
public final class StorageBenchmark {
    private static final int BLOCKS_PER_MIB = 256;
    private static final int SUSTAINED_BLOCK_COUNT = 3072 * BLOCKS_PER_MIB;
    private static final int READ_BLOCK_COUNT = 128 * BLOCKS_PER_MIB;

    private final Path directory;
    private final String row;
    private final SplittableRandom random = new SplittableRandom(1);
    private BenchmarkShard shard;
    private long headLayerId = ROOT;

    private StorageBenchmark(Path directory, String row) {
        this.directory = directory;
        this.row = row;
        shard = new BenchmarkShard(directory);
    }

    public static void main(String[] arguments) throws IOException {
        for (String row : List.of(arguments).subList(1, arguments.length)) {
            Path directory = Files.createTempDirectory(Path.of(arguments[0]), "storage-benchmark");
            new StorageBenchmark(directory, row).runRow();
            try (FileVolume volume = new FileVolume(directory)) {
                volume.listFiles().forEach(volume::deleteFile);
            }
            Files.delete(directory);
        }
    }

    private void runRow() {
        switch (row) {
            case "depth1" -> measureWrites(1, 1, 4000, index -> index);
            case "random_256m" -> measureRandomWrites(256 * BLOCKS_PER_MIB);
            case "random_1g" -> measureRandomWrites(1024 * BLOCKS_PER_MIB);
            case "sequential" -> measureWrites(BLOCKS_PER_MIB, 16, 3072, index -> index * BLOCKS_PER_MIB);
            case "reads" -> measureReadsUnderBackups();
            case "groups" -> measureManyGroups();
            default -> throw new IllegalArgumentException("unknown row=" + row);
        }
        shard.close();
    }

    private void measureRandomWrites(long addressCount) {
        measureWrites(1, 256, SUSTAINED_BLOCK_COUNT, _ -> random.nextLong(addressCount));
    }

    private void measureWrites(int blockCount, int writesPerSync, int writeCount, LongUnaryOperator addresses) {
        long initialBytes = readIoCounter("wchar");
        long initialCallCount = readIoCounter("syscw");
        measureRate("writes", writeCount, () -> writeBlocks(blockCount, writesPerSync, writeCount, addresses));
        printFigure(
                "amplification",
                (double) (readIoCounter("wchar") - initialBytes) / writeCount / blockCount / BLOCK_BYTES);
        printFigure("write_calls_per_write", (double) (readIoCounter("syscw") - initialCallCount) / writeCount);
    }

    /** Each backup leaves a branch point with scattered blocks above the base. */
    private void measureReadsUnderBackups() {
        writeBlocks(BLOCKS_PER_MIB, 16, READ_BLOCK_COUNT / BLOCKS_PER_MIB, index -> index * BLOCKS_PER_MIB);
        shard.waitUntilFilesAreGone(FileKind.SEGMENT, FileKind.RUN);
        measureReads("warm_up_reads");
        measureReads("reads_without_backups");
        for (int count = 0; count < 20; count++) {
            for (long childId : List.of(headLayerId + 1, headLayerId + 2)) {
                shard.commitChanges(
                        List.of(new Change(GROUP_ID, LayerCommand.createChild(childId, headLayerId), null)));
            }
            headLayerId += 2;
            writeBlocks(1, 256, 1024, _ -> random.nextLong(READ_BLOCK_COUNT));
        }
        shard.waitUntilFilesAreGone(FileKind.SEGMENT);
        measureReads("warm_up_reads");
        measureReads("reads_with_20_backups");
    }

    private void measureReads(String name) {
        int readCount = 500_000;
        measureRate(name, readCount, () -> {
            long blockCount = shard.callOnLoop(() -> {
                Layers layers = shard.getStore().openGroup(GROUP_ID).getLayers();
                return random.longs(readCount, 0, READ_BLOCK_COUNT)
                        .map(address -> layers.readChanges(Layers.EMPTY, headLayerId, address, address + 1, 1)
                                .blocks()
                                .getDataBlockCount())
                        .sum();
            });
            assertThat(blockCount).isEqualTo(readCount);
        });
    }

    /** A shard's quarter of 4,000 groups with 32,000 disks, every disk written. */
    private void measureManyGroups() {
        for (int diskNumber = 0; diskNumber < 8; diskNumber++) {
            BlockBatch blocks = TestBlocks.createData(Blocks.toAddress(diskNumber, 0), 1, 1);
            shard.commitChanges(LongStream.range(0, 1000)
                    .mapToObj(index -> new Change(new UUID(1, index), LayerCommand.createWrite(ROOT), blocks))
                    .toList());
        }
        long startNanos = System.nanoTime();
        printFigure("max_loop_delay_ms", shard.waitUntilFilesAreGone(FileKind.SEGMENT, FileKind.RUN) / 1e6);
        printFigure("seconds_until_folded", (System.nanoTime() - startNanos) / 1e9);
        shard.close();
        startNanos = System.nanoTime();
        shard = new BenchmarkShard(directory);
        printFigure("reopen_seconds", (System.nanoTime() - startNanos) / 1e9);
    }

    private void writeBlocks(int blockCount, int writesPerSync, int writeCount, LongUnaryOperator addresses) {
        byte[] data = new byte[blockCount * BLOCK_BYTES];
        random.nextBytes(data);
        for (int index = 0; index < writeCount; index += writesPerSync) {
            shard.commitChanges(LongStream.range(index, index + writesPerSync)
                    .map(addresses)
                    .mapToObj(address ->
                            BlockBatch.create(List.of(new Extent(address, address + blockCount, false)), data))
                    .map(blocks -> new Change(GROUP_ID, LayerCommand.createWrite(headLayerId), blocks))
                    .toList());
        }
    }

    private void measureRate(String name, int operationCount, Runnable operations) {
        long startNanos = System.nanoTime();
        long startCpuNanos = measureCpuNanos();
        operations.run();
        printFigure(name + "_per_second", operationCount * 1e9 / (double) (System.nanoTime() - startNanos));
        printFigure(name + "_cpu_micros", (double) (measureCpuNanos() - startCpuNanos) / 1e3 / operationCount);
    }

    private void printFigure(String name, double value) {
        System.out.printf(Locale.ROOT, "{\"row\":\"%s\",\"%s\":%.2f}%n", row, name, value);
    }

    static long measureCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    static long readIoCounter(String name) {
        try {
            return Files.readAllLines(Path.of("/proc/self/io")).stream()
                    .filter(line -> line.startsWith(name))
                    .mapToLong(line -> Long.parseLong(line.substring(name.length() + 2)))
                    .sum();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
