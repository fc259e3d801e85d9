package dev.custody.storage.engine;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.custody.model.BlockBatch;
import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.file.FileKind;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads fail, for a while or until their sector is replaced, although the stored bytes may be intact. */
class ReadErrorTest {
    private static final long ROOT = StoreFixture.ROOT;
    private static final long CHILD = 1;
    private static final BlockBatch BLOCKS = TestBlocks.createData(10, 3, 7);
    private static final Map<Long, Long> VERSIONS = Map.of(10L, 7L, 11L, 7L, 12L, 7L);

    private final InMemoryVolume volume = new InMemoryVolume();
    private final StoreFixture fixture = new StoreFixture(volume, StorageOptions.SMALL);

    @ParameterizedTest
    @ValueSource(longs = {ROOT, CHILD})
    void rewriteKeepsUnreadLogUntilItCanReadIt(long layerId) {
        if (layerId == CHILD) {
            fixture.createLayer(CHILD, ROOT);
        }
        fixture.write(layerId, BLOCKS);
        volume.setReadErrors(FileKind.SEGMENT::matchesName);
        fixture.finishBackgroundWork();
        volume.setReadErrors(_ -> false);
        cutPower();

        assertThat(fixture.readVersions(layerId)).isEqualTo(VERSIONS);
        fixture.finishBackgroundWork();
        assertThat(fixture.listFiles(FileKind.SEGMENT)).isEmpty();
        assertThat(fixture.readVersions(layerId)).isEqualTo(VERSIONS);
    }

    @Test
    void unreadableSectorKeepsOnlyItsFileUntilItsBlocksAreOverwritten() {
        fixture.write(ROOT, BLOCKS);
        String name = fixture.getOnlyFile(FileKind.SEGMENT);
        volume.breakSector(name, BLOCK_BYTES);
        for (int round = 0; round < 20; round++) {
            fixture.write(ROOT, TestBlocks.createData(100, 16, round + 1));
            fixture.scheduler.runFor(StorageOptions.SMALL.checkpointInterval());
        }
        fixture.finishBackgroundWork();

        assertThat(fixture.listFiles(FileKind.SEGMENT)).containsExactly(name);
        assertThat(fixture.listFiles(FileKind.RUN)).isEmpty();
        assertThat(TestBlocks.decodeVersions(fixture.read(ROOT, 12, 1))).isEqualTo(Map.of(12L, 7L));
        fixture.write(ROOT, BLOCKS);
        fixture.finishBackgroundWork();
        fixture.finishBackgroundWork();
        assertThat(volume.hasBrokenSector()).isFalse();
    }

    @Test
    void copyOutWaitsUntilBaseIsReadable() {
        fixture.write(ROOT, BLOCKS);
        fixture.finishBackgroundWork();
        fixture.createLayer(CHILD, ROOT);
        fixture.setFoldTarget(CHILD);
        volume.setReadErrors(FileKind.BASE_DATA::matchesName);
        fixture.write(CHILD, TestBlocks.createData(10, 3, 8));
        fixture.finishBackgroundWork();
        volume.setReadErrors(_ -> false);
        fixture.finishBackgroundWork();

        assertThat(fixture.readVersions(ROOT)).isEqualTo(VERSIONS);
        assertThat(volume.readBytes(fixture.getOnlyFile(FileKind.BASE_DATA), 10L * BLOCK_BYTES, Long.BYTES)
                        .getLong())
                .as("the version in the base")
                .isEqualTo(8);
    }

    @Test
    void rewriteIsRepeatedAfterItsIndexWasUnreadable() {
        fixture.write(ROOT, BLOCKS);
        volume.setReadErrors(FileKind.INDEX::matchesName);
        fixture.finishBackgroundWork();
        volume.setReadErrors(_ -> false);
        fixture.finishBackgroundWork();

        assertThat(fixture.listFiles(FileKind.SEGMENT)).isEmpty();
        assertThat(fixture.readVersions(ROOT)).isEqualTo(VERSIONS);
    }

    @Test
    void archiveKeepsUnreadEntry() {
        fixture.appendWrite(BLOCKS);
        volume.setReadErrors(FileKind.SEGMENT::matchesName);
        fixture.finishBackgroundWork();
        volume.setReadErrors(_ -> false);
        cutPower();

        assertThat(fixture.listFiles(FileKind.ARCHIVE)).hasSize(1);
        assertThat(fixture.readVersions(ROOT)).isEqualTo(VERSIONS);
    }

