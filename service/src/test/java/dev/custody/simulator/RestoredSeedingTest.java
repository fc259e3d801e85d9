package dev.custody.simulator;

import static dev.custody.simulator.BackupFixture.completeJob;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupMessage;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.PeerBranchStatus;
import dev.custody.model.RefusalReason;
import dev.custody.storage.StorageOptions;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The status of a restored group counts the data that it has yet to copy from its backup. */
final class RestoredSeedingTest {
    private static final String CLONE_NAME = "restored";
    private static final int DISK_MIB = 48;

    /** The holes after the dense start make concurrent copies read the same data. */
    private static final int[] WRITTEN_MIB_INDEXES = {0, 1, 2, 5, 9, 10, 20, 30, 31, 47};

    private static final long DATA_BYTES = (long) WRITTEN_MIB_INDEXES.length << 20;

    private final PairFixture pair = new PairFixture(1, DISK_MIB << 20, false);
    private String backupId;

    @BeforeEach
    void createSparseBackup() {
        pair.cutLink();
        pair.runJob(pair.south, JobAction.TAKEOVER);
        var loser = new ModelDisk(pair.north, GROUP_NAME, null, new byte[DISK_MIB << 20]);
        for (int mibIndex : WRITTEN_MIB_INDEXES) {
            loser.writeDenseRange(mibIndex << 20, 1 << 20);
        }
        loser.close();
        pair.link.healPartitions();
        backupId = completeJob(pair.north, JobAction.RESYNC, JobTarget.NONE).backupId();
        pair.awaitMirrored(pair.south, GROUP_NAME);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 19, 32})
    void countsDataOfBackupAsLeftToSeed(int copiedMib) {
        restoreBelow(copiedMib);

        GroupReply.Status status = pair.north.awaitStatus(CLONE_NAME);
        assertThat(status.storedBytes()).isLessThan(DATA_BYTES);
        // A range that has been copied beyond a pending one is counted twice.
        assertThat(status.divergedDataBytes()).isBetween(DATA_BYTES, DATA_BYTES + (1 << 20));
    }

    @Test
    void keepsCountAcrossRestart() {
        restoreBelow(19);

        pair.restartRegion(pair.north, _ -> {});

        assertThat(pair.north.awaitStatus(CLONE_NAME).divergedDataBytes()).isEqualTo(DATA_BYTES);
    }

    @Test
    void recountsDetailAfterCopyProgress() {
        pair.cutLink();
        restoreBelow(1);
        pair.north.awaitDetail(CLONE_NAME);

        pair.north.region().getNetwork().setDropFilter(_ -> false);
        pair.scheduler.runFor(Duration.ofMinutes(1));

        assertThat(pair.north.awaitDetail(CLONE_NAME).status().divergedDataBytes())
                .isEqualTo(DATA_BYTES);
    }

    @Test
    void countsNoHoleAsDiverged() {
        pair.cutLink();
        restoreBelow(DISK_MIB);

        assertThat(pair.north.awaitDetail(CLONE_NAME).status().divergedBytes()).isEqualTo(DATA_BYTES);
        assertThat(diffClone().disks().getLast().divergedBytes()).isEqualTo(DATA_BYTES);
    }

    @Test
    void comparesNothingWhileDataIsUncopied() {
        restoreBelow(1);

        assertThat(diffClone().disks()).isEmpty();
        assertThat(diffClone().originBackupId()).isEqualTo(backupId);
    }

    @Test
    void countsNoUncopiedDataAsHeldByPeer() {
        splitUncopiedClone();

        PeerBranchStatus branch = pair.north.awaitStatus(CLONE_NAME).peerBranch();
        assertThat(branch.mirroredBytes()).isZero();
        assertThat(branch.remainingBytes()).isEqualTo(DATA_BYTES);
    }

    @Test
    void refusesResyncIfUncopiedDataDoesNotFit() {
        splitUncopiedClone();
        pair.north.runJob(CLONE_NAME, JobAction.TAKEOVER, true, JobTarget.NONE);
        for (SimulatedNode node : pair.south.region().listNodes()) {
            node.getVolume().setMaxFreeBytes(StorageOptions.SMALL.reservedBytes() + DATA_BYTES / 2);
        }
        pair.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(pair.south
                        .runJob(CLONE_NAME, JobAction.RESYNC, false, JobTarget.NONE)
                        .reason())
                .isEqualTo(RefusalReason.INSUFFICIENT_SPACE);
    }

    private void splitUncopiedClone() {
        pair.cutLink();
        restoreBelow(1);
        pair.south.region().placeGroup(CLONE_NAME);
        pair.south.awaitReply(
                CLONE_NAME,
                new GroupRequest.ApplySpec(pair.north.awaitDetail(CLONE_NAME).spec(), false));
        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofSeconds(30));
        assertThat(pair.north.awaitStatus(CLONE_NAME).splitBrainRisk()).isTrue();
    }

    private GroupReply.Diff diffClone() {
        return pair.north.awaitReply(CLONE_NAME, new GroupRequest.DiffWithFork());
    }

    private void restoreBelow(int endMib) {
        pair.north
                .region()
                .getNetwork()
                .setDropFilter(message -> message instanceof GroupMessage.Call call
                        && call.request() instanceof GroupRequest.ReadAllocated read
                        && read.offset() >= (long) endMib << 20);
        completeJob(pair.north, JobAction.RESTORE_AS_GROUP, new JobTarget(backupId, CLONE_NAME, false));
        pair.scheduler.runFor(Duration.ofSeconds(5));
    }
}
