package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.control.jobs.JobDefinition;
import dev.custody.control.jobs.JobParameters;
import dev.custody.control.jobs.JobSubmitter;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.MirrorMessage;
import dev.custody.model.CommandResult;
import dev.custody.model.CustodyState;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import dev.custody.model.RefusalReason;
import dev.custody.model.ServerSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Restores, drills and deletions after a resolved split, while nodes crash. South survived; north holds the backup. */
final class RestoreTest {
    private static final int DISK_BYTES = (6 << 20) + 512;
    private static final String CLONE_NAME = "recovered";
    private static final String DRILL_NAME = Names.formatDrillName(GROUP_NAME);

    private PairFixture pair;
    private Site north;
    private Site south;
    private String backupId;
    private byte[] backupContent;
    private ModelDisk loser;
    private ModelDisk survivor;
    private int jobCount;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("restore.seedCount", 4));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void restoresAsAGroupThatIsWritableAtOnceAndThenIndependent(long seed) {
        resolveSplit(seed);
        scheduleCrash(north);
        runJob(north, GROUP_NAME, JobAction.RESTORE_AS_GROUP, new JobTarget(backupId, CLONE_NAME, false));
        ModelDisk clone = new ModelDisk(north, CLONE_NAME, null, backupContent);
        exerciseDisk(north, clone);

        pair.awaitMirrored(north, CLONE_NAME);
        pair.scheduler.runFor(Duration.ofSeconds(30));
        new ModelDisk(north, GROUP_NAME, backupId, backupContent).checkAll();
        runJob(north, GROUP_NAME, JobAction.DELETE_BACKUP, JobTarget.selectBackup(backupId));

        clone.checkAll();
        checkStandby(south, CLONE_NAME, clone.copyContent());
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void isolatesADrillFromMirroringAndStartsTheNextOneAfresh(long seed) {
        resolveSplit(seed);
        for (int round = 0; round < 2; round++) {
            scheduleCrash(north);
            runJob(north, GROUP_NAME, JobAction.START_DRILL, JobTarget.NONE);
            ModelDisk drill = new ModelDisk(north, DRILL_NAME, null, survivor.copyContent());
            survivor.writeRandomRanges(10);
            pair.awaitMirrored(south, GROUP_NAME);
            exerciseDisk(north, drill);
            drill.checkAll();
            assertThat(submitJob(north, GROUP_NAME, JobAction.START_DRILL, JobTarget.NONE)
                            .reason())
                    .isEqualTo(RefusalReason.GROUP_EXISTS);
            for (JobAction action : List.of(
                    JobAction.RELEASE,
                    JobAction.TAKEOVER,
                    JobAction.FAILOVER,
                    JobAction.RESYNC,
                    JobAction.RESEED,
                    JobAction.PAUSE_MIRROR,
                    JobAction.RESUME_MIRROR)) {
                assertThat(submitJob(north, DRILL_NAME, action, JobTarget.NONE).reason())
                        .isEqualTo(RefusalReason.GROUP_IS_DRILL);
            }

            runJob(north, DRILL_NAME, JobAction.STOP_DRILL, JobTarget.NONE);
            assertThat(drill.tryWrite()).isEqualTo(DiskError.NOT_ACTIVE);
        }
        assertThat(south.region().getCatalog().listPlacements()).hasSize(1);
        checkStandby(north, GROUP_NAME, survivor.copyContent());
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void restoresInPlaceAndKeepsWhatItReplaces(long seed) {
        resolveSplit(seed);
        runJob(south, GROUP_NAME, JobAction.RELEASE, JobTarget.NONE);
        runJob(north, GROUP_NAME, JobAction.TAKEOVER, JobTarget.NONE);
        pair.awaitMirrored(north, GROUP_NAME);
        loser.abort();
        north.clearAttachments(GROUP_NAME);
        ModelDisk replaced = new ModelDisk(north, GROUP_NAME, null, survivor.copyContent());
        replaced.writeRandomRanges(10);

        scheduleCrash(north);
        CommandResult result = runJob(north, GROUP_NAME, JobAction.RESTORE_IN_PLACE, JobTarget.selectBackup(backupId));

        assertThat(replaced.tryWrite()).isEqualTo(DiskError.NOT_ACTIVE);
        north.clearAttachments(GROUP_NAME);
        ModelDisk restored = new ModelDisk(north, GROUP_NAME, null, backupContent);
        runJob(north, GROUP_NAME, JobAction.DELETE_BACKUP, JobTarget.selectBackup(backupId));
        exerciseDisk(north, restored);
        new ModelDisk(north, GROUP_NAME, result.backupId(), replaced.copyContent()).checkAll();
        pair.awaitMirrored(north, GROUP_NAME);
        checkStandby(south, GROUP_NAME, restored.copyContent());
    }

    @Test
    void mirrorsTheWritesAfterAnUndoneRestoreThatTheStandbyHasAdopted() {
        pair = new PairFixture(1, DISK_BYTES);
        var disk = new ModelDisk(pair.north, GROUP_NAME, null, new byte[DISK_BYTES]);
        List<String> pointIds = new ArrayList<>();
        for (int index = 0; index < 2; index++) {
            disk.writeRandomRanges(10);
            pointIds.add(BackupFixture.completeJob(pair.north, JobAction.CREATE_BACKUP, JobTarget.NONE)
                    .backupId());
            pair.scheduler.runFor(Duration.ofSeconds(10));
        }
        byte[] pointContent = disk.copyContent();
        disk.close();
        String replacedId = BackupFixture.completeJob(
                        pair.north, JobAction.RESTORE_IN_PLACE, JobTarget.selectBackup(pointIds.getFirst()))
                .backupId();
        pair.awaitMirrored();
        BackupFixture.completeJob(pair.north, JobAction.RESTORE_IN_PLACE, JobTarget.selectBackup(replacedId));
        pair.awaitMirrored();

        new ModelDisk(pair.north, GROUP_NAME, null, pointContent).writeRandomRanges(10);
        pair.scheduler.runFor(Duration.ofSeconds(20));

        assertThat(pair.north.awaitStatus(GROUP_NAME).ageSeconds()).isZero();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsTheBackupOfADeletedGroupAndRestoresItUnderTheSameName(long seed) {
        resolveSplit(seed);
        scheduleCrash(south);
        runJob(south, GROUP_NAME, JobAction.DELETE_GROUP, JobTarget.NONE);
        assertThat(survivor.tryWrite()).isEqualTo(DiskError.NOT_ACTIVE);
        pair.awaitStatus(north, GroupReply.Status::deleted);

        runJob(north, GROUP_NAME, JobAction.RESTORE_AS_GROUP, new JobTarget(backupId, GROUP_NAME, false));

        ModelDisk restored = new ModelDisk(north, GROUP_NAME, null, backupContent);
        exerciseDisk(north, restored);
        pair.awaitMirrored(north, GROUP_NAME);
        checkStandby(south, GROUP_NAME, restored.copyContent());
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void copiesABackupThroughFaultsAndUndoesTheChoiceOfSurvivor(long seed) {
        resolveSplit(seed);
        survivor.writeRandomRanges(10);
        pair.scheduler.schedule(
                pair.scheduler.drawDuration(Duration.ZERO, Duration.ofSeconds(6)),
                () -> scheduleCrash(seed % 2 == 0 ? north : south));
        scheduleCrash(seed % 2 == 0 ? south : north);
        JobTarget backup = JobTarget.selectBackup(backupId);

        runJob(north, GROUP_NAME, JobAction.COPY_BACKUP, backup);

        runJob(north, GROUP_NAME, JobAction.DELETE_BACKUP, backup);
        new ModelDisk(south, GROUP_NAME, backupId, backupContent).checkAll();
        runJob(south, GROUP_NAME, JobAction.RESTORE_IN_PLACE, backup);
        pair.awaitMirrored(south, GROUP_NAME);
        checkStandby(north, GROUP_NAME, backupContent);
    }

    @Test
    void refusesToDeleteAGroupWhoseStandbyMayHaveTakenOver() {
        resolveSplit(0);
        pair.cutLink();
        pair.runJob(north, JobAction.TAKEOVER);
        assertThat(submitJob(south, GROUP_NAME, JobAction.DELETE_GROUP, JobTarget.NONE)
                        .reason())
                .isEqualTo(RefusalReason.PEER_UNREACHABLE);
        assertThat(submitJob(north, GROUP_NAME, JobAction.DELETE_GROUP, JobTarget.NONE)
                        .reason())
                .isEqualTo(RefusalReason.SPLIT_BRAIN_RISK);
        survivor.checkAll();
    }

    @Test
    void refusesToCreateADeletedGroupThatThePeerHasCreatedAndReleased() {
        resolveSplit(0);
        GroupSpec spec = south.awaitDetail(GROUP_NAME).spec();
        runJob(south, GROUP_NAME, JobAction.DELETE_GROUP, JobTarget.NONE);
        pair.link.setDropFilter(message -> message instanceof MirrorMessage.DeltaChunk);
        south.awaitReply(GROUP_NAME, new GroupRequest.ApplySpec(spec, false, null, true));
        south.operator().submitJob(JobAction.RELEASE, false, south.awaitStatus(GROUP_NAME));
        pair.awaitStatus(
                north,
                status ->
                        status.peer().epoch() > status.epoch() && status.peer().state() == CustodyState.RELEASED);

        CommandResult result = north.awaitReply(GROUP_NAME, new GroupRequest.ApplySpec(spec, false))
                .result();

        assertThat(result.reason()).isEqualTo(RefusalReason.GROUP_EXISTS);
    }

    @ParameterizedTest
    @EnumSource(names = {"RELEASE", "DELETE_GROUP", "RESTORE_IN_PLACE"})
    void namesTheServersThatDidNotStop(JobAction action) {
        resolveSplit(0);
        JobTarget backup = JobTarget.selectBackup(backupId);
        runJob(north, GROUP_NAME, JobAction.COPY_BACKUP, backup);
        GroupSpec spec = south.awaitDetail(GROUP_NAME).spec();
        var server =
                new ServerSpec("db", 1, SimulatedServers.UNRESPONSIVE_DRIVER, Map.of(), Map.of(), spec.listDisks());
        south.awaitReply(
                GROUP_NAME, new GroupRequest.ApplySpec(Deployment.replaceServers(spec, List.of(server), null), false));

        CommandResult result = runJob(south, GROUP_NAME, action, action.needsBackup() ? backup : JobTarget.NONE);

        assertThat(result.message()).endsWith("fenced but not stopped: db");
    }

    @Test
    void refusesToDeleteAHeldBackup() {
        resolveSplit(0);
        JobTarget backup = JobTarget.selectBackup(backupId);
        runJob(north, GROUP_NAME, JobAction.HOLD_BACKUP, backup);
        assertThat(submitJob(north, GROUP_NAME, JobAction.DELETE_BACKUP, backup).reason())
                .isEqualTo(RefusalReason.BACKUP_HELD);
        runJob(north, GROUP_NAME, JobAction.UNHOLD_BACKUP, backup);
        runJob(north, GROUP_NAME, JobAction.DELETE_BACKUP, backup);
        assertThat(submitJob(north, GROUP_NAME, JobAction.HOLD_BACKUP, backup).reason())
                .isEqualTo(RefusalReason.UNKNOWN_BACKUP);
    }

    @Test
    void writesBeyondTheObjectiveWhilePausedAndCatchesUpAfterwards() {
        resolveSplit(0);
        runJob(south, GROUP_NAME, JobAction.PAUSE_MIRROR, JobTarget.NONE);
        survivor.writeRandomRanges(5);
        pair.scheduler.runFor(Duration.ofSeconds(90));
        survivor.writeRandomRanges(5);
        GroupReply.Status status = south.awaitStatus(GROUP_NAME);
        assertThat(status.protection()).isEqualTo(Protection.PAUSED);
        assertThat(status.lagSeconds()).isGreaterThan(90);

        runJob(south, GROUP_NAME, JobAction.RESUME_MIRROR, JobTarget.NONE);

        pair.awaitMirrored(south, GROUP_NAME);
        checkStandby(north, GROUP_NAME, survivor.copyContent());
    }

    private void resolveSplit(long seed) {
        pair = new PairFixture(seed, DISK_BYTES);
        north = pair.north;
        south = pair.south;
        loser = new ModelDisk(north, GROUP_NAME, null, new byte[DISK_BYTES]);
        loser.writeRandomRanges(60);
        if (seed % 2 == 1) {
            loser.writeDenseRange(1 << 20, 4 << 20);
        }
        pair.awaitMirrored();
        pair.cutLink();
        pair.runJob(south, JobAction.TAKEOVER);
        survivor = new ModelDisk(south, GROUP_NAME, null, loser.copyContent());
        survivor.writeRandomRanges(15);
        loser.writeRandomRanges(15);
        pair.link.healPartitions();
        backupContent = loser.copyContent();
        backupId = runJob(north, GROUP_NAME, JobAction.RESYNC, JobTarget.NONE).backupId();
        pair.awaitMirrored(south, GROUP_NAME);
    }

    private void exerciseDisk(Site site, ModelDisk disk) {
        for (int round = 0; round < 12; round++) {
            disk.writeRandomRanges(4);
            disk.checkRandomRange();
            disk.checkRandomRange();
            if (round == 1) {
                scheduleCrash(site);
            }
        }
    }

    /** Spares the first node, which is the disks' gateway. */
    private void scheduleCrash(Site site) {
        SimulatedNode node =
                site.region().listNodes().get(pair.scheduler.getRandom().nextInt(1, 3));
        pair.scheduler.schedule(pair.scheduler.drawDuration(Duration.ZERO, Duration.ofMillis(60)), () -> {
            if (node.isAlive()) {
                node.crash();
                pair.scheduler.schedule(Duration.ofSeconds(3), node::start);
            }
        });
    }

    private void checkStandby(Site site, String groupName, byte[] expectedContent) {
        pair.cutLink();
        runJob(site, groupName, JobAction.TAKEOVER, JobTarget.NONE);
        new ModelDisk(site, groupName, null, expectedContent).checkAll();
    }

    private CommandResult runJob(Site site, String groupName, JobAction action, JobTarget target) {
        CommandResult result = submitJob(site, groupName, action, target);
        // The peer's primary does not answer during its failover.
        for (int retryCount = 0; result.reason() == RefusalReason.PEER_UNREACHABLE && retryCount < 10; retryCount++) {
            pair.scheduler.runFor(Duration.ofSeconds(1));
            result = submitJob(site, groupName, action, target);
        }
        assertThat(result.outcome()).as("%s", result).isEqualTo(Outcome.DONE);
        return result;
    }

    /** Retries an attempt that a crash interrupted, as an operator would. */
    private CommandResult submitJob(Site site, String groupName, JobAction action, JobTarget target) {
        GroupReply.Status status = site.awaitStatus(groupName);
        var parameters = new JobParameters(action, BackupFixture.checksClients(action), groupName, target);
        var definition = new JobDefinition(
                "job-" + jobCount++,
                parameters,
                "test",
                0,
                List.of(new JobDefinition.Group(groupName, status.epoch(), status.requestRecordCount())));
        CommandResult result;
        do {
            new JobSubmitter(site.region().getJobStore())
                    .submitJob(definition.requestId(), parameters, null, () -> definition);
            site.awaitJobs();
            result = site.region()
                    .getJobStore()
                    .findJob(definition.requestId())
                    .groups()
                    .getFirst()
                    .result();
        } while (result.outcome() == Outcome.INTERRUPTED);
        return result;
    }
}
