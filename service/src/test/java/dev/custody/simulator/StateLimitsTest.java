package dev.custody.simulator;

import static dev.custody.simulator.BackupFixture.completeJob;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.MirrorMessage;
import dev.custody.model.Backup;
import dev.custody.model.CommandResult;
import dev.custody.model.CustodyState;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import dev.custody.model.RefusalReason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each part of a group's replicated state has a limit, and no limit prevents a resync for good. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
final class StateLimitsTest {
    private final boolean splitMirroring;
    private final BackupFixture fixture;
    private final PairFixture pair;
    private final Site north;
    private final Site south;

    StateLimitsTest(boolean splitMirroring) {
        this.splitMirroring = splitMirroring;
        fixture = BackupFixture.createWithOneCopy(1, splitMirroring);
        pair = fixture.pair;
        north = fixture.north;
        south = fixture.south;
    }

    @BeforeEach
    void activateRegionOfBackup() {
        completeJob(south, JobAction.FAILOVER, JobTarget.NONE);
        pair.awaitMirrored();
    }

    @Test
    void storesSpecOnceForAllBackups() {
        int labelBytes = 100_000;
        changeLabel("x".repeat(labelBytes));
        for (int index = 0; index < 10; index++) {
            pair.awaitMirrored();
            completeJob(south, JobAction.RESEED, JobTarget.NONE);
        }
        pair.scheduler.runFor(Duration.ofSeconds(10));
        pair.restartRegion(south, _ -> {});

        assertThat(pair.findPrimary(south).getVolume().getFileSize("manifest")).isLessThan(2L * labelBytes);
        assertThat(south.awaitDetail(GROUP_NAME).backups())
                .hasSize(10)
                .extracting(Backup::spec)
                .containsOnly(north.awaitDetail(GROUP_NAME).spec());
    }

    @Test
    void limitsBackupsAndLeavesRoomForStandDowns() {
        String southId = completeJob(south, JobAction.RESEED, JobTarget.NONE).backupId();
        pair.awaitMirrored();
        if (splitMirroring) {
            // Removes the automatic copy, so that a later one needs room.
            completeJob(south, JobAction.COPY_BACKUP, JobTarget.selectBackup(southId));
            completeJob(north, JobAction.DELETE_BACKUP, JobTarget.selectBackup(southId));
        }
        repeatUntilRefused(
                300, _ -> north.runJob(GROUP_NAME, JobAction.RESTORE_IN_PLACE, true, fixture.selectBackup()));
        assertThat(north.awaitStatus(GROUP_NAME).backupCount()).isEqualTo(200);
        assertRefused(north.runJob(GROUP_NAME, JobAction.DELETE_GROUP, false, JobTarget.NONE));
        assertRefused(south.runJob(GROUP_NAME, JobAction.COPY_BACKUP, false, JobTarget.selectBackup(southId)));

        south.forceTakeover(GROUP_NAME);
        repeatUntilRefused(100, _ -> {
            CommandResult result = north.runJob(GROUP_NAME, JobAction.RESEED, false, JobTarget.NONE);
            pair.awaitMirrored(south, GROUP_NAME);
            return result;
        });
        assertThat(north.awaitStatus(GROUP_NAME).backupCount()).isEqualTo(256);

        north.forceTakeover(GROUP_NAME);
        pair.awaitStatus(south, GroupReply.Status::splitBrainRisk);
        completeJob(south, JobAction.TAKEOVER, JobTarget.NONE);
        assertRefused(north.runJob(GROUP_NAME, JobAction.RESYNC, false, JobTarget.NONE));
        assertThat(north.awaitStatus(GROUP_NAME).state()).isEqualTo(CustodyState.ACTIVE);
        completeJob(north, JobAction.DELETE_BACKUP, fixture.selectBackup());
        completeJob(north, JobAction.RESYNC, JobTarget.NONE);
    }

