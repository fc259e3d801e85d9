package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Backup;
import dev.custody.model.CommandResult;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import dev.custody.model.ServerSpec;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An extent or a block can reach beyond the end of a disk. */
final class DiskBoundsTest {
    private static final int DISK_BYTES = 1 << 20;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void overwritesLostPartialLastBlock(boolean isZeroing) {
        var pair = new PairFixture(1, DISK_BYTES + 512);
        pair.cutLink();
        byte[] tail = new byte[512];
        pair.scheduler.getRandom().nextBytes(tail);
        pair.awaitWrite(pair.startWrite(pair.north, DISK_BYTES, tail));
        pair.writeBytes(pair.north, DISK_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(10));
        StoredBlocks.flipBlock(pair.north.region().listNodes(), Arrays.copyOf(tail, BLOCK_BYTES));
        pair.link.healPartitions();
        pair.awaitStatus(pair.north, status -> status.protection() == Protection.SOURCE_DAMAGED);

        pair.awaitWrite(pair.startWrite(pair.north, DISK_BYTES, tail.length, isZeroing ? null : tail));

        pair.awaitMirrored();
    }

    @Test
    void countsErasureOnlyWithinDisks() {
        var pair = new PairFixture(1, DISK_BYTES);
        pair.writeBytes(pair.north, BLOCK_BYTES);
        pair.awaitMirrored();
        pair.runJob(pair.south, JobAction.TAKEOVER);
        String backupId = pair.north
                .runJob(GROUP_NAME, JobAction.RESEED, false, JobTarget.NONE)
                .backupId();
        pair.awaitMirrored(pair.south, GROUP_NAME);
        pair.cutLink();
        pair.runJob(pair.north, JobAction.TAKEOVER);

        CommandResult restore =
                pair.north.runJob(GROUP_NAME, JobAction.RESTORE_IN_PLACE, true, JobTarget.selectBackup(backupId));

        assertThat(restore.outcome()).as("%s", restore).isEqualTo(Outcome.DONE);
        long totalBytes = (long) GroupOracle.DISK_NAMES.size() * DISK_BYTES;
        // The second round has the logged results of the comparisons.
        for (int round = 0; round < 2; round++) {
            assertThat(pair.north.awaitStatus(GROUP_NAME).divergedBytes()).isEqualTo(totalBytes);
            assertThat(pair.north
                            .awaitReply(GROUP_NAME, new GroupRequest.GetQuickStatus())
                            .divergedBytes())
                    .isEqualTo(totalBytes);
            assertThat(pair.north
                            .awaitReply(GROUP_NAME, new GroupRequest.DiffWithFork())
                            .disks())
                    .extracting(GroupReply.DiskDiff::divergedBytes)
                    .containsOnly((long) DISK_BYTES);
            assertThat(pair.north.awaitDetail(GROUP_NAME).backups())
                    .filteredOn(backup -> backup.id().equals(restore.backupId()))
                    .extracting(Backup::divergedBytes)
                    .containsExactly(totalBytes);
            pair.scheduler.runFor(Duration.ofSeconds(30));
        }
    }

    @Test
    void countsAllDataIfRestoredBackupOrdersDisksDifferently() {
        var pair = new PairFixture(1, DISK_BYTES);
        byte[] block = new byte[BLOCK_BYTES];
        Arrays.fill(block, (byte) 1);
        pair.awaitWrite(pair.startWrite(pair.north, 0, block));
        pair.awaitMirrored();
        GroupSpec spec = pair.north.awaitDetail(GROUP_NAME).spec();
        String backupId = pair.north
                .runJob(GROUP_NAME, JobAction.DELETE_GROUP, false, JobTarget.NONE)
                .backupId();
        var server = new ServerSpec(
                "db", 1, null, Map.of(), Map.of(), spec.listDisks().reversed());
        var reversedSpec = new GroupSpec(GROUP_NAME, 5, spec.rpoMillis(), spec.rpoPolicy(), Map.of(), List.of(server));
        pair.north.awaitReply(GROUP_NAME, new GroupRequest.ApplySpec(reversedSpec, false));
        new ModelDisk(pair.north, GROUP_NAME, null, new byte[DISK_BYTES]).writeBytes(0, block);
        pair.awaitMirrored();

        String replacedId = pair.north
                .runJob(GROUP_NAME, JobAction.RESTORE_IN_PLACE, true, JobTarget.selectBackup(backupId))
                .backupId();
        pair.scheduler.runFor(Duration.ofSeconds(30));

        assertThat(pair.north.awaitDetail(GROUP_NAME).backups())
                .filteredOn(backup -> backup.id().equals(replacedId))
                .extracting(Backup::differingBytes)
                .containsExactly((long) BLOCK_BYTES);
    }

    @Test
    void countsOnlyWrittenBlocksOfDrill() {
        var pair = new PairFixture(1, DISK_BYTES);
        var source = new ModelDisk(pair.north, GROUP_NAME, null, new byte[DISK_BYTES]);
        source.writeDenseRange(0, 8 * BLOCK_BYTES);
        pair.awaitMirrored();
        String drillName = Names.formatDrillName(GROUP_NAME);
        pair.south.region().placeGroup(drillName);
        CommandResult start = pair.south.runJob(GROUP_NAME, JobAction.START_DRILL, false, JobTarget.NONE);
        assertThat(start.outcome()).as("%s", start).isEqualTo(Outcome.DONE);
        var drill = new ModelDisk(pair.south, drillName, null, source.copyContent());

        drill.writeDenseRange(BLOCK_BYTES + 512, 512);
        drill.checkAll();

        assertThat(pair.south.awaitStatus(drillName).divergedBytes()).isEqualTo(BLOCK_BYTES);
    }
}
