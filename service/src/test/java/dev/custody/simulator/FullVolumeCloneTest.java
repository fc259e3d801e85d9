package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.BackupFixture.completeJob;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.DiskError;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.storage.StorageOptions;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A restored group has no space to copy any block of its backup. */
final class FullVolumeCloneTest {
    private static final String CLONE_NAME = "restored";

    private final BackupFixture fixture = new BackupFixture(1, true);
    private ModelDisk disk;

    @BeforeEach
    void restoreOntoFullVolumes() {
        fixture.pair.scheduler.runFor(Duration.ofSeconds(30));
        setMaxFreeBytes(StorageOptions.SMALL.reservedBytes());
        completeJob(fixture.north, JobAction.RESTORE_AS_GROUP, new JobTarget(fixture.backupId, CLONE_NAME, false));
        disk = new ModelDisk(fixture.north, CLONE_NAME, null, fixture.backupContent);
    }

    @Test
    void readsAcrossWrittenAndUncopiedBlocks() {
        assertThat(disk.tryWriteZeroes(3 * BLOCK_BYTES, BLOCK_BYTES)).isNull();

        disk.checkAll();
    }

    @Test
    void refusesWriteToPartOfUncopiedBlockAndGoesOn() {
        assertThat(disk.tryWrite(1)).isEqualTo(DiskError.NO_SPACE);
        assertThat(disk.tryWriteZeroes(BLOCK_BYTES, BLOCK_BYTES)).isNull();

        setMaxFreeBytes(Long.MAX_VALUE);
        disk.writeDenseRange(2 * BLOCK_BYTES + 1, 100);
        disk.checkAll();
    }

    @Test
    void copiesOneBlockForWriteIfNoMoreFit() {
        setMaxFreeBytes(StorageOptions.SMALL.reservedBytes() + 32 * BLOCK_BYTES);

        disk.writeDenseRange(1, 100);

        disk.checkAll();
    }

    private void setMaxFreeBytes(long byteCount) {
        fixture.north.region().listNodes().forEach(node -> node.getVolume().setMaxFreeBytes(byteCount));
        fixture.pair.scheduler.runFor(Duration.ofMillis(500));
    }
}
