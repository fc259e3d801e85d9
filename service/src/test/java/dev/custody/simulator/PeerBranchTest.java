package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.BackupFixture.completeJob;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static dev.custody.simulator.SplitFixture.SIDE_BLOCK_COUNT;
import static dev.custody.simulator.SplitFixture.SIDE_BYTES;
import static dev.custody.simulator.SplitFixture.checkContent;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Backup;
import dev.custody.model.DiskSpec;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.PeerBranchStatus;
import dev.custody.model.Protection;
import dev.custody.model.RefusalReason;
import dev.custody.model.RegionPair;
import dev.custody.model.ServerSpec;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PeerBranchTest {
    private final SplitFixture split = new SplitFixture(1, true);
    private final PairFixture pair = split.pair;
    private final Site north = split.north;
    private final Site south = split.south;

    @Test
    void mirrorsBothSidesWithoutChangingThem() {
        split.mirrorBranches();

        for (Site site : List.of(north, south)) {
            GroupReply.Status status = site.awaitStatus(GROUP_NAME);
            assertThat(status.protection()).isEqualTo(Protection.SPLIT);
            assertThat(status.ageSeconds()).isPositive();
            PeerBranchStatus branch = status.peerBranch();
            assertThat(List.of(status.divergedBytes(), branch.mirroredBytes(), branch.heldBytes()))
                    .containsOnly((long) SIDE_BYTES);
            assertThat(branch.remainingBytes()).isZero();
        }
        split.northDisk.checkAll();
        split.southDisk.checkAll();
        pair.cutLink();
        pair.awaitStatus(north, status -> status.peerBranch().ageSeconds() == null);
    }

    @Test
    void sendsOnlyLastIncrementsAfterSeal() {
        split.mirrorBranches();
        split.northDisk.writeDenseRange(0, BLOCK_BYTES);
        split.southDisk.writeDenseRange(0, BLOCK_BYTES);

        String backupId = split.standDown(north);

        assertThat(split.awaitOnlyBackup(south, split.northDisk).id()).isEqualTo(backupId);
        pair.scheduler.runFor(Duration.ofSeconds(30));
        assertThat(BackupFixture.findLabel(south, backupId)).isEqualTo(BackupFixture.findLabel(north, backupId));
        split.checkStandby();
        assertThat(List.of(split.northBlockCount, split.southBlockCount)).containsOnly(SIDE_BLOCK_COUNT + 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 200, 300, 400, 600, 800, 1_000, 1_200, 1_500, 2_000, 2_500, 3_000})
    void sendsNoBlockTwice(int decisionDelayMillis) {
        pair.link.setDelay(Duration.ofMillis(40), Duration.ofMillis(40));
        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofMillis(decisionDelayMillis));

        split.standDown(north);

        split.awaitOnlyBackup(south, split.northDisk);
        split.checkStandby();
        assertThat(List.of(split.northBlockCount, split.southBlockCount)).containsOnly(SIDE_BLOCK_COUNT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuesPartlyStagedDeltas(boolean restartsAndRaisesEpoch) {
        split.maxBlockCount = SIDE_BLOCK_COUNT / 2;
        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofSeconds(10));
        assertThat(north.awaitStatus(GROUP_NAME).peerBranch().heldBytes()).isBetween(SIDE_BYTES / 2L, SIDE_BYTES - 1L);
        if (restartsAndRaisesEpoch) {
            pair.runJob(south, JobAction.TAKEOVER);
        }

        split.standDown(north);
        if (restartsAndRaisesEpoch) {
            pair.restartRegion(north, _ -> {});
            pair.restartRegion(south, _ -> {});
        }
        split.maxBlockCount = Integer.MAX_VALUE;

        split.awaitOnlyBackup(south, split.northDisk);
        split.checkStandby();
        assertThat(List.of(split.northBlockCount, split.southBlockCount)).containsOnly(SIDE_BLOCK_COUNT);
    }

    @Test
    void keepsForkAndAgeThroughManyBranchSnapshots() {
        long startMillis = pair.scheduler.getTimeMillis();
        for (int round = 0; round < 70; round++) {
            split.northDisk.writeRandomRanges(1);
            split.mirrorBranches();
        }
        north.region().listNodes().forEach(node -> node.getProcess().loop().stepWallClock(Duration.ofHours(-1)));
        double elapsedSeconds = (pair.scheduler.getTimeMillis() - startMillis) / 1000.0;
        assertThat(north.awaitStatus(GROUP_NAME).ageSeconds()).isGreaterThanOrEqualTo(elapsedSeconds);

        // A release is refused at 64 retained snapshots, and a branch does not complete it.
        assertThat(north.runJob(GROUP_NAME, JobAction.RELEASE, false, JobTarget.NONE)
                        .reason())
                .isEqualTo(RefusalReason.FINAL_SNAPSHOT_MISSING);
        pair.runJob(north, JobAction.TAKEOVER);
        split.standDown(south);

        pair.awaitMirrored();
        split.awaitOnlyBackup(north, split.southDisk);
    }

    @Test
    void recoversFromAdoptedSnapshotWhenSurvivorIsLost() {
        split.northDisk.close();
        split.mirrorBranches();
        split.maxBlockCount = 0;
        String backupId = split.standDown(north);
        pair.cutLink();

        assertThat(north.runJob(GROUP_NAME, JobAction.TAKEOVER, false, JobTarget.NONE)
                        .reason())
                .isEqualTo(RefusalReason.RESYNC_INCOMPLETE);
        assertThat(north.runJob(GROUP_NAME, JobAction.TAKEOVER, true, JobTarget.NONE)
                        .backupId())
                .isEqualTo(backupId);
        checkContent(north, null, split.southDisk);

        // The later split displaces neither the earlier branch nor its backup's copy.
        split.maxBlockCount = Integer.MAX_VALUE;
        pair.writeBytes(north, BLOCK_BYTES);
        split.mirrorBranches();
        checkContent(south, backupId, split.northDisk);
        assertThat(split.northBlockCount).isEqualTo(SIDE_BLOCK_COUNT + 1);
    }

    @Test
    void carriesEachSidesSpecChange() {
        GroupSpec northSpec = addDisk(north, "north-disk");
        GroupSpec southSpec = addDisk(south, "south-disk");
        split.mirrorBranches();

        split.standDown(north);

        assertThat(north.awaitDetail(GROUP_NAME).spec()).isEqualTo(southSpec);
        assertThat(split.awaitOnlyBackup(south, split.northDisk).spec()).isEqualTo(northSpec);
        split.checkStandby();
    }

    @Test
    void reseedReliesOnNeitherBranch() {
        split.mirrorBranches();

        completeJob(north, JobAction.RESEED, JobTarget.NONE);

        split.awaitOnlyBackup(south, split.northDisk);
        split.awaitOnlyBackup(north, split.northDisk);
        split.checkStandby();
        assertThat(List.of(split.northBlockCount, split.southBlockCount)).containsOnly(2 * SIDE_BLOCK_COUNT);
    }

    @Test
    void holdsCopyOfBackupThatWasHeldDuringTransfer() {
        split.maxBlockCount = 0;
        pair.link.healPartitions();
        String backupId = split.standDown(north);
        pair.scheduler.runFor(Duration.ofSeconds(5));
        completeJob(north, JobAction.HOLD_BACKUP, JobTarget.selectBackup(backupId));
        split.maxBlockCount = Integer.MAX_VALUE;

        assertThat(split.awaitOnlyBackup(south, split.northDisk).held()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsBranchOfLostRegionAsOneBackup(boolean isRequestedFirst) {
        assertThat(south.runJob(GROUP_NAME, JobAction.KEEP_BRANCH, false, JobTarget.NONE)
                        .reason())
                .isEqualTo(RefusalReason.NO_COMPLETE_SNAPSHOT);
        split.mirrorBranches();
        long snapshotTimeMillis = south.awaitStatus(GROUP_NAME).peerBranch().heldSnapshotTimeMillis();
        north.region().listNodes().forEach(SimulatedNode::crash);
        pair.scheduler.runFor(Duration.ofMinutes(1));
        if (isRequestedFirst) {
            checkContent(
                    south,
                    completeJob(south, JobAction.KEEP_BRANCH, JobTarget.NONE).backupId(),
                    split.northDisk);
        }

        Site.create(pair.scheduler, new RegionPair("north", "south", true), pair.link, List.of(), _ -> {});

        assertThat(split.awaitOnlyBackup(south, split.northDisk))
                .extracting(Backup::cause, Backup::region, Backup::epoch, Backup::sealTimeMillis)
                .containsExactly(Backup.Cause.PEER_BRANCH, "north", 1L, snapshotTimeMillis);
        pair.awaitMirrored(south, GROUP_NAME);
    }

    @Test
    void pauseStopsOnlyOwnBranch() {
        completeJob(north, JobAction.PAUSE_MIRROR, JobTarget.NONE);
        pair.link.healPartitions();
        split.awaitBranchOf(south);
        assertThat(split.northBlockCount).isZero();

        completeJob(north, JobAction.RESUME_MIRROR, JobTarget.NONE);
        split.awaitBranchOf(north);
    }

    @Test
    void sendsOnlyResyncWithoutSplitMirroring() {
        var disabled = new SplitFixture(1, false);
        disabled.pair.link.healPartitions();
        disabled.pair.scheduler.runFor(Duration.ofMinutes(1));
        assertThat(disabled.southBlockCount).isZero();

        disabled.standDown(disabled.north);
        disabled.pair.scheduler.runFor(Duration.ofMinutes(1));

        assertThat(disabled.northBlockCount).isZero();
        assertThat(disabled.south.awaitStatus(GROUP_NAME).backupCount()).isZero();
        disabled.checkStandby();
    }

    private static GroupSpec addDisk(Site site, String diskName) {
        GroupSpec spec = site.awaitDetail(GROUP_NAME).spec();
        var server = new ServerSpec(diskName, 1, null, Map.of(), Map.of(), List.of(new DiskSpec(diskName, SIDE_BYTES)));
        GroupSpec changed =
                Deployment.replaceServers(spec, List.of(spec.servers().getFirst(), server), null);
        site.awaitReply(GROUP_NAME, new GroupRequest.ApplySpec(changed, false));
        return changed;
    }
}
