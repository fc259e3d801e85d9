package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.BackupFixture.completeJob;
import static dev.custody.simulator.BackupFixture.findLabel;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.gateway.ExportName;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Backup;
import dev.custody.model.CommandResult;
import dev.custody.model.DiskSpec;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import dev.custody.model.ServerSpec;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ForkTest {
    private static final int DISK_BYTES = 1 << 20;

    private PairFixture pair;
    private byte[] forkContent;
    private String backupId;
    private String forkId;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void servesTheForkInEveryRegionThatStoresTheBackup(boolean splitMirroring) {
        resolveSplit(splitMirroring, JobAction.RESYNC);
        checkFork(pair.north);

        completeJob(pair.north, JobAction.COPY_BACKUP, JobTarget.selectBackup(backupId));
        checkFork(pair.south);

        completeJob(pair.north, JobAction.DELETE_BACKUP, JobTarget.selectBackup(backupId));
        assertThat(attachFork(pair.north).error()).isEqualTo(DiskError.UNKNOWN_BACKUP);
        completeJob(pair.south, JobAction.COPY_BACKUP, JobTarget.selectBackup(backupId));
        checkFork(pair.north);
    }

    @Test
    void servesNoOtherContentUntilTheForkHasArrivedAcrossRestarts() {
        resolveSplit(false, JobAction.RESYNC);
        pair.link.setDropFilter(BackupFixture.createForkChunkFilter());
        String requestId = BackupFixture.startJob(pair.north, JobAction.COPY_BACKUP, JobTarget.selectBackup(backupId));
        pair.awaitStatus(pair.south, status -> status.backupCount() == 1);

        assertThat(attachFork(pair.south).message())
                .startsWith("the fork of backup %s is gone in south".formatted(backupId));

        for (Site site : List.of(pair.north, pair.south)) {
            pair.restartRegion(site, _ -> {});
        }
        pair.link.setDropFilter(_ -> false);
        assertThat(BackupFixture.awaitResult(pair.north, requestId).outcome()).isEqualTo(Outcome.DONE);
        checkFork(pair.south);
    }

    @Test
    void restoresTheForkWithItsOwnSpec() {
        resolveSplit(true, JobAction.RESYNC);
        completeJob(pair.north, JobAction.COPY_BACKUP, JobTarget.selectBackup(forkId));

        completeJob(pair.north, JobAction.RESTORE_AS_GROUP, new JobTarget(forkId, "clone", false));
        completeJob(pair.south, JobAction.RESTORE_IN_PLACE, JobTarget.selectBackup(forkId));

        new ModelDisk(pair.north, "clone", null, forkContent).checkAll();
        new ModelDisk(pair.south, GROUP_NAME, null, forkContent).checkAll();
        assertThat(BackupFixture.attachDisk(pair.south, GROUP_NAME, null).sizeBytes())
                .isEqualTo(DISK_BYTES);
    }

    @Test
    void deletesNoBackupByTheIdOfItsFork() {
        resolveSplit(false, JobAction.RESYNC);

        CommandResult result =
                pair.north.runJob(GROUP_NAME, JobAction.DELETE_BACKUP, false, JobTarget.selectBackup(forkId));

        assertThat(result.outcome()).isEqualTo(Outcome.REFUSED);
        checkFork(pair.north);
    }

    @Test
    void copyWithLostBlockInItsForkIsNotComplete() {
        resolveSplit(false, JobAction.RESYNC);
        completeJob(pair.north, JobAction.COPY_BACKUP, JobTarget.selectBackup(backupId));
        pair.scheduler.runFor(Duration.ofSeconds(20));
        StoredBlocks.flipBlockOutsideLog(pair.north.region().listNodes(), Arrays.copyOf(forkContent, BLOCK_BYTES));
        pair.north.awaitReply(
                GROUP_NAME,
                new GroupRequest.ReadAllocated(attachFork(pair.north).attachment(), 0));
        pair.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(findLabel(pair.north, backupId).describeFork().lostRanges()).hasSize(1);
        assertThat(pair.south
                        .runJob(GROUP_NAME, JobAction.DELETE_BACKUP, false, JobTarget.selectRedundantBackup(backupId))
                        .reason())
                .isEqualTo(RefusalReason.NO_PEER_COPY);
        completeJob(pair.north, JobAction.DELETE_BACKUP, JobTarget.selectRedundantBackup(backupId));
    }

    @Test
    void saysThatAReseedHasNoFork() {
        resolveSplit(true, JobAction.RESEED);

        assertThat(attachFork(pair.north).message()).contains("has no fork, because it was reseeded");
    }

    /** Both sides overwrite and zero parts of the fork's data, and the losing side grows its disks. */
    private void resolveSplit(boolean splitMirroring, JobAction standDown) {
        pair = new PairFixture(1, DISK_BYTES, splitMirroring);
        var loser = new ModelDisk(pair.north, GROUP_NAME, null, new byte[DISK_BYTES]);
        loser.writeDenseRange(0, 128 * BLOCK_BYTES);
        forkContent = loser.copyContent();
        pair.awaitMirrored(pair.north, GROUP_NAME);
        pair.cutLink();
        pair.runJob(pair.south, JobAction.TAKEOVER);
        loser.writeRandomRanges(20);
        new ModelDisk(pair.south, GROUP_NAME, null, forkContent).writeRandomRanges(20);
        GroupSpec spec = pair.north.awaitDetail(GROUP_NAME).spec();
        BackupFixture.applySpec(
                pair.north,
                spec.withServers(
                        GROUP_NAME,
                        spec.servers().stream().map(ForkTest::growDisks).toList()));
        pair.link.healPartitions();
        backupId = completeJob(pair.north, standDown, JobTarget.NONE).backupId();
        forkId = Names.formatForkId(backupId);
        pair.awaitMirrored(pair.south, GROUP_NAME);
    }

    private static ServerSpec growDisks(ServerSpec server) {
        List<DiskSpec> disks = server.disks().stream()
                .map(disk -> new DiskSpec(disk.name(), 2 * disk.sizeBytes()))
                .toList();
        return new ServerSpec(server.name(), server.bootOrder(), null, Map.of(), Map.of(), disks);
    }

    private GroupReply.Attached attachFork(Site site) {
        return site.awaitReply(GROUP_NAME, new GroupRequest.Attach(GroupOracle.DISK_NAMES.getLast(), null, forkId));
    }

    private void checkFork(Site site) {
        new ModelDisk(
                        site,
                        ExportName.parseName("fork:%s/%s".formatted(backupId, GroupOracle.DISK_NAMES.getLast())),
                        forkContent)
                .checkAll();
        assertThat(attachFork(site).attachment().sizeBytes()).isEqualTo(DISK_BYTES);
        assertThat(findLabel(site, backupId).changeList()).isEqualTo(Backup.ChangeList.EXACT);
    }
}
