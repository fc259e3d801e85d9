package dev.custody.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.simulation.InMemoryVolume;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import dev.custody.storage.CopyStaging;
import dev.custody.storage.GroupStore;
import dev.custody.storage.LogEntry;
import dev.custody.storage.ReplicaChunk;
import dev.custody.storage.ReplicaExport;
import dev.custody.storage.ReplicaImport;
import dev.custody.storage.ShardStore;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.engine.DiskShardStore;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalCopyTest {
    private static final UUID GROUP_ID = new UUID(1, 0);
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final Scheduler scheduler = new Scheduler(1);

    /** An earlier primary may have acknowledged the entries that the image's source has not yet applied. */
    @ParameterizedTest
    @CsvSource({"1, true", "2, false"})
    void staysCompleteOnlyIfItsImageCoversItsLog(long lastIndex, boolean isComplete) {
        GroupStore source = openGroup(lastIndex);
        var copy = new LocalCopy(
                GROUP_ID,
                openGroup(lastIndex),
                (_, layers, state) -> new CheckedStateMachine(new History(), layers, state),
                () -> {});
        copy.markComplete();
        CopyStaging staging = copy.getStore().getStaging();
        scheduler.runUntil("the copy is ready", staging::prepareImport, TIMEOUT);
        ReplicaExport export = source.startExport(staging.listBases(List.of()));
        ReplicaImport image = staging.startImport(export.getHeader());
        var chunk = new CompletableFuture<ReplicaChunk>();
        export.requestChunk(1, chunk::complete, chunk::completeExceptionally);
        var isWritten = new AtomicBoolean();
        chunk.thenAccept(onlyChunk -> image.writeChunk(onlyChunk, () -> isWritten.set(true)));
        scheduler.runUntil("the image is written", isWritten::get, TIMEOUT);
        assertThat(image.extendsReplica()).isTrue();

        assertThat(copy.installImport(image).isComplete()).isEqualTo(isComplete);
    }

    /** Applies only the first entry. */
    private GroupStore openGroup(long lastIndex) {
        ShardStore store =
                DiskShardStore.open(new SimulatedEventLoop(scheduler), new InMemoryVolume(), StorageOptions.SMALL);
        GroupStore group = store.openGroup(GROUP_ID);
        for (long index = 1; index <= lastIndex; index++) {
            group.getLog().append(new LogEntry(1, index, new byte[0], null));
        }
        var isSynced = new AtomicBoolean();
        store.sync(() -> isSynced.set(true));
        scheduler.runUntil("the sync", isSynced::get, TIMEOUT);
        group.setAppliedIndex(1);
        return group;
    }
}
