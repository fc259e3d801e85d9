package dev.custody.storage.engine;

import static dev.custody.storage.engine.StoreFixture.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.simulation.InMemoryVolume;
import dev.custody.storage.StorageOptions;
import dev.custody.storage.file.FileKind;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Checks that the log overwrites its obsolete segments instead of creating files, and when it deletes them. */
class SpareSegmentsTest {
    private static final int CHECKPOINT_BYTES = 1 << 20;
    private static final StorageOptions OPTIONS = new StorageOptions(
            256 << 10,
            CHECKPOINT_BYTES,
            Duration.ofSeconds(15),
            16,
            8 << 20,
            4 << 20,
            8 << 20,
            Duration.ofHours(1),
            1 << 20);

    private final InMemoryVolume volume = new InMemoryVolume();
    private final StoreFixture fixture = new StoreFixture(volume, OPTIONS);

    @Test
    void reusesSegmentsWhileSpaceIsLow() {
        volume.setCapacityBytes(64L * CHECKPOINT_BYTES);
        leaveFreeBytes(28L * CHECKPOINT_BYTES);
        writeCheckpoints(10);
        long createdCount = volume.countCreatedFiles(".log");

        writeCheckpoints(10);

        assertThat(fixture.getStore().getAvailableBytes()).isBetween(1L, 3 * OPTIONS.reservedBytes() - 1);
        assertThat(volume.countCreatedFiles(".log")).isLessThan(createdCount + 4);
    }

    @Test
    void keepsSegmentsUntilTheWholeNodeIsIdle() {
        writeCheckpoints(10);
        long createdCount = volume.countCreatedFiles(".log");
        for (int second = 0; second < 300; second++) {
            fixture.activity.recordAppend(fixture.getLoop().getMonotonicMillis(), true);
            fixture.scheduler.runFor(Duration.ofSeconds(1));
        }

        writeCheckpoints(4);
        assertThat(volume.countCreatedFiles(".log")).isEqualTo(createdCount);

        fixture.finishBackgroundWork();
        assertThat(fixture.listFiles(FileKind.SEGMENT)).isEmpty();
    }

    private void leaveFreeBytes(long byteCount) {
        volume.createFile("other");
        volume.write("other", 0, ByteBuffer.allocate(Math.toIntExact(volume.getFreeBytes() - byteCount)));
    }

    /** Writes {@code checkpointCount} checkpoints of log, each over 1.6 s. */
    private void writeCheckpoints(int checkpointCount) {
        for (int version = 1; version <= 16 * checkpointCount; version++) {
            fixture.write(ROOT, TestBlocks.createData(0, 16, version));
            fixture.scheduler.runFor(Duration.ofMillis(100));
        }
    }
}
