package dev.custody.storage.engine;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.custody.model.BlockBatch;
import dev.custody.model.Blocks;
import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.file.Checksums;
import dev.custody.storage.file.FileKind;
import dev.custody.storage.log.RecordHeader;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest {
    private static final BlockBatch BLOCKS = TestBlocks.createData(0, 1, 1);

    private final InMemoryVolume volume = new InMemoryVolume();
    private final StoreFixture fixture = new StoreFixture(volume, StorageOptions.SMALL);

    @Test
    void discardsTornTail() {
        fixture.appendWrite(BLOCKS);
        fixture.appendWrite(BLOCKS);
        flipLastByteOfLog();

        fixture.restart();

        assertThat(fixture.getLog().getLastIndex()).isEqualTo(1);
    }

    @Test
    void refusesLogWithDamagedHeaderBeforeTail() {
        fixture.appendWrite(BLOCKS);
        fixture.appendWrite(BLOCKS);
        String name = fixture.getOnlyFile(FileKind.SEGMENT);
        for (int position = 0; position < FileKind.HEADER_BYTES + RecordHeader.BYTES; position++) {
            volume.flipBit(name, position);
            assertThatThrownBy(fixture::restart)
                    .isInstanceOf(CorruptDataException.class)
                    .hasMessageContaining("had been synced");
            volume.flipBit(name, position);
        }
    }

    @Test
    void confinesDamagedEntryToItsGroupEvenAtEndOfIdleLog() {
        fixture.append(StoreFixture.OTHER_GROUP_ID, LayerCommand.createWrite(0), BLOCKS);
        fixture.appendWrite(BLOCKS);
        flipLastByteOfLog();
        fixture.scheduler.runFor(Duration.ofMillis(1100));

        fixture.restart();
        fixture.finishBackgroundWork();

        assertThat(fixture.getLog().getLastIndex()).isEqualTo(1);
        assertThatThrownBy(() -> fixture.getLog().readEntries(1, 1)).isInstanceOf(CorruptDataException.class);
        assertThat(fixture.getStore()
                        .openGroup(StoreFixture.OTHER_GROUP_ID)
                        .getLog()
                        .readEntries(1, 1))
                .hasSize(1);
    }

    @Test
    void refusesLogWithMissingSegment() {
        fixture.appendWrite(TestBlocks.createData(0, 9, 1));
        fixture.appendWrite(BLOCKS);
        volume.deleteFile(fixture.listFiles(FileKind.SEGMENT).getFirst());

        assertThatThrownBy(fixture::restart)
                .isInstanceOf(CorruptDataException.class)
                .hasMessageContaining("missing");
    }

    @Test
    void refusesDamagedOrMissingManifestWithoutDeletingData() {
        fixture.write(StoreFixture.ROOT, BLOCKS);
        fixture.finishBackgroundWork();

        volume.flipBit(Manifest.FILE_NAME, 40);
        volume.flipBit(Manifest.COPY_FILE_NAME, 40);
        assertThatThrownBy(fixture::restart).hasMessageContaining("both damaged or missing");

        volume.deleteFile(Manifest.FILE_NAME);
        volume.deleteFile(Manifest.COPY_FILE_NAME);
        assertThatThrownBy(fixture::restart).hasMessageContaining("both damaged or missing");
        assertThat(fixture.listFiles(FileKind.BASE_DATA)).hasSize(1);
    }

    /** Each start must restore the lost file, because the next round damages the other one. */
    @Test
    void opensWithEitherCopyOfManifest() {
        fixture.write(StoreFixture.ROOT, BLOCKS);
        fixture.finishBackgroundWork();
        List<Consumer<String>> faults =
                List.of(name -> volume.flipBit(name, 40), name -> volume.truncateFile(name, 0), volume::deleteFile);

        for (Consumer<String> damageFile : faults) {
            for (String name : List.of(Manifest.FILE_NAME, Manifest.COPY_FILE_NAME)) {
                damageFile.accept(name);
                fixture.restart();

                assertThat(fixture.readVersions(StoreFixture.ROOT)).isEqualTo(Map.of(0L, 1L));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void losesNothingIfManifestIsDamagedAfterPowerLossInCheckpoint(boolean restartsBeforeDamage) {
        for (int changeCount = 0; changeCount < 60; changeCount++) {
            InMemoryVolume failingVolume = new InMemoryVolume();
            StoreFixture failing = new StoreFixture(failingVolume, StorageOptions.SMALL);
            failing.write(StoreFixture.ROOT, BLOCKS);
            failingVolume.failAfter(changeCount);
            try {
                failing.finishBackgroundWork();
                failingVolume.failAfter(Long.MAX_VALUE);
            } catch (InMemoryVolume.InjectedFailure _) {
                failingVolume.crash(new SplittableRandom(changeCount));
            }
            if (restartsBeforeDamage) {
                failing.restart();
            }

            failingVolume.flipBit(Manifest.FILE_NAME, 10);
            failing.restart();
            failing.applyAll();

            assertThat(failing.readVersions(StoreFixture.ROOT)).isEqualTo(Map.of(0L, 1L));
        }
    }

    @Test
    void refusesNewerFormatVersion() {
        ByteBuffer manifest = volume.readFile(Manifest.FILE_NAME).putInt(Integer.BYTES, 4);
        volume.write(
                Manifest.FILE_NAME, 0, Checksums.appendChecksum(manifest.position(manifest.limit() - Integer.BYTES)));

        assertThatThrownBy(fixture::restart).hasMessageContaining("formatVersion=4, expected 3");
    }

    @Test
    void neverConfirmsSyncThatFailed() {
        fixture.appendWrite(BLOCKS);
        fixture.append(StoreFixture.GROUP_ID, LayerCommand.createWrite(0), BLOCKS);
        AtomicBoolean synced = new AtomicBoolean();
        fixture.getStore().sync(() -> synced.set(true));
        volume.failAfter(1);

        assertThatThrownBy(fixture::finishBackgroundWork).isInstanceOf(InMemoryVolume.InjectedFailure.class);
        fixture.finishBackgroundWork();

        assertThat(synced).isFalse();
    }

    @Test
    void makesRecordsDurableThatSurvivedFailedSyncInPageCache() {
        for (int seed = 0; seed < 20; seed++) {
            InMemoryVolume failingVolume = new InMemoryVolume();
            StoreFixture failing = new StoreFixture(failingVolume, StorageOptions.SMALL);
            failing.appendWrite(BLOCKS);
            failingVolume.failAfter(1);
            assertThatThrownBy(() -> failing.appendWrite(TestBlocks.createData(0, 4, 2)))
                    .isInstanceOf(InMemoryVolume.InjectedFailure.class);
            failingVolume.failWriteback(failing.getOnlyFile(FileKind.SEGMENT));
            failing.restart();

            failingVolume.crash(new SplittableRandom(seed));
            failing.restart();
            failing.applyAll();

            assertThat(failing.readVersions(StoreFixture.ROOT)).isEqualTo(Map.of(0L, 2L, 1L, 2L, 2L, 2L, 3L, 2L));
        }
    }

    @Test
    void survivesPowerLossWhileRecoveringUnsyncedRecords() {
        for (int seed = 0; seed < 100; seed++) {
            InMemoryVolume failingVolume = new InMemoryVolume();
            StoreFixture failing = new StoreFixture(failingVolume, StorageOptions.SMALL);
            failing.appendWrite(BLOCKS);
            failingVolume.failAfter(1);
            assertThatThrownBy(() -> failing.appendWrite(BLOCKS)).isInstanceOf(InMemoryVolume.InjectedFailure.class);
            failingVolume.failAfter(seed % 5);
            assertThatThrownBy(failing::restart).isInstanceOf(InMemoryVolume.InjectedFailure.class);

            failingVolume.crash(new SplittableRandom(seed));
            failing.restart();
            failing.applyAll();

            assertThat(failing.readVersions(StoreFixture.ROOT)).isEqualTo(Map.of(0L, 1L));
        }
    }

    @Test
    void recoversSyncedEntriesOfPaddedSegment() {
        for (int seed = 0; seed < 20; seed++) {
            InMemoryVolume paddedVolume = new InMemoryVolume();
            StoreFixture padded = new StoreFixture(paddedVolume, StorageOptions.DEFAULT);
            int entryCount = 55 + seed;
            for (int index = 0; index < entryCount; index++) {
                padded.appendWrite(TestBlocks.createData(index, 1, 1));
            }
            paddedVolume.failAfter(1);
            assertThatThrownBy(() -> padded.appendWrite(BLOCKS)).isInstanceOf(InMemoryVolume.InjectedFailure.class);

            paddedVolume.crash(new SplittableRandom(seed));
            padded.restart();
            padded.applyAll();

            assertThat(padded.readVersions(StoreFixture.ROOT)).hasSize(entryCount);
        }
    }

    @Test
    void recoversLargestEntry() {
        BlockBatch blocks = TestBlocks.createData(0, Blocks.MAX_REQUEST_BYTES / BLOCK_BYTES + 1, 1);
        fixture.appendWrite(blocks);

        volume.crash(new SplittableRandom(1));
        fixture.restart();
        fixture.applyAll();

        assertThat(fixture.readVersions(StoreFixture.ROOT)).hasSize(blocks.getDataBlockCount());
    }

    private void flipLastByteOfLog() {
        String name = fixture.getOnlyFile(FileKind.SEGMENT);
        volume.flipBit(name, volume.getFileSize(name) - 1);
    }
}
