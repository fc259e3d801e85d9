package dev.custody.simulator;

import static dev.custody.simulator.BackupFixture.LOSER_BYTES;
import static dev.custody.simulator.BackupFixture.SURVIVOR_BYTES;
import static dev.custody.simulator.BackupFixture.attachDisk;
import static dev.custody.simulator.BackupFixture.completeJob;
import static dev.custody.simulator.BackupFixture.findLabel;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.control.jobs.Job;
import dev.custody.control.jobs.JobParameters;
import dev.custody.group.primary.ScanQueue;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.MirrorMessage;
import dev.custody.model.AuditEvent;
import dev.custody.model.Backup;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import dev.custody.simulation.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The figures of backups, their conditional deletion, and the backups that a group's deletion makes. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
final class BackupLifecycleTest {
    @Parameter
    boolean splitMirroring;

    static LongStream listSeeds() {
        return LongStream.range(0, 12);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsOneCopyWhenBothRegionsDeleteConditionally(long seed) {
        var fixture = BackupFixture.createWithOneCopy(seed, splitMirroring);
        Scheduler scheduler = fixture.pair.scheduler;
        List<Site> sites = List.of(fixture.north, fixture.south);
        completeJob(fixture.north, JobAction.COPY_BACKUP, fixture.selectBackup());
        var deletion = new JobParameters(
                JobAction.DELETE_BACKUP, false, GROUP_NAME, JobTarget.selectRedundantBackup(fixture.backupId));
        List<GroupReply.Status> statuses =
                sites.stream().map(site -> site.awaitStatus(GROUP_NAME)).toList();

        // Both requests wait for their answers until the link heals.
        fixture.pair.link.setDropFilter(message -> seed % 3 > 0 && message instanceof MirrorMessage.CustodyQuery);
        fixture.north.operator().submitJob(deletion, statuses.getFirst(), null);
        fixture.south.operator().submitJob(deletion, statuses.getLast(), null);
        scheduler.runFor(scheduler.drawDuration(Duration.ZERO, Duration.ofMillis(400)));
        if (seed % 3 == 2) {
            SimulatedNode primary = fixture.pair.findPrimary(sites.get((int) seed % 2));
            primary.crash();
            scheduler.schedule(Duration.ofSeconds(3), primary::start);
        }
        fixture.pair.link.setDropFilter(_ -> false);
        sites.forEach(Site::awaitJobs);

        assertThat(sites).anyMatch(site -> findLabel(site, fixture.backupId) != null);
        for (Site site : sites) {
            assertThat(site.operator().getLatestResult().outcome() == Outcome.DONE)
                    .as("%s", site.operator().getLatestResult())
                    .isEqualTo(findLabel(site, fixture.backupId) == null);
        }
    }

    @Test
    void deletesConditionallyOnlyWhilePeerConfirmsItsCopy() {
        var fixture = BackupFixture.createWithOneCopy(1, splitMirroring);
        JobTarget target = JobTarget.selectRedundantBackup(fixture.backupId);
        Function<Site, RefusalReason> tryDeletion = site ->
                site.runJob(GROUP_NAME, JobAction.DELETE_BACKUP, false, target).reason();
        assertThat(tryDeletion.apply(fixture.north)).isEqualTo(RefusalReason.NO_PEER_COPY);

        completeJob(fixture.north, JobAction.COPY_BACKUP, fixture.selectBackup());
        fixture.pair.cutLink();
        assertThat(tryDeletion.apply(fixture.north)).isEqualTo(RefusalReason.PEER_UNREACHABLE);

        fixture.pair.link.healPartitions();
        completeJob(fixture.south, JobAction.DELETE_BACKUP, target);
        assertThat(tryDeletion.apply(fixture.north)).isEqualTo(RefusalReason.NO_PEER_COPY);
        new ModelDisk(fixture.north, GROUP_NAME, fixture.backupId, fixture.backupContent).checkAll();
    }

    @Test
    void comparesBackupOfRestoreWithWhatReplacedIt() {
        var fixture = BackupFixture.createWithOneCopy(1, splitMirroring);
        Site south = fixture.south;
        completeJob(fixture.north, JobAction.COPY_BACKUP, fixture.selectBackup());

        String replacedId = completeJob(south, JobAction.RESTORE_IN_PLACE, fixture.selectBackup())
                .backupId();
        String unchangedId = completeJob(south, JobAction.RESTORE_IN_PLACE, fixture.selectBackup())
                .backupId();
        fixture.pair.scheduler.runFor(Duration.ofSeconds(20));

        long changedBytes = LOSER_BYTES + SURVIVOR_BYTES;
        assertThat(findLabel(south, replacedId))
                .extracting(Backup::divergedBytes, Backup::differingBytes, Backup::replacedBy)
                .containsExactly(changedBytes, changedBytes, fixture.backupId);
        var listing = new GroupRequest.ListBackupChanges(attachDisk(south, GROUP_NAME, replacedId), 0);
        assertThat(south.awaitReply(GROUP_NAME, listing).dataRanges())
                .containsExactly(
                        new GroupReply.ByteRange(0, LOSER_BYTES),
                        new GroupReply.ByteRange(LOSER_BYTES, SURVIVOR_BYTES));
        assertThat(findLabel(south, unchangedId))
                .extracting(Backup::divergedBytes, Backup::differingBytes)
                .containsOnly(0L);
        assertThat(findLabel(south, unchangedId).equalsFork()).isFalse();
    }

    /** A copy without the fork waits for its backup's comparison. */
    @Test
    void comparesWaitingBackupsWithoutDelayBetweenThem() {
        var fixture = BackupFixture.createWithOneCopy(1, splitMirroring);
        completeJob(fixture.north, JobAction.COPY_BACKUP, fixture.selectBackup());
        for (int restoreIndex = 0; restoreIndex < 30; restoreIndex++) {
            completeJob(fixture.south, JobAction.RESTORE_IN_PLACE, fixture.selectBackup());
        }

        fixture.pair.scheduler.runFor(Duration.ofSeconds(15));

        assertThat(fixture.south.awaitDetail(GROUP_NAME).backups())
                .extracting(Backup::differingBytes)
                .doesNotContainNull();
    }

    @Test
    void auditsRestoreUnderOwnNameWithRequestIdOfItsJob() {
        var fixture = BackupFixture.createWithOneCopy(1, splitMirroring);
        Site south = fixture.south;
        String finalStateId =
                completeJob(south, JobAction.DELETE_GROUP, JobTarget.NONE).backupId();
        fixture.pair.scheduler.runFor(Duration.ofSeconds(10));

        completeJob(south, JobAction.RESTORE_AS_GROUP, new JobTarget(finalStateId, GROUP_NAME, false));
        fixture.pair.scheduler.runFor(Duration.ofSeconds(10));

        assertThat(south.region().listAuditEvents(GROUP_NAME))
                .filteredOn(event -> event.action().equals("restore_as_group"))
                .hasSizeGreaterThan(1)
                .extracting(AuditEvent::requestId)
                .isSubsetOf(south.operator().listJobs().stream()
                        .map(Job::getRequestId)
                        .toList());
    }

    @Test
    void recoversDeletedGroupUnderItsName() {
        var fixture = BackupFixture.createWithOneCopy(1, splitMirroring);
        Site south = fixture.south;
        fixture.survivor.writeDenseRange(0, SURVIVOR_BYTES);

        String finalStateId =
                completeJob(south, JobAction.DELETE_GROUP, JobTarget.NONE).backupId();
        fixture.pair.restartRegion(south, _ -> {});
        fixture.pair.scheduler.runFor(Duration.ofSeconds(10));

        assertThat(findLabel(south, finalStateId))
                .extracting(Backup::cause, Backup::divergedBytes, Backup::differingBytes)
                .containsExactly(Backup.Cause.DELETE_GROUP, 2L * SURVIVOR_BYTES, 2L * SURVIVOR_BYTES);
        completeJob(south, JobAction.RESTORE_AS_GROUP, new JobTarget(finalStateId, GROUP_NAME, false));
        fixture.pair.awaitMirrored(south, GROUP_NAME);
        fixture.pair.cutLink();
        fixture.north.forceTakeover(GROUP_NAME);
        new ModelDisk(fixture.north, GROUP_NAME, null, fixture.survivor.copyContent()).checkAll();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsNoLastWriteFromBeforeCreation(boolean restoresFinalState) {
        var fixture = BackupFixture.createWithOneCopy(1, splitMirroring);
        Site south = fixture.south;
        GroupSpec spec = south.awaitDetail(GROUP_NAME).spec();
        assertThat(south.awaitStatus(GROUP_NAME).lastWriteTimeMillis()).isNotNull();
        String finalStateId =
                completeJob(south, JobAction.DELETE_GROUP, JobTarget.NONE).backupId();
        fixture.pair.scheduler.runFor(Duration.ofSeconds(10));

        if (restoresFinalState) {
            completeJob(south, JobAction.RESTORE_AS_GROUP, new JobTarget(finalStateId, GROUP_NAME, false));
        } else {
            BackupFixture.applySpec(south, spec);
        }
        fixture.pair.awaitMirrored(south, GROUP_NAME);

        assertThat(south.awaitStatus(GROUP_NAME).lastWriteTimeMillis()).isNull();
        fixture.pair.writeBytes(south, 4096);
        assertThat(south.awaitStatus(GROUP_NAME).lastWriteTimeMillis()).isNotNull();
    }

    @Test
    void keepsNoFinalStateAfterPurge() {
        var fixture = BackupFixture.createWithOneCopy(1, splitMirroring);

        assertThat(completeJob(fixture.south, JobAction.DELETE_GROUP, JobTarget.PURGE)
                        .backupId())
                .isNull();

        assertThat(fixture.south.awaitDetail(GROUP_NAME).backups()).isEmpty();
        assertThat(findLabel(fixture.north, fixture.backupId)).isNotNull();
    }

    @Test
    void expiresOnlyFinalStateThatIsNotHeld() {
        var fixture = BackupFixture.createWithOneCopy(1, splitMirroring);
        String finalStateId = completeJob(fixture.south, JobAction.DELETE_GROUP, JobTarget.NONE)
                .backupId();
        JobTarget finalState = JobTarget.selectBackup(finalStateId);
        completeJob(fixture.south, JobAction.COPY_BACKUP, finalState);
        completeJob(fixture.north, JobAction.HOLD_BACKUP, finalState);

        fixture.skipTime(Duration.ofHours(24).minusMinutes(2));
        assertThat(findLabel(fixture.south, finalStateId)).isNotNull();

        fixture.skipTime(Duration.ofMinutes(2));
        assertThat(findLabel(fixture.south, finalStateId)).isNull();
        assertThat(fixture.south.region().listAuditEvents(GROUP_NAME))
                .anyMatch(event -> event.action().equals("expire_backup"));
        new ModelDisk(fixture.north, GROUP_NAME, finalStateId, fixture.survivor.copyContent()).checkAll();
        // The reader's lease would keep the backup too.
        fixture.skipTime(Duration.ofSeconds(10));

        assertThat(completeJob(fixture.north, JobAction.UNHOLD_BACKUP, fixture.selectBackup())
                        .message())
                .endsWith("is not held");
        assertThat(completeJob(fixture.north, JobAction.UNHOLD_BACKUP, finalState)
                        .message())
                .endsWith("will now be deleted");
        fixture.skipTime(Duration.ZERO);
        assertThat(fixture.north.awaitDetail(GROUP_NAME).backups())
                .extracting(Backup::id)
                .containsExactly(fixture.backupId);
    }

    @Test
    void comparesBackupThatIsCopiedBackDuringItsComparison() {
        var fixture = new BackupFixture(1, true);
        Site north = fixture.north;
        north.region()
                .listNodes()
                .forEach(node -> node.getProcess().loop().delayTimers(ScanQueue.class, Duration.ofSeconds(20)));
        fixture.pair.scheduler.runFor(Duration.ofSeconds(5));
        assertThat(findLabel(north, fixture.backupId).differingBytes()).isNull();

        completeJob(north, JobAction.DELETE_BACKUP, JobTarget.selectRedundantBackup(fixture.backupId));
        completeJob(fixture.south, JobAction.COPY_BACKUP, fixture.selectBackup());
        fixture.pair.scheduler.runFor(Duration.ofMinutes(3));

        assertThat(findLabel(north, fixture.backupId).differingBytes()).isEqualTo(LOSER_BYTES);
        new ModelDisk(north, GROUP_NAME, fixture.backupId, fixture.backupContent).checkAll();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsUnwrittenBackupAsEmptyOnlyWithSpecOfFork(boolean changesSpec) {
        var pair = new PairFixture();
        pair.cutLink();
        pair.runJob(pair.south, JobAction.TAKEOVER);
        if (changesSpec) {
            BackupFixture.applySpec(
                    pair.north, replaceLabels(pair.north.awaitDetail(GROUP_NAME).spec(), "changed"));
        }
        pair.link.healPartitions();
        String backupId =
                completeJob(pair.north, JobAction.RESYNC, JobTarget.NONE).backupId();
        completeJob(pair.north, JobAction.COPY_BACKUP, JobTarget.selectBackup(backupId));

        for (Site site : List.of(pair.north, pair.south)) {
            assertThat(findLabel(site, backupId))
                    .extracting(Backup::divergedBytes, Backup::equalsFork)
                    .containsExactly(0L, !changesSpec);
        }
    }

    @Test
    void recordsLabelsOfDeletedGroupInBothRegions() {
        var fixture = new BackupFixture(1, true);
        Site south = fixture.south;
        GroupSpec spec = south.awaitDetail(GROUP_NAME).spec();
        completeJob(fixture.north, JobAction.COPY_BACKUP, fixture.selectBackup());
        BackupFixture.applySpec(south, replaceLabels(spec, "prod"));
        assertThat(findLabel(south, fixture.backupId).deletedGroup()).isNull();

        completeJob(south, JobAction.DELETE_GROUP, JobTarget.NONE);
        BackupFixture.applySpec(south, replaceLabels(spec, "test"));
        fixture.pair.awaitMirrored(south, GROUP_NAME);
        completeJob(south, JobAction.DELETE_GROUP, JobTarget.PURGE);

        for (Site site : List.of(fixture.north, south)) {
            assertThat(site.awaitDetail(GROUP_NAME).backups())
                    .extracting(Backup::deletedGroup)
                    .containsOnly(new Backup.DeletedGroup(Map.of("env", "prod"), 2, false));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void recordsDeletionsWhoseSnapshotsStandbySkips(int deletionCount) {
        var fixture = BackupFixture.createWithOneCopy(1, splitMirroring);
        Site south = fixture.south;
        GroupSpec spec = south.awaitDetail(GROUP_NAME).spec();
        fixture.pair.link.setDropFilter(MirrorMessage.DeltaChunk.class::isInstance);
        BackupFixture.applySpec(south, replaceLabels(spec, "prod"));
        fixture.pair.scheduler.runFor(Duration.ofSeconds(10));

        for (int deletionIndex = 0; deletionIndex < deletionCount; deletionIndex++) {
            BackupFixture.startJob(south, JobAction.DELETE_GROUP, JobTarget.PURGE);
            fixture.pair.awaitStatus(south, GroupReply.Status::deleted);
            BackupFixture.applySpec(south, replaceLabels(spec, "test"));
        }
        fixture.pair.link.setDropFilter(_ -> false);
        fixture.pair.awaitMirrored(south, GROUP_NAME);

        Backup label = findLabel(fixture.north, fixture.backupId);
        assertThat(label.deletedGroup()).isNotNull();
        assertThat(label.deletedGroup().labels()).isEqualTo(deletionCount == 1 ? Map.of("env", "prod") : spec.labels());
        assertThat(label.hasEstimatedGroupLabels()).isEqualTo(deletionCount > 1);
    }

    @Test
    void dropsEstimatedLabelsOfCopyOnceItsGroupReachesStandby() {
        var fixture = BackupFixture.createWithOneCopy(1, splitMirroring);
        Site south = fixture.south;
        GroupSpec spec = south.awaitDetail(GROUP_NAME).spec();
        completeJob(fixture.north, JobAction.COPY_BACKUP, fixture.selectBackup());
        fixture.pair.link.setDropFilter(MirrorMessage.DeltaChunk.class::isInstance);
        BackupFixture.startJob(south, JobAction.DELETE_GROUP, JobTarget.PURGE);
        fixture.pair.awaitStatus(south, GroupReply.Status::deleted);
        BackupFixture.applySpec(south, replaceLabels(spec, "test"));
        String backupId = completeJob(south, JobAction.RESTORE_IN_PLACE, fixture.selectBackup())
                .backupId();
        completeJob(south, JobAction.PAUSE_MIRROR, JobTarget.NONE);
        fixture.pair.link.setDropFilter(_ -> false);
        completeJob(south, JobAction.COPY_BACKUP, JobTarget.selectBackup(backupId));
        assertThat(findLabel(fixture.north, backupId).hasEstimatedGroupLabels()).isTrue();

        completeJob(south, JobAction.RESUME_MIRROR, JobTarget.NONE);
        fixture.pair.awaitMirrored(south, GROUP_NAME);

        for (Site site : List.of(south, fixture.north)) {
            assertThat(findLabel(site, backupId).deletedGroup()).isNull();
        }
    }

    @Test
    void doubtsLabelsOfDeletionThatStandDownAbandons() {
        var fixture = BackupFixture.createWithOneCopy(1, splitMirroring);
        Site south = fixture.south;
        completeJob(fixture.north, JobAction.COPY_BACKUP, fixture.selectBackup());
        fixture.pair.link.setDropFilter(MirrorMessage.DeltaChunk.class::isInstance);
        BackupFixture.startJob(south, JobAction.DELETE_GROUP, JobTarget.PURGE);
        fixture.pair.awaitStatus(south, GroupReply.Status::deleted);
        fixture.north.forceTakeover(GROUP_NAME);
        fixture.pair.awaitStatus(south, GroupReply.Status::splitBrainRisk);
        fixture.pair.link.setDropFilter(_ -> false);

        completeJob(south, JobAction.RESYNC, JobTarget.NONE);

        assertThat(findLabel(south, fixture.backupId).hasEstimatedGroupLabels()).isTrue();
    }

    /** South has deleted the group and created its successor, and north has taken the deleted group over. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsOwnLabelsOfBackupThatLosesToAnotherGroup(boolean successorLoses) {
        var fixture = BackupFixture.createWithOneCopy(1, splitMirroring);
        Site south = fixture.south;
        GroupSpec spec = south.awaitDetail(GROUP_NAME).spec();
        fixture.pair.link.setDropFilter(MirrorMessage.DeltaChunk.class::isInstance);
        BackupFixture.startJob(south, JobAction.DELETE_GROUP, JobTarget.PURGE);
        fixture.pair.awaitStatus(south, GroupReply.Status::deleted);
        BackupFixture.applySpec(south, replaceLabels(spec, "test"));
        fixture.north.forceTakeover(GROUP_NAME);
        fixture.pair.awaitStatus(south, GroupReply.Status::splitBrainRisk);
        Site loser = successorLoses ? south : fixture.north;
        Site survivor = successorLoses ? fixture.north : south;
        if (!successorLoses) {
            completeJob(south, JobAction.TAKEOVER, JobTarget.NONE);
        }
        fixture.pair.link.setDropFilter(_ -> false);

        String backupId = completeJob(loser, JobAction.RESYNC, JobTarget.NONE).backupId();
        fixture.pair.awaitMirrored(survivor, GROUP_NAME);
        completeJob(loser, JobAction.COPY_BACKUP, JobTarget.selectBackup(backupId));

        for (Site site : List.of(loser, survivor)) {
            assertThat(findLabel(site, backupId).deletedGroup())
                    .isNotNull()
                    .extracting(Backup.DeletedGroup::labels, Backup.DeletedGroup::estimated)
                    .containsExactly(successorLoses ? Map.of("env", "test") : spec.labels(), true);
        }
    }

    @Test
    void restoresLabelsOnlyUnderTheOriginalName() {
        var pair = new PairFixture();
        BackupFixture.applySpec(
                pair.north, replaceLabels(pair.north.awaitDetail(GROUP_NAME).spec(), "prod"));
        String backupId = BackupFixture.completeJob(pair.north, JobAction.DELETE_GROUP, JobTarget.NONE)
                .backupId();

        for (String groupName : List.of("copy", GROUP_NAME)) {
            BackupFixture.completeJob(
                    pair.north, JobAction.RESTORE_AS_GROUP, new JobTarget(backupId, groupName, false));
        }

        assertThat(pair.north.awaitStatus("copy").labels()).isEmpty();
        assertThat(pair.north.awaitStatus(GROUP_NAME).labels()).containsEntry("env", "prod");
    }

    private static GroupSpec replaceLabels(GroupSpec spec, String environment) {
        return new GroupSpec(
                spec.name(),
                spec.priority(),
                spec.rpoMillis(),
                spec.rpoPolicy(),
                Map.of("env", environment),
                spec.servers());
    }
}
