package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.gateway.AttachResult;
import dev.custody.gateway.ExportName;
import dev.custody.group.rpc.DiskError;
import dev.custody.group.rpc.GroupMessage;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.MirrorMessage;
import dev.custody.model.Backup;
import dev.custody.model.Blocks;
import dev.custody.model.CommandResult;
import dev.custody.model.CustodyState;
import dev.custody.model.DiskSource;
import dev.custody.model.DiskSpec;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import dev.custody.model.RefusalReason;
import dev.custody.model.ServerSpec;
import dev.custody.model.ServerStopText;
import dev.custody.model.SpecEffect;
import dev.custody.servers.ServerInstance;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Removes the last disk of a group, and creates disks from its backup. */
final class DiskLifecycleTest {
    private static final String GROUP_NAME = PairFixture.GROUP_NAME;
    private static final String KEPT_NAME = GroupOracle.DISK_NAMES.getFirst();
    private static final String REMOVED_NAME = GroupOracle.DISK_NAMES.getLast();
    private static final int DISK_BYTES = 4 << 20;

    private final PairFixture pair = new PairFixture(1, DISK_BYTES);
    private final Site north = pair.north;
    private final Site south = pair.south;
    private final ModelDisk disk = new ModelDisk(north, GROUP_NAME, null, new byte[DISK_BYTES]);

    @BeforeEach
    void writeDisk() {
        disk.writeRandomRanges(20);
    }

    @Test
    void keepsBackupInBothRegionsFor24Hours() {
        String backupId = removeDisk();

        assertThat(disk.tryWrite()).isEqualTo(DiskError.NOT_OWNER);
        pair.awaitMirrored();
        pair.scheduler.runFor(Duration.ofSeconds(10));
        assertThat(south.awaitDetail(GROUP_NAME).spec().listDisks())
                .map(DiskSpec::name)
                .containsExactly(KEPT_NAME);
        for (Site site : List.of(north, south)) {
            new ModelDisk(site, GROUP_NAME, backupId, disk.copyContent()).checkAll();
        }
        pair.changeClocks(loop -> loop.skipTime(Duration.ofHours(23)));
        assertThat(BackupFixture.findLabel(north, backupId))
                .extracting(Backup::cause, Backup::requestId, Backup::operator)
                .containsExactly(Backup.Cause.REMOVE_DISKS, "request", "ann");
        pair.changeClocks(loop -> loop.skipTime(Duration.ofHours(2)));
        pair.scheduler.runFor(Duration.ofMinutes(1));
        assertThat(BackupFixture.findLabel(north, backupId)).isNull();
        assertThat(BackupFixture.findLabel(south, backupId)).isNull();
    }

