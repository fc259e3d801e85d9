package dev.custody.storage.engine;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.model.Blocks.END_ADDRESS;
import static dev.custody.storage.engine.StoreFixture.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.CorruptDataException.DamagedBlocks;
import dev.custody.storage.Layers;
import dev.custody.storage.LogEntry;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.file.FileKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The root is the fork of a backup, and the live layer beside that backup overwrites most of it. */
class CopyOutTest {
    private static final long BACKUP = 1;
    private static final long LIVE = 2;
    private static final long NEXT = 3;
    private static final int FORK_BLOCK_COUNT = 80;
    private static final BlockBatch FORK_BLOCKS = TestBlocks.createData(0, FORK_BLOCK_COUNT, 1);

    private final InMemoryVolume volume = new InMemoryVolume();
    private final StoreFixture fixture = new StoreFixture(volume, StorageOptions.SMALL);
    private final List<LogEntry> entries = new ArrayList<>();

    CopyOutTest() {
        commit(LayerCommand.createWrite(ROOT), FORK_BLOCKS);
        commit(LayerCommand.createChild(BACKUP, ROOT), null);
        commit(LayerCommand.createWrite(BACKUP), TestBlocks.createData(5, 2, 2));
        commit(LayerCommand.createChild(LIVE, ROOT), null);
        commit(LayerCommand.createWrite(LIVE), TestBlocks.createData(4, FORK_BLOCK_COUNT, 3));
        commit(LayerCommand.createWrite(LIVE), TestBlocks.createZeroes(30, 34));
        fixture.finishBackgroundWork();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsEveryLayerAfterPowerLossAtEachChange(boolean isReverse) {
        if (isReverse) {
            foldLayer(LIVE);
        }
        long targetId = isReverse ? BACKUP : LIVE;
        int changeCount = 0;
        for (boolean hasFailed = true; hasFailed; changeCount++) {
            InMemoryVolume copy = volume.copy();
            StoreFixture store = new StoreFixture(copy, StorageOptions.SMALL);
            store.setFoldTarget(targetId);
            copy.failAfter(changeCount);
            try {
                store.finishBackgroundWork();
                hasFailed = false;
            } catch (InMemoryVolume.InjectedFailure _) {
                copy.crash(new SplittableRandom(changeCount));
            }
            copy.failAfter(Long.MAX_VALUE);

            store.restart();

            checkLayers(store);
            store.finishBackgroundWork();
            checkLayers(store);
            assertThat(countSources(store, targetId)).isOne();
            assertThat(store.reportedDamage).isEmpty();
        }
        assertThat(changeCount).isGreaterThan(FORK_BLOCK_COUNT);
    }

    @Test
    void restoresBaseWhenFoldedLayerIsDropped() {
        foldLayer(LIVE);

        commit(LayerCommand.createRetention(List.of(BACKUP)), null);

        checkLayers(fixture);
        foldLayer(BACKUP);
        assertThat(volume.getAllocatedBytes()).isEqualTo((FORK_BLOCK_COUNT + 4L) * BLOCK_BYTES);
    }

    @Test
    void returnsSpaceOfDroppedLayerBetweenTwoOthers() {
        foldLayer(LIVE);
        long initialBytes = volume.getAllocatedBytes();
        overwriteInNextLayer();
        foldLayer(NEXT);
        assertThat(volume.getAllocatedBytes()).isGreaterThan(initialBytes + 70L * BLOCK_BYTES);

        commit(LayerCommand.createRetention(List.of(ROOT, BACKUP, NEXT)), null);

        foldLayer(NEXT);
        assertThat(volume.getAllocatedBytes()).isLessThan(initialBytes + 10L * BLOCK_BYTES);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsEveryLayerWhenAncestorsAreDroppedDuringCopyOut(boolean dropsRoot) {
        foldLayer(LIVE);
        overwriteInNextLayer();
        fixture.finishBackgroundWork();
        int runFileCount = fixture.listFiles(FileKind.RUN).size();
        fixture.setFoldTarget(NEXT);
        fixture.restart();
        fixture.append(
                StoreFixture.GROUP_ID,
                LayerCommand.createRetention(dropsRoot ? List.of(NEXT) : List.of(ROOT, BACKUP, NEXT)),
                null);
        entries.addAll(fixture.getLog().readEntries(fixture.getLog().getLastIndex(), 1));
        fixture.sync();
        fixture.scheduler.runUntil(
                "the copy-out", () -> fixture.listFiles(FileKind.RUN).size() > runFileCount, Duration.ofSeconds(10));

        fixture.applyAll();

        foldLayer(NEXT);
    }

    @Test
    void attributesSavedBlocksToTheBackup() {
        foldLayer(LIVE);

        long savedBlockCount = FORK_BLOCK_COUNT - 4;
        assertThat(fixture.getLayers().estimateStoredBytes(List.of(BACKUP, ROOT), LIVE))
                .isEqualTo((savedBlockCount + 2) * BLOCK_BYTES);
        assertThat(fixture.getLayers().estimateStoredBytes())
                .isEqualTo((fixture.readVersions(LIVE).size() + savedBlockCount + 2) * BLOCK_BYTES);
    }

    @Test
    void savesWholeBaseUnderErasure() {
        commit(LayerCommand.createWrite(LIVE), TestBlocks.createZeroes(0, END_ADDRESS));

        foldLayer(LIVE);

        assertThat(fixture.getLayers()
                        .listChanges(ROOT, LIVE, 0, END_ADDRESS, 10)
                        .extents())
                .containsExactly(new Extent(0, END_ADDRESS, true));
    }

    @Test
    void needsOnlyAFewSlicesOfSpaceToCopyOutUnderErasure() {
        int sliceBlockCount = (int) (StorageOptions.SMALL.checkpointBytes() / BLOCK_BYTES);
        for (int sliceIndex = 0; sliceIndex < 40; sliceIndex++) {
            fixture.write(LIVE, TestBlocks.createData((long) sliceIndex * sliceBlockCount, sliceBlockCount, 4));
        }
        fixture.setFoldTarget(LIVE);
        fixture.createLayer(NEXT, LIVE);
        fixture.scheduler.runFor(Duration.ofMinutes(2));
        assertThat(countSources(fixture, LIVE)).isOne();
        var expectedVersions = fixture.readVersions(LIVE);
        long maxBytes = volume.getAllocatedBytes() + 5L * sliceBlockCount * BLOCK_BYTES;

        fixture.setFoldTarget(NEXT);
        fixture.write(NEXT, TestBlocks.createZeroes(0, END_ADDRESS));
        var allocatedBytes = new LongSummaryStatistics();
        fixture.scheduler.runUntil(
                "the fold",
                () -> {
                    allocatedBytes.accept(volume.getAllocatedBytes());
                    return countSources(fixture, NEXT) == 1;
                },
                Duration.ofMinutes(5));

        assertThat(allocatedBytes.getMax()).isLessThan(maxBytes);
        assertThat(fixture.readVersions(LIVE)).isEqualTo(expectedVersions);
        assertThat(fixture.readVersions(NEXT)).isEmpty();
    }

    @Test
    void reportsAndRepairsDamagedBlockThatWasCopiedOut() {
        volume.flipBit(fixture.getOnlyFile(FileKind.BASE_DATA), 11L * BLOCK_BYTES);
        fixture.setFoldTarget(LIVE);
        fixture.restart();

        fixture.finishBackgroundWork();

        DamagedBlocks damaged = new DamagedBlocks(ROOT, 11, 12);
        assertThat(countSources(fixture, LIVE)).isOne();
        assertThat(fixture.reportedDamage)
                .extracting(CorruptDataException::getDamagedBlocks)
                .containsOnly(damaged);
        assertThatThrownBy(() -> fixture.read(BACKUP, 11, 1)).isInstanceOf(CorruptDataException.class);
        assertThat(fixture.repairBlocks(fixture.reportedDamage.getLast(), FORK_BLOCKS))
                .isTrue();
        checkLayers(fixture);
    }

    @Test
    void doesNotSaveZeroesForLostPageOfChecksums() {
        volume.punchHole(fixture.getOnlyFile(FileKind.BASE_CHECKSUMS), 0, BLOCK_BYTES);
        fixture.setFoldTarget(LIVE);
        fixture.restart();

        fixture.finishBackgroundWork();

        assertThat(fixture.reportedDamage).isNotEmpty();
        assertThatThrownBy(() -> fixture.read(BACKUP, 11, 1)).isInstanceOf(CorruptDataException.class);
    }

    @Test
    void scrubsUndoRuns() {
        List<String> earlierFiles = fixture.listFiles(FileKind.RUN);
        foldLayer(LIVE);
        fixture.finishBackgroundWork();
        fixture.listFiles(FileKind.RUN).stream()
                .filter(name -> !earlierFiles.contains(name))
                .forEach(name -> volume.flipBit(name, BLOCK_BYTES));

        fixture.scheduler.runFor(StorageOptions.SMALL.scrubInterval().plusMinutes(1));

        assertThat(fixture.reportedDamage)
                .extracting(damage -> damage.getDamagedBlocks().layerId())
                .containsOnly(ROOT);
    }

    private void overwriteInNextLayer() {
        commit(LayerCommand.createChild(NEXT, LIVE), null);
        commit(LayerCommand.createWrite(NEXT), TestBlocks.createData(4, FORK_BLOCK_COUNT, 4));
    }

    private void foldLayer(long layerId) {
        fixture.setFoldTarget(layerId);
        ((DiskGroupStore) fixture.getGroup()).markDirty();
        fixture.finishBackgroundWork();
        assertThat(countSources(fixture, layerId))
                .as("sources of layerId=%d", layerId)
                .isOne();
        checkLayers(fixture);
    }

    private void commit(LayerCommand command, BlockBatch blocks) {
        fixture.commit(command, blocks);
        entries.add(new LogEntry(1, entries.size() + 1, command.encode(), blocks));
    }

    private void checkLayers(StoreFixture store) {
        new RandomWorkload(new SplittableRandom(entries.size())).checkLayers(store.getLayers(), entries);
    }

    private static int countSources(StoreFixture store, long layerId) {
        return ((DiskGroupStore) store.getGroup())
                .getTree()
                .listSources(Layers.EMPTY, layerId)
                .size();
    }
}
