package dev.custody.storage.engine;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.storage.engine.StoreFixture.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.file.FileKind;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScrubTest {
    private static final long CHILD = 1;
    private static final Duration INTERVAL = StorageOptions.SMALL.scrubInterval();

    private final InMemoryVolume volume = new InMemoryVolume();
    private final StoreFixture fixture = new StoreFixture(volume, StorageOptions.SMALL);

    @Test
    void findsDamageToCachedIndex() {
        storeRun();
        fixture.readVersions(CHILD);
        volume.flipBit(fixture.getOnlyFile(FileKind.RUN), FileKind.HEADER_BYTES);

        fixture.scheduler.runFor(INTERVAL);

        assertThat(fixture.reportedDamage).singleElement().asString().contains("index in file=");
    }

    @Test
    void findsDamageUnderCachedPage() {
        storeRun();
        volume.flipBitUnderCache(fixture.getOnlyFile(FileKind.RUN), BLOCK_BYTES);
        assertThat(fixture.readVersions(CHILD)).hasSize(3);

        fixture.scheduler.runFor(INTERVAL);

        assertThat(fixture.reportedDamage).singleElement().asString().contains("fails its checksum");
    }

    @Test
    void replacesDamagedManifestOfIdleShard() {
        storeRun();
        volume.flipBit(Manifest.FILE_NAME, FileKind.HEADER_BYTES);

        fixture.scheduler.runFor(INTERVAL.plusMinutes(1));
        fixture.restart();

        assertThat(fixture.readVersions(CHILD)).hasSize(3);
    }

    @Test
    void startsPassAlthoughNodeRestartsWithinEachInterval() {
        storeRun();
        volume.flipBit(fixture.getOnlyFile(FileKind.RUN), BLOCK_BYTES);

        for (int count = 0; count < 5; count++) {
            restartAfter(INTERVAL.dividedBy(4));
        }

        assertThat(fixture.reportedDamage).hasSize(1);
    }

    @Test
    void finishesPassThatOutlastsEachProcess() {
        // The pass takes one step of 100 ms for each of the empty groups before the damaged one.
        for (int index = 0; index < 300; index++) {
            fixture.getStore().openGroup(new UUID(0, index));
        }
        storeRun();
        volume.flipBit(fixture.getOnlyFile(FileKind.RUN), BLOCK_BYTES);
        restartAfter(INTERVAL.minusSeconds(15));

        for (int count = 0; count < 8; count++) {
            restartAfter(Duration.ofSeconds(8));
        }

        assertThat(fixture.reportedDamage).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {1L << 30, 23_500_000_000_000L, 60_000_000_000_000L})
    void coversShardWithinTwoWeeks(long storedBytes) {
        long stepCount = storedBytes / BLOCK_BYTES / Scrubber.computeStepBlockCount(storedBytes);

        assertThat(Duration.ofMillis(100 * stepCount)).isLessThan(Duration.ofDays(14));
    }

    @Test
    void readsSparseLayersOnceWhileItPassesDenseOne() {
        int layerCount = 20;
        for (int address = 0; address < 2048; address += 64) {
            fixture.write(ROOT, TestBlocks.createData(address, 64, 1));
        }
        for (long layerId = 1; layerId <= layerCount; layerId++) {
            fixture.createLayer(layerId, layerId - 1);
            fixture.write(layerId, TestBlocks.createData(2000, 48, 1 + layerId));
        }
        fixture.scheduler.runFor(INTERVAL.dividedBy(2));
        long previousBytes = volume.getReadByteCount();

        fixture.scheduler.runFor(INTERVAL);

        long storedBytes = (2048L + layerCount * 48L) * BLOCK_BYTES;
        assertThat(volume.getReadByteCount() - previousBytes).isBetween(storedBytes, storedBytes * 11 / 10);
    }

    private void restartAfter(Duration uptime) {
        fixture.scheduler.runFor(uptime);
        volume.crash(new SplittableRandom(1));
        fixture.restart();
    }

    private void storeRun() {
        fixture.createLayer(CHILD, ROOT);
        fixture.write(CHILD, TestBlocks.createData(10, 3, 7));
        fixture.finishBackgroundWork();
    }
}
