package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.BackupFixture.completeJob;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.model.Backup;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import java.util.List;
import java.util.Objects;

/** A split whose link is still cut. South has the higher epoch, and each side has written a range of its own. */
final class SplitFixture {
    static final int DISK_BYTES = 1 << 20;
    static final int SIDE_BLOCK_COUNT = 100;
    static final int SIDE_BYTES = SIDE_BLOCK_COUNT * BLOCK_BYTES;

    final PairFixture pair;
    final Site north;
    final Site south;
    final ModelDisk northDisk;
    final ModelDisk southDisk;

    /** The data blocks that the link has delivered from each region. North is the only sender of copies. */
    int northBlockCount;

    int southBlockCount;

    /** The link drops a region's chunks once it has delivered this many of its blocks. */
    int maxBlockCount = Integer.MAX_VALUE;

    SplitFixture(long seed, boolean splitMirroring) {
        pair = new PairFixture(seed, DISK_BYTES, splitMirroring);
        north = pair.north;
        south = pair.south;
        pair.cutLink();
        pair.runJob(south, JobAction.TAKEOVER);
        northDisk = new ModelDisk(north, GROUP_NAME, null, new byte[DISK_BYTES]);
        northDisk.writeDenseRange(0, SIDE_BYTES);
        southDisk = new ModelDisk(south, GROUP_NAME, null, new byte[DISK_BYTES]);
        southDisk.writeDenseRange(SIDE_BYTES / 2, SIDE_BYTES);
        pair.link.setDropFilter(message -> message instanceof DeltaChunk chunk && !deliverChunk(chunk));
    }

    void mirrorBranches() {
        pair.link.healPartitions();
        awaitBranchOf(north);
        awaitBranchOf(south);
    }

    void awaitBranchOf(Site site) {
        pair.awaitStatus(
                site,
                status -> status.peerBranch() != null
                        && Objects.equals(status.peerBranch().ageSeconds(), 0.0));
    }

    String standDown(Site site) {
        return completeJob(site, JobAction.RESYNC, JobTarget.NONE).backupId();
    }

    /** Waits until {@code site} has no branch and one backup, which must have the content of {@code disk}. */
    Backup awaitOnlyBackup(Site site, ModelDisk disk) {
        pair.awaitStatus(site, status -> status.backupCount() > 0 && status.peerBranch() == null);
        List<Backup> labels = site.awaitDetail(GROUP_NAME).backups();
        assertThat(labels).hasSize(1);
        checkContent(site, labels.getFirst().id(), disk);
        return labels.getFirst();
    }

    /** Proves by a cut and a takeover that north is the standby of south's disks. */
    void checkStandby() {
        pair.awaitMirrored(south, GROUP_NAME);
        pair.cutLink();
        north.forceTakeover(GROUP_NAME);
        checkContent(north, null, southDisk);
    }

    static void checkContent(Site site, String backupId, ModelDisk expected) {
        new ModelDisk(site, GROUP_NAME, backupId, expected.copyContent()).checkAll();
    }

    private boolean deliverChunk(DeltaChunk chunk) {
        boolean isFromNorth = chunk.delta().isBackupCopy() || chunk.delta().epoch() % 2 == 1;
        if ((isFromNorth ? northBlockCount : southBlockCount) >= maxBlockCount) {
            return false;
        }
        int blockCount = chunk.payload().blocks().getDataBlockCount();
        northBlockCount += isFromNorth ? blockCount : 0;
        southBlockCount += isFromNorth ? 0 : blockCount;
        return true;
    }
}
