package dev.custody.storage.engine;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.storage.engine.StoreFixture.GROUP_ID;
import static dev.custody.storage.engine.StoreFixture.OTHER_GROUP_ID;
import static dev.custody.storage.engine.StoreFixture.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.custody.model.BlockBatch;
import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.GroupLog;
import dev.custody.storage.Layers;
import dev.custody.storage.LogEntry;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.file.FileKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks entries whose blocks bypass the shared log. {@link StoreModelTest} crashes the store among them. */
class BulkFilesTest {
    private static final int CHECKPOINT_BYTES = 8 << 20;
    private static final StorageOptions OPTIONS = new StorageOptions(
            1 << 20,
            CHECKPOINT_BYTES,
            Duration.ofSeconds(15),
            256,
            8 << 20,
            4 << 20,
            1 << 20,
            Duration.ofHours(1),
            1 << 20);
    private static final int CHUNK_BLOCK_COUNT = 256;
    private static final long STAGING = 1;

    private final InMemoryVolume volume = new InMemoryVolume();
    private final StoreFixture fixture = new StoreFixture(volume, OPTIONS);

    @BeforeEach
    void createStagingLayer() {
        fixture.createLayer(STAGING, ROOT);
    }

    @Test
    void writesADeltaLongerThanTheLogOnce() {
        int chunkCount = 64;
        for (int chunkIndex = 0; chunkIndex < chunkCount; chunkIndex++) {
            commitChunk(chunkIndex);
        }
        fixture.finishBackgroundWork();
        volume.crash(new SplittableRandom(1));
        fixture.restart();

        long blockCount = (long) chunkCount * CHUNK_BLOCK_COUNT;
        assertThat(volume.getWrittenByteCount()).isLessThan(blockCount * BLOCK_BYTES * 102 / 100);
        assertThat(fixture.listFiles(FileKind.SEGMENT)).isEmpty();
        assertThat(fixture.readVersions(STAGING)).hasSize((int) blockCount);
    }

    @Test
    void deletesTheFilesOfAnAbandonedLayer() {
        commitChunk(0);
        fixture.finishBackgroundWork();
        assertThat(fixture.listFiles(FileKind.BULK)).hasSize(1);

        fixture.retainLayers(ROOT);
        fixture.finishBackgroundWork();

        assertThat(volume.listFiles())
                .containsExactly(Manifest.FILE_NAME, Manifest.COPY_FILE_NAME, ScrubPosition.FILE_NAME);
    }

    @Test
    void keepsAnAbandonedFileForASlowRead() {
        commitChunk(0);
        fixture.finishBackgroundWork();
        List<BlockBatch> results = new ArrayList<>();
        fixture.getLoop().setFixedBackgroundDelay(Duration.ofMinutes(10));
        fixture.getLayers()
                .readChangesInBackground(
                        new Layers.Query(ROOT, STAGING, 0, CHUNK_BLOCK_COUNT, CHUNK_BLOCK_COUNT, CHUNK_BLOCK_COUNT),
                        _ -> {},
                        slice -> results.add(slice.blocks()),
                        fixture.reportedDamage::add);
        fixture.getLoop().setMaxBackgroundDelay(Duration.ofMillis(1));

        fixture.retainLayers(ROOT);
        fixture.finishBackgroundWork();
        assertThat(results).as("results before the slow read has run").isEmpty();
        fixture.scheduler.runFor(Duration.ofMinutes(21));

        assertThat(fixture.reportedDamage).isEmpty();
        assertThat(results)
                .extracting(BlockBatch::getBytes)
                .containsExactly(createChunk(0).getBytes());
        assertThat(fixture.listFiles(FileKind.BULK)).isEmpty();
    }

    @Test
    void foldsTheFilesOnceTheirLayerIsTheRoot() {
        commitChunk(0);
        fixture.retainLayers(STAGING);
        fixture.finishBackgroundWork();

        assertThat(fixture.listFiles(FileKind.BULK)).isEmpty();
        assertThat(fixture.readVersions(STAGING)).hasSize(CHUNK_BLOCK_COUNT);
    }

    @Test
    void keepsTheHintOfARecoveredEntryForOtherReplicas() {
        commitChunk(0);
        volume.crash(new SplittableRandom(1));
        fixture.restart();

        LogEntry entry = fixture.getLog().readEntries(2, 1).getFirst();

        assertThat(entry.isBulk()).isTrue();
        assertThat(entry.blocks().getBytes()).isEqualTo(createChunk(0).getBytes());
    }

    /** The positions are those of the last block checksum and of the first and last byte of the data. */
    @ParameterizedTest
    @ValueSource(ints = {BLOCK_BYTES - 1, BLOCK_BYTES, (CHUNK_BLOCK_COUNT + 1) * BLOCK_BYTES - 1})
    void refusesToReadAnEntryWithAFlippedBit(int position) {
        commitChunk(0);
        volume.flipBit(fixture.getOnlyFile(FileKind.BULK), position);

        assertThatThrownBy(() -> fixture.getLog().readEntries(2, 1)).isInstanceOf(CorruptDataException.class);
    }

