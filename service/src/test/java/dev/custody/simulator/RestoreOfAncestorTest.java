package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.BackupFixture.DISK_BYTES;
import static dev.custody.simulator.BackupFixture.completeJob;
import static dev.custody.simulator.PairFixture.GROUP_NAME;

import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import org.junit.jupiter.api.Test;

/** The side that stood down wrote nothing during the split, so its backup is an ancestor of what the survivor has mirrored. */
final class RestoreOfAncestorTest {
    @Test
    void removesMirroredWritesFromDisksAndKeepsThemInBackup() {
        PairFixture pair = new PairFixture(1, DISK_BYTES);
        ModelDisk north = new ModelDisk(pair.north, GROUP_NAME, null, new byte[DISK_BYTES]);
        north.writeDenseRange(0, 4 * BLOCK_BYTES);
        north.close();
        pair.awaitMirrored();
        pair.cutLink();
        pair.runJob(pair.south, JobAction.TAKEOVER);
        ModelDisk south = new ModelDisk(pair.south, GROUP_NAME, null, north.copyContent());
        south.writeDenseRange(2 * BLOCK_BYTES, 4 * BLOCK_BYTES);
        pair.link.healPartitions();
        String ancestorId =
                completeJob(pair.north, JobAction.RESYNC, JobTarget.NONE).backupId();
        pair.awaitMirrored(pair.south, GROUP_NAME);
        pair.cutLink();
        pair.north.forceTakeover(GROUP_NAME);

        String replacedId = completeJob(pair.north, JobAction.RESTORE_IN_PLACE, JobTarget.selectBackup(ancestorId))
                .backupId();

        new ModelDisk(pair.north, GROUP_NAME, null, north.copyContent()).checkAll();
        new ModelDisk(pair.north, GROUP_NAME, replacedId, south.copyContent()).checkAll();
    }
}
