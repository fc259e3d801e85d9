package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.MirrorMessage.CustodyAnswer;
import dev.custody.mirror.MirrorMessage.CustodyQuery;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.model.Backup;
import dev.custody.model.CommandResult;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import dev.custody.model.RefusalReason;
import dev.custody.model.RegionPair;
import dev.custody.model.Reprotection;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReseedTest {

    private final PairFixture pair = new PairFixture();

    @Test
    void senderStopsClaimingLagBeforeStandbyIsErased() {
        pair.writeBytes(pair.north, 4096);
        pair.awaitMirrored();
        // The new copy could otherwise complete before the cut, and make a lag of 0 true.
        pair.link.setDropFilter(DeltaChunk.class::isInstance);
        pair.south.operator().submitJob(JobAction.RESEED, false, pair.south.awaitStatus(PairFixture.GROUP_NAME));
        while (pair.south.awaitDetail(PairFixture.GROUP_NAME).backups().isEmpty()) {
            assertThat(pair.south.operator().isIdle())
                    .as("the job ended without a backup")
                    .isFalse();
        }

        pair.cutLink();

        assertThat(pair.awaitStatus(pair.north, status -> status.protection() == Protection.PEER_UNREACHABLE)
                        .lagSeconds())
                .isNull();
    }

    @Test
    void takeoverFindsWhatTheSenderClaimsAfterACutAtAnyStep() {
        int claimCount = 0;
        for (int cutDelayMillis = 0; cutDelayMillis < 160; cutDelayMillis += 4) {
            var seededPair = new PairFixture(cutDelayMillis, GroupOracle.DISK_BYTES);
            Site south = seededPair.south;
            seededPair.writeBytes(seededPair.north, 4096);
            seededPair.awaitMirrored();
            south.operator().submitJob(JobAction.RESEED, false, south.awaitStatus(PairFixture.GROUP_NAME));
            seededPair.scheduler.runFor(Duration.ofMillis(cutDelayMillis));
            seededPair.cutLink();
            south.awaitJobs();

            if (seededPair.north.awaitStatus(PairFixture.GROUP_NAME).lagSeconds() != null) {
                claimCount++;
                south.forceTakeover(PairFixture.GROUP_NAME);
                assertThat(south.readImage(PairFixture.GROUP_NAME, null))
                        .as("disks after cutDelayMillis=%d", cutDelayMillis)
                        .isEqualTo(seededPair.north.readImage(PairFixture.GROUP_NAME, null));
            }
        }
        assertThat(claimCount).isPositive();
    }

    @Test
    void reportsProtectionOnlyAfterTheCopyHasArrived() {
        pair.writeBytes(pair.north, 4096);
        pair.awaitMirrored();
        pair.link.setDropFilter(DeltaChunk.class::isInstance);
        pair.runJob(pair.south, JobAction.RESEED);
        pair.scheduler.runFor(Duration.ofSeconds(10));
        var request = new GroupRequest.GetResyncProgress(
                pair.south.operator().listJobs().getLast().getRequestId());
        assertThat(pair.south.awaitReply(PairFixture.GROUP_NAME, request).reprotection())
                .isEqualTo(Reprotection.RESYNCING);
        assertThat(pair.south.operator().listJobs().getLast().isIdle()).isFalse();

        pair.link.setDropFilter(_ -> false);

        pair.scheduler.runUntil(
                "the job is settled",
                () -> pair.south.operator().listJobs().getLast().isIdle(),
                Site.RECOVERY_TIMEOUT);
        assertThat(pair.south.operator().listJobs().getLast().unprotectedGroups())
                .isEmpty();
    }

    @Test
    void countsAllDataInTotalBeforeAndDuringTheCopy() {
        int dataBytes = 4096;
        pair.writeBytes(pair.north, dataBytes);
        pair.awaitMirrored();
        pair.scheduler.runFor(Duration.ofSeconds(30));
        assertThat(readTotalBytes("queued")).isGreaterThanOrEqualTo(dataBytes);

        pair.link.setDropFilter(DeltaChunk.class::isInstance);
        pair.runJob(pair.south, JobAction.RESEED);
        pair.scheduler.runFor(Duration.ofSeconds(10));

        assertThat(readTotalBytes(pair.south.operator().listJobs().getLast().getRequestId()))
                .isGreaterThanOrEqualTo(dataBytes);
    }

    private long readTotalBytes(String requestId) {
        var request = new GroupRequest.GetResyncProgress(requestId).withAction(JobAction.RESEED);
        return pair.south.awaitReply(PairFixture.GROUP_NAME, request).totalBytes();
    }

    @Test
    void completesWithoutTheLinkAndKeepsWhatTheSenderCountsAsMirrored() {
        String backupId = reseedWithoutInformingSender();
        assertThat(pair.north.awaitStatus(PairFixture.GROUP_NAME).lagSeconds()).isZero();

        assertThat(deleteBackup(backupId).reason()).isEqualTo(RefusalReason.PEER_UNREACHABLE);

        pair.south.forceTakeover(PairFixture.GROUP_NAME);
        assertThat(pair.south.readImage(PairFixture.GROUP_NAME, null))
                .isEqualTo(pair.north.readImage(PairFixture.GROUP_NAME, null));
    }

    @Test
    void senderStopsClaimingLagBeforeTheBackupIsDeleted() {
        String backupId = reseedWithoutInformingSender();
        pair.link.setDropFilter(DeltaChunk.class::isInstance);
        pair.link.healPartitions();

        assertThat(deleteBackup(backupId).outcome()).isEqualTo(Outcome.DONE);
        pair.cutLink();

        assertThat(pair.north.awaitStatus(PairFixture.GROUP_NAME).lagSeconds()).isNull();
    }

    @Test
    void standbySealsAfterLostSenderIsReplacedByEmptyRegion() {
        pair.writeBytes(pair.north, 4096);
        pair.awaitMirrored();
        pair.link.setDropFilter(message ->
                message instanceof CustodyQuery query && query.report().record().atFork());
        pair.south.operator().submitJob(JobAction.RESEED, false, pair.south.awaitStatus(PairFixture.GROUP_NAME));
        pair.awaitStatus(pair.south, status -> status.protection() == Protection.RESYNCING);
        pair.north.region().listNodes().forEach(SimulatedNode::crash);
        pair.link.setDropFilter(_ -> false);
        assertThat(pair.south.awaitDetail(PairFixture.GROUP_NAME).backups()).isEmpty();

        Site.create(pair.scheduler, new RegionPair("north", "south", true), pair.link, List.of(), _ -> {});

        pair.south.awaitJobs();
        assertThat(pair.south.awaitDetail(PairFixture.GROUP_NAME).backups()).hasSize(1);
    }

    /** Returns the ID of the backup. The link is cut afterwards. */
    private String reseedWithoutInformingSender() {
        pair.writeBytes(pair.north, 4096);
        pair.awaitMirrored();
        pair.link.setDropFilter(message -> switch (message) {
            case CustodyQuery query -> query.report().record().atFork();
            case CustodyAnswer answer -> answer.report().record().atFork();
            default -> false;
        });
        CommandResult result = pair.south.runJob(PairFixture.GROUP_NAME, JobAction.RESEED, false, JobTarget.NONE);
        assertThat(result.outcome()).isEqualTo(Outcome.DONE);
        pair.cutLink();
        return result.backupId();
    }

    private CommandResult deleteBackup(String backupId) {
        return pair.south.runJob(
                PairFixture.GROUP_NAME, JobAction.DELETE_BACKUP, false, JobTarget.selectBackup(backupId));
    }

    /** Without a fresh answer after the check, the region could not tell that its peer has dropped the snapshot only after mirroring it. */
    @Test
    void keepsNoBranchAsABackupIfLaterQueriesAreLost() {
        var split = new SplitFixture(1, true);
        split.mirrorBranches();
        split.pair.link.setDropFilter(message -> message instanceof CustodyQuery query
                && query.confirmTerm()
                && (query.report().record().atFork()
                        || query.report().record().custody().isStandby()));

        BackupFixture.completeJob(split.north, JobAction.RESEED, JobTarget.NONE);
        split.southDisk.writeRandomRanges(1);
        split.pair.awaitMirrored(split.south, PairFixture.GROUP_NAME);
        split.pair.link.setDropFilter(_ -> false);
        split.pair.scheduler.runFor(Duration.ofSeconds(20));

        assertThat(split.north.awaitDetail(PairFixture.GROUP_NAME).backups())
                .extracting(Backup::cause)
                .containsExactly(Backup.Cause.STAND_DOWN);
    }
}
