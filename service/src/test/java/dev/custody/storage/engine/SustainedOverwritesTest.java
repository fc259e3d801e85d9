package dev.custody.storage.engine;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.storage.engine.StoreFixture.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.StorageOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scattered overwrites of 32 checkpoints of data, which correspond to 4 GiB with the default options. */
class SustainedOverwritesTest {
    private static final int CHECKPOINT_BLOCK_COUNT = 64;
    private static final long CHECKPOINT_BYTES = (long) CHECKPOINT_BLOCK_COUNT * BLOCK_BYTES;
    private static final int LIVE_BLOCK_COUNT = 32 * CHECKPOINT_BLOCK_COUNT;
    private static final int BLOCKS_PER_WRITE = 8;
    private static final StorageOptions OPTIONS = new StorageOptions(
            68 << 10,
            CHECKPOINT_BYTES,
            Duration.ofSeconds(15),
            8,
            8 << 20,
            4 << 20,
            1 << 20,
            Duration.ofHours(1),
            1 << 20);

    private final InMemoryVolume volume = new InMemoryVolume();
    private final StoreFixture fixture = new StoreFixture(volume, OPTIONS);
    private final Map<Long, Long> versions = new TreeMap<>();
    private final Map<Long, Map<Long, Long>> backupVersions = new TreeMap<>();
    private SplittableRandom random = new SplittableRandom(1);
    private long headLayerId = ROOT;
    private long lastVersion;
    private long peakBytes;

    SustainedOverwritesTest() {
        for (long address = 0; address < LIVE_BLOCK_COUNT; address += CHECKPOINT_BLOCK_COUNT) {
            writeBlocks(TestBlocks.createData(address, CHECKPOINT_BLOCK_COUNT, ++lastVersion));
        }
        fixture.finishBackgroundWork();
    }

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("custody.seedCount", 4));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 30})
    void boundsSpaceDuringAndAfterWrites(int backupCount) {
        for (int count = 0; count < backupCount; count++) {
            createBackup();
            overwriteBlocks(2 * BLOCKS_PER_WRITE);
        }
        for (int count = 0; count < 64; count++) {
            overwriteBlocks(2 * CHECKPOINT_BLOCK_COUNT);
            takeSnapshot();
        }
        long dataBytes = countDistinctBlocks() * BLOCK_BYTES;
        assertThat(peakBytes).isLessThan(dataBytes * 3 / 2 + 8 * CHECKPOINT_BYTES);

        long finalWriteBytes = volume.getAllocatedBytes();
        for (int second = 0; second < 150; second++) {
            fixture.scheduler.runFor(Duration.ofSeconds(1));
            assertThat(volume.getAllocatedBytes()).isLessThan(finalWriteBytes + 2 * CHECKPOINT_BYTES);
        }
        assertThat(volume.getAllocatedBytes()).isLessThan(dataBytes * 105 / 100);
        checkLayers();
    }

    @Test
    void compactsLayerLargerThanFreeSpaceOfVolumeThatIs80PercentFull() {
        fixture.createLayer(++headLayerId, ROOT);
        volume.setCapacityBytes(7L * LIVE_BLOCK_COUNT * BLOCK_BYTES / 2);

        for (int count = 0; count < 200; count++) {
            overwriteBlocks(CHECKPOINT_BLOCK_COUNT);
            fixture.scheduler.runFor(Duration.ofSeconds(5));
            assertThat(fixture.getStore().getAvailableBytes()).isPositive();
        }

        assertThat(peakBytes).isGreaterThan(volume.getCapacityBytes() * 80 / 100);
        checkLayers();
    }

    /** Slow background jobs let slices, checkpoints and the freeing of run files overlap in many orders. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsBackupsAcrossPowerLosses(long seed) {
        random = new SplittableRandom(seed);
        for (int round = 0; round < 3; round++) {
            createBackup();
            overwriteBlocks(LIVE_BLOCK_COUNT);
            backupVersions.keySet().removeIf(_ -> random.nextInt(3) == 0);
            takeSnapshot();
            for (int crashCount = 0; crashCount < 12; crashCount++) {
                fixture.getLoop().setMaxBackgroundDelay(Duration.ofMillis(900));
                overwriteBlocks(random.nextInt(4 * CHECKPOINT_BLOCK_COUNT));
                volume.crash(random);
                fixture.restart();
                fixture.applyAll();
                checkLayers();
            }
        }
    }

    private void createBackup() {
        fixture.createLayer(headLayerId + 1, headLayerId);
        backupVersions.put(headLayerId + 1, Map.copyOf(versions));
        takeSnapshot();
    }

    private void takeSnapshot() {
        fixture.createLayer(headLayerId + 2, headLayerId);
        List<Long> layerIds = new ArrayList<>(backupVersions.keySet());
        layerIds.addAll(List.of(headLayerId, headLayerId + 2));
        fixture.retainLayers(layerIds.toArray(Long[]::new));
        fixture.setFoldTarget(headLayerId);
        headLayerId += 2;
    }

    /** Waits for the backlog in the proportion in which a node's admission does. */
    private void overwriteBlocks(int blockCount) {
        for (int count = 0; count < blockCount; count += BLOCKS_PER_WRITE) {
            List<Extent> extents = random.longs(0, LIVE_BLOCK_COUNT)
                    .distinct()
                    .limit(BLOCKS_PER_WRITE)
                    .sorted()
                    .mapToObj(address -> new Extent(address, address + 1, false))
                    .toList();
            writeBlocks(TestBlocks.createBatch(extents, ++lastVersion));
            double backlog = Math.min(0.99, fixture.getStore().measureBacklog());
            fixture.scheduler.runFor(Duration.ofMillis((long) (backlog / (1 - backlog))));
            peakBytes = Math.max(peakBytes, volume.getAllocatedBytes());
        }
    }

    private void writeBlocks(BlockBatch blocks) {
        fixture.write(headLayerId, blocks);
        versions.putAll(TestBlocks.decodeVersions(blocks));
    }

    private long countDistinctBlocks() {
        return LIVE_BLOCK_COUNT
                + backupVersions.values().stream()
                        .flatMap(backup -> backup.entrySet().stream())
                        .filter(block -> !versions.entrySet().contains(block))
                        .distinct()
                        .count();
    }

    private void checkLayers() {
        assertThat(fixture.readVersions(headLayerId)).isEqualTo(versions);
        backupVersions.forEach(
                (layerId, expected) -> assertThat(fixture.readVersions(layerId)).isEqualTo(expected));
        assertThat(fixture.reportedDamage).isEmpty();
    }
}
