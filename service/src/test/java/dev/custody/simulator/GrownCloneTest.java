package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.BackupFixture.completeJob;
import static dev.custody.simulator.PairFixture.GROUP_NAME;

import dev.custody.group.rpc.GroupMessage;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.DiskSpec;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.ServerSpec;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A restored disk, which ends within a block, grows before that block is copied from the backup. */
final class GrownCloneTest {
    private static final String CLONE_NAME = "restored";
    private static final int SECTOR_BYTES = 512;
    private static final int BACKUP_BYTES = (1 << 20) + 3 * SECTOR_BYTES;
    private static final int GROWN_BYTES = 2 << 20;

    private final PairFixture pair = new PairFixture(1, BACKUP_BYTES, false);

    @Test
    void readsEachSectorAroundFormerEnd() {
        byte[] content = restoreWithoutCopying();
        List<DiskSpec> disks = GroupOracle.DISK_NAMES.stream()
                .map(name -> new DiskSpec(name, GROWN_BYTES))
                .toList();
        var server = new ServerSpec("db", 1, null, Map.of(), Map.of(), disks);
        var spec = new GroupSpec(CLONE_NAME, 5, 60_000, GroupSpec.RpoPolicy.ENFORCE, Map.of(), List.of(server));
        pair.north.awaitReply(CLONE_NAME, new GroupRequest.ApplySpec(spec, false));

        var disk = new ModelDisk(pair.north, CLONE_NAME, null, Arrays.copyOf(content, GROWN_BYTES));
        for (int offset = BACKUP_BYTES - BLOCK_BYTES; offset <= BACKUP_BYTES + BLOCK_BYTES; offset += SECTOR_BYTES) {
            disk.checkRange(offset, SECTOR_BYTES);
            disk.checkRange(offset, BLOCK_BYTES);
        }
    }

    private byte[] restoreWithoutCopying() {
        pair.cutLink();
        pair.runJob(pair.south, JobAction.TAKEOVER);
        var loser = new ModelDisk(pair.north, GROUP_NAME, null, new byte[BACKUP_BYTES]);
        loser.writeDenseRange(BACKUP_BYTES - BLOCK_BYTES, BLOCK_BYTES);
        loser.close();
        pair.link.healPartitions();
        String backupId =
                completeJob(pair.north, JobAction.RESYNC, JobTarget.NONE).backupId();
        pair.north
                .region()
                .getNetwork()
                .setDropFilter(message -> message instanceof GroupMessage.Call call
                        && call.request() instanceof GroupRequest.ReadAllocated);
        completeJob(pair.north, JobAction.RESTORE_AS_GROUP, new JobTarget(backupId, CLONE_NAME, false));
        return loser.copyContent();
    }
}
