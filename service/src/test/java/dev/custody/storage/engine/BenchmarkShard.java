package dev.custody.storage.engine;

import dev.custody.model.BlockBatch;
import dev.custody.runtime.EventLoop;
import dev.custody.runtime.ShardLoops;
import dev.custody.storage.GroupLog;
import dev.custody.storage.GroupStore;
import dev.custody.storage.LogEntry;
import dev.custody.storage.ShardStore;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.file.FileVolume;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** One store on real files and threads, driven from another thread. */
final class BenchmarkShard implements AutoCloseable {
    record Change(UUID groupId, LayerCommand command, BlockBatch blocks) {}

    private final ShardLoops loops = new ShardLoops(BenchmarkShard::haltProcess);
    private final EventLoop loop = loops.getLoop(0);
    private final FileVolume volume;
    private final ShardStore store;

    BenchmarkShard(Path directory) {
        this(directory, StorageOptions.DEFAULT);
    }

    BenchmarkShard(Path directory, StorageOptions options) {
        volume = new FileVolume(directory);
        store = callOnLoop(() -> DiskShardStore.open(loop, volume, options));
    }

    ShardStore getStore() {
        return store;
    }

    /** Appends, syncs and applies the changes together, and waits for as long as the store is backlogged. */
    void commitChanges(List<Change> changes) {
        CompletableFuture<Boolean> backlogged = new CompletableFuture<>();
        loop.execute(() -> {
            List<GroupStore> groups = new ArrayList<>();
            for (Change change : changes) {
                groups.add(store.openGroup(change.groupId()));
                GroupLog log = groups.getLast().getLog();
                log.append(
                        new LogEntry(1, log.getLastIndex() + 1, change.command().encode(), change.blocks()));
            }
            store.sync(() -> {
                groups.forEach(
                        group -> LayerCommand.applyEntries(group, group.getLog().getLastIndex()));
                backlogged.complete(store.isBacklogged());
            });
        });
        if (backlogged.join()) {
            waitUntil(() -> !store.isBacklogged());
        }
    }

    /** Appends, syncs and applies {@code change} without blocking, and then runs {@code onApplied}. */
    void submitChange(Change change, boolean isBulk, Runnable onApplied) {
        loop.execute(() -> {
            GroupStore group = store.openGroup(change.groupId());
            long index = group.getLog().getLastIndex() + 1;
            group.getLog().append(new LogEntry(1, index, change.command().encode(), change.blocks(), isBulk));
            store.sync(change.groupId(), () -> {
                LayerCommand.applyEntries(group, index);
                onApplied.run();
            });
        });
    }

    /** Waits until no file of {@code kinds} is left, and returns the longest time that a task waited for the loop. */
    long waitUntilFilesAreGone(FileKind... kinds) {
        long maxDelayNanos = 0;
        while (volume.listFiles().stream()
                .anyMatch(name -> List.of(kinds).stream().anyMatch(kind -> kind.matchesName(name)))) {
            for (int count = 0; count < 200; count++) {
                long startNanos = System.nanoTime();
                maxDelayNanos = Math.max(maxDelayNanos, callOnLoop(System::nanoTime) - startNanos);
                LockSupport.parkNanos(2_000_000);
            }
        }
        return maxDelayNanos;
    }

    <T> T callOnLoop(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, loop).join();
    }

    @Override
    public void close() {
        loops.close();
        volume.close();
    }

    private void waitUntil(BooleanSupplier condition) {
        while (!callOnLoop(condition::getAsBoolean)) {
            LockSupport.parkNanos(1_000_000);
        }
    }

    private static void haltProcess(Throwable failure) {
        failure.printStackTrace();
        Runtime.getRuntime().halt(1);
    }
}
