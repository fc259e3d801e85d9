package dev.custody.simulator;

import static dev.custody.simulator.BackupFixture.awaitResult;
import static dev.custody.simulator.BackupFixture.completeJob;
import static dev.custody.simulator.BackupFixture.findLabel;
import static dev.custody.simulator.BackupFixture.startJob;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.control.jobs.JobParameters;
import dev.custody.mirror.MirrorMessage;
import dev.custody.model.CommandResult;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import dev.custody.model.ServerSpec;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** South has deleted the group, and keeps its final state. A restore of that backup outlasts its expiry time. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
final class BackupRetentionTest {
    private static final String RESTORE_ID = "restore";

    private final BackupFixture fixture;
    private final Site north;
    private final Site south;
    private final GroupSpec spec;
    private final String backupId;
    private final JobTarget backup;

    BackupRetentionTest(boolean splitMirroring) {
        fixture = BackupFixture.createWithOneCopy(1, splitMirroring);
        north = fixture.north;
        south = fixture.south;
        spec = south.awaitDetail(GROUP_NAME).spec();
        backupId = completeJob(south, JobAction.DELETE_GROUP, JobTarget.NONE).backupId();
        backup = JobTarget.selectBackup(backupId);
    }

    @Test
    void keepsBothCopiesFromCopyUntilRestore() {
        BackupFixture.applySpec(north, spec);
        fixture.pair.awaitMirrored();
        fixture.pair.link.setDropFilter(message -> message instanceof MirrorMessage.DeltaChunk);
        startJob(south, JobAction.COPY_BACKUP, JobTarget.selectBackupForRestore(backupId, RESTORE_ID));
        fixture.pair.scheduler.runFor(Duration.ofSeconds(1));
        fixture.skipTime(Duration.ofHours(25));
        assertDeletionRefused(south, backup);

        fixture.pair.link.setDropFilter(_ -> false);
        south.awaitJobs();
        fixture.pair.restartRegion(north, _ -> {});
        fixture.skipTime(Duration.ZERO);
        assertDeletionRefused(north, backup);
        assertDeletionRefused(south, JobTarget.ALL_COPIES.withBackup(backupId));

        north.operator()
                .reuseRequestId(
                        RESTORE_ID,
                        new JobParameters(JobAction.RESTORE_IN_PLACE, true, GROUP_NAME, backup),
                        north.awaitStatus(GROUP_NAME));
        assertThat(awaitResult(north, RESTORE_ID)).returns(Outcome.DONE, CommandResult::outcome);
        new ModelDisk(north, GROUP_NAME, null, fixture.survivor.copyContent()).checkAll();
        completeJob(north, JobAction.DELETE_BACKUP, backup);
        fixture.skipTime(Duration.ofHours(1));
        assertThat(findLabel(south, backupId)).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsExpiredBackupForLimitedTimeAfterItsCopy(boolean expectsRestore) {
        fixture.pair.link.setDropFilter(message -> message instanceof MirrorMessage.DeltaChunk);
        startJob(
                south,
                JobAction.COPY_BACKUP,
                expectsRestore ? JobTarget.selectBackupForRestore(backupId, RESTORE_ID) : backup);
        fixture.pair.scheduler.runFor(Duration.ofSeconds(1));
        fixture.skipTime(Duration.ofHours(25));
        fixture.pair.link.setDropFilter(_ -> false);
        south.awaitJobs();
        fixture.skipTime(Duration.ZERO);

        fixture.skipTime(Duration.ofMinutes(50));
        assertThat(List.of(north, south)).allMatch(site -> findLabel(site, backupId) != null);
        fixture.skipTime(Duration.ofHours(24));
        assertThat(List.of(north, south)).allMatch(site -> findLabel(site, backupId) == null);
    }

    @Test
    void keepsBackupWhileRestoreStopsServers() {
        fixture.changeClocks(loop -> {
            loop.skipTime(Duration.ofHours(25));
            loop.stepWallClock(Duration.ofHours(-25));
        });
        String requestId = startRestoreWithSlowServer();

        fixture.changeClocks(loop -> loop.stepWallClock(Duration.ofHours(25)));
        assertDeletionRefused(south, backup);

        assertThat(awaitResult(south, requestId).outcome()).isEqualTo(Outcome.DONE);
        new ModelDisk(south, GROUP_NAME, null, fixture.survivor.copyContent()).checkAll();
    }

    @Test
    void keepsBackupFor24HoursWhateverTheWallClocks() {
        fixture.changeClocks(loop -> loop.stepWallClock(Duration.ofDays(2)));
        fixture.skipTime(Duration.ofHours(23));
        fixture.pair.restartRegion(south, _ -> {});
        fixture.changeClocks(loop -> loop.stepWallClock(Duration.ofDays(2)));
        assertThat(findLabel(south, backupId)).isNotNull();

        fixture.skipTime(Duration.ofHours(1));
        assertThat(findLabel(south, backupId)).isNull();
    }

    @Test
    void refusesRestoreThatPeerTakesOverWhileServersStop() {
        String requestId = startRestoreWithSlowServer();

        long takeoverEpoch = north.runJob(GROUP_NAME, JobAction.TAKEOVER, true, JobTarget.NONE)
                .epoch();

        assertThat(awaitResult(south, requestId).reason()).isEqualTo(RefusalReason.SPLIT_BRAIN_RISK);
        assertThat(south.awaitStatus(GROUP_NAME).epoch()).isLessThan(takeoverEpoch);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void staysBelowPeerThatTakesOverDuringCutWhileServersStop(boolean allowsUnreachablePeer) {
        addSlowServer();
        String requestId = startRestore(backup.withUnreachablePeerAllowed(allowsUnreachablePeer));
        fixture.pair.cutLink();

        long takeoverEpoch = north.runJob(GROUP_NAME, JobAction.TAKEOVER, true, JobTarget.NONE)
                .epoch();

        assertThat(awaitResult(south, requestId).reason()).isEqualTo(RefusalReason.PEER_UNREACHABLE);
        assertThat(south.awaitStatus(GROUP_NAME).epoch()).isLessThan(takeoverEpoch);
    }

    @Test
    void startsRestoreDuringCutOnlyIfUnreachablePeerIsAllowed() {
        addSlowServer();
        long epoch = south.awaitStatus(GROUP_NAME).epoch();
        fixture.pair.cutLink();

        assertThat(awaitResult(south, startRestore(backup)).reason()).isEqualTo(RefusalReason.PEER_UNREACHABLE);
        assertThat(south.awaitStatus(GROUP_NAME).epoch()).isEqualTo(epoch);

        completeJob(south, JobAction.RESTORE_IN_PLACE, backup.withUnreachablePeerAllowed(true));
        new ModelDisk(south, GROUP_NAME, null, fixture.survivor.copyContent()).checkAll();
    }

    /** Returns the request ID, while the restore waits for the server to stop. */
    private String startRestoreWithSlowServer() {
        addSlowServer();
        return startRestore(backup);
    }

    private void addSlowServer() {
        var server = new ServerSpec("db", 1, "process", Map.of(), Map.of(), spec.listDisks());
        BackupFixture.applySpec(south, spec.withServers(GROUP_NAME, List.of(server)));
        fixture.pair.awaitMirrored(south, GROUP_NAME);
        south.region()
                .listNodes()
                .forEach(node -> node.getProcess().loop().delayTimers(SimulatedServers.class, Duration.ofSeconds(60)));
    }

    private String startRestore(JobTarget target) {
        String requestId = startJob(south, JobAction.RESTORE_IN_PLACE, target);
        fixture.pair.scheduler.runFor(Duration.ofSeconds(2));
        return requestId;
    }

    private static void assertDeletionRefused(Site site, JobTarget target) {
        assertThat(site.runJob(GROUP_NAME, JobAction.DELETE_BACKUP, false, target)
                        .reason())
                .isEqualTo(RefusalReason.BACKUP_IN_USE);
    }
}
