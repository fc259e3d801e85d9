package dev.custody.simulator;

import static dev.custody.simulator.BackupFixture.awaitResult;
import static dev.custody.simulator.BackupFixture.completeJob;
import static dev.custody.simulator.BackupFixture.findLabel;
import static dev.custody.simulator.BackupFixture.startJob;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.control.jobs.JobParameters;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.BackupQuestion;
import dev.custody.mirror.CopyProgress;
import dev.custody.mirror.MirrorMessage;
import dev.custody.mirror.PeerReport;
import dev.custody.model.Backup;
import dev.custody.model.CommandResult;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import dev.custody.transport.Message;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds and deletions of a backup that both regions store, or that is crossing the link. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
final class BackupCopiesTest {
    @Parameter
    boolean splitMirroring;

    static LongStream listSeeds() {
        return LongStream.range(0, 24);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void deletesBothCopiesOrNoneDuringConcurrentHold(long seed) {
        var fixture = BackupFixture.createWithOneCopy(seed, splitMirroring);
        completeJob(fixture.north, JobAction.COPY_BACKUP, fixture.selectBackup());
        JobTarget allCopies = JobTarget.ALL_COPIES.withBackup(fixture.backupId);

        startJob(fixture.north, JobAction.DELETE_BACKUP, allCopies);
        fixture.pair.scheduler.runFor(Duration.ofMillis(seed % 2 * seed * 10));
        CommandResult hold =
                awaitResult(fixture.south, startJob(fixture.south, JobAction.HOLD_BACKUP, fixture.selectBackup()));
        fixture.north.awaitJobs();
        fixture.south.runJob(GROUP_NAME, JobAction.DELETE_BACKUP, false, allCopies);

        boolean isStored = findLabel(fixture.south, fixture.backupId) != null;
        assertThat(findLabel(fixture.north, fixture.backupId) != null).isEqualTo(isStored);
        assertThat(hold.outcome()).isEqualTo(isStored ? Outcome.DONE : Outcome.REFUSED);
    }

    @Test
    void refusesRestoreWhileOwnDeletionOfAllCopiesWaitsForPeer() {
        var fixture = BackupFixture.createWithOneCopy(1, splitMirroring);
        completeJob(fixture.north, JobAction.COPY_BACKUP, fixture.selectBackup());
        fixture.pair.link.setDropFilter(MirrorMessage.class::isInstance);
        startJob(fixture.south, JobAction.DELETE_BACKUP, JobTarget.ALL_COPIES.withBackup(fixture.backupId));
        fixture.pair.scheduler.runFor(Duration.ofSeconds(1));

        String restoreId =
                startJob(fixture.south, JobAction.RESTORE_AS_GROUP, new JobTarget(fixture.backupId, "clone", false));
        fixture.pair.scheduler.runFor(Duration.ofSeconds(1));
        fixture.pair.link.setDropFilter(_ -> false);

        assertThat(awaitResult(fixture.south, restoreId).reason()).isEqualTo(RefusalReason.UNKNOWN_BACKUP);
        assertThat(findLabel(fixture.south, fixture.backupId)).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesDeletionThatPeerHasRefusedAlthoughItsCauseHasEnded(boolean isHeldInNorth) {
        var fixture = BackupFixture.createWithOneCopy(1, splitMirroring);
        completeJob(fixture.north, JobAction.COPY_BACKUP, fixture.selectBackup());
        Site holder = isHeldInNorth ? fixture.north : fixture.south;
        completeJob(holder, JobAction.HOLD_BACKUP, fixture.selectBackup());
        assertThat(deleteAllCopies(fixture, fixture.north, "first")).isEqualTo(Outcome.REFUSED);
        completeJob(holder, JobAction.UNHOLD_BACKUP, fixture.selectBackup());

        assertThat(deleteAllCopies(fixture, fixture.south, "first")).isEqualTo(Outcome.REFUSED);

        assertThat(deleteAllCopies(fixture, fixture.south, "second")).isEqualTo(Outcome.DONE);
        assertThat(deleteAllCopies(fixture, fixture.north, "second")).isEqualTo(Outcome.DONE);
    }

    private static Outcome deleteAllCopies(BackupFixture fixture, Site site, String requestId) {
        var parameters = new JobParameters(
                JobAction.DELETE_BACKUP, false, GROUP_NAME, JobTarget.ALL_COPIES.withBackup(fixture.backupId));
        site.operator().reuseRequestId(requestId, parameters, site.awaitStatus(GROUP_NAME));
        return awaitResult(site, requestId).outcome();
    }

    @Test
    void delayedReportDoesNotHideDeletionFromHold() {
        var fixture = BackupFixture.createWithOneCopy(1, splitMirroring);
        completeJob(fixture.north, JobAction.COPY_BACKUP, fixture.selectBackup());
        fixture.pair.scheduler.runFor(Duration.ofMinutes(1));
        var hasExchangedReports = new AtomicBoolean();
        fixture.pair.link.setLateDuplicates(
                message -> {
                    hasExchangedReports.compareAndSet(false, message instanceof MirrorMessage.CustodyAnswer);
                    return message instanceof MirrorMessage && !reportsDeletion(message);
                },
                Duration.ofSeconds(1));
        while (!hasExchangedReports.get()) {
            fixture.pair.scheduler.runFor(Duration.ofMillis(10));
        }
        // Only the deletion's own query tells south of it.
        fixture.pair.link.setDropFilter(message -> reportsDeletion(message)
                && !(message instanceof MirrorMessage.CustodyQuery query && query.confirmTerm()));

        startJob(fixture.north, JobAction.DELETE_BACKUP, JobTarget.ALL_COPIES.withBackup(fixture.backupId));
        fixture.pair.scheduler.runFor(Duration.ofMillis(1500));
        CommandResult hold =
                awaitResult(fixture.south, startJob(fixture.south, JobAction.HOLD_BACKUP, fixture.selectBackup()));

        assertThat(findLabel(fixture.north, fixture.backupId)).isNull();
        assertThat(hold.outcome()).isEqualTo(Outcome.REFUSED);

        fixture.pair.link.setDropFilter(_ -> false);
        fixture.pair.scheduler.runFor(Duration.ofSeconds(35));
        assertThat(findLabel(fixture.south, fixture.backupId)).isNull();
    }

    @Test
    void voteForADeletionThatNeverRanExpires() {
        var fixture = BackupFixture.createWithOneCopy(1, splitMirroring);
        completeJob(fixture.north, JobAction.COPY_BACKUP, fixture.selectBackup());
        fixture.pair.scheduler.runFor(Duration.ofMinutes(1));
        var hasAsked = new AtomicBoolean();
        fixture.pair.link.setDropFilter(message -> {
            hasAsked.compareAndSet(false, reportsDeletion(message));
            return hasAsked.get() && message instanceof MirrorMessage.CustodyAnswer;
        });
        assertThat(tryDeletingAllCopies(fixture.north, fixture.backupId)).isEqualTo(RefusalReason.PEER_UNREACHABLE);
        assertThat(hasAsked).isTrue();

        fixture.pair.link.setDropFilter(_ -> false);
        fixture.pair.scheduler.runFor(Duration.ofSeconds(35));

        completeJob(fixture.south, JobAction.HOLD_BACKUP, fixture.selectBackup());
    }

    private static boolean reportsDeletion(Message message) {
        return message instanceof MirrorMessage.CustodyQuery query
                && query.question() instanceof BackupQuestion.VoteOnDeletion;
    }

    @Test
    void refusesDeletionOfAllCopiesThatPeerHolds() {
        var fixture = BackupFixture.createWithOneCopy(1, splitMirroring);
        completeJob(fixture.north, JobAction.COPY_BACKUP, fixture.selectBackup());
        completeJob(fixture.south, JobAction.HOLD_BACKUP, fixture.selectBackup());

        assertThat(tryDeletingAllCopies(fixture.north, fixture.backupId)).isEqualTo(RefusalReason.BACKUP_HELD);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletesNoCopyWhilePeerCannotReportItsHold(boolean isCutDetected) {
        var fixture = BackupFixture.createWithOneCopy(1, splitMirroring);
        completeJob(fixture.north, JobAction.COPY_BACKUP, fixture.selectBackup());
        if (isCutDetected) {
            fixture.pair.cutLink();
            fixture.pair.scheduler.runFor(Duration.ofMinutes(1));
        } else {
            fixture.pair.link.setDropFilter(MirrorMessage.class::isInstance);
        }
        completeJob(fixture.south, JobAction.HOLD_BACKUP, fixture.selectBackup());

        assertThat(tryDeletingAllCopies(fixture.north, fixture.backupId)).isEqualTo(RefusalReason.PEER_UNREACHABLE);
        completeJob(fixture.north, JobAction.DELETE_BACKUP, fixture.selectBackup());
    }

    /** South's job was submitted before the copy arrived, so only north's has a row. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appliesHoldOfAllCopiesToConfirmedCopy(boolean isLinkCut) {
        var fixture = BackupFixture.createWithOneCopy(1, splitMirroring);
        completeJob(fixture.north, JobAction.COPY_BACKUP, fixture.selectBackup());

        for (JobAction action : List.of(JobAction.HOLD_BACKUP, JobAction.UNHOLD_BACKUP)) {
            if (isLinkCut) {
                fixture.pair.cutLink();
            }
            completeJob(fixture.north, action, JobTarget.ALL_COPIES.withBackup(fixture.backupId));
            if (isLinkCut) {
                fixture.pair.restartRegion(fixture.north, _ -> {});
                fixture.pair.restartRegion(fixture.south, _ -> {});
                fixture.pair.link.healPartitions();
                fixture.pair.scheduler.runFor(Duration.ofSeconds(20));
            }
            assertThat(findLabel(fixture.south, fixture.backupId).held()).isEqualTo(action == JobAction.HOLD_BACKUP);
        }
    }

    @Test
    void appliesHoldOfOneCopyToNoOther() {
        var fixture = BackupFixture.createWithOneCopy(1, splitMirroring);
        JobTarget allCopies = JobTarget.ALL_COPIES.withBackup(fixture.backupId);
        completeJob(fixture.north, JobAction.COPY_BACKUP, fixture.selectBackup());
        completeJob(fixture.north, JobAction.HOLD_BACKUP, allCopies);

        completeJob(fixture.north, JobAction.UNHOLD_BACKUP, fixture.selectBackup());
        fixture.pair.scheduler.runFor(Duration.ofSeconds(20));
        assertThat(findLabel(fixture.south, fixture.backupId).held()).isTrue();

        fixture.pair.cutLink();
        completeJob(fixture.north, JobAction.UNHOLD_BACKUP, allCopies);
        completeJob(fixture.south, JobAction.HOLD_BACKUP, fixture.selectBackup());
        fixture.pair.link.healPartitions();
        fixture.pair.scheduler.runFor(Duration.ofSeconds(20));
        assertThat(findLabel(fixture.south, fixture.backupId).held()).isTrue();
    }

    @Test
    void refusesDeletionOfAllCopiesWhileSecondCopyRunsInNewSplit() {
        var pair = new PairFixture();
        pair.cutLink();
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.writeBytes(pair.north, 8192);
        pair.link.setDropFilter(message -> message instanceof MirrorMessage.DeltaChunk chunk
                && chunk.delta().isBackupCopy());
        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofSeconds(20));
        String backupId =
                completeJob(pair.north, JobAction.RESYNC, JobTarget.NONE).backupId();
        pair.awaitMirrored(pair.south, GROUP_NAME);
        pair.runJob(pair.north, JobAction.TAKEOVER);

        assertThat(tryDeletingAllCopies(pair.north, backupId)).isEqualTo(RefusalReason.COPY_IN_PROGRESS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appliesHoldChangeToCopyWhoseArrivalIsUnconfirmed(boolean held) {
        var fixture = BackupFixture.createWithOneCopy(1, splitMirroring);
        completeJob(fixture.north, held ? JobAction.UNHOLD_BACKUP : JobAction.HOLD_BACKUP, fixture.selectBackup());
        fixture.pair.link.setDropFilter(BackupCopiesTest::reportsCompleteCopy);
        String copyId = startJob(fixture.north, JobAction.COPY_BACKUP, fixture.selectBackup());
        cutLinkAfterArrival(fixture.pair, fixture.backupId);

        completeJob(fixture.north, held ? JobAction.HOLD_BACKUP : JobAction.UNHOLD_BACKUP, fixture.selectBackup());
        fixture.pair.link.healPartitions();

        assertThat(awaitResult(fixture.north, copyId).outcome()).isEqualTo(Outcome.DONE);
        assertThat(findLabel(fixture.south, fixture.backupId).held()).isEqualTo(held);
    }

    @Test
    void keepsOwnHoldOfCopyWhoseArrivalIsUnconfirmed() {
        var fixture = BackupFixture.createWithOneCopy(1, splitMirroring);
        fixture.pair.link.setDropFilter(BackupCopiesTest::reportsCompleteCopy);
        startJob(fixture.north, JobAction.COPY_BACKUP, fixture.selectBackup());
        cutLinkAfterArrival(fixture.pair, fixture.backupId);

        completeJob(fixture.south, JobAction.HOLD_BACKUP, fixture.selectBackup());
        fixture.pair.link.healPartitions();
        fixture.north.awaitJobs();

        assertThat(findLabel(fixture.south, fixture.backupId).held()).isTrue();
    }

    @Test
    void copiesDeletedSecondCopyAgainOnlyOnRequest() {
        var pair = new PairFixture();
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.writeBytes(pair.north, 8192);
        pair.link.setDropFilter(BackupCopiesTest::reportsCompleteCopy);
        String backupId =
                completeJob(pair.north, JobAction.RESYNC, JobTarget.NONE).backupId();
        cutLinkAfterArrival(pair, backupId);

        completeJob(pair.south, JobAction.DELETE_BACKUP, JobTarget.selectBackup(backupId));
        pair.restartRegion(pair.south, _ -> {});
        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofMinutes(1));
        assertThat(findLabel(pair.south, backupId)).isNull();

        completeJob(pair.north, JobAction.COPY_BACKUP, JobTarget.selectBackup(backupId));
        assertThat(findLabel(pair.south, backupId)).isNotNull();
    }

    private static RefusalReason tryDeletingAllCopies(Site site, String backupId) {
        return site.runJob(GROUP_NAME, JobAction.DELETE_BACKUP, false, JobTarget.ALL_COPIES.withBackup(backupId))
                .reason();
    }

    private static void cutLinkAfterArrival(PairFixture pair, String backupId) {
        pair.scheduler.runFor(Duration.ofSeconds(20));
        assertThat(findLabel(pair.south, backupId)).isNotNull();
        pair.cutLink();
        pair.link.setDropFilter(_ -> false);
    }

    private static boolean reportsCompleteCopy(Message message) {
        PeerReport report = switch (message) {
            case MirrorMessage.CustodyQuery query -> query.report();
            case MirrorMessage.CustodyAnswer answer -> answer.report();
            default -> null;
        };
        CopyProgress progress = report == null ? null : report.branch().progress();
        return progress != null && progress.state() == CopyProgress.State.COMPLETE;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void omitsNoChangeInCopyWithoutFork(boolean restoresBackup) {
        var fixture = BackupFixture.createWithOneCopy(1, splitMirroring);
        fixture.pair.link.setDropFilter(BackupFixture.createForkChunkFilter());
        startJob(fixture.north, JobAction.COPY_BACKUP, fixture.selectBackup());
        fixture.pair.awaitStatus(fixture.south, status -> status.backupCount() == 1);
        if (restoresBackup) {
            completeJob(fixture.south, JobAction.RESTORE_IN_PLACE, fixture.selectBackup());
            fixture.pair.awaitMirrored(fixture.south, GROUP_NAME);
        }
        assertThat(findLabel(fixture.north, fixture.backupId).changeList()).isEqualTo(Backup.ChangeList.EXACT);

        completeJob(fixture.north, JobAction.DELETE_BACKUP, fixture.selectBackup());
        String requestId = startJob(fixture.south, JobAction.COPY_BACKUP, fixture.selectBackup());
        fixture.pair.awaitStatus(fixture.north, status -> status.backupCount() == 1);

        assertThat(findLabel(fixture.north, fixture.backupId).changeList())
                .isEqualTo(restoresBackup ? Backup.ChangeList.WHOLE_DISKS : Backup.ChangeList.SUPERSET);
        var listing = new GroupRequest.ListBackupChanges(
                BackupFixture.attachDisk(fixture.north, GROUP_NAME, fixture.backupId), 0);
        assertThat(fixture.north.awaitReply(GROUP_NAME, listing).dataRanges())
                .contains(new GroupReply.ByteRange(0, BackupFixture.LOSER_BYTES));
        assertThat(BackupFixture.awaitResult(fixture.south, requestId).outcome())
                .isEqualTo(Outcome.DONE);
    }
}
