package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.model.Backup;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.ServerSpec;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * After the fork, the losing side deletes its group and creates it with the disks in reverse order. The fork and the
 * stand-down's backup have the same block on disks with the same number and different names.
 */
final class ReorderedDisksTest {
    private static final int DISK_BYTES = 1 << 20;

    private Backup backup;
    private Backup copy;
    private GroupReply.Diff diff;

    @BeforeEach
    void standDownWithReorderedDisks() {
        var pair = new PairFixture(1, DISK_BYTES);
        byte[] block = new byte[BLOCK_BYTES];
        Arrays.fill(block, (byte) 1);
        pair.awaitWrite(pair.startWrite(pair.north, 0, block));
        pair.awaitMirrored();
        GroupSpec spec = pair.north.awaitDetail(GROUP_NAME).spec();

        pair.link.setDropFilter(DeltaChunk.class::isInstance);
        pair.north.operator().submitJob(JobAction.DELETE_GROUP, false, pair.north.awaitStatus(GROUP_NAME));
        pair.awaitStatus(pair.north, GroupReply.Status::deleted);
        var server = new ServerSpec(
                "db", 1, null, Map.of(), Map.of(), spec.listDisks().reversed());
        BackupFixture.applySpec(
                pair.north,
                new GroupSpec(GROUP_NAME, 5, spec.rpoMillis(), spec.rpoPolicy(), Map.of(), List.of(server)));
        var disk = new ModelDisk(pair.north, GROUP_NAME, null, new byte[DISK_BYTES]);
        disk.writeBytes(0, block);
        disk.close();

        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.awaitStatus(pair.north, GroupReply.Status::splitBrainRisk);
        diff = pair.north.awaitReply(GROUP_NAME, new GroupRequest.DiffWithFork());
        pair.link.setDropFilter(_ -> false);
        String backupId = BackupFixture.completeJob(pair.north, JobAction.RESYNC, JobTarget.NONE)
                .backupId();
        pair.scheduler.runFor(Duration.ofSeconds(30));
        backup = BackupFixture.findLabel(pair.north, backupId);
        copy = BackupFixture.findLabel(pair.south, backupId);
    }

    @Test
    void countsBlockThatMovedToAnotherDisk() {
        assertThat(backup.differingBytes()).isEqualTo(2 * BLOCK_BYTES);
        assertThat(copy.differingBytes()).isEqualTo(2 * BLOCK_BYTES);
        assertThat(diff.disks()).extracting(GroupReply.DiskDiff::differingBytes).containsOnly((long) BLOCK_BYTES);
    }
}
