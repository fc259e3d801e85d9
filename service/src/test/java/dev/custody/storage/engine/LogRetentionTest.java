package dev.custody.storage.engine;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.GroupLog;
import dev.custody.storage.LogEntry;
import dev.custody.storage.ReplicaExport;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.file.FileKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LogRetentionTest {
    private static final long ROOT = StoreFixture.ROOT;

    private final InMemoryVolume volume = new InMemoryVolume();
    private final StoreFixture fixture = new StoreFixture(volume, StorageOptions.SMALL);

    @Test
    void stalledGroupDoesNotPinSharedLog() {
        fixture.appendWrite(TestBlocks.createData(0, 1, 5));

        fixture.finishBackgroundWork();

        assertThat(fixture.listFiles(FileKind.SEGMENT)).isEmpty();
        fixture.restart();
        fixture.applyAll();
        assertThat(fixture.readVersions(ROOT)).isEqualTo(Map.of(0L, 5L));
        fixture.finishBackgroundWork();
        assertThat(fixture.listFiles(FileKind.ARCHIVE)).isEmpty();
    }

    @Test
    void readsArchivedEntriesInBackground() {
        fixture.getLog().retainFrom(1);
        writeEntries(20, 1);
        fixture.finishBackgroundWork();
        writeEntries(1, 1);
        List<LogEntry> entries = new ArrayList<>();

        while (fixture.getLog().isArchived(entries.size() + 1)) {
            var result = new CompletableFuture<List<LogEntry>>();
            fixture.getLog()
                    .readEntriesInBackground(
                            entries.size() + 1, 10_000, result::complete, result::completeExceptionally);
            assertThat(result).isNotDone();
            fixture.scheduler.runUntil("the read", result::isDone, Duration.ofSeconds(1));
            assertThat(result.join()).hasSizeBetween(1, 3);
            entries.addAll(result.join());
        }

        assertThat(entries)
                .extracting(entry -> TestBlocks.decodeVersions(entry.blocks()).get(0L))
                .isEqualTo(LongStream.rangeClosed(1, 20).boxed().toList());
    }

    @Test
    void retainsAppliedEntriesAcrossRestartUntilReleased() {
        fixture.getLog().retainFrom(3);
        writeEntries(20, 1);
        fixture.restart();
        fixture.applyAll();
        writeEntries(20, 1);
        fixture.finishBackgroundWork();

        assertThat(fixture.listFiles(FileKind.SEGMENT)).isEmpty();
        assertThat(fixture.getLog().getFirstIndex()).isEqualTo(3);
        assertThat(fixture.getLog().readEntries(3, Integer.MAX_VALUE))
                .extracting(entry -> TestBlocks.decodeVersions(entry.blocks()).get(0L))
                .isEqualTo(LongStream.rangeClosed(3, 40).boxed().toList());

        fixture.getLog().retainFrom(GroupLog.NO_RETENTION);
        fixture.finishBackgroundWork();
        assertThat(fixture.getLog().getFirstIndex()).isEqualTo(41);
        assertThat(fixture.listFiles(FileKind.ARCHIVE)).isEmpty();
    }

    @Test
    void discardsOldestRetainedEntriesAboveLimit() {
        fixture.getLog().retainFrom(1);

        writeEntries(100, 16);
        fixture.finishBackgroundWork();

        long retainedBytes = (101 - fixture.getLog().getFirstIndex()) * 16 * BLOCK_BYTES;
        long maxBytes = StorageOptions.SMALL.maxArchiveBytes();
        assertThat(retainedBytes).isBetween(maxBytes * 9 / 10, maxBytes);
    }

    @Test
    void givesUpRetentionOnFullVolume() {
        fixture.getLog().retainFrom(1);
        writeEntries(20, 4);
        fixture.finishBackgroundWork();

        volume.setCapacityBytes(volume.getAllocatedBytes());
        fixture.scheduler.runUntil(
                "no space is available", () -> fixture.getStore().getAvailableBytes() == 0, Duration.ofMillis(100));
        assertThat(fixture.getLog().getFirstIndex()).isEqualTo(1);
        fixture.finishBackgroundWork();

        assertThat(fixture.getLog().getFirstIndex()).isEqualTo(21);
        assertThat(fixture.getStore().getAvailableBytes()).isPositive();
    }

    @Test
    void exportRetainsLaterEntriesAndItsImage() {
        writeEntries(2, 1);
        fixture.finishBackgroundWork();
        ReplicaExport export = fixture.getGroup().startExport(List.of());

        writeEntries(30, 1);
        fixture.finishBackgroundWork();

        assertThat(fixture.getLog().getFirstIndex()).isEqualTo(3);
        assertThat(TestBlocks.decodeVersions(fixture.readChunk(export, 256).blocks()))
                .isEqualTo(Map.of(0L, 2L));
        export.close();
        fixture.finishBackgroundWork();
        assertThat(fixture.getLog().getFirstIndex()).isEqualTo(33);
        assertThat(fixture.listFiles(FileKind.RUN)).isEmpty();
    }

    /** Writes entries whose version is their index. */
    private void writeEntries(int entryCount, int blockCount) {
        for (int count = 0; count < entryCount; count++) {
            fixture.write(
                    ROOT, TestBlocks.createData(0, blockCount, fixture.getLog().getLastIndex() + 1));
        }
    }
}