    @Test
    void limitsDistinctSpecsThatBackupsRetain() {
        completeJob(north, JobAction.PAUSE_MIRROR, JobTarget.NONE);

        int acceptedCount = repeatUntilRefused(20, index -> {
            completeJob(north, JobAction.RESTORE_IN_PLACE, fixture.selectBackup());
            return changeLabel(index + "x".repeat(2_000_000));
        });

        assertThat(acceptedCount).isEqualTo((16 << 20) / 2_000_000);
        south.forceTakeover(GROUP_NAME);
        completeJob(north, JobAction.RESYNC, JobTarget.NONE);
    }

    @Test
    void limitsAllGroupsOfShardTogetherAndStillResyncs() {
        pair.restartRegion(north, node -> node.setMaxStateBytes(1_000_000 / 5 * 8));
        GroupSpec spec = north.awaitDetail(GROUP_NAME).spec();

        int acceptedCount = repeatUntilRefused(10, index -> {
            north.region().placeGroup("group-" + index);
            return applySpec("group-" + index, spec, "x".repeat(300_000));
        });
        assertThat(acceptedCount).isEqualTo(3);
        pair.restartRegion(north, node -> node.setMaxStateBytes(1));
        assertRefused(changeLabel("x"));
        south.forceTakeover(GROUP_NAME);
        completeJob(north, JobAction.RESYNC, JobTarget.NONE);
        pair.awaitMirrored(south, GROUP_NAME);
    }

    @ParameterizedTest
    @ValueSource(ints = {3_000, 100_000})
    void leavesRoomForPointsAndSmallChangesWhenOtherGroupsFillShard(int labelLength) {
        pair.restartRegion(north, node -> node.setMaxStateBytes(40L * labelLength));
        GroupSpec spec = north.awaitDetail(GROUP_NAME).spec();
        repeatUntilRefused(50, index -> {
            north.region().placeGroup("group-" + index);
            return applySpec("group-" + index, spec, "x".repeat(labelLength));
        });

        completeJob(north, JobAction.CREATE_BACKUP, JobTarget.NONE);
        assertThat(changeLabel("x").outcome()).isEqualTo(Outcome.DONE);
    }

