package dev.custody.storage.engine;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.storage.engine.StoreFixture.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.LogEntry;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.file.FileKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stages a delta in which each chunk fills one checkpoint. */
class BulkIndexMergeTest {
    private static final int CHUNK_BLOCK_COUNT = 8;
    private static final int MERGED_CHUNK_COUNT = 8;
    private static final StorageOptions OPTIONS =
            BulkBenchmark.scaleOptions((128 << 20) / (CHUNK_BLOCK_COUNT * BLOCK_BYTES));
    private static final long STAGING = 1;

    private record CrashPoint(InMemoryVolume volume, int syncedChunkCount) {}

    private final InMemoryVolume volume = new InMemoryVolume();
    private final StoreFixture fixture = new StoreFixture(volume, OPTIONS);
    private int syncedChunkCount;

    @BeforeEach
    void createStagingLayer() {
        fixture.createLayer(STAGING, ROOT);
    }

    @Test
    void keepsOneIndexForEightCheckpoints() {
        commitChunks(20 * MERGED_CHUNK_COUNT);
        fixture.scheduler.runFor(Duration.ofSeconds(2));

        assertThat(fixture.listFiles(FileKind.INDEX)).hasSizeLessThan(20 + MERGED_CHUNK_COUNT);
        assertThat(fixture.listFiles(FileKind.RUN)).isEmpty();
        checkContent(fixture, syncedChunkCount);
    }

    @Test
    void survivesACrashAtEachWrite() {
        List<CrashPoint> crashPoints = new ArrayList<>();
        var random = new SplittableRandom(1);
        volume.setWriteListener(() -> crashPoints.add(new CrashPoint(volume.copyAfterCrash(random), syncedChunkCount)));
        commitChunks(2 * MERGED_CHUNK_COUNT + 2);

        for (CrashPoint point : crashPoints) {
            var recovered = new StoreFixture(point.volume(), OPTIONS);
            recovered.applyAll();
            checkContent(recovered, point.syncedChunkCount());
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {ROOT, STAGING})
    void discardsAMergeWhoseLayerIsDroppedOrBecomesTheRoot(long retainedLayerId) {
        commitChunks(MERGED_CHUNK_COUNT - 1);
        applyChunk();
        fixture.scheduler.runUntil(
                "the merged index",
                () -> volume.countCreatedFiles(".index") > MERGED_CHUNK_COUNT,
                Duration.ofSeconds(1));

        fixture.getLayers().retainLayers(Set.of(retainedLayerId));
        fixture.finishBackgroundWork();

        assertThat(fixture.listFiles(FileKind.INDEX)).isEmpty();
        assertThat(fixture.listFiles(FileKind.BULK)).isEmpty();
        assertThat(fixture.readVersions(retainedLayerId))
                .hasSize(retainedLayerId == ROOT ? 0 : syncedChunkCount * CHUNK_BLOCK_COUNT);
    }

    private static void checkContent(StoreFixture store, int minChunkCount) {
        assertThat(store.readVersions(STAGING))
                .hasSizeGreaterThanOrEqualTo(minChunkCount * CHUNK_BLOCK_COUNT)
                .allSatisfy((address, version) -> assertThat(version).isEqualTo(1 + address / CHUNK_BLOCK_COUNT));
    }

    private void commitChunks(int chunkCount) {
        for (int index = 0; index < chunkCount; index++) {
            applyChunk();
            fixture.scheduler.runFor(Duration.ofMillis(100));
        }
    }

    private void applyChunk() {
        var blocks = TestBlocks.createData(
                (long) syncedChunkCount * CHUNK_BLOCK_COUNT, CHUNK_BLOCK_COUNT, 1 + syncedChunkCount);
        byte[] command = LayerCommand.createWrite(STAGING).encode();
        fixture.getLog().append(new LogEntry(1, fixture.getLog().getLastIndex() + 1, command, blocks, true));
        fixture.sync();
        syncedChunkCount++;
        fixture.applyAll();
    }
}
