package dev.custody.simulator;

import static dev.custody.simulator.BackupFixture.completeJob;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.replication.ReplicationMessage.AppendAck;
import dev.custody.replication.ReplicationMessage.ReplicationBatch;
import dev.custody.storage.file.FileKind;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** All the replicas of the active region lose the same checksums, and an operator follows the documented repair. */
final class DamagedRegionTest {
    private static final int DISK_BYTES = 1 << 20;

    private final PairFixture pair = new PairFixture(1, DISK_BYTES);

    @Test
    void reseedAndOneRebuildRepairEveryReplica() {
        var disk = new ModelDisk(pair.north, GROUP_NAME, null, new byte[DISK_BYTES]);
        disk.writeDenseRange(0, DISK_BYTES);
        disk.close();
        pair.awaitMirrored();
        pair.scheduler.runFor(Duration.ofMinutes(2));
        pair.restartRegion(
                pair.north,
                node -> node.getVolume().listFiles().stream()
                        .filter(FileKind.BASE_CHECKSUMS::matchesName)
                        .forEach(fileName -> node.getVolume().punchHole(fileName, 0, 80)));
        pair.scheduler.runFor(Duration.ofSeconds(30));
        rebuildOneReplica();
        var read = new GroupRequest.Read(BackupFixture.attachDisk(pair.north, GROUP_NAME, null), 0, 1);
        assertThat(pair.north.awaitReply(GROUP_NAME, read).error()).isEqualTo(DiskError.CORRUPT_DATA);

        completeJob(pair.north, JobAction.FAILOVER, JobTarget.NONE);
        String backupId =
                completeJob(pair.north, JobAction.RESEED, JobTarget.NONE).backupId();
        pair.awaitMirrored(pair.south, GROUP_NAME);
        completeJob(pair.north, JobAction.DELETE_BACKUP, JobTarget.selectBackup(backupId));
        pair.scheduler.runFor(Duration.ofSeconds(30));
        rebuildOneReplica();

        Set<Boolean> damageFlags = new HashSet<>();
        pair.north.region().getNetwork().setDropFilter(message -> {
            if (message instanceof ReplicationBatch batch) {
                batch.messages().stream()
                        .filter(AppendAck.class::isInstance)
                        .forEach(ack -> damageFlags.add(((AppendAck) ack).damaged()));
            }
            return false;
        });
        completeJob(pair.south, JobAction.FAILOVER, JobTarget.NONE);
        new ModelDisk(pair.north, GROUP_NAME, null, disk.copyContent()).checkAll();
        assertThat(damageFlags).containsExactly(false);
    }

    private void rebuildOneReplica() {
        SimulatedNode node = pair.listFollowers(pair.north).getFirst();
        node.crash();
        node.wipeDisk();
        node.start();
        pair.scheduler.runFor(Duration.ofMinutes(1));
        pair.north.awaitFullReplication();
    }
}
