package dev.custody.storage.engine;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.storage.engine.StoreFixture.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.Layers;
import dev.custody.storage.LogEntry;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.file.FileKind;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A first seeding of 170 checkpoints arrives without a pause, apart from power losses. */
class SeedingFoldTest {
    private static final long STAGING = 1;
    private static final int CHUNK_BLOCK_COUNT = 8;
    private static final long BLOCK_COUNT = 4096;

    private final InMemoryVolume volume = new InMemoryVolume();
    private final NavigableMap<Long, Long> expectedVersions = new TreeMap<>();
    private StoreFixture fixture = new StoreFixture(volume, StorageOptions.SMALL);

    @BeforeEach
    void stageChunks() {
        fixture.createLayer(STAGING, ROOT);
        for (long address = 0; address < BLOCK_COUNT; address += CHUNK_BLOCK_COUNT) {
            if (address % 1000 == 0) {
                fixture.getLoop().kill();
                volume.crash(new SplittableRandom(address));
                fixture = new StoreFixture(volume, StorageOptions.SMALL);
                fixture.getLayers().setStagingLayerSource(() -> STAGING);
                fixture.setFoldTarget(STAGING);
            }
            var blocks = TestBlocks.createData(address, CHUNK_BLOCK_COUNT, address + 1);
            expectedVersions.putAll(TestBlocks.decodeVersions(blocks));
            long index = fixture.getLog().getLastIndex() + 1;
            fixture.getLog()
                    .append(new LogEntry(
                            1, index, LayerCommand.createWrite(STAGING).encode(), blocks, true));
            fixture.getStore().recordBulkTransfer();
            fixture.sync();
            fixture.applyAll();
            fixture.scheduler.runFor(Duration.ofMillis(100));
        }
    }

    @Test
    void isFoldedWhileItArrives() {
        assertThat(((DiskGroupStore) fixture.getGroup()).getTree().countBulkRunBytes())
                .isLessThan(BLOCK_COUNT * BLOCK_BYTES / 10);
        assertThat(fixture.readVersions(ROOT)).isEmpty();

        endSeeding(STAGING);

        assertThat(fixture.readVersions(STAGING)).isEqualTo(expectedVersions);
        assertThat(fixture.listFiles(FileKind.RUN)).isEmpty();
    }

    @Test
    void isErasedIfItIsAbandoned() {
        endSeeding(ROOT);

        assertThat(fixture.readVersions(ROOT)).isEmpty();
        assertThat(volume.getAllocatedBytes()).isLessThan(BLOCK_COUNT * BLOCK_BYTES / 10);
    }

    private void endSeeding(long retainedLayerId) {
        fixture.getLayers().setStagingLayerSource(() -> Layers.EMPTY);
        fixture.setFoldTarget(retainedLayerId);
        fixture.retainLayers(retainedLayerId);
        fixture.scheduler.runFor(Duration.ofMinutes(2));
        assertThat(fixture.reportedDamage).isEmpty();
    }
}
