package dev.custody.simulator;

import static dev.custody.simulator.BackupFixture.completeJob;
import static dev.custody.simulator.BackupFixture.findLabel;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.mirror.BackupQuestion;
import dev.custody.mirror.MirrorMessage;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.RefusalReason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Holds and locks of a backup that both regions store. */
class BackupHoldsTest {
    private final BackupFixture fixture = new BackupFixture(1, true);
    private final PairFixture pair = fixture.pair;
    private final List<Site> sites = List.of(pair.north, pair.south);
    private final JobTarget allCopies = JobTarget.ALL_COPIES.withBackup(fixture.backupId);

    @BeforeEach
    void copyBackup() {
        completeJob(pair.north, JobAction.COPY_BACKUP, fixture.selectBackup());
    }

    @Test
    void keepsAHoldThatALaterUnholdHasNotSeen() {
        pair.cutLink();
        completeJob(pair.south, JobAction.HOLD_BACKUP, allCopies);
        completeJob(pair.north, JobAction.UNHOLD_BACKUP, allCopies);
        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofSeconds(20));
        assertDeletionRefused();

        completeJob(pair.north, JobAction.UNHOLD_BACKUP, allCopies);
        deleteBothCopies();
    }

    @Test
    void keepsAHoldOfOneCopyThroughAHoldOfAllAndThePeersUnhold() {
        completeJob(pair.south, JobAction.HOLD_BACKUP, fixture.selectBackup());
        sites.forEach(site -> completeJob(site, JobAction.HOLD_BACKUP, allCopies));

        completeJob(pair.north, JobAction.UNHOLD_BACKUP, allCopies);

        pair.scheduler.runFor(Duration.ofSeconds(20));
        assertThat(sites).map(site -> findLabel(site, fixture.backupId).held()).containsExactly(false, true);
        completeJob(pair.south, JobAction.UNHOLD_BACKUP, allCopies);
        deleteBothCopies();
    }

    @Test
    void sendsAnUnholdAfterTheLocalCopyIsDeleted() {
        completeJob(pair.north, JobAction.HOLD_BACKUP, allCopies);
        pair.cutLink();
        completeJob(pair.north, JobAction.UNHOLD_BACKUP, allCopies);

        deleteNorthCopyAndHealLink();

        assertThat(findLabel(pair.south, fixture.backupId).held()).isFalse();
    }

    @Test
    void sendsAHoldAfterTheLocalCopyIsDeleted() {
        pair.cutLink();
        completeJob(pair.north, JobAction.HOLD_BACKUP, allCopies);
        completeJob(pair.north, JobAction.UNHOLD_BACKUP, fixture.selectBackup());

        deleteNorthCopyAndHealLink();

        assertThat(findLabel(pair.south, fixture.backupId).held()).isTrue();
        assertNoQuestionsAsked();
    }

    @Test
    void refusesAHoldAfterARestartThatFollowsItsVoteForADeletion() {
        completeJob(pair.north, JobAction.DELETE_BACKUP, allCopies);
        pair.cutLink();
        pair.restartRegion(pair.south, _ -> {});

        assertThat(tryJob(pair.south, JobAction.HOLD_BACKUP, allCopies)).isEqualTo(RefusalReason.UNKNOWN_BACKUP);
    }

    @Test
    void asksNothingOnceTheRecordsAreConfirmed() {
        sites.forEach(site -> completeJob(site, JobAction.HOLD_BACKUP, allCopies));
        lockBackup(pair.north, Duration.ofDays(30));

        assertNoQuestionsAsked();
    }

    @Test
    void endsALockOnlyAfterItsDurationWhateverTheRequestsAndClocks() {
        pair.cutLink();
        lockBackup(pair.north, Duration.ofDays(30));
        sites.forEach(site -> pair.restartRegion(site, _ -> {}));
        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofSeconds(20));

        lockBackup(pair.south, Duration.ofSeconds(1));
        completeJob(pair.south, JobAction.DELETE_GROUP, JobTarget.PURGE);
        fixture.changeClocks(loop -> loop.stepWallClock(Duration.ofDays(365)));
        lockBackup(pair.south, Duration.ofSeconds(1));
        fixture.skipTime(Duration.ofDays(29));
        for (Site site : sites) {
            assertThat(tryJob(site, JobAction.UNHOLD_BACKUP, allCopies)).isEqualTo(RefusalReason.BACKUP_HELD);
        }
        assertDeletionRefused();

        fixture.skipTime(Duration.ofDays(1));
        deleteBothCopies();
    }

    @Test
    void endsNoLockBeforeItsWallClockTime() {
        lockBackup(pair.north, Duration.ofHours(1));

        fixture.changeClocks(loop -> loop.stepWallClock(Duration.ofHours(-2)));
        fixture.skipTime(Duration.ofHours(2));
        assertDeletionRefused();

        fixture.skipTime(Duration.ofHours(1));
        fixture.skipTime(Duration.ZERO);
        deleteBothCopies();
    }

    @Test
    void locksALaterCopyAndSuspendsExpiry() {
        String pointId = completeJob(
                        pair.south,
                        JobAction.CREATE_BACKUP,
                        JobTarget.describeRecoveryPoint(Duration.ofMinutes(5), true))
                .backupId();
        completeJob(
                pair.south,
                JobAction.HOLD_BACKUP,
                JobTarget.describeHold(false, null, 86_400L).withBackup(pointId));
        completeJob(pair.south, JobAction.COPY_BACKUP, JobTarget.selectBackup(pointId));

        fixture.skipTime(Duration.ofHours(23));
        assertThat(sites).allMatch(site -> findLabel(site, pointId).isHeldOrLocked());

        fixture.skipTime(Duration.ofHours(1));
        assertThat(sites).allMatch(site -> findLabel(site, pointId) == null);
    }

    private void deleteNorthCopyAndHealLink() {
        completeJob(pair.north, JobAction.DELETE_BACKUP, fixture.selectBackup());
        assertThat(findLabel(pair.north, fixture.backupId)).isNull();
        pair.restartRegion(pair.north, _ -> {});
        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofSeconds(20));
    }

    private void assertNoQuestionsAsked() {
        List<BackupQuestion<?>> questions = new ArrayList<>();
        pair.link.setDropFilter(message -> {
            if (message instanceof MirrorMessage.CustodyQuery query) {
                questions.add(query.question());
            }
            return false;
        });

        fixture.skipTime(Duration.ofHours(2));

        assertThat(questions).isNotEmpty().containsOnlyNulls();
    }

    private void lockBackup(Site site, Duration duration) {
        completeJob(
                site,
                JobAction.HOLD_BACKUP,
                JobTarget.describeHold(true, null, duration.toSeconds()).withBackup(fixture.backupId));
    }

    private void assertDeletionRefused() {
        for (Site site : sites) {
            assertThat(tryJob(site, JobAction.DELETE_BACKUP, fixture.selectBackup()))
                    .isEqualTo(RefusalReason.BACKUP_HELD);
        }
    }

    private void deleteBothCopies() {
        sites.forEach(site -> completeJob(site, JobAction.DELETE_BACKUP, allCopies));
    }

    private static RefusalReason tryJob(Site site, JobAction action, JobTarget target) {
        return site.runJob(GROUP_NAME, action, false, target).reason();
    }
}