    @Test
    void detectsAndRepairsAFlippedBit() {
        commitChunk(0);
        fixture.finishBackgroundWork();
        volume.flipBit(fixture.getOnlyFile(FileKind.BULK), 10L * BLOCK_BYTES);

        CorruptDataException damage =
                catchThrowableOfType(CorruptDataException.class, () -> fixture.read(STAGING, 0, CHUNK_BLOCK_COUNT));

        assertThat(fixture.repairBlocks(damage, createChunk(0))).isTrue();
        assertThat(fixture.read(STAGING, 0, CHUNK_BLOCK_COUNT).getBytes())
                .isEqualTo(createChunk(0).getBytes());
    }

    @Test
    void syncsAnotherGroupAndCheckpointsDuringASlowBulkWrite() {
        startSlowWrite(Duration.ofDays(100));
        appendChunk(createChunk(1));
        fixture.getLog().saveReplicaState(new byte[] {1});
        fixture.append(OTHER_GROUP_ID, LayerCommand.createWrite(ROOT), createChunk(0));
        List<UUID> syncedGroupIds = new ArrayList<>();
        for (UUID groupId : List.of(GROUP_ID, OTHER_GROUP_ID)) {
            fixture.getStore().sync(groupId, () -> syncedGroupIds.add(groupId));
        }

        fixture.finishBackgroundWork();
        assertThat(syncedGroupIds).containsExactly(OTHER_GROUP_ID);
        volume.crash(new SplittableRandom(1));
        fixture.restart();

        assertThat(fixture.getStore().openGroup(OTHER_GROUP_ID).getLog().getLastIndex())
                .isEqualTo(1);
        assertThat(fixture.getLog().getLastIndex()).isEqualTo(1);
        assertThat(fixture.getLog().getReplicaState()).isEmpty();
    }

    @Test
    void deletesAFileThatIsWrittenAfterItsGroupWasDeleted() {
        startSlowWrite(Duration.ofMinutes(20));
        fixture.getStore().deleteGroup(GROUP_ID);

        fixture.scheduler.runFor(Duration.ofMinutes(45));

        assertThat(volume.getWrittenByteCount()).isGreaterThan((long) CHUNK_BLOCK_COUNT * BLOCK_BYTES);
        assertThat(volume.listFiles())
                .containsExactly(Manifest.FILE_NAME, Manifest.COPY_FILE_NAME, ScrubPosition.FILE_NAME);
    }

    @Test
    void storesALostBlockButNoBlockThatFailsItsChecksum() {
        appendChunk(createChunk(0).withLostBlocks(List.of(3L)));
        fixture.sync();
        BlockBatch damaged = createChunk(1);
        damaged.getBytes()[damaged.getDataOffset(5)] ^= 1;
        appendChunk(damaged);

        assertThatThrownBy(fixture::sync).hasMessageContaining("index=3 fails its checksum");
        fixture.restart();

        assertThat(fixture.getLog().getLastIndex()).isEqualTo(2);
    }

    /** With the default options, 1,600 checkpoints are a delta of 200 GiB. */
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void writesADeltaOf1600CheckpointsOnce(boolean hasBackup, boolean retainsLog) {
        int blockCount = 8;
        int checkpointBytes = blockCount * BLOCK_BYTES;
        var scaledVolume = new InMemoryVolume();
        var scaled = new StoreFixture(scaledVolume, BulkBenchmark.scaleOptions((128 << 20) / checkpointBytes));
        if (hasBackup) {
            scaled.createLayer(STAGING + 1, ROOT);
        }
        scaled.createLayer(STAGING, ROOT);
        scaled.getLog().retainFrom(retainsLog ? 3 : GroupLog.NO_RETENTION);
        byte[] command = LayerCommand.createWrite(STAGING).encode();
        for (long index = 0; index < 1600; index++) {
            BlockBatch blocks = TestBlocks.createData(index * blockCount, blockCount, 1);
            scaled.getLog().append(new LogEntry(1, scaled.getLog().getLastIndex() + 1, command, blocks, true));
            scaled.sync();
            scaled.applyAll();
            scaled.scheduler.runFor(Duration.ofMillis(100));
        }

        // Each record is padded by one block. The archives have a slot and a reference for each.
        assertThat(scaledVolume.countWrittenBytes(FileKind.BULK::matchesName))
                .isEqualTo(1600L * (checkpointBytes + BLOCK_BYTES));
        assertThat(scaledVolume.countWrittenBytes(FileKind.ARCHIVE::matchesName))
                .isLessThan(1600L * 64);
        assertThat(scaledVolume.countWrittenBytes(FileKind.RUN::matchesName)).isZero();
        assertThat(scaledVolume.countWrittenBytes(FileKind.BASE_DATA::matchesName))
                .isZero();
        assertThat(scaled.readVersions(STAGING)).hasSize(1600 * blockCount);
    }