    @Test
    void archiveWithUnreadablePageIsNotExtended() {
        fixture.appendWrite(BLOCKS);
        fixture.finishBackgroundWork();
        String name = fixture.getOnlyFile(FileKind.ARCHIVE);
        volume.breakSector(name, volume.getFileSize(name) - 1);
        fixture.appendWrite(BLOCKS);
        fixture.finishBackgroundWork();

        assertThat(fixture.listFiles(FileKind.ARCHIVE)).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void appendReplacesUnreadablePageOfLog(int pageOffset) {
        fixture.write(ROOT, TestBlocks.createData(10, 2, 7));
        String name = fixture.getOnlyFile(FileKind.SEGMENT);
        volume.breakSector(name, volume.getFileSize(name) + (long) pageOffset * BLOCK_BYTES);
        fixture.write(ROOT, TestBlocks.createData(12, 1, 7));
        cutPower();

        assertThat(volume.hasBrokenSector()).isFalse();
        assertThat(fixture.readVersions(ROOT)).isEqualTo(VERSIONS);
    }

    @Test
    void startReplacesUnreadableScrubFile() {
        volume.breakSector(ScrubPosition.FILE_NAME, 0);
        cutPower();

        assertThat(volume.hasBrokenSector()).isFalse();
    }

    @Test
    void repairReplacesPageThatTwoBlocksShare() {
        breakSectorOfRun();
        CorruptDataException damage = assertThrows(CorruptDataException.class, () -> fixture.read(CHILD, 10, 3));

        assertThat(fixture.repairBlocks(damage, BLOCKS)).isTrue();
        assertThat(fixture.readVersions(CHILD)).isEqualTo(VERSIONS);
    }

    @Test
    void repairLeavesPageThatHoldsOtherBytes() {
        breakSectorOfRun();
        CorruptDataException damage = assertThrows(CorruptDataException.class, () -> fixture.read(CHILD, 10, 1));

        assertThat(fixture.repairBlocks(damage, BLOCKS)).isFalse();
        assertThat(volume.hasBrokenSector()).isTrue();
    }

    @Test
    void foldAfterStartReportsUnreadableChecksumPage() {
        fixture.write(ROOT, BLOCKS);
        fixture.finishBackgroundWork();
        fixture.write(ROOT, TestBlocks.createData(11, 1, 8));
        fixture.scheduler.runUntil(
                "the checkpoint",
                () -> !fixture.listFiles(FileKind.INDEX).isEmpty(),
                StorageOptions.SMALL.checkpointInterval().multipliedBy(2));
        volume.breakSector(fixture.getOnlyFile(FileKind.BASE_CHECKSUMS), 0);
        fixture.restart();
        fixture.finishBackgroundWork();

        assertThat(fixture.reportedDamage)
                .isNotEmpty()
                .allSatisfy(damage -> assertThat(damage.listRanges()).hasSize(1));
    }

    @Test
    void unreadableSectorAfterEndOfLogCostsNothing() {
        fixture.write(ROOT, BLOCKS);
        String name = fixture.getOnlyFile(FileKind.SEGMENT);
        long sizeBytes = volume.getFileSize(name);
        volume.write(name, sizeBytes, ByteBuffer.allocate(2 * BLOCK_BYTES));
        volume.syncFiles(List.of(name));
        volume.breakSector(name, sizeBytes + BLOCK_BYTES);
        cutPower();

        assertThat(fixture.getLog().mayLackEntries()).isFalse();
        assertThat(fixture.readVersions(ROOT)).isEqualTo(VERSIONS);
    }

    @Test
    void gapEndsOnlyLogsThatMayLackEntries() {
        fixture.write(ROOT, BLOCKS);
        fixture.append(StoreFixture.OTHER_GROUP_ID, LayerCommand.createWrite(ROOT), TestBlocks.createData(0, 1, 1));
        // This record separates the earlier entries from the unreadable page.
        fixture.getLog().saveReplicaState(new byte[BLOCK_BYTES]);
        fixture.sync();
        String name = fixture.getOnlyFile(FileKind.SEGMENT);
        long gapPosition = volume.getFileSize(name);
        fixture.write(ROOT, TestBlocks.createData(10, 1, 8));
        fixture.write(ROOT, TestBlocks.createData(11, 1, 9));
        fixture.append(StoreFixture.OTHER_GROUP_ID, LayerCommand.createWrite(ROOT), TestBlocks.createData(0, 1, 2));
        fixture.sync();
        volume.breakSector(name, gapPosition);
        cutPower();
        fixture.finishBackgroundWork();
        cutPower();

        assertThat(fixture.getLog().mayLackEntries()).isTrue();
        assertThat(fixture.readVersions(ROOT)).isEqualTo(VERSIONS);
        var otherLog = fixture.getStore().openGroup(StoreFixture.OTHER_GROUP_ID).getLog();
        assertThat(otherLog.mayLackEntries()).isFalse();
        assertThat(otherLog.getLastIndex()).isEqualTo(2);

        fixture.getLog().confirmEnd();
        fixture.write(ROOT, TestBlocks.createData(10, 1, 10));
        fixture.finishBackgroundWork();
        cutPower();
        assertThat(fixture.getLog().mayLackEntries()).isFalse();
        assertThat(fixture.readVersions(ROOT)).isEqualTo(Map.of(10L, 10L, 11L, 7L, 12L, 7L));
    }

    /** {@link ShardDirectory} would set the shard aside after a {@link CorruptDataException}. */
    @Test
    void startFailsWhileBothManifestsAreUnreadable() {
        fixture.write(ROOT, BLOCKS);
        volume.setReadErrors(name -> name.startsWith(Manifest.FILE_NAME));

        assertThat(assertThrows(UncheckedIOException.class, this::cutPower)).hasMessageContaining("rename");

        volume.setReadErrors(_ -> false);
        cutPower();
        assertThat(fixture.readVersions(ROOT)).isEqualTo(VERSIONS);
    }

    @Test
    void groupThatWasKnownAtStartInheritsNoGapAfterItsDeletion() {
        fixture.write(ROOT, BLOCKS);
        fixture.finishBackgroundWork();
        fixture.write(ROOT, BLOCKS);
        volume.setReadErrors(FileKind.SEGMENT::matchesName);
        cutPower();
        volume.setReadErrors(_ -> false);

        fixture.getStore().deleteGroup(StoreFixture.GROUP_ID);

        assertThat(fixture.getLog().mayLackEntries()).isFalse();
    }

    @Test
    void laterStartReadsGapAgain() {
        fixture.write(ROOT, TestBlocks.createData(10, 1, 7));
        fixture.finishBackgroundWork();
        fixture.write(ROOT, TestBlocks.createData(11, 2, 7));
        volume.setReadErrors(FileKind.SEGMENT::matchesName);
        cutPower();
        assertThat(fixture.getLog().mayLackEntries()).isTrue();
        fixture.getLog().saveReplicaState(new byte[] {1});
        fixture.finishBackgroundWork();
        volume.setReadErrors(_ -> false);
        cutPower();

        assertThat(fixture.getLog().mayLackEntries()).isFalse();
        assertThat(fixture.getLog().getReplicaState()).containsExactly(1);
        assertThat(fixture.readVersions(ROOT)).isEqualTo(VERSIONS);
    }

    /** The repeated write stands for the entry that another replica has supplied. */
    @Test
    void laterStartReadsGapAgainAfterItWasPartlyFilled() {
        fixture.write(ROOT, TestBlocks.createData(10, 1, 7));
        fixture.finishBackgroundWork();
        fixture.write(ROOT, TestBlocks.createData(11, 1, 7));
        fixture.write(ROOT, TestBlocks.createData(12, 1, 7));
        volume.setReadErrors(FileKind.SEGMENT::matchesName);
        cutPower();
        volume.setReadErrors(_ -> false);
        fixture.write(ROOT, TestBlocks.createData(11, 1, 7));
        assertThat(fixture.getLog().mayLackEntries()).isTrue();

        cutPower();

        assertThat(fixture.getLog().mayLackEntries()).isFalse();
        assertThat(fixture.readVersions(ROOT)).isEqualTo(VERSIONS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laterStartReadsGapsOfTwoStarts(boolean isPartlyFilled) {
        fixture.write(ROOT, TestBlocks.createData(10, 1, 7));
        fixture.finishBackgroundWork();
        fixture.write(ROOT, TestBlocks.createData(11, 1, 7));
        fixture.write(ROOT, TestBlocks.createData(12, 1, 7));
        volume.setReadErrors(FileKind.SEGMENT::matchesName);
        cutPower();
        volume.setReadErrors(_ -> false);
        fixture.append(StoreFixture.OTHER_GROUP_ID, LayerCommand.createWrite(ROOT), TestBlocks.createData(0, 1, 1));
        if (isPartlyFilled) {
            fixture.write(ROOT, TestBlocks.createData(11, 1, 7));
        }
        fixture.sync();
        volume.setReadErrors(FileKind.SEGMENT::matchesName);
        cutPower();
        volume.setReadErrors(_ -> false);

        cutPower();

        assertThat(fixture.getLog().mayLackEntries()).isFalse();
        assertThat(fixture.readVersions(ROOT)).isEqualTo(VERSIONS);
    }

    /** Breaks the page with the end of the first block and the start of the second. */
    private void breakSectorOfRun() {
        fixture.createLayer(CHILD, ROOT);
        fixture.write(CHILD, BLOCKS);
        fixture.finishBackgroundWork();
        volume.breakSector(fixture.getOnlyFile(FileKind.RUN), BLOCK_BYTES);
    }

    private void cutPower() {
        volume.crash(new SplittableRandom(1));
        fixture.restart();
        fixture.applyAll();
    }
}
