package dev.custody.storage.engine;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.storage.engine.StoreFixture.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.custody.model.Extent;
import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.HoleCheck;
import dev.custody.storage.Layers;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.file.FileKind;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A base's two files agree with each other, and only the manifest knows what they must hold. */
class BaseIntegrityTest {
    private static final int BLOCK_COUNT = 16;
    private static final int ENTRY_BYTES = 8;
    private static final long PAGE_BLOCK_COUNT = 512;

    private final InMemoryVolume volume = new InMemoryVolume();
    private final StoreFixture fixture = new StoreFixture(volume, StorageOptions.SMALL);

    @BeforeEach
    void foldBlocks() {
        fixture.write(ROOT, TestBlocks.createData(0, BLOCK_COUNT, 1));
        fixture.finishBackgroundWork();
    }

    @Test
    void failsReadOfTruncatedRange() {
        truncateBothFiles();

        assertThatThrownBy(() -> fixture.read(ROOT, BLOCK_COUNT - 1, 1)).isInstanceOf(CorruptDataException.class);
    }

    @Test
    void reportsTruncationAfterRestart() {
        truncateBothFiles();

        fixture.restart();
        fixture.scheduler.runFor(Duration.ofMillis(1));

        assertThat(fixture.reportedDamage).isNotEmpty();
    }

    @Test
    void doesNotHideTruncationByFoldingBeyondIt() {
        fixture.write(ROOT, TestBlocks.createData(2 * BLOCK_COUNT, 1, 2));
        truncateBothFiles();

        fixture.finishBackgroundWork();

        assertThatThrownBy(() -> fixture.read(ROOT, BLOCK_COUNT - 1, 1)).isInstanceOf(CorruptDataException.class);
    }

    @Test
    void failsReadOfHoleInBothFiles() {
        punchBothFiles();

        assertThatThrownBy(() -> fixture.read(ROOT, 1, 1)).isInstanceOf(CorruptDataException.class);
    }

    @Test
    void failsScanAcrossPageThatBothFilesHaveLost() {
        fixture.write(ROOT, TestBlocks.createData(3 * PAGE_BLOCK_COUNT + 7, 1, 2));
        fixture.write(ROOT, TestBlocks.createData(9 * PAGE_BLOCK_COUNT, 1, 3));
        fixture.finishBackgroundWork();
        punchBothFiles(3 * PAGE_BLOCK_COUNT, PAGE_BLOCK_COUNT);
        fixture.restart();

        assertThatThrownBy(() -> fixture.getLayers().listChanges(Layers.EMPTY, ROOT, 0, 10 * PAGE_BLOCK_COUNT, 100))
                .isInstanceOf(CorruptDataException.class);
    }

    @Test
    void doesNotHideLostBlockByFoldingBesideIt() {
        punchBothFiles();
        fixture.write(ROOT, TestBlocks.createData(2 * BLOCK_COUNT, 1, 2));
        fixture.restart();
        fixture.finishBackgroundWork();

        assertThatThrownBy(() -> fixture.read(ROOT, 1, 1)).isInstanceOf(CorruptDataException.class);
    }

