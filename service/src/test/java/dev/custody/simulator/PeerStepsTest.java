package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.control.jobs.JobParameters;
import dev.custody.control.jobs.JobSubmitter;
import dev.custody.mirror.MirrorMessage;
import dev.custody.model.CommandResult;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import dev.custody.model.PlannedCustody;
import dev.custody.model.RefusalReason;
import java.time.Duration;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs whose rows wait for a step in the other region. No client acts after the submission. */
final class PeerStepsTest {
    /** The plan keeps north, at epoch 1, against south, at epoch 2. */
    @Nested
    final class Plan {
        private static final PlannedCustody.Side NORTH = new PlannedCustody.Side(CustodyState.ACTIVE, 1);
        private static final PlannedCustody.Side SOUTH = new PlannedCustody.Side(CustodyState.ACTIVE, 2);

        private final PairFixture pair = new PairFixture();
        private final String takeoverRequestId;
        private final String requestId;

        Plan() {
            pair.south.forceTakeover(GROUP_NAME);
            pair.scheduler.runFor(Duration.ofSeconds(2));
            takeoverRequestId = "north-" + pair.north.operator().listJobs().size();
            requestId = submitJob(pair.south, JobAction.RESYNC, new PlannedCustody(SOUTH, NORTH, takeoverRequestId));
        }

        @Test
        void standsDownSoonAfterALaterTakeoverAlthoughItsRegionHasRestarted() {
            pair.scheduler.runFor(Duration.ofSeconds(10));
            pair.restartRegion(pair.south, _ -> {});
            assertThat(getResult(pair.south, requestId).outcome()).isEqualTo(Outcome.QUEUED);

            submitJob(pair.north, JobAction.TAKEOVER, new PlannedCustody(NORTH, SOUTH, null));
            pair.scheduler.runFor(Duration.ofSeconds(3));

            assertThat(getResult(pair.south, requestId).outcome()).isEqualTo(Outcome.DONE);
        }

        @Test
        void refusesTheStandDownIfNoTakeoverFollows() {
            pair.scheduler.runFor(Duration.ofSeconds(35));

            assertThat(getResult(pair.south, requestId).reason()).isEqualTo(RefusalReason.TAKEOVER_PENDING);
        }

        private String submitJob(Site site, JobAction action, PlannedCustody planned) {
            return site.operator()
                    .submitJob(new JobParameters(action, false, GROUP_NAME), site.awaitStatus(GROUP_NAME), planned);
        }
    }

    /** South is active, and only north stores the backup of its stand-down. The link drops the copy's data at first. */
    @Nested
    final class Restore {
        private final BackupFixture fixture = BackupFixture.createWithOneCopy(1, false);
        private final PairFixture pair = fixture.pair;
        private final Site north = fixture.north;
        private final Site south = fixture.south;
        private final String requestId;

        Restore() {
            pair.link.setDropFilter(message -> message instanceof MirrorMessage.DeltaChunk chunk
                    && chunk.delta().isBackupCopy());
            JobTarget target = JobTarget.selectBackup(fixture.backupId)
                    .withBackupInPeer(true)
                    .withUnreachablePeerAllowed(true);
            requestId = south.operator()
                    .submitJob(
                            new JobParameters(JobAction.RESTORE_IN_PLACE, true, GROUP_NAME, target),
                            south.awaitStatus(GROUP_NAME),
                            null);
            pair.scheduler.runFor(Duration.ofSeconds(5));
        }

        @ParameterizedTest
        @ValueSource(booleans = {false, true})
        void restoresAfterALongCopyAndARestartOfEitherRegion(boolean restartsHolder) {
            pair.restartRegion(restartsHolder ? north : south, _ -> {});
            pair.scheduler.runFor(Duration.ofSeconds(90));
            assertThat(getResult(south, requestId).outcome()).isEqualTo(Outcome.QUEUED);

            assertThat(finishCopy().outcome()).isEqualTo(Outcome.DONE);

            new ModelDisk(south, GROUP_NAME, null, fixture.backupContent).checkAll();
        }

        @Test
        void namesRestoreInItsCopy() {
            CommandResult deletion = north.runJob(GROUP_NAME, JobAction.DELETE_BACKUP, false, fixture.selectBackup());

            assertThat(deletion.outcome()).isEqualTo(Outcome.REFUSED);
            assertThat(deletion.message()).contains(requestId);
        }

        @Test
        void restoresNothingAfterACancellation() {
            var store = south.region().getJobStore();
            new JobSubmitter(store).cancelJob(store.findJob(requestId));

            assertThat(finishCopy().outcome()).isEqualTo(Outcome.CANCELLED);
            checkSurvivorContent();
        }

        @Test
        void restoresNothingThatThePeerTakesOverDuringTheCopy() {
            north.forceTakeover(GROUP_NAME);

            assertThat(finishCopy().outcome()).isEqualTo(Outcome.REFUSED);
            checkSurvivorContent();
        }

        /** The request allows an unreachable peer, but was confirmed before the copy. */
        @Test
        void restoresNothingThatThePeerTakesOverDuringACutAfterTheCopy() {
            pair.link.setDropFilter(MirrorMessage.CustodyAnswer.class::isInstance);
            pair.awaitStatus(south, _ -> isCopied());
            pair.cutLink();
            north.forceTakeover(GROUP_NAME);
            pair.scheduler.runFor(Duration.ofSeconds(30));
            checkSurvivorContent();

            pair.link.healPartitions();

            assertThat(finishCopy().outcome()).isEqualTo(Outcome.REFUSED);
            checkSurvivorContent();
        }

        @Test
        void endsWhenThePeerIsSilent() {
            pair.cutLink();
            pair.scheduler.runFor(Duration.ofSeconds(70));

            assertThat(getResult(south, requestId).reason()).isEqualTo(RefusalReason.PEER_UNREACHABLE);
            checkSurvivorContent();
        }

        @Test
        void passesOnThePeersRefusalOfTheCopy() {
            JobTarget target =
                    JobTarget.selectBackup(GROUP_NAME + ".e1-00000000").withBackupInPeer(true);
            String otherId = south.operator()
                    .submitJob(
                            new JobParameters(JobAction.RESTORE_IN_PLACE, true, GROUP_NAME, target),
                            south.awaitStatus(GROUP_NAME),
                            null);
            pair.scheduler.runFor(Duration.ofSeconds(3));

            assertThat(getResult(south, otherId).message()).contains("was not copied", "north");
        }

        private CommandResult finishCopy() {
            pair.link.setDropFilter(_ -> false);
            pair.awaitStatus(south, _ -> isCopied());
            pair.scheduler.runFor(Duration.ofSeconds(5));
            return getResult(south, requestId);
        }

        private boolean isCopied() {
            return south.awaitDetail(GROUP_NAME).backups().stream()
                    .anyMatch(backup -> backup.id().equals(fixture.backupId));
        }

        private void checkSurvivorContent() {
            new ModelDisk(south, GROUP_NAME, null, fixture.survivor.copyContent()).checkAll();
        }
    }

    private static CommandResult getResult(Site site, String requestId) {
        return site.region()
                .getJobStore()
                .findJob(requestId)
                .groups()
                .getFirst()
                .result();
    }
}
