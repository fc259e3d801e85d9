package dev.custody.simulator;

import static dev.custody.simulator.BackupFixture.DISK_BYTES;
import static dev.custody.simulator.BackupFixture.completeJob;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.mirror.MirrorMessage;
import dev.custody.model.Backup;
import dev.custody.model.Blocks;
import dev.custody.model.CommandResult;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** North has stood down, and takes over again while its backup's second copy is stalled. */
final class SecondSplitTest {
    private static final Duration MIRROR_DURATION = Duration.ofSeconds(30);

    private final PairFixture pair = new PairFixture();
    private final Site north = pair.north;
    private final Site south = pair.south;
    private String backupId;
    private byte[] firstContent;
    private byte[] secondContent;

    @BeforeEach
    void splitTwice() {
        pair.link.setDropFilter(message -> message instanceof MirrorMessage.DeltaChunk chunk
                && chunk.delta().isBackupCopy());
        pair.runJob(south, JobAction.TAKEOVER);
        firstContent = writeBlockInNorth(0);
        backupId = completeJob(north, JobAction.RESYNC, JobTarget.NONE).backupId();
        pair.awaitMirrored(south, GROUP_NAME);
        pair.scheduler.runFor(MIRROR_DURATION);
        pair.runJob(north, JobAction.TAKEOVER);
        secondContent = writeBlockInNorth(Blocks.BLOCK_BYTES);
    }

    @Test
    void keepsPresentBranchAndThenEarlierOne() {
        pair.cutLink();

        CommandResult present = completeJob(south, JobAction.KEEP_BRANCH, JobTarget.NONE);
        CommandResult earlier = completeJob(south, JobAction.KEEP_BRANCH, JobTarget.NONE);

        new ModelDisk(south, GROUP_NAME, present.backupId(), secondContent).checkAll();
        new ModelDisk(south, GROUP_NAME, earlier.backupId(), firstContent).checkAll();
        assertThat(earlier.message()).contains("It is from an earlier split");
    }

    @Test
    void replacesEarlierBranchByItsCopy() {
        pair.link.setDropFilter(_ -> false);
        pair.scheduler.runFor(MIRROR_DURATION.multipliedBy(3));

        assertThat(south.awaitDetail(GROUP_NAME).backups())
                .extracting(Backup::id)
                .containsExactly(backupId);
        new ModelDisk(south, GROUP_NAME, backupId, firstContent).checkAll();
    }

    @Test
    void keepsEarlierBranchWhoseSourceIsDeleted() {
        completeJob(north, JobAction.DELETE_BACKUP, JobTarget.selectBackup(backupId));
        pair.scheduler.runFor(MIRROR_DURATION);

        assertThat(south.awaitDetail(GROUP_NAME).backups())
                .singleElement()
                .satisfies(backup -> new ModelDisk(south, GROUP_NAME, backup.id(), firstContent).checkAll());
    }

    /** Returns north's content, once south's branch should hold it. */
    private byte[] writeBlockInNorth(int offset) {
        var disk = new ModelDisk(north, GROUP_NAME, null, new byte[DISK_BYTES]);
        disk.writeDenseRange(offset, Blocks.BLOCK_BYTES);
        disk.close();
        pair.scheduler.runFor(MIRROR_DURATION);
        return disk.copyContent();
    }
}
