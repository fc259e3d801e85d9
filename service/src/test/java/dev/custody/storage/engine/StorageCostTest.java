package dev.custody.storage.engine;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.model.Blocks.END_ADDRESS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.Extent;
import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.Layers;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.compaction.RewritePlanner;
import dev.custody.storage.file.FileKind;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Checks that space, reads and checkpoint work follow the changed data. */
class StorageCostTest {
    private static final long ROOT = StoreFixture.ROOT;
    private static final long CHILD = 1;

    private final InMemoryVolume volume = new InMemoryVolume();
    private final StoreFixture fixture = new StoreFixture(volume, StorageOptions.DEFAULT);

    @Test
    void readsOnlyTheDelta() {
        fixture.write(ROOT, TestBlocks.createData(0, 4096, 1));
        fixture.createLayer(CHILD, ROOT);
        List<Extent> extents = LongStream.range(0, 512)
                .mapToObj(index -> new Extent(8 * index, 8 * index + 1, false))
                .toList();
        fixture.write(CHILD, TestBlocks.createBatch(extents, 2));
        fixture.finishBackgroundWork();
        fixture.restart();

        assertThat(countReadBytes(() -> fixture.read(CHILD, 800, 1))).isBetween(4096L, 3 * 4096L);
        assertThat(countReadBytes(() -> fixture.getLayers().listChanges(ROOT, CHILD, 0, END_ADDRESS, 1000)))
                .isLessThan(16 << 10);
        assertThat(countReadBytes(() -> fixture.getLayers().readChanges(ROOT, CHILD, 0, END_ADDRESS, 1000)))
                .isEqualTo(512 * BLOCK_BYTES);
    }

    @Test
    void appliesEntriesWithoutReadingThem() {
        assertThat(countReadBytes(() -> fixture.write(ROOT, TestBlocks.createData(0, 64, 1))))
                .isZero();
    }

    @Test
    void longSplitCostsItsDistinctBlocks() {
        fixture.createLayer(CHILD, ROOT);
        for (int version = 1; version <= 40; version++) {
            fixture.write(CHILD, TestBlocks.createData(0, 64, version));
            fixture.finishBackgroundWork();
        }

        assertThat(fixture.listFiles(FileKind.RUN)).hasSizeLessThan(RewritePlanner.MIN_COMPACTED_RUN_COUNT);
        assertThat(fixture.readVersions(CHILD).values()).hasSize(64).containsOnly(40L);
    }

    @Test
    void countsBaseBlocksExactly() {
        fixture.write(ROOT, TestBlocks.createData(0, 100, 1));
        fixture.finishBackgroundWork();
        fixture.write(ROOT, TestBlocks.createData(50, 100, 2));
        fixture.write(ROOT, TestBlocks.createZeroes(120, END_ADDRESS));
        fixture.finishBackgroundWork();

        assertThat(fixture.getLayers().estimateChanges(Layers.EMPTY, ROOT).dataBlockCount())
                .isEqualTo(120);
    }

    @Test
    void checkpointSkipsIdleGroups() {
        AtomicInteger captureCount = new AtomicInteger();
        fixture.getStore().openGroup(StoreFixture.OTHER_GROUP_ID).setMachineStateSource(() ->
                new byte[] {(byte) captureCount.incrementAndGet()});
        fixture.finishBackgroundWork();

        fixture.write(ROOT, TestBlocks.createData(0, 1, 1));
        fixture.finishBackgroundWork();
        fixture.restart();

        assertThat(captureCount).hasValue(1);
        assertThat(fixture.getStore().openGroup(StoreFixture.OTHER_GROUP_ID).getLoadedMachineState())
                .containsExactly(1);
    }

    @Test
    void postponesFoldUntilThereIsSpace() {
        fixture.write(ROOT, TestBlocks.createData(0, 64, 1));
        volume.setCapacityBytes(volume.getAllocatedBytes() * 3 / 2);
        fixture.finishBackgroundWork();
        assertThat(fixture.listFiles(FileKind.BASE_DATA)).isEmpty();

        volume.setCapacityBytes(1 << 30);
        fixture.finishBackgroundWork();

        assertThat(fixture.listFiles(FileKind.RUN)).isEmpty();
        assertThat(fixture.readVersions(ROOT)).hasSize(64);
    }

    @Test
    void isBackloggedUntilCheckpointCatchesUp() {
        StoreFixture small = new StoreFixture(new InMemoryVolume(), StorageOptions.SMALL);
        assertThat(small.getStore().isBacklogged()).isFalse();

        small.append(StoreFixture.GROUP_ID, LayerCommand.createWrite(ROOT), TestBlocks.createData(0, 100, 1));
        assertThat(small.getStore().isBacklogged()).isTrue();

        small.finishBackgroundWork();
        assertThat(small.getStore().isBacklogged()).isFalse();
    }

    private long countReadBytes(Runnable action) {
        long previousCount = volume.getReadByteCount();
        action.run();
        return volume.getReadByteCount() - previousCount;
    }
}
