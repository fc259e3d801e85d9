package dev.custody.storage.engine;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.storage.engine.StoreFixture.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.BlockBatch;
import dev.custody.model.Extent;
import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.file.FileKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks when and how blocks leave the log. */
class LogReclaimTest {
    private static final int CHECKPOINT_BYTES = 1 << 20;
    private static final StorageOptions OPTIONS = new StorageOptions(
            256 << 10,
            CHECKPOINT_BYTES,
            Duration.ofSeconds(15),
            16,
            8 << 20,
            4 << 20,
            1 << 20,
            Duration.ofHours(1),
            1 << 20);

    private final InMemoryVolume volume = new InMemoryVolume();
    private final StoreFixture fixture = new StoreFixture(volume, OPTIONS);

    @Test
    void copiesNoBlockThatIsOverwrittenWhileInTheLog() {
        int writeCount = 400;
        for (int version = 1; version <= writeCount; version++) {
            fixture.write(ROOT, TestBlocks.createData(0, 16, version));
        }

        assertThat(volume.getWrittenByteCount()).isLessThan(writeCount * 16L * BLOCK_BYTES * 102 / 100);
        assertThat(volume.getAllocatedBytes()).isLessThan(10L * CHECKPOINT_BYTES);
        assertThat(fixture.readVersions(ROOT).values()).hasSize(16).containsOnly((long) writeCount);
    }

    @Test
    void shortensLogInsteadOfRefusingOverwrites() {
        volume.setCapacityBytes(8L * CHECKPOINT_BYTES);
        for (int version = 1; version <= 300; version++) {
            fixture.write(ROOT, TestBlocks.createData(0, 16, version));
            fixture.scheduler.runFor(Duration.ofMillis(100));

            assertThat(fixture.getStore().getAvailableBytes()).isPositive();
        }
    }

    @Test
    void reportsShortageOfSpaceAsBacklogThatNeverStopsWriters() {
        volume.setCapacityBytes(8L * CHECKPOINT_BYTES);
        List<Double> backlogs = new ArrayList<>();
        for (int index = 0; fixture.getStore().getAvailableBytes() > 0; index++) {
            fixture.write(ROOT, TestBlocks.createData(index * 16L, 16, 1));
            fixture.finishBackgroundWork();
            backlogs.add(fixture.getStore().measureBacklog());
        }

        assertThat(backlogs).isSorted().startsWith(0.0).anyMatch(backlog -> backlog > 0.3 && backlog < 0.7);
        assertThat(backlogs.getLast()).isBetween(0.9, 0.99);
    }

    @Test
    void writesNewSequentialBlocksTwice() {
        int writeCount = 200;
        for (int index = 0; index < writeCount; index++) {
            fixture.write(ROOT, TestBlocks.createData(index * 16L, 16, 1));
        }
        fixture.finishBackgroundWork();

        assertThat(volume.getWrittenByteCount()).isLessThan(writeCount * 16L * BLOCK_BYTES * 203 / 100);
        assertThat(fixture.listFiles(FileKind.SEGMENT)).isEmpty();
        assertThat(fixture.readVersions(ROOT)).hasSize(writeCount * 16);
    }

    @Test
    void writesScatteredBlocksTwice() {
        int writeCount = 200;
        for (int index = 0; index < writeCount; index++) {
            writeScatteredBlocks(index);
            waitForReclaim();
        }
        fixture.finishBackgroundWork();

        assertThat(volume.countWrittenBytes(FileKind.RUN::matchesName)).isZero();
        assertThat(volume.getWrittenByteCount()).isLessThan(writeCount * 16L * BLOCK_BYTES * 205 / 100);
        assertThat(fixture.readVersions(ROOT)).hasSize(writeCount * 16);
    }

    @Test
    void foldsNoScatteredBlockThatIsOverwrittenWhileInTheLog() {
        for (int index = 0; index < 400; index++) {
            writeScatteredBlocks(index % 16);
            waitForReclaim();
        }

        assertThat(volume.getWrittenByteCount()).isLessThan(400 * 16L * BLOCK_BYTES * 105 / 100);
    }

    @Test
    void packsScatteredBlocksDuringBulkTransfer() {
        for (int index = 0; index < 200; index++) {
            fixture.activity.recordBulkTransfer(fixture.getLoop().getMonotonicMillis());
            writeScatteredBlocks(index);
        }

        assertThat(fixture.listFiles(FileKind.RUN)).isNotEmpty();
        assertThat(fixture.listFiles(FileKind.BASE_DATA)).isEmpty();
    }