    @Test
    void keepsTheFileOfARetainedEntryAfterItsLayerIsDropped() {
        fixture.getLog().retainFrom(1);
        commitChunk(0);
        fixture.retainLayers(ROOT);
        fixture.finishBackgroundWork();
        volume.crash(new SplittableRandom(1));
        fixture.restart();

        assertThat(fixture.getLog().readEntries(2, 1).getFirst().blocks().getBytes())
                .isEqualTo(createChunk(0).getBytes());

        fixture.getLog().retainFrom(GroupLog.NO_RETENTION);
        fixture.finishBackgroundWork();
        assertThat(volume.listFiles())
                .containsExactly(Manifest.FILE_NAME, Manifest.COPY_FILE_NAME, ScrubPosition.FILE_NAME);
    }

    @Test
    void compactsAStalledDeltaOnlyOnceItIsCompleteAndTheNodeSendsNoOther() {
        fixture.getLayers().setStagingLayerSource(() -> STAGING);
        for (int chunkIndex = 0; chunkIndex < 8; chunkIndex++) {
            commitChunk(chunkIndex);
            fixture.finishBackgroundWork();
        }
        fixture.restart();
        fixture.scheduler.runFor(Duration.ofSeconds(5));
        fixture.getLayers().setStagingLayerSource(() -> STAGING);
        fixture.finishBackgroundWork();
        fixture.getLayers().setStagingLayerSource(() -> Layers.EMPTY);
        for (int second = 0; second < 120; second++) {
            fixture.getStore().recordBulkTransfer();
            fixture.scheduler.runFor(Duration.ofSeconds(1));
        }
        assertThat(fixture.listFiles(FileKind.RUN)).isEmpty();

        fixture.finishBackgroundWork();
        assertThat(fixture.listFiles(FileKind.BULK)).isEmpty();
        assertThat(fixture.readVersions(STAGING)).hasSize(8 * CHUNK_BLOCK_COUNT);
    }

    @Test
    void reclaimsNoLogWhileAnOtherwiseIdleNodeSends() {
        fixture.retainLayers(ROOT);
        fixture.write(ROOT, createChunk(0));
        for (int count = 0; count < 240; count++) {
            fixture.getStore().recordBulkTransfer();
            fixture.scheduler.runFor(Duration.ofMillis(500));
        }
        assertThat(fixture.listFiles(FileKind.BASE_DATA)).isEmpty();

        fixture.finishBackgroundWork();
        assertThat(fixture.listFiles(FileKind.BASE_DATA)).hasSize(1);
    }

    private void startSlowWrite(Duration maxDelay) {
        fixture.getLoop().setMaxBackgroundDelay(maxDelay);
        appendChunk(createChunk(0));
        fixture.scheduler.runFor(Duration.ofMillis(1));
        fixture.getLoop().setMaxBackgroundDelay(Duration.ofMillis(1));
    }

    private static BlockBatch createChunk(int chunkIndex) {
        return TestBlocks.createData((long) chunkIndex * CHUNK_BLOCK_COUNT, CHUNK_BLOCK_COUNT, 1);
    }

    @Test
    void foldsDuringEndlessCatchUpOnlyBeyondLimitOfBulkData() {
        var options = new StorageOptions(
                1 << 20,
                32 << 10,
                Duration.ofSeconds(15),
                256,
                8 << 20,
                4 << 20,
                1 << 20,
                Duration.ofHours(1),
                1 << 20);
        var seeded = new StoreFixture(new InMemoryVolume(), options);
        byte[] command = LayerCommand.createWrite(ROOT).encode();
        for (int chunkIndex = 0; chunkIndex < 40; chunkIndex++) {
            // With descending addresses, each chunk is a delta of its own.
            seeded.getLog().append(new LogEntry(1, chunkIndex + 1, command, createChunk(40 - chunkIndex), true));
            seeded.sync();
            seeded.applyAll();
            seeded.scheduler.runFor(Duration.ofMillis(500));
            if (chunkIndex == 12) {
                assertThat(seeded.listFiles(FileKind.BASE_DATA)).isEmpty();
            }
        }

        assertThat(seeded.listFiles(FileKind.BULK)).hasSizeLessThan(24);
        assertThat(seeded.readVersions(ROOT)).hasSize(40 * CHUNK_BLOCK_COUNT);
    }

    private void appendChunk(BlockBatch blocks) {
        byte[] command = LayerCommand.createWrite(STAGING).encode();
        fixture.getLog().append(new LogEntry(1, fixture.getLog().getLastIndex() + 1, command, blocks, true));
    }

    private void commitChunk(int chunkIndex) {
        appendChunk(createChunk(chunkIndex));
        fixture.sync();
        fixture.applyAll();
    }
}
