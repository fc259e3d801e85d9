package dev.custody.storage;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.runtime.EventLoop;
import dev.custody.runtime.ShardLoops;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Measures one shard on real files and threads. Its argument is a directory in which it uses up to 5 GiB. */
public final class StorageBenchmark {
    private static final UUID GROUP_ID = new UUID(1, 0);
    private static final long OVERLAY_ID = 1;
    private static final long ADDRESS_COUNT = 1 << 24;

    private final EventLoop loop;
    private final FileVolume volume;
    private final SplittableRandom random = new SplittableRandom(1);
    private final ShardStore store;
    private final GroupStore group;
    private long nextAddress;

    private StorageBenchmark(EventLoop loop, FileVolume volume) {
        this.loop = loop;
        this.volume = volume;
        store = callOnLoop(() -> DiskShardStore.open(loop, volume, StorageOptions.DEFAULT));
        group = callOnLoop(() -> store.openGroup(GROUP_ID));
    }

    public static void main(String[] arguments) throws Exception {
        Path directory = Files.createTempDirectory(Path.of(arguments[0]), "storage-benchmark");
        try (FileVolume volume = new FileVolume(directory)) {
            try (ShardLoops loops = new ShardLoops(StorageBenchmark::haltProcess)) {
                new StorageBenchmark(loops.getLoop(0), volume).runAll();
            }
            volume.listFiles().forEach(volume::deleteFile);
        }
        Files.delete(directory);
    }

    private static void haltProcess(Throwable failure) {
        failure.printStackTrace();
        Runtime.getRuntime().halt(1);
    }

    private void runAll() throws InterruptedException {
        commitCommand(LayerCommand.createChild(OVERLAY_ID, Layers.INITIAL_LAYER_ID));
        measureWrites("sequential 1 MiB writes, 32 per sync", 256, 32, 1024);
        waitUntilFilesAreGone(FileKind.SEGMENT);
        measureReads("overlay");
        long startNanos = System.nanoTime();
        commitCommand(LayerCommand.createRetention(List.of(OVERLAY_ID)));
        while (volume.listFiles().stream().noneMatch(FileKind.BASE_DATA::matchesName)) {
            Thread.sleep(5);
            startNanos = System.nanoTime();
        }
        while (callOnLoop(() -> ((DiskGroupStore) group).getTree().getBase().dataBlockCount()) == 0) {
            Thread.sleep(5);
        }
        printRate("fold", 1024, 256, startNanos);
        measureReads("base");
        commitCommand(LayerCommand.createChild(OVERLAY_ID + 1, OVERLAY_ID));
        measureWrites("random 4 KiB writes, 256 per sync", 1, 256, 200_000);
        measureWrites("random 4 KiB writes, 1 per sync", 1, 1, 4000);
    }

    private void commitCommand(LayerCommand command) {
        commitEntries(
                List.of(BlockBatch.EMPTY),
                command.encode(),
                _ -> LayerCommand.applyEntries(group, group.getLog().getLastIndex()));
    }

    private void measureWrites(String label, int blockCount, int entriesPerSync, int entryCount)
            throws InterruptedException {
        long layerId = blockCount == 1 ? OVERLAY_ID + 1 : OVERLAY_ID;
        byte[] data = new byte[blockCount * BLOCK_BYTES];
        random.nextBytes(data);
        long startNanos = System.nanoTime();
        for (int count = 0; count < entryCount; count += entriesPerSync) {
            List<BlockBatch> batches = Stream.generate(() -> createBatch(data))
                    .limit(entriesPerSync)
                    .toList();
            boolean isBacklogged = commitEntries(
                    batches,
                    new byte[32],
                    entries -> entries.forEach(entry -> {
                        group.getLayers().writeBlocks(layerId, entry);
                        group.setAppliedIndex(entry.index());
                    }));
            for (; isBacklogged; isBacklogged = callOnLoop(store::isBacklogged)) {
                Thread.sleep(1);
            }
        }
        printRate(label, entryCount, blockCount, startNanos);
    }

    private BlockBatch createBatch(byte[] data) {
        long address = data.length == BLOCK_BYTES ? random.nextLong(ADDRESS_COUNT) : nextAddress;
        nextAddress = address + data.length / BLOCK_BYTES;
        return BlockBatch.create(List.of(new Extent(address, nextAddress, false)), data);
    }

    /** Returns whether the store is backlogged. */
    private boolean commitEntries(List<BlockBatch> batches, byte[] command, Consumer<List<LogEntry>> applier) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        loop.execute(() -> {
            List<LogEntry> entries = new ArrayList<>();
            for (BlockBatch blocks : batches) {
                entries.add(new LogEntry(1, group.getLog().getLastIndex() + 1, command, blocks));
                group.getLog().append(entries.getLast());
            }
            store.sync(() -> {
                applier.accept(entries);
                result.complete(store.isBacklogged());
            });
        });
        return result.join();
    }

    private void measureReads(String sourceName) {
        measureReads("sequential 1 MiB reads, " + sourceName, 256, 1024);
        measureReads("random 4 KiB reads, " + sourceName, 1, 200_000);
    }

    private void measureReads(String label, int blockCount, int readCount) {
        long startNanos = System.nanoTime();
        long readBlockCount = callOnLoop(() -> LongStream.range(0, readCount)
                .map(index -> blockCount == 1 ? random.nextLong(nextAddress) : index * blockCount)
                .map(address -> group.getLayers()
                        .readChanges(Layers.EMPTY, OVERLAY_ID, address, address + blockCount, blockCount)
                        .blocks()
                        .getDataBlockCount())
                .sum());
        assertThat(readBlockCount).isEqualTo((long) readCount * blockCount);
        printRate(label, readCount, blockCount, startNanos);
    }

    private void waitUntilFilesAreGone(FileKind kind) throws InterruptedException {
        while (volume.listFiles().stream().anyMatch(kind::matchesName)) {
            Thread.sleep(50);
        }
    }

    private <T> T callOnLoop(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, loop).join();
    }

    private static void printRate(String label, int operationCount, int blockCount, long startNanos) {
        double perSecond = operationCount * 1e9 / (System.nanoTime() - startNanos);
        System.out.printf(
                "%-40s %9.0f ops/s %7.0f MB/s%n", label, perSecond, perSecond * blockCount * BLOCK_BYTES / 1e6);
    }
}