    @Test
    void takesPointsWithinItsShareOfFullShard() {
        north.region().placeGroup("large");
        assertThat(applySpec("large", north.awaitDetail(GROUP_NAME).spec(), "x".repeat(300_000))
                        .outcome())
                .isEqualTo(Outcome.DONE);
        pair.restartRegion(north, node -> node.setMaxStateBytes(300_000));
        pair.scheduler.runFor(Duration.ofSeconds(10));

        completeJob(north, JobAction.CREATE_BACKUP, JobTarget.NONE);
        assertRefused(north.runJob("large", JobAction.CREATE_BACKUP, false, JobTarget.NONE));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void limitsStateBySmallestHeapOfReplicas(int nodeIndex) {
        SimulatedNode smallNode = north.region().listNodes().get(nodeIndex);
        pair.restartRegion(north, _ -> smallNode.setMaxStateBytes(1));
        pair.scheduler.runFor(Duration.ofSeconds(2));

        assertRefused(changeLabel("x"));
    }

    @Test
    void rebuildsReplicaPastLimitOfItsShardAndThenRefusesGrowth() {
        SimulatedNode smallNode = pair.listFollowers(north).getFirst();
        smallNode.crash();
        smallNode.wipeDisk();
        smallNode.setMaxStateBytes(1);

        smallNode.start();
        pair.scheduler.runFor(Duration.ofMinutes(1));
        north.awaitFullReplication();

        assertRefused(changeLabel("x"));
    }

    @Test
    void limitsSpecsByHeapOfStandbyWhileItReports() {
        pair.restartRegion(south, node -> node.setMaxStateBytes(1));
        pair.scheduler.runFor(Duration.ofSeconds(35));

        CommandResult result = changeLabel("x");
        assertRefused(result);
        assertThat(result.message()).contains("in south");
        pair.scheduler.runFor(Duration.ofMinutes(3));
        assertRefused(changeLabel("x"));

        pair.cutLink();
        pair.scheduler.runFor(Duration.ofMinutes(1));
        assertThat(changeLabel("x").outcome()).isEqualTo(Outcome.DONE);
    }

    @Test
    void trimsHistoryOnFullShardWithoutRepeatingRequest() {
        pair.restartRegion(north, node -> node.setMaxStateBytes(1));
        GroupReply.Status status = north.awaitStatus(GROUP_NAME);
        GroupRequest.Change hold = createChange("old", JobAction.HOLD_BACKUP, status);
        assertThat(north.awaitReply(GROUP_NAME, hold).result().outcome()).isEqualTo(Outcome.DONE);

        for (int index = 0; index < 70; index++) {
            completeJob(north, JobAction.UNHOLD_BACKUP, fixture.selectBackup());
            pair.scheduler.runFor(Duration.ofMillis(500));
            north.awaitReply(GROUP_NAME, hold);
            assertThat(BackupFixture.findLabel(north, fixture.backupId).held()).isFalse();
        }

        assertThat(north.awaitDetail(GROUP_NAME).history()).hasSizeBetween(16, 34);
        assertThat(north.awaitReply(GROUP_NAME, hold).result().outcome()).isEqualTo(Outcome.FAILED);
    }

    @Test
    void limitsUnacknowledgedSnapshots() {
        pair.cutLink();
        pair.awaitStatus(north, status -> status.protection() == Protection.PEER_UNREACHABLE);

        int acceptedCount = repeatUntilRefused(300, _ -> {
            completeJob(north, JobAction.TAKEOVER, JobTarget.NONE);
            return north.runJob(GROUP_NAME, JobAction.RELEASE, false, JobTarget.NONE);
        });

        assertThat(acceptedCount).isEqualTo(63);
        pair.link.healPartitions();
        pair.awaitMirrored();
        completeJob(north, JobAction.RELEASE, JobTarget.NONE);
    }

    @Test
    void limitsSnapshotsOfFlappingLinkAndStillMirrorsEveryWrite() {
        var maxSnapshotCount = new AtomicInteger();
        pair.link.setDropFilter(message -> {
            if (message instanceof MirrorMessage.CustodyQuery query) {
                maxSnapshotCount.accumulateAndGet(
                        query.report().record().snapshotIds().size(), Math::max);
            }
            return message instanceof MirrorMessage.DeltaChunk;
        });
        for (int index = 0; index < 40; index++) {
            pair.cutLink();
            pair.awaitStatus(north, status -> status.protection() == Protection.PEER_UNREACHABLE);
            pair.writeBytes(north, 512);
            pair.link.healPartitions();
            pair.scheduler.runFor(Duration.ofSeconds(6));
        }
        assertThat(maxSnapshotCount).hasValue(32);

        pair.link.setDropFilter(_ -> false);
        pair.awaitMirrored();
        south.forceTakeover(GROUP_NAME);
        assertThat(south.readImage(GROUP_NAME, null)).isEqualTo(north.readImage(GROUP_NAME, null));
    }

    @Test
    void limitsClonesThatReadFromOneGroup() {
        // A clone cannot finish its copy without space.
        north.region().listNodes().forEach(SimulatedNode::fillVolume);
        IntFunction<CommandResult> restore = index -> north.runJob(
                GROUP_NAME,
                JobAction.RESTORE_AS_GROUP,
                false,
                new JobTarget(fixture.backupId, "clone-" + index, false));

        assertThat(repeatUntilRefused(20, restore)).isEqualTo(16);

        north.region().listNodes().forEach(SimulatedNode::freeVolume);
        pair.awaitMirrored(north, "clone-0");
        assertThat(restore.apply(20).outcome()).isEqualTo(Outcome.DONE);
    }

    @Test
    void limitsChangesThatAuditTrailHasNotStored() {
        pair.scheduler.runFor(Duration.ofSeconds(10));
        Duration outage = Duration.ofMinutes(5);
        north.region().setAuditDelay(outage);
        IntFunction<CommandResult> hold = index -> north.awaitReply(
                        GROUP_NAME, createChange("hold-" + index, JobAction.HOLD_BACKUP, north.awaitStatus(GROUP_NAME)))
                .result();

        assertThat(repeatUntilRefused(300, hold)).isEqualTo(256);
        completeJob(north, JobAction.TAKEOVER, JobTarget.NONE);

        north.region().setAuditDelay(Duration.ofMillis(1));
        pair.scheduler.runFor(outage.plusSeconds(10));
        assertThat(hold.apply(300).outcome()).isEqualTo(Outcome.DONE);
    }

    @Test
    void limitsQueuedCopies() {
        pair.link.setDropFilter(message -> message instanceof MirrorMessage.DeltaChunk chunk
                && chunk.delta().isBackupCopy());
        // A primary runs 32 changes at once, and its successor inherits their copies.
        for (int round = 0; round < 4; round++) {
            GroupReply.Status status =
                    pair.awaitStatus(north, current -> current.peer().reachable());
            for (int index = 0; index < 32; index++) {
                var _ = north.region()
                        .callGroup(
                                GROUP_NAME, createChange("copy-" + round + "-" + index, JobAction.COPY_BACKUP, status));
            }
            pair.scheduler.runFor(Duration.ofSeconds(1));
            pair.restartRegion(north, _ -> {});
        }

        assertRefused(north.runJob(GROUP_NAME, JobAction.COPY_BACKUP, false, fixture.selectBackup()));
    }

    @Test
    void limitsPinnedSnapshots() {
        List<UUID> snapshotIds = new ArrayList<>();
        for (int index = 0; index < 64; index++) {
            snapshotIds.add(north.awaitReply(GROUP_NAME, new GroupRequest.PinSnapshot(null))
                    .snapshotId());
            completeJob(north, JobAction.TAKEOVER, JobTarget.NONE);
            pair.awaitMirrored();
        }

        assertThat(snapshotIds).doesNotContainNull().doesNotHaveDuplicates();
        assertThat(north.awaitReply(GROUP_NAME, new GroupRequest.PinSnapshot(null))
                        .exceedsLimit())
                .isTrue();
        pair.scheduler.runFor(Duration.ofSeconds(70));
        assertThat(north.awaitReply(GROUP_NAME, new GroupRequest.PinSnapshot(null))
                        .snapshotId())
                .isNotNull();
    }

    /** Returns how many changes preceded the refusal. */
    private static int repeatUntilRefused(int maxCount, IntFunction<CommandResult> change) {
        for (int index = 0; index < maxCount; index++) {
            CommandResult result = change.apply(index);
            if (result.outcome() == Outcome.REFUSED) {
                assertRefused(result);
                return index;
            }
        }
        throw new AssertionError("no refusal within maxCount=%d changes".formatted(maxCount));
    }

    private static void assertRefused(CommandResult result) {
        assertThat(result.reason()).as("%s", result).isEqualTo(RefusalReason.LIMIT_EXCEEDED);
    }

    private GroupRequest.Change createChange(String requestId, JobAction action, GroupReply.Status status) {
        var attempt = new GroupRequest.Attempt(
                requestId, 1, status.term(), status.epoch(), status.requestRecordCount(), "operator", false);
        return new GroupRequest.Change(attempt, action, fixture.selectBackup());
    }

    private CommandResult changeLabel(String value) {
        return applySpec(GROUP_NAME, north.awaitDetail(GROUP_NAME).spec(), value);
    }

    private CommandResult applySpec(String groupName, GroupSpec template, String labelValue) {
        var spec = new GroupSpec(
                groupName,
                template.priority(),
                template.rpoMillis(),
                template.rpoPolicy(),
                Map.of("text", labelValue),
                template.servers());
        return north.awaitReply(groupName, new GroupRequest.ApplySpec(spec, false))
                .result();
    }
}