    @Test
    void defersFoldOfScatteredBurstOnLargeBaseUntilTheLoadHasEnded() {
        int baseBlockCount = 160 * 256;
        for (int offset = 0; offset < baseBlockCount; offset += 256) {
            fixture.write(ROOT, TestBlocks.createData(100_000L + offset, 256, 1));
        }
        fixture.finishBackgroundWork();
        long baseWrittenBytes = volume.countWrittenBytes(FileKind.BASE_DATA::matchesName);
        int writeCount = 400;
        for (int index = 0; index < writeCount; index++) {
            writeScatteredBlocks(index);
        }
        assertThat(fixture.listFiles(FileKind.RUN)).isNotEmpty();
        assertThat(volume.countWrittenBytes(FileKind.BASE_DATA::matchesName))
                .isLessThan(baseWrittenBytes + writeCount * 16L * BLOCK_BYTES / 2);

        fixture.finishBackgroundWork();

        assertThat(fixture.listFiles(FileKind.RUN)).isEmpty();
        assertThat(fixture.readVersions(ROOT)).hasSize(baseBlockCount + writeCount * 16);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsBlocksInTheLogUntilTheStandbyHasThem(boolean isScattered) {
        long headLayerId = writeWithLaggingStandby(1_600, isScattered);
        fixture.retainLayers(headLayerId);
        fixture.finishBackgroundWork();

        assertThat(volume.getWrittenByteCount()).isLessThan(1_600 * 16L * BLOCK_BYTES * 210 / 100);
        assertThat(fixture.listFiles(FileKind.SEGMENT)).isEmpty();
        assertThat(fixture.readVersions(headLayerId)).hasSize(1_600 * 16);
    }

    @Test
    void extendsLogByAtMostASixteenthOfTheAvailableSpace() {
        volume.setCapacityBytes(100L * CHECKPOINT_BYTES);
        fixture.createLayer(ROOT + 1, ROOT);
        fixture.setFoldTarget(ROOT);
        int maxSegmentCount = 0;
        for (int index = 0; index < 800; index++) {
            fixture.write(ROOT + 1, TestBlocks.createData(index * 16L, 16, 1));
            maxSegmentCount = Math.max(
                    maxSegmentCount, fixture.listFiles(FileKind.SEGMENT).size());
        }

        assertThat(maxSegmentCount).isBetween(4 * 9, 4 * 15);
    }

    @Test
    void admitsWritesAfterRestartWithExtendedLog() {
        fixture.createLayer(ROOT + 1, ROOT);
        fixture.setFoldTarget(ROOT);
        for (int index = 0; index < 400; index++) {
            fixture.write(ROOT + 1, TestBlocks.createData(index * 16L, 16, 1));
        }
        assertThat(fixture.listFiles(FileKind.SEGMENT)).hasSizeGreaterThan(4 * 15);

        volume.crash(new SplittableRandom(1));
        var restarted = new StoreFixture(volume, OPTIONS);
        restarted.applyAll();
        for (int index = 400; index < 800; index++) {
            restarted.write(ROOT + 1, TestBlocks.createData(index * 16L, 16, 1));

            assertThat(restarted.getStore().measureBacklog()).isLessThan(0.5);
        }
        assertThat(restarted.readVersions(ROOT + 1)).hasSize(800 * 16);
    }

    @Test
    void doesNotExtendLogForBlocksThatAreOverwritten() {
        fixture.createLayer(ROOT + 1, ROOT);
        fixture.setFoldTarget(ROOT);
        for (int version = 1; version <= 400; version++) {
            fixture.write(ROOT + 1, TestBlocks.createData(0, 16, version));
        }

        assertThat(volume.getAllocatedBytes()).isLessThan(10L * CHECKPOINT_BYTES);
    }

    @Test
    void doesNotSlowSequentialWriterToTheRateOfEarlierScatteredOnes() {
        for (int index = 0; index < 200; index++) {
            writeScatteredBlocks(index);
            waitForReclaim();
        }
        for (int index = 0; index < 16; index++) {
            fixture.write(ROOT, TestBlocks.createData(100_000L + index * 128L, 128, 1));

            assertThat(fixture.getStore().measureBacklog()).isLessThan(0.6);
        }
    }

    @Test
    void foldsSequentialBlocksWholeUnderScatteredOverwrites() {
        for (int index = 0; index < 16; index++) {
            fixture.write(ROOT, TestBlocks.createData(index * 1000L, 16, 1));
        }
        for (int index = 0; fixture.listFiles(FileKind.BASE_DATA).isEmpty(); index++) {
            writeScatteredBlocks(index % 8);
        }
        fixture.scheduler.runFor(Duration.ofMillis(100));

        assertThat(volume.findData(fixture.getOnlyFile(FileKind.BASE_DATA), 0)).isZero();
    }

    @Test
    void boundsLogOfWriterThatOutrunsRewrites() {
        fixture.getLoop().setMaxBackgroundDelay(Duration.ofMillis(20));
        int backloggedCount = 0;
        for (int index = 0; index < 60; index++) {
            fixture.write(ROOT, TestBlocks.createData(index * 256L, 256, 1));
            backloggedCount += fixture.getStore().isBacklogged() ? 1 : 0;
            fixture.scheduler.runUntil(
                    "the backlog ends", () -> !fixture.getStore().isBacklogged(), Duration.ofSeconds(5));

            assertThat(fixture.listFiles(FileKind.SEGMENT)).hasSizeLessThan(20);
        }
        assertThat(backloggedCount).isPositive();
    }

    @Test
    void doesNotHurryWhileAnotherShardWrites() {
        fixture.write(ROOT, TestBlocks.createData(0, 512, 1));
        for (int second = 0; second < 30; second++) {
            fixture.activity.recordAppend(fixture.getLoop().getMonotonicMillis(), true);
            fixture.scheduler.runFor(Duration.ofSeconds(1));
        }
        assertThat(fixture.listFiles(FileKind.BASE_DATA)).isEmpty();

        fixture.scheduler.runFor(Duration.ofSeconds(17));

        assertThat(fixture.listFiles(FileKind.BASE_DATA)).hasSize(1);
    }

    /** A group that is beyond its RPO logs a command each minute, although nobody writes. */
    @Test
    void reclaimsIdleLogAlthoughCommandsAreLogged() {
        fixture.write(ROOT, TestBlocks.createData(0, 512, 1));
        for (int commandIndex = 0; commandIndex < 5; commandIndex++) {
            fixture.scheduler.runFor(Duration.ofSeconds(10));
            fixture.retainLayers(ROOT);
        }

        assertThat(fixture.listFiles(FileKind.BASE_DATA)).hasSize(1);
    }

    @Test
    void postponesIdleWorkWhileAnotherShardReceivesBulkData() {
        fixture.write(ROOT, TestBlocks.createData(0, 16, 1));
        for (int second = 0; second < 120; second++) {
            fixture.activity.recordAppend(fixture.getLoop().getMonotonicMillis(), true);
            fixture.activity.recordBulkTransfer(fixture.getLoop().getMonotonicMillis());
            fixture.scheduler.runFor(Duration.ofMillis(900));
        }
        assertThat(fixture.listFiles(FileKind.BASE_DATA)).isEmpty();

        fixture.scheduler.runFor(Duration.ofSeconds(5));
        assertThat(fixture.listFiles(FileKind.BASE_DATA)).hasSize(1);
    }

    @Test
    void reclaimsLogOfEarlierProcess() {
        for (int index = 0; index < 40; index++) {
            writeScatteredBlocks(index);
        }
        assertThat(fixture.listFiles(FileKind.INDEX)).isNotEmpty();

        volume.crash(new SplittableRandom(1));
        var restarted = new StoreFixture(volume, OPTIONS);
        restarted.applyAll();
        restarted.finishBackgroundWork();

        assertThat(volume.listFiles()).hasSize(5);
        assertThat(restarted.readVersions(ROOT)).hasSize(40 * 16);
    }

    @Test
    void checkpointsZeroExtentsByTheirCount() {
        List<Extent> extents = LongStream.range(0, 2000)
                .mapToObj(index -> new Extent(2 * index, 2 * index + 1, true))
                .toList();
        fixture.write(ROOT, TestBlocks.createBatch(extents, 1));
        fixture.write(ROOT, TestBlocks.createBatch(extents, 2));
        fixture.scheduler.runFor(Duration.ofMillis(100));

        assertThat(fixture.listFiles(FileKind.INDEX)).isNotEmpty();
    }

    /** Takes a snapshot after every 5 checkpoints, which the standby acknowledges 5 later. Returns the head layer. */
    private long writeWithLaggingStandby(int writeCount, boolean isScattered) {
        long headLayerId = ROOT;
        for (int index = 0; index < writeCount; index++) {
            if (index % 80 == 0) {
                fixture.createLayer(headLayerId + 1, headLayerId);
                long acknowledgedId = Math.max(ROOT, headLayerId - 1);
                fixture.retainLayers(LongStream.rangeClosed(acknowledgedId, ++headLayerId)
                        .boxed()
                        .toArray(Long[]::new));
                fixture.setFoldTarget(acknowledgedId);
            }
            fixture.write(
                    headLayerId,
                    isScattered ? createScatteredBlocks(index) : TestBlocks.createData(index * 16L, 16, 1));
            waitForReclaim();
        }
        return headLayerId;
    }

    private void waitForReclaim() {
        fixture.scheduler.runUntil(
                "the backlog falls", () -> fixture.getStore().measureBacklog() < 0.3, Duration.ofSeconds(5));
    }

    private void writeScatteredBlocks(int writeIndex) {
        fixture.write(ROOT, createScatteredBlocks(writeIndex));
    }

    private static BlockBatch createScatteredBlocks(int writeIndex) {
        List<Extent> extents = LongStream.range(0, 16)
                .map(index -> index * 1000 + 2L * (writeIndex % 500) + writeIndex / 500 * 16_000L)
                .mapToObj(address -> new Extent(address, address + 1, false))
                .toList();
        return TestBlocks.createBatch(extents, 1);
    }
}
