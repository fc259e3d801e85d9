package dev.custody.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.runtime.EventLoop;
import dev.custody.runtime.ShardLoops;
import dev.custody.storage.GroupStore;
import dev.custody.storage.LogEntry;
import dev.custody.storage.ShardStore;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.file.FileVolume;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads on a real event loop while real threads flush, compact and fold the same files. */
class ConcurrentStoreTest {
    private static final int ENTRY_COUNT = 400;

    private final RandomWorkload workload = new RandomWorkload(new SplittableRandom(2));
    private final List<LogEntry> entries = new ArrayList<>();
    private final CompletableFuture<Long> appliedIndex = new CompletableFuture<>();

    @Test
    void readsMatchReferenceDuringBackgroundWork(@TempDir Path directory) {
        runWorkload(directory);
    }

    void runWorkload(Path directory) {
        try (FileVolume volume = new FileVolume(directory);
                ShardLoops loops = new ShardLoops(appliedIndex::completeExceptionally)) {
            EventLoop loop = loops.getLoop(0);
            loop.execute(() -> appendNextEntry(DiskShardStore.open(loop, volume, StorageOptions.SMALL)));

            assertThat(appliedIndex).succeedsWithin(Duration.ofMinutes(2)).isEqualTo((long) ENTRY_COUNT);
            assertThat(volume.listFiles()).anyMatch(FileKind.BASE_DATA::matchesName);
        }
    }

    private void appendNextEntry(ShardStore store) {
        GroupStore group = store.openGroup(StoreFixture.GROUP_ID);
        if (entries.size() == ENTRY_COUNT) {
            appliedIndex.complete(group.getAppliedIndex());
            return;
        }
        entries.add(workload.createEntry(entries));
        group.getLog().append(entries.getLast());
        store.sync(() -> {
            LayerCommand.applyEntries(group, entries.size());
            workload.checkLayers(group.getLayers(), entries);
            appendNextEntry(store);
        });
    }
}