    @Test
    void refusesRemovalWithoutFlagDuringCutAndWhileFlagged() {
        GroupSpec spec = createSpec(GROUP_NAME, KEPT_NAME);
        assertThat(applySpec(north, new GroupRequest.ApplySpec(spec, false))
                        .result()
                        .reason())
                .isEqualTo(RefusalReason.INVALID_SPEC_CHANGE);

        pair.cutLink();
        assertThat(applySpec(north, spec, Map.of()).result().reason()).isEqualTo(RefusalReason.PEER_UNREACHABLE);
        pair.runJob(south, JobAction.TAKEOVER);
        assertThat(applySpec(south, spec, Map.of()).result().reason()).isEqualTo(RefusalReason.SPLIT_BRAIN_RISK);
        pair.link.healPartitions();
        assertThat(applySpec(north, spec, Map.of()).result().outcome()).isEqualTo(Outcome.REFUSED);

        disk.checkAll();
        assertThat(north.awaitDetail(GROUP_NAME).backups()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laterDiskNeedsForceAfterAFailoverWhileThePeerHasAClientsEntry(boolean isCleared) {
        var export = ExportName.parseName(GROUP_NAME + "/" + REMOVED_NAME);
        assertThat(new ClientConnection(north, 0, "192.0.2.1", null, export).writeByte(0))
                .isNull();
        removeDisk();
        pair.awaitMirrored();
        BackupFixture.completeJob(north, JobAction.FAILOVER, JobTarget.NONE);
        if (isCleared) {
            north.runJob(GROUP_NAME, JobAction.CLEAR_ATTACHMENTS, true, JobTarget.NONE);
            pair.scheduler.runFor(Duration.ofSeconds(10));
        }

        CommandResult result = applySpec(south, createSpec(GROUP_NAME, KEPT_NAME, REMOVED_NAME), Map.of())
                .result();

        assertThat(result.reason()).isEqualTo(isCleared ? null : RefusalReason.CLIENTS_ATTACHED);
    }

    @Test
    void laterDiskNeedsForceAndIsEmptyInBothRegions() {
        removeDisk();
        GroupSpec spec = createSpec(GROUP_NAME, KEPT_NAME, REMOVED_NAME);

        assertThat(applySpec(north, spec, Map.of()).result().reason()).isEqualTo(RefusalReason.CLIENTS_ATTACHED);
        BackupFixture.applySpec(north, spec);

        var later = new ModelDisk(north, GROUP_NAME, null, new byte[DISK_BYTES]);
        assertThat(disk.tryWrite()).isNotNull();
        later.checkAll();
        later.writeDenseRange(1, 10);
        pair.awaitMirrored();
        pair.runJob(south, JobAction.TAKEOVER);
        new ModelDisk(south, GROUP_NAME, null, later.copyContent()).checkAll();
    }

    @Test
    void restoresRemovedDiskInPlace() {
        BackupFixture.completeJob(north, JobAction.RESTORE_IN_PLACE, JobTarget.selectBackup(removeDisk()));

        pair.awaitMirrored();
        pair.runJob(south, JobAction.TAKEOVER);
        new ModelDisk(south, GROUP_NAME, null, disk.copyContent()).checkAll();
    }

    @Test
    void comparesAndClonesStateThatLacksRemovedDisk() {
        removeDisk();
        BackupFixture.applySpec(north, createSpec(GROUP_NAME, KEPT_NAME, "third"));
        String pointId = BackupFixture.completeJob(north, JobAction.CREATE_BACKUP, JobTarget.NONE)
                .backupId();

        assertThat(north.awaitReply(GROUP_NAME, new GroupRequest.DiffWithFork()).disks())
                .map(GroupReply.DiskDiff::diskName)
                .containsExactly(KEPT_NAME, "third");
        BackupFixture.completeJob(north, JobAction.RESTORE_AS_GROUP, new JobTarget(pointId, "clone", false));
        pair.awaitMirrored(north, "clone");
    }

    @Test
    void mirrorsTheOtherDisksAndDefersTheWritesOfADiskThatIsBeingCopied() {
        DiskSource source = startBlockedCopy();
        var copy = new ModelDisk(north, new ExportName(GROUP_NAME, "x", null, null), disk.copyContent());
        copy.checkAll();
        CompletableFuture<Void> write = startWrite("x");
        ModelDisk kept = openKeptDisk(north, new byte[DISK_BYTES]);
        kept.writeRandomRanges(5);
        pair.scheduler.runFor(Duration.ofSeconds(70));

        GroupReply.Status status = north.awaitStatus(GROUP_NAME);
        assertThat(status.protection()).isEqualTo(Protection.SEEDING);
        assertThat(status.rpoSuspension()).isNull();
        assertThat(status.ageSeconds()).isZero();
        assertThat(write).isNotDone();
        assertThat(deleteBackup(source).reason()).isEqualTo(RefusalReason.BACKUP_IN_USE);

        blockCopies(false);
        pair.awaitWrite(write);
        pair.awaitMirrored();
        assertThat(deleteBackup(source).outcome()).isEqualTo(Outcome.DONE);
        south.forceTakeover(GROUP_NAME);
        byte[] expected = disk.copyContent();
        Arrays.fill(expected, 0, Blocks.BLOCK_BYTES, (byte) 0);
        new ModelDisk(south, new ExportName(GROUP_NAME, "x", null, null), expected).checkAll();
        openKeptDisk(south, kept.copyContent()).checkAll();
    }

    @Test
    void newGroupKeepsTheRpoOfItsEmptyDiskDuringTheCopyOfAnother() {
        ModelDisk empty = createGroupWithBlockedCopy("new");
        pair.scheduler.runFor(Duration.ofSeconds(70));

        assertThat(north.awaitStatus("new").rpoSuspension()).isNull();
        assertThat(north.awaitStatus("new").protection()).isEqualTo(Protection.SEEDING);
        south.forceTakeover("new");
        new ModelDisk(south, new ExportName("new", KEPT_NAME, null, null), empty.copyContent()).checkAll();
        assertThat(south.awaitDetail("new").spec()).isEqualTo(createSpec("new", KEPT_NAME));
    }

    @ParameterizedTest
    @CsvSource({"new, false", "new, true", GROUP_NAME + ", false"})
    void newGroupWithAnEmptyDiskCompletesItsCopy(String groupName, boolean isCut) {
        if (isCut) {
            pair.cutLink();
        }
        ModelDisk empty = createGroupWithBlockedCopy(groupName);

        blockCopies(false);
        pair.scheduler.runFor(Duration.ofSeconds(30));
        var copy = new ModelDisk(north, new ExportName(groupName, "x", null, null), disk.copyContent());
        copy.writeRandomRanges(5);
        pair.link.healPartitions();
        pair.awaitMirrored(north, groupName);

        south.forceTakeover(groupName);
        new ModelDisk(south, new ExportName(groupName, KEPT_NAME, null, null), empty.copyContent()).checkAll();
        new ModelDisk(south, new ExportName(groupName, "x", null, null), copy.copyContent()).checkAll();
    }

    @ParameterizedTest
    @CsvSource({"false, STANDBY", "true, ACTIVE"})
    void takesOverAutomaticallyOnlyOnceTheCopyIsMirrored(boolean completesCopy, CustodyState expectedState) {
        disk.writeDenseRange(0, DISK_BYTES / 2);
        String backupId = BackupFixture.completeJob(north, JobAction.CREATE_BACKUP, JobTarget.NONE)
                .backupId();
        List<ServerSpec> servers = createSpec("new", KEPT_NAME, "x").servers();
        north.region().placeGroup("new");
        blockCopies(true);
        applySpec(
                north,
                new GroupSpec("new", 5, 60_000, GroupSpec.RpoPolicy.ENFORCE, Map.of(), servers, 10_000L, true),
                Map.of("x", new DiskSource(backupId, REMOVED_NAME)));
        pair.scheduler.runFor(Duration.ofSeconds(40));
        if (completesCopy) {
            blockCopies(false);
            pair.awaitMirrored(north, "new");
            pair.scheduler.runFor(Duration.ofSeconds(2));
        }

        pair.cutLink();
        pair.scheduler.runFor(Duration.ofSeconds(40));

        assertThat(south.awaitStatus("new").state()).isEqualTo(expectedState);
    }

    /** Returns the group's empty disk, after some writes. A group of that name is deleted first. */
    private ModelDisk createGroupWithBlockedCopy(String groupName) {
        disk.writeDenseRange(0, DISK_BYTES / 2);
        String backupId = BackupFixture.completeJob(north, JobAction.CREATE_BACKUP, JobTarget.NONE)
                .backupId();
        if (groupName.equals(GROUP_NAME)) {
            disk.close();
            pair.runJob(north, JobAction.DELETE_GROUP);
            pair.scheduler.runFor(Duration.ofSeconds(10));
        } else {
            north.region().placeGroup(groupName);
        }
        blockCopies(true);
        Map<String, DiskSource> sources = Map.of("x", new DiskSource(backupId, REMOVED_NAME));
        assertThat(applySpec(north, createSpec(groupName, KEPT_NAME, "x"), sources)
                        .result()
                        .outcome())
                .isEqualTo(Outcome.DONE);
        var empty = new ModelDisk(north, new ExportName(groupName, KEPT_NAME, null, null), new byte[DISK_BYTES]);
        empty.writeRandomRanges(5);
        return empty;
    }

    @Test
    void takeoverRemovesADiskThatWasBeingCopied() {
        startBlockedCopy();
        ModelDisk kept = openKeptDisk(north, new byte[DISK_BYTES]);
        kept.writeRandomRanges(5);
        pair.scheduler.runFor(Duration.ofSeconds(10));

        south.forceTakeover(GROUP_NAME);

        openKeptDisk(south, kept.copyContent()).checkAll();
        assertThat(south.awaitDetail(GROUP_NAME).spec()).isEqualTo(createSpec(GROUP_NAME, KEPT_NAME));
        BackupFixture.applySpec(south, createSpec(GROUP_NAME, KEPT_NAME, "x"));
        new ModelDisk(south, new ExportName(GROUP_NAME, "x", null, null), new byte[DISK_BYTES]).checkAll();
    }

    @Test
    void takeoverNamesTheDiskThatItRemoves() {
        startBlockedCopy();
        pair.scheduler.runFor(Duration.ofSeconds(10));
        pair.cutLink();

        var result = south.runJob(GROUP_NAME, JobAction.TAKEOVER, true, JobTarget.NONE);

        assertThat(result.message()).containsPattern("copy from a backup was incomplete are removed: \\w");
    }

    @Test
    void restoreNamesTheRemovalOfADiskThatItsBackupHasIncomplete() {
        startBlockedCopy();
        String backupId = BackupFixture.completeJob(south, JobAction.RESEED, JobTarget.NONE)
                .backupId();
        blockCopies(false);
        pair.awaitMirrored();
        BackupFixture.completeJob(south, JobAction.COPY_BACKUP, JobTarget.selectBackup(backupId));

        var result = BackupFixture.completeJob(north, JobAction.RESTORE_IN_PLACE, JobTarget.selectBackup(backupId));

        assertThat(result.message()).contains("removes server x");
    }

    @Test
    void keptBranchLacksADiskThatWasBeingCopied() {
        startBlockedCopy();
        ModelDisk kept = openKeptDisk(north, new byte[DISK_BYTES]);
        pair.cutLink();
        south.forceTakeover(GROUP_NAME);
        kept.writeRandomRanges(5);
        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofSeconds(30));
        north.region().listNodes().forEach(SimulatedNode::crash);
        pair.scheduler.runFor(Duration.ofMinutes(1));

        String backupId = BackupFixture.completeJob(south, JobAction.KEEP_BRANCH, JobTarget.NONE)
                .backupId();

        assertThat(BackupFixture.findLabel(south, backupId).spec()).isEqualTo(createSpec(GROUP_NAME, KEPT_NAME));
        assertThat(south.awaitReply(GROUP_NAME, new GroupRequest.Attach("x", null, backupId))
                        .error())
                .isEqualTo(DiskError.UNKNOWN_DISK);
        assertThat(applySpec(south, createSpec(GROUP_NAME, KEPT_NAME, "y"), Map.of("y", new DiskSource(backupId, "x")))
                        .result()
                        .outcome())
                .isEqualTo(Outcome.REFUSED);
        new ModelDisk(south, new ExportName(GROUP_NAME, KEPT_NAME, null, backupId), kept.copyContent()).checkAll();
    }

    @Test
    void standDownKeepsNoForkWithADiskThatWasBeingCopied() {
        startBlockedCopy();
        pair.cutLink();
        south.forceTakeover(GROUP_NAME);
        blockCopies(false);
        pair.scheduler.runFor(Duration.ofMinutes(1));
        pair.link.healPartitions();

        String backupId = BackupFixture.completeJob(north, JobAction.RESYNC, JobTarget.NONE)
                .backupId();

        BackupFixture.completeJob(north, JobAction.COPY_BACKUP, JobTarget.selectBackup(backupId));
        pair.scheduler.runFor(Duration.ofMinutes(1));
        assertThat(List.of(north, south))
                .map(site -> BackupFixture.findLabel(site, backupId).fork())
                .containsOnlyNulls();
    }

    @Test
    void drillLacksADiskThatIsBeingCopied() {
        startBlockedCopy();

        BackupFixture.completeJob(south, JobAction.START_DRILL, JobTarget.NONE);

        String drillName = Names.formatDrillName(GROUP_NAME);
        new ModelDisk(south, new ExportName(drillName, KEPT_NAME, null, null), new byte[DISK_BYTES]).checkAll();
        assertThat(south.awaitDetail(drillName).spec().listDisks())
                .map(DiskSpec::name)
                .containsExactly(KEPT_NAME);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removalCancelsACopy(boolean isCut) {
        DiskSource source = startBlockedCopy();
        if (isCut) {
            pair.cutLink();
        }

        assertThat(removeDisk()).isNull();

        blockCopies(false);
        pair.link.healPartitions();
        pair.awaitMirrored();
        assertThat(deleteBackup(source).outcome()).isEqualTo(Outcome.DONE);
        BackupFixture.applySpec(north, createSpec(GROUP_NAME, KEPT_NAME, "x"));
        new ModelDisk(north, new ExportName(GROUP_NAME, "x", null, null), new byte[DISK_BYTES]).checkAll();
    }

    @Test
    void copyWaitsForTheMirrorUnlessTheStandbyIsLost() {
        disk.writeDenseRange(0, DISK_BYTES);
        var source = new DiskSource(removeDisk(), REMOVED_NAME);
        pair.awaitMirrored();
        pair.link.setDropFilter(MirrorMessage.DeltaChunk.class::isInstance);
        applySpec(north, createSpec(GROUP_NAME, KEPT_NAME, "x", "y"), Map.of("x", source, "y", source));
        CompletableFuture<Void> write = startWrite("y");

        pair.scheduler.runFor(Duration.ofSeconds(30));
        assertThat(write).isNotDone();

        pair.cutLink();
        pair.awaitWrite(write);
    }

    /** Adds the disk x to the group, and lets only the first read of its copy pass. */
    private DiskSource startBlockedCopy() {
        disk.writeDenseRange(0, DISK_BYTES / 2);
        var source = new DiskSource(removeDisk(), REMOVED_NAME);
        north.region()
                .getNetwork()
                .setDropFilter(message -> message instanceof GroupMessage.Call call
                        && call.request() instanceof GroupRequest.ReadAllocated read
                        && read.offset() > 0);
        assertThat(applySpec(north, createSpec(GROUP_NAME, KEPT_NAME, "x"), Map.of("x", source))
                        .result()
                        .outcome())
                .isEqualTo(Outcome.DONE);
        pair.scheduler.runFor(Duration.ofSeconds(10));
        return source;
    }

    private static ModelDisk openKeptDisk(Site site, byte[] content) {
        return new ModelDisk(site, new ExportName(GROUP_NAME, KEPT_NAME, null, null), content);
    }

    /** Zeroes the disk's first block. */
    private CompletableFuture<Void> startWrite(String diskName) {
        CompletableFuture<Void> written = new CompletableFuture<>();
        SimulatedNode.NodeProcess process = pair.findPrimary(north).getProcess();
        process.loop()
                .execute(() -> process.gateway()
                        .attachDisk(
                                new ExportName(GROUP_NAME, diskName, 1L, null),
                                "local",
                                attached -> ((AttachResult.Attached) attached)
                                        .handle()
                                        .writeZeroes(0, Blocks.BLOCK_BYTES, error -> {
                                            assertThat(error).isNull();
                                            written.complete(null);
                                        })));
        return written;
    }

    @Test
    void createsANewGroupWithWritableDisksFromBackup() {
        var source = new DiskSource(removeDisk(), REMOVED_NAME);
        String groupName = "other";
        north.region().placeGroup(groupName);
        blockCopies(true);

        GroupReply.Command reply = applySpec(north, createSpec(groupName, "x", "y"), Map.of("x", source, "y", source));

        assertThat(reply.effects())
                .map(SpecEffect::kind)
                .containsExactly(SpecEffect.Kind.COPY_DISK, SpecEffect.Kind.COPY_DISK);
        ModelDisk second = new ModelDisk(north, new ExportName(groupName, "y", null, null), disk.copyContent());
        second.writeDenseRange(0, Blocks.BLOCK_BYTES);
        second.checkAll();
        assertThat(north.awaitStatus(groupName).protection()).isEqualTo(Protection.SEEDING);
        assertThat(deleteBackup(source).reason()).isEqualTo(RefusalReason.BACKUP_IN_USE);
        blockCopies(false);
        second.writeRandomRanges(20);
        pair.awaitMirrored(north, groupName);
        assertThat(deleteBackup(source).outcome()).isEqualTo(Outcome.DONE);
        south.forceTakeover(groupName);
        new ModelDisk(south, new ExportName(groupName, "x", null, null), disk.copyContent()).checkAll();
        new ModelDisk(south, new ExportName(groupName, "y", null, null), second.copyContent()).checkAll();
    }

    @Test
    void refusesInvalidSourcesAndReleasesValidOnes() {
        var source = new DiskSource(removeDisk(), REMOVED_NAME);
        GroupSpec spec = createSpec(GROUP_NAME, KEPT_NAME, "x", "y");
        for (DiskSource invalid : List.of(
                new DiskSource(source.backupId(), "absent"),
                new DiskSource("absent.e1-00000000", KEPT_NAME),
                new DiskSource(Names.formatForkId(source.backupId()), KEPT_NAME))) {
            assertThat(applySpec(north, spec, Map.of("x", source, "y", invalid))
                            .result()
                            .reason())
                    .isEqualTo(RefusalReason.UNKNOWN_BACKUP);
        }
        assertThat(applySpec(
                                north,
                                Deployment.replacePolicy(createSpec(GROUP_NAME, "x"), GroupSpec.RpoPolicy.STRICT),
                                Map.of("x", source))
                        .result()
                        .reason())
                .isEqualTo(RefusalReason.INVALID_SPEC_CHANGE);
        var smallServer =
                new ServerSpec("x", 1, null, Map.of(), Map.of(), List.of(new DiskSpec("x", DISK_BYTES - 512)));
        assertThat(applySpec(
                                north,
                                Deployment.replaceServers(
                                        spec, List.of(spec.servers().getFirst(), smallServer), null),
                                Map.of("x", source))
                        .result()
                        .message())
                .contains("at least " + DISK_BYTES);

        assertThat(north.awaitDetail(GROUP_NAME).spec().listDisks()).hasSize(1);
        assertThat(deleteBackup(source).outcome()).isEqualTo(Outcome.DONE);
    }

    @Test
    void releasesBackupThatDelayedRequestHasRetained() {
        var source = new DiskSource(removeDisk(), REMOVED_NAME);
        north.awaitReply(GROUP_NAME, new GroupRequest.RetainDisk(source, GROUP_NAME, "abandoned/disk"));
        assertThat(deleteBackup(source).reason()).isEqualTo(RefusalReason.BACKUP_IN_USE);

        pair.scheduler.runFor(Duration.ofSeconds(20));

        assertThat(deleteBackup(source).outcome()).isEqualTo(Outcome.DONE);
    }

    @Test
    void removalListsItsServerAsStoppedAndReportsItsKill() {
        disk.close();
        Map<String, SimulatedHost> hosts = SimulatedHost.installHosts(north, GROUP_NAME);
        hosts.values().forEach(host -> host.ignoresStop = true);
        pair.restartRegion(north, _ -> {});
        BackupFixture.applySpec(north, createManagedSpec(List.of(List.of(KEPT_NAME, REMOVED_NAME))));
        pair.scheduler.runFor(Duration.ofSeconds(10));
        GroupSpec spec = createManagedSpec(List.of(List.of(KEPT_NAME)));

        assertThat(applySpec(north, spec, Map.of()).result().outcome()).isEqualTo(Outcome.RUNNING);
        pair.scheduler.runFor(Duration.ofSeconds(8));

        assertThat(north.awaitStatus(GROUP_NAME).serversNotRunning())
                .singleElement()
                .matches(server -> server.message().equals("stopped for the removal of a disk"));
        assertThat(applySpec(north, spec, Map.of()).result().message())
                .endsWith(ServerStopText.KILLED_PREFIX + KEPT_NAME);
    }

    @Test
    void stopsOnlyAffectedServersBeforeRemovalAndRestartsThemIfAbandoned() {
        disk.close();
        Map<String, SimulatedHost> hosts = SimulatedHost.installHosts(north, GROUP_NAME);
        pair.restartRegion(north, _ -> {});
        BackupFixture.applySpec(
                north,
                createManagedSpec(List.of(List.of(KEPT_NAME, REMOVED_NAME), List.of("retired"), List.of("other"))));
        pair.scheduler.runFor(Duration.ofSeconds(10));
        GroupSpec spec = createManagedSpec(List.of(List.of(KEPT_NAME), List.of("other")));

        GroupReply.Command reply = applySpec(north, spec, Map.of());

        assertThat(reply.result().outcome()).isEqualTo(Outcome.RUNNING);
        assertThat(reply.effects())
                .map(effect -> effect.kind() + " " + effect.name())
                .containsExactly(
                        "REMOVE_DISK " + REMOVED_NAME,
                        "REMOVE_DISK retired",
                        "RESTART_SERVER " + KEPT_NAME,
                        "STOP_SERVER retired");
        pair.scheduler.runFor(Duration.ofSeconds(8));
        assertThat(listInstances(hosts)).map(ServerInstance::serverName).containsExactly("other");
        ServerInstance unaffected = listInstances(hosts).getFirst();
        pair.scheduler.runFor(Duration.ofSeconds(20));
        assertThat(listInstances(hosts)).hasSize(3);

        while (applySpec(north, spec, Map.of()).result().outcome() == Outcome.RUNNING) {
            pair.scheduler.runFor(Duration.ofMillis(200));
        }
        assertThat(listInstances(hosts)).containsExactly(unaffected);
        pair.scheduler.runFor(Duration.ofSeconds(5));
        assertThat(listInstances(hosts))
                .contains(unaffected)
                .map(ServerInstance::diskNames)
                .containsExactlyInAnyOrder(List.of(KEPT_NAME), List.of("other"));
        assertThat(applySpec(
                                north,
                                createManagedSpec(List.of(List.of(KEPT_NAME), List.of("retired"), List.of("other"))),
                                Map.of())
                        .result()
                        .outcome())
                .isEqualTo(Outcome.DONE);
    }

    private static List<ServerInstance> listInstances(Map<String, SimulatedHost> hosts) {
        return hosts.values().stream()
                .flatMap(host -> host.listAdoptedInstances().stream())
                .toList();
    }

    private void blockCopies(boolean isBlocked) {
        north.region()
                .getNetwork()
                .setDropFilter(message -> isBlocked
                        && message instanceof GroupMessage.Call call
                        && call.request() instanceof GroupRequest.ReadAllocated);
    }

    private CommandResult deleteBackup(DiskSource source) {
        return north.runJob(GROUP_NAME, JobAction.DELETE_BACKUP, false, JobTarget.selectBackup(source.backupId()));
    }

    private String removeDisk() {
        CommandResult result =
                applySpec(north, createSpec(GROUP_NAME, KEPT_NAME), Map.of()).result();
        assertThat(result.outcome()).as("%s", result).isEqualTo(Outcome.DONE);
        return result.backupId();
    }

    private GroupReply.Command applySpec(Site site, GroupSpec spec, Map<String, DiskSource> sources) {
        return applySpec(site, new GroupRequest.ApplySpec(spec, false, null, false, "request", "ann", true, sources));
    }

    private GroupReply.Command applySpec(Site site, GroupRequest.ApplySpec request) {
        CompletableFuture<GroupReply.Command> reply =
                site.region().callGroup(request.spec().name(), request);
        pair.scheduler.runUntil("the apply is answered", reply::isDone, Site.RECOVERY_TIMEOUT);
        return reply.join();
    }

    private static GroupSpec createSpec(String groupName, String... diskNames) {
        return createSpec(groupName, null, Stream.of(diskNames).map(List::of).toList());
    }

    private static GroupSpec createManagedSpec(List<List<String>> diskNamesByServer) {
        return createSpec(GROUP_NAME, SimulatedHost.DRIVER_NAME, diskNamesByServer);
    }

    /** Each server is named after its first disk. */
    private static GroupSpec createSpec(String groupName, String driverName, List<List<String>> diskNamesByServer) {
        List<ServerSpec> servers = diskNamesByServer.stream()
                .map(names -> new ServerSpec(
                        names.getFirst(),
                        1,
                        driverName,
                        Map.of(),
                        Map.of(),
                        names.stream()
                                .map(name -> new DiskSpec(name, DISK_BYTES))
                                .toList()))
                .toList();
        return new GroupSpec(groupName, 5, 60_000, GroupSpec.RpoPolicy.ENFORCE, Map.of(), servers);
    }
}