    /** The first start is killed after {@code changeCount} changes, which can leave its markers unsynced. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 100})
    void marksHolesOfEarlierReleaseAfterStart(int changeCount) {
        convertToEarlierRelease();
        fixture.restart();
        volume.failAfter(changeCount);
        try {
            fixture.finishBackgroundWork();
            volume.failAfter(Long.MAX_VALUE);
        } catch (InMemoryVolume.InjectedFailure _) {
            fixture.restart();
            fixture.finishBackgroundWork();
        }
        volume.crash(new Random(1));
        fixture.restart();
        assertThat(fixture.readVersions(ROOT)).hasSize(BLOCK_COUNT);

        punchBothFiles();

        assertThatThrownBy(() -> fixture.read(ROOT, 1, 1)).isInstanceOf(CorruptDataException.class);
    }

    @Test
    void keepsHoleCheckAcrossRecountFoldAndRestart() {
        convertToEarlierRelease();
        truncateBothFiles();
        fixture.restart();
        fixture.write(ROOT, TestBlocks.createData(2 * BLOCK_COUNT, 1, 2));
        fixture.finishBackgroundWork();
        fixture.restart();
        assertThatThrownBy(() -> compareWithExtent(8, BLOCK_COUNT)).isInstanceOf(CorruptDataException.class);
    }

    @Test
    void holeCheckFindsHoleThatPrecedesUpgrade() {
        convertToEarlierRelease();
        punchBothFiles();
        fixture.restart();

        assertThatThrownBy(() -> compareWithExtent(0, BLOCK_COUNT)).isInstanceOf(CorruptDataException.class);
    }

    @Test
    void holeCheckAcceptsBlockThatIsWrittenAndTrimmedAfterQuery() {
        convertToEarlierRelease();
        fixture.restart();
        assertThat(awaitQuery()).isNotNull();
        fixture.write(ROOT, TestBlocks.createData(20, 1, 2));
        fixture.write(ROOT, TestBlocks.createZeroes(20, 21));

        compareWithExtent(20, 21);

        assertThat(awaitQuery()).isNull();
        fixture.finishBackgroundWork();
        fixture.restart();
        assertThat(fixture.getGroup().getHoleCheck().isPending()).isFalse();
    }

    /** Few addresses beside page boundaries, so that zeroes often cover whole pages and parts of them. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void reportsNoDamageAfterPowerLossesInFolds(long seed) {
        Random random = new Random(seed);
        NavigableMap<Long, Long> expectedVersions = new TreeMap<>(fixture.readVersions(ROOT));
        LongSupplier addresses = () -> random.nextLong(1, 5) * PAGE_BLOCK_COUNT + random.nextInt(-2, 3);
        for (long version = 2; version < 300; version++) {
            long address = addresses.getAsLong();
            if (random.nextInt(3) == 0) {
                long endAddress = Math.max(address + 1, addresses.getAsLong());
                fixture.write(ROOT, TestBlocks.createZeroes(address, endAddress));
                expectedVersions.subMap(address, endAddress).clear();
            } else {
                fixture.write(ROOT, TestBlocks.createData(address, 1, version));
                expectedVersions.put(address, version);
            }
            if (random.nextInt(3) == 0) {
                volume.failAfter(random.nextInt(40));
                try {
                    fixture.finishBackgroundWork();
                    volume.failAfter(Long.MAX_VALUE);
                } catch (InMemoryVolume.InjectedFailure _) {
                    volume.crash(random);
                    fixture.restart();
                    fixture.applyAll();
                }
            }
            assertThat(fixture.readVersions(ROOT)).isEqualTo(expectedVersions);
        }
        assertThat(fixture.reportedDamage).isEmpty();
    }

    @Test
    void scrubFindsHoleInBothFiles() {
        punchBothFiles();

        fixture.scheduler.runFor(StorageOptions.SMALL.scrubInterval().plusMinutes(1));

        assertThat(fixture.reportedDamage)
                .satisfiesExactly(
                        damage -> assertThat(damage).hasMessageContaining("neither a checksum nor a hole marker"),
                        damage -> assertThat(damage).hasMessageContaining("expected at least 16"));
    }

    @Test
    void findsHoleInBothFilesAfterRestart() {
        punchBothFiles();

        fixture.restart();
        fixture.finishBackgroundWork();

        assertThat(fixture.reportedDamage).singleElement().asString().contains("expected at least 16");
    }

    @Test
    void countsBlocksExactlyAfterRestartBeforeFold() {
        fixture.write(ROOT, TestBlocks.createZeroes(0, BLOCK_COUNT / 2));
        fixture.write(ROOT, TestBlocks.createData(BLOCK_COUNT / 2, BLOCK_COUNT / 2, 2));
        fixture.scheduler.runUntil(
                "a checkpoint has the writes",
                () -> volume.countCreatedFiles(".index") == 2
                        && !volume.listFiles().contains(Manifest.TEMPORARY_FILE_NAME),
                Duration.ofMinutes(1));

        fixture.restart();
        fixture.finishBackgroundWork();

        assertThat(fixture.getGroup().estimateCopyBytes()).isEqualTo(BLOCK_COUNT / 2 * BLOCK_BYTES);
        assertThat(fixture.reportedDamage).isEmpty();
    }

    /** Answers every query like a replica that has data in the given range alone. */
    private void compareWithExtent(long startAddress, long endAddress) {
        for (HoleCheck.Query query = awaitQuery(); query != null; query = awaitQuery()) {
            long from = Math.max(startAddress, query.range().startAddress());
            long to = Math.min(endAddress, query.range().endAddress());
            List<Extent> extents = from < to ? List.of(new Extent(from, to, false)) : List.of();
            fixture.getGroup()
                    .getHoleCheck()
                    .compareExtents(List.of(
                            new Layers.ExtentSlice(extents, query.range().endAddress())));
        }
    }

    /** Returns null once the check is complete. */
    private HoleCheck.Query awaitQuery() {
        HoleCheck check = fixture.getGroup().getHoleCheck();
        fixture.scheduler.runUntil(
                "the scan ends",
                () -> check.prepareQuery(() -> {}) != null || !check.isPending(),
                Duration.ofMinutes(1));
        return check.prepareQuery(() -> {});
    }

    private void convertToEarlierRelease() {
        EarlierRelease.convertBase(volume);
    }

    private void truncateBothFiles() {
        volume.truncateFile(fixture.getOnlyFile(FileKind.BASE_DATA), 8 * BLOCK_BYTES);
        volume.truncateFile(fixture.getOnlyFile(FileKind.BASE_CHECKSUMS), 8 * ENTRY_BYTES);
    }

    private void punchBothFiles() {
        punchBothFiles(1, 1);
    }

    private void punchBothFiles(long address, long blockCount) {
        String dataFileName = fixture.getOnlyFile(FileKind.BASE_DATA);
        String checksumFileName = fixture.getOnlyFile(FileKind.BASE_CHECKSUMS);
        volume.punchHole(dataFileName, address * BLOCK_BYTES, blockCount * BLOCK_BYTES);
        volume.punchHole(checksumFileName, address * ENTRY_BYTES, blockCount * ENTRY_BYTES);
    }
}
