package dev.custody.storage.engine;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.storage.engine.StoreFixture.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.CorruptDataException;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.file.FileKind;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A base's two files agree with each other, and only the manifest knows what they must hold. */
class BaseIntegrityTest {
    private static final int BLOCK_COUNT = 16;
    private static final int ENTRY_BYTES = 8;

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
    @ExpectedToFail(
            value = "a block that both files have lost reads as zeroes until the next recount",
            withExceptions = AssertionError.class)
    void failsReadOfHoleInBothFiles() {
        punchBothFiles();

        assertThatThrownBy(() -> fixture.read(ROOT, 1, 1)).isInstanceOf(CorruptDataException.class);
    }

    @Test
    void scrubFindsHoleInBothFiles() {
        punchBothFiles();

        fixture.scheduler.runFor(StorageOptions.SMALL.scrubInterval().plusMinutes(1));

        assertThat(fixture.reportedDamage).singleElement().asString().contains("expected at least 16");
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

    private void truncateBothFiles() {
        volume.truncateFile(fixture.getOnlyFile(FileKind.BASE_DATA), 8 * BLOCK_BYTES);
        volume.truncateFile(fixture.getOnlyFile(FileKind.BASE_CHECKSUMS), 8 * ENTRY_BYTES);
    }

    private void punchBothFiles() {
        volume.punchHole(fixture.getOnlyFile(FileKind.BASE_DATA), BLOCK_BYTES, BLOCK_BYTES);
        volume.punchHole(fixture.getOnlyFile(FileKind.BASE_CHECKSUMS), ENTRY_BYTES, ENTRY_BYTES);
    }
}
