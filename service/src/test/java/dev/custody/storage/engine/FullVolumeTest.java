package dev.custody.storage.engine;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.storage.engine.StoreFixture.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.Layers;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.file.FileKind;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class FullVolumeTest {
    private static final long CHILD = 1;
    private static final int BLOCK_COUNT = 200;
    private static final int SLICE_BLOCK_COUNT = (int) (StorageOptions.SMALL.checkpointBytes() / BLOCK_BYTES);

    private final InMemoryVolume volume = new InMemoryVolume();
    private final StoreFixture fixture = new StoreFixture(volume, StorageOptions.SMALL);

    @Test
    void countsAppendedEntriesBeforeTheyAreWritten() {
        long initialBytes = fixture.getStore().getAvailableBytes();

        fixture.append(StoreFixture.GROUP_ID, LayerCommand.createWrite(ROOT), TestBlocks.createData(0, 10, 1));

        assertThat(fixture.getStore().getAvailableBytes()).isLessThan(initialBytes - 2 * 10 * BLOCK_BYTES);
    }

    @Test
    void postponesCheckpointUntilItFits() {
        fixture.write(ROOT, TestBlocks.createData(0, 10, 1));
        leaveFreeBlocks(5);

        fixture.finishBackgroundWork();
        assertThat(fixture.listFiles(FileKind.RUN)).isEmpty();
        assertThat(fixture.listFiles(FileKind.BASE_DATA)).isEmpty();

        leaveFreeBlocks(1000);
        fixture.finishBackgroundWork();
        assertThat(fixture.listFiles(FileKind.SEGMENT)).isEmpty();
        assertThat(fixture.readVersions(ROOT)).hasSize(10);
    }

    @Test
    void endsBacklogOfWriteThatLeavesNoSpaceForCopyOfLog() {
        leaveFreeBlocks(2 * BLOCK_COUNT);
        fixture.write(ROOT, TestBlocks.createData(0, BLOCK_COUNT, 1));

        fixture.finishBackgroundWork();

        assertThat(fixture.getStore().isBacklogged()).isFalse();
    }

    @Test
    void freesDroppedLayerWithoutSpaceForCopyOfLog() {
        storeRunInChild();
        leaveFreeBlocks(50);
        fixture.createLayer(2, ROOT);
        fixture.write(2, TestBlocks.createData(0, 20, 3));

        fixture.retainLayers(ROOT);
        fixture.finishBackgroundWork();

        assertThat(fixture.listFiles(FileKind.RUN)).isEmpty();
    }

    @Test
    void postponesFoldOfNewBlocksUntilItFits() {
        storeRunInChild();
        leaveFreeBlocks(SLICE_BLOCK_COUNT);

        fixture.retainLayers(CHILD);
        fixture.finishBackgroundWork();
        assertThat(fixture.listFiles(FileKind.BASE_DATA)).isEmpty();

        leaveFreeBlocks(2 * BLOCK_COUNT);
        fixture.scheduler.runFor(Duration.ofMinutes(1));
        assertThat(fixture.listFiles(FileKind.RUN)).isEmpty();
        assertThat(fixture.readVersions(CHILD)).hasSize(BLOCK_COUNT);
    }

    @Test
    void foldsNewBlocksThatAreLargerThanTheFreeSpace() {
        storeRunInChild();
        leaveFreeBlocks(BLOCK_COUNT / 3);

        fixture.retainLayers(CHILD);
        fixture.scheduler.runFor(Duration.ofMinutes(5));

        assertThat(fixture.listFiles(FileKind.RUN)).isEmpty();
        assertThat(fixture.readVersions(CHILD).values()).hasSize(BLOCK_COUNT).containsOnly(2L);
    }

    @Test
    void foldsOverwritesThatAreLargerThanTheFreeSpace() {
        fixture.write(ROOT, TestBlocks.createData(0, BLOCK_COUNT, 1));
        fixture.finishBackgroundWork();
        storeRunInChild();
        leaveFreeBlocks(BLOCK_COUNT / 2);

        fixture.retainLayers(CHILD);
        fixture.finishBackgroundWork();

        assertThat(fixture.listFiles(FileKind.RUN)).isEmpty();
        assertThat(fixture.readVersions(CHILD).values()).hasSize(BLOCK_COUNT).containsOnly(2L);
    }

    @Test
    void stopsFoldWhoseSpaceIsTakenWhileItRuns() {
        fixture.write(ROOT, TestBlocks.createData(0, 1, 1));
        fixture.finishBackgroundWork();
        storeRunInChild();
        long limitBytes = volume.getAllocatedBytes() + (SLICE_BLOCK_COUNT - 8L) * BLOCK_BYTES;
        volume.setWriteListener(() -> {
            if (volume.getAllocatedBytes() >= limitBytes) {
                volume.setCapacityBytes(limitBytes);
            }
        });

        fixture.retainLayers(CHILD);
        fixture.finishBackgroundWork();
        assertThat(volume.getAllocatedBytes()).isBetween(limitBytes - 10 * BLOCK_BYTES, limitBytes + 10 * BLOCK_BYTES);
        assertThat(fixture.readVersions(CHILD).values()).hasSize(BLOCK_COUNT).containsOnly(2L);

        volume.setWriteListener(() -> {});
        leaveFreeBlocks(2 * BLOCK_COUNT);
        fixture.scheduler.runFor(Duration.ofMinutes(1));
        assertThat(fixture.listFiles(FileKind.RUN)).isEmpty();
        assertThat(fixture.getLayers().estimateChanges(Layers.EMPTY, CHILD).dataBlockCount())
                .isGreaterThanOrEqualTo(BLOCK_COUNT);
    }

    private void storeRunInChild() {
        fixture.createLayer(CHILD, ROOT);
        fixture.write(CHILD, TestBlocks.createData(0, BLOCK_COUNT, 2));
        fixture.finishBackgroundWork();
    }

    private void leaveFreeBlocks(int blockCount) {
        volume.setCapacityBytes(volume.getAllocatedBytes() + (long) blockCount * BLOCK_BYTES);
    }
}
