package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.gateway.ExportName;
import dev.custody.group.rpc.Attachment;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Backup;
import dev.custody.model.DiskSpec;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.ServerSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** After the fork, the losing side goes back to before two disks existed, and gets them again in the other order. */
final class RenumberedDisksTest {
    private static final int DISK_BYTES = 1 << 20;
    private static final DiskSpec SMALL_DISK = new DiskSpec("small", DISK_BYTES / 4);
    private static final DiskSpec LARGE_DISK = new DiskSpec("large", DISK_BYTES);

    private final PairFixture pair = new PairFixture(1, DISK_BYTES);
    private final Site north = pair.north;
    private final GroupSpec initialSpec = north.awaitDetail(GROUP_NAME).spec();

    @Test
    void comparesTheWholeOfARenumberedDiskWithTheForksDiskOfThatName() {
        String pointId = BackupFixture.completeJob(
                        north, JobAction.CREATE_BACKUP, JobTarget.describeRecoveryPoint(null, false))
                .backupId();
        addDisks(SMALL_DISK);
        addDisks(LARGE_DISK, SMALL_DISK);
        byte[] block = new byte[BLOCK_BYTES];
        Arrays.fill(block, (byte) 1);
        var disk = new ModelDisk(north, ExportName.parseName(GROUP_NAME + "/large@1"), new byte[DISK_BYTES]);
        disk.writeBytes(DISK_BYTES / 2, block);
        disk.close();
        pair.awaitMirrored();
        pair.cutLink();
        pair.south.runJob(GROUP_NAME, JobAction.TAKEOVER, true, JobTarget.NONE);
        north.runJob(
                GROUP_NAME,
                JobAction.RESTORE_IN_PLACE,
                true,
                JobTarget.selectBackup(pointId).withUnreachablePeerAllowed(true));
        addDisks(LARGE_DISK, SMALL_DISK);
        pair.link.healPartitions();
        pair.awaitStatus(north, GroupReply.Status::splitBrainRisk);
        pair.awaitStatus(pair.south, GroupReply.Status::splitBrainRisk);
        pair.runJob(pair.south, JobAction.TAKEOVER);

        assertThat(north.awaitReply(GROUP_NAME, new GroupRequest.DiffWithFork()).disks())
                .contains(new GroupReply.DiskDiff("large", DISK_BYTES, BLOCK_BYTES));
        String backupId = BackupFixture.completeJob(north, JobAction.RESYNC, JobTarget.NONE)
                .backupId();
        pair.scheduler.runFor(Duration.ofSeconds(30));

        Backup backup = BackupFixture.findLabel(north, backupId);
        assertThat(backup.differingBytes()).isEqualTo(BLOCK_BYTES);
        assertThat(backup.divergedBytes()).isGreaterThanOrEqualTo(DISK_BYTES);
        Attachment attachment = north.awaitReply(GROUP_NAME, new GroupRequest.Attach("large", null, backupId))
                .attachment();
        assertThat(north.awaitReply(GROUP_NAME, new GroupRequest.ListBackupChanges(attachment, 0))
                        .dataRanges())
                .containsExactly(new GroupReply.ByteRange(0, DISK_BYTES));
    }

    private void addDisks(DiskSpec... disks) {
        List<ServerSpec> servers = new ArrayList<>(initialSpec.servers());
        servers.add(new ServerSpec("added", 1, null, Map.of(), Map.of(), List.of(disks)));
        BackupFixture.applySpec(north, initialSpec.withServers(GROUP_NAME, servers));
    }
}
