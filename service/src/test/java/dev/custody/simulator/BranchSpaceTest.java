package dev.custody.simulator;

import static dev.custody.simulator.BackupFixture.completeJob;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.MirrorMessage;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.model.Blocks;
import dev.custody.model.CommandResult;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import dev.custody.model.RefusalReason;
import dev.custody.storage.StorageOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** South has written 8 MiB during a split, and north's volumes are small. */
final class BranchSpaceTest {
    private static final int BRANCH_BYTES = 8 << 20;
    private static final int WRITE_BYTES = 64 << 10;
    private static final String OTHER_NAME = "billing";

    private final PairFixture pair = new PairFixture(1, BRANCH_BYTES);
    private final Site north = pair.north;
    private final Site south = pair.south;

    @Test
    void discardsBranchForWriter() {
        mirrorBranch();
        setFreeBytes(BRANCH_BYTES / 2);

        fillDisk(north, GROUP_NAME).checkAll();

        assertThat(north.awaitStatus(GROUP_NAME).peerBranch().heldSnapshotTimeMillis())
                .isNull();
    }

    @Test
    void discardsBranchForResyncOfAnotherGroup() {
        GroupSpec spec = north.awaitDetail(GROUP_NAME).spec();
        north.region().placeGroup(OTHER_NAME);
        var otherSpec =
                new GroupSpec(OTHER_NAME, 5, spec.rpoMillis(), spec.rpoPolicy(), Map.of(), spec.servers(), null, false);
        north.awaitReply(OTHER_NAME, new GroupRequest.ApplySpec(otherSpec, false));
        pair.awaitMirrored(north, OTHER_NAME);
        south.forceTakeover(OTHER_NAME);
        fillDisk(south, OTHER_NAME);
        mirrorBranch();
        setFreeBytes(BRANCH_BYTES / 2);

        CommandResult result = north.runJob(OTHER_NAME, JobAction.RESYNC, false, JobTarget.NONE);

        assertThat(result.outcome()).as("%s", result).isEqualTo(Outcome.DONE);
        pair.awaitMirrored(south, OTHER_NAME);
    }

    @Test
    void refusesResyncThatFitsOnlyOnNodeWithAnotherBranch() {
        GroupSpec spec = north.awaitDetail(GROUP_NAME).spec();
        north.region()
                .getCatalog()
                .createPlacement(OTHER_NAME, List.of(pair.findPrimary(north).getName()));
        var otherSpec = new GroupSpec(OTHER_NAME, 5, spec.rpoMillis(), spec.rpoPolicy(), Map.of(), spec.servers());
        north.awaitReply(OTHER_NAME, new GroupRequest.ApplySpec(otherSpec, false));
        pair.awaitMirrored(north, OTHER_NAME);
        south.forceTakeover(OTHER_NAME);
        fillDisk(south, OTHER_NAME);
        pair.scheduler.runFor(Duration.ofMinutes(1));
        assertThat(north.awaitStatus(OTHER_NAME).peerBranch().heldBytes()).isEqualTo(BRANCH_BYTES);
        splitDuringCut();
        setFreeBytes(BRANCH_BYTES / 2);
        pair.link.healPartitions();
        pair.awaitStatus(north, status -> status.splitBrainRisk());

        CommandResult result = north.runJob(GROUP_NAME, JobAction.RESYNC, false, JobTarget.NONE);

        assertThat(result.reason()).as("%s", result).isEqualTo(RefusalReason.INSUFFICIENT_SPACE);
    }

    @Test
    void refusesSecondResyncThatOtherNodeLeads() {
        splitGroupsOfTwoPrimaries(BRANCH_BYTES * 3 / 2);

        List<Outcome> outcomes = Stream.of(GROUP_NAME, OTHER_NAME)
                .map(name -> north.runJob(name, JobAction.RESYNC, false, JobTarget.NONE)
                        .outcome())
                .toList();

        assertThat(outcomes).containsExactly(Outcome.DONE, Outcome.REFUSED);
    }

    @ParameterizedTest
    @CsvSource({"3, 1", "6, 2"})
    void acceptsOnlyTheSimultaneousResyncsThatFit(long freeHalfCount, int expectedCount) {
        splitGroupsOfTwoPrimaries(BRANCH_BYTES / 2 * freeHalfCount);
        List<GroupRequest.StandDown> requests =
                Stream.of(GROUP_NAME, OTHER_NAME).map(this::createStandDown).toList();

        List<CompletableFuture<GroupReply.Command>> replies = List.of(
                north.region().callGroup(GROUP_NAME, requests.get(0)),
                north.region().callGroup(OTHER_NAME, requests.get(1)));
        pair.scheduler.runFor(Duration.ofSeconds(30));

        assertThat(replies)
                .filteredOn(reply -> reply.resultNow().result().outcome() == Outcome.DONE)
                .hasSize(expectedCount);
    }

    /** The blocks and their indexes would fit, but not the padding of bulk files and the log. */
    @Test
    void refusesResyncThatFitsOnlyWithoutItsOverhead() {
        splitGroupsOfTwoPrimaries(StorageOptions.SMALL.reservedBytes() + BRANCH_BYTES + BRANCH_BYTES / 16);

        CommandResult result = north.runJob(OTHER_NAME, JobAction.RESYNC, false, JobTarget.NONE);

        assertThat(result.reason()).as("%s", result).isEqualTo(RefusalReason.INSUFFICIENT_SPACE);
    }

    /** Both deltas would fit with the overhead of the second, but not with the indexes and the log of the first too. */
    @Test
    void reservesOverheadOfEarlierResync() {
        splitGroupsOfTwoPrimaries(StorageOptions.SMALL.reservedBytes() + 2 * BRANCH_BYTES + BRANCH_BYTES / 5);

        completeJob(north, JobAction.RESYNC, JobTarget.NONE);
        CommandResult result = north.runJob(OTHER_NAME, JobAction.RESYNC, false, JobTarget.NONE);

        assertThat(result.reason()).as("%s", result).isEqualTo(RefusalReason.INSUFFICIENT_SPACE);
    }

    private GroupRequest.StandDown createStandDown(String groupName) {
        GroupReply.Status status = north.awaitStatus(groupName);
        var attempt = new GroupRequest.Attempt(
                "resync", 1, status.term(), status.epoch(), status.requestRecordCount(), "operator", false);
        return new GroupRequest.StandDown(attempt, null, false);
    }

    private void splitGroupsOfTwoPrimaries(long freeBytes) {
        GroupSpec spec = north.awaitDetail(GROUP_NAME).spec();
        List<String> replicas = new ArrayList<>(north.region().listNodeNames());
        replicas.sort(Comparator.comparing(pair.findPrimary(north).getName()::equals));
        north.region().getCatalog().createPlacement(OTHER_NAME, replicas);
        var otherSpec =
                new GroupSpec(OTHER_NAME, 5, spec.rpoMillis(), spec.rpoPolicy(), Map.of(), spec.servers(), null, false);
        north.awaitReply(OTHER_NAME, new GroupRequest.ApplySpec(otherSpec, false));
        pair.awaitMirrored(north, OTHER_NAME);
        pair.link.setDropFilter(DeltaChunk.class::isInstance);
        for (String groupName : List.of(GROUP_NAME, OTHER_NAME)) {
            south.forceTakeover(groupName);
            fillDisk(south, groupName);
        }
        setFreeBytes(freeBytes);
    }

    @Test
    void namesFullStandbyDuringResync() {
        splitDuringCut();
        pair.link.setDropFilter(DeltaChunk.class::isInstance);
        pair.link.healPartitions();
        completeJob(north, JobAction.RESYNC, JobTarget.NONE);

        north.region().listNodes().forEach(SimulatedNode::fillVolume);

        pair.awaitStatus(south, status -> status.protection() == Protection.STANDBY_FULL);
    }

    @Test
    void keepsBranchOnFullVolumeUntilSourceAnswers() {
        mirrorBranch();
        pair.cutLink();
        setFreeBytes(0);
        pair.scheduler.runFor(Duration.ofMinutes(1));
        assertThat(north.awaitStatus(GROUP_NAME).peerBranch().heldBytes()).isEqualTo(BRANCH_BYTES);

        pair.link.healPartitions();

        pair.awaitStatus(north, status -> status.peerBranch().heldBytes() == 0);
        pair.awaitStatus(south, status -> status.peerBranch().remainingBytes() == BRANCH_BYTES);
    }

    @Test
    void resyncsOnVolumeTooSmallForBranch() {
        pair.cutLink();
        pair.runJob(south, JobAction.TAKEOVER);
        pair.writeBytes(south, BRANCH_BYTES / 2);
        setFreeBytes(BRANCH_BYTES * 3 / 4);
        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofSeconds(20));
        assertThat(north.awaitStatus(GROUP_NAME).peerBranch().heldBytes()).isZero();

        completeJob(north, JobAction.RESYNC, JobTarget.NONE);

        pair.awaitMirrored(south, GROUP_NAME);
    }

    @Test
    void resyncsBesideLargeBackupOnVolumeTooSmallForBranch() {
        pair.cutLink();
        pair.runJob(south, JobAction.TAKEOVER);
        pair.writeBytes(south, BRANCH_BYTES / 8);
        fillDisk(north, GROUP_NAME);
        pair.scheduler.runFor(Duration.ofMinutes(1));
        setFreeBytes(BRANCH_BYTES * 7 / 16);
        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofSeconds(20));
        assertThat(north.awaitStatus(GROUP_NAME).peerBranch().heldBytes()).isZero();

        completeJob(north, JobAction.RESYNC, JobTarget.NONE);

        pair.awaitMirrored(south, GROUP_NAME);
    }

    @Test
    void delaysSecondCopyUntilSpaceIsSpare() {
        ModelDisk southDisk = splitDuringCut();
        setFreeBytes(BRANCH_BYTES / 2);
        pair.link.healPartitions();
        pair.runJob(north, JobAction.TAKEOVER);
        String backupId = completeJob(south, JobAction.RESYNC, JobTarget.NONE).backupId();
        pair.awaitMirrored();
        pair.scheduler.runFor(Duration.ofMinutes(1));
        assertThat(north.awaitStatus(GROUP_NAME).backupCount()).isZero();

        north.region().listNodes().forEach(SimulatedNode::freeVolume);

        pair.awaitStatus(north, status -> status.backupCount() == 1);
        SplitFixture.checkContent(north, backupId, southDisk);
    }

    @Test
    void needsNoSpaceInSecondCopyForDeltaThatBranchCompletesAfterSeal() {
        ModelDisk southDisk = splitDuringCut();
        setFreeBytes(2 * BRANCH_BYTES);
        pair.link.setDropFilter(
                message -> message instanceof DeltaChunk chunk && chunk.endAddress() == Blocks.END_ADDRESS);
        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofSeconds(30));
        String backupId = standDownSouth();

        pair.link.setDropFilter(_ -> false);

        pair.awaitStatus(north, status -> status.backupCount() == 1);
        SplitFixture.checkContent(north, backupId, southDisk);
    }

    @Test
    void needsNoSpaceInSecondCopyForOverwrittenBlocks() {
        splitDuringCut();
        pair.runJob(south, JobAction.RELEASE);
        pair.runJob(south, JobAction.TAKEOVER);
        ModelDisk southDisk = fillDisk(south, GROUP_NAME);
        setFreeBytes(2 * BRANCH_BYTES);
        pair.link.healPartitions();

        String backupId = standDownSouth();

        pair.awaitStatus(north, status -> status.backupCount() == 1);
        SplitFixture.checkContent(north, backupId, southDisk);
    }

    @Test
    void sendsSecondCopyThatFitsBeforeEarlierOneThatDoesNot() {
        ModelDisk largeDisk = splitDuringCut();
        setFreeBytes(BRANCH_BYTES);
        pair.link.healPartitions();
        largeDisk.close();
        String largeId = standDownSouth();
        pair.awaitMirrored();
        pair.runJob(south, JobAction.TAKEOVER);
        var smallDisk = new ModelDisk(south, GROUP_NAME, null, new byte[BRANCH_BYTES]);
        smallDisk.writeDenseRange(0, WRITE_BYTES);

        String smallId = standDownSouth();

        pair.awaitStatus(north, status -> status.backupCount() == 1);
        SplitFixture.checkContent(north, smallId, smallDisk);
        north.region().listNodes().forEach(SimulatedNode::freeVolume);
        pair.awaitStatus(north, status -> status.backupCount() == 2);
        SplitFixture.checkContent(north, largeId, largeDisk);
    }

    @Test
    void sendsSecondCopyThatFitsBeforePartlyStagedOneThatDoesNot() {
        splitDuringCut().close();
        setFreeBytes(BRANCH_BYTES);
        pair.link.healPartitions();
        standDownSouth();
        pair.awaitMirrored();
        var firstCopyId = new AtomicReference<UUID>();
        pair.link.setDropFilter(message -> message instanceof DeltaChunk chunk
                && chunk.endAddress() == Blocks.END_ADDRESS
                && chunk.delta()
                        .targetId()
                        .equals(firstCopyId.updateAndGet(
                                id -> id == null ? chunk.delta().targetId() : id)));
        north.region().listNodes().forEach(SimulatedNode::freeVolume);
        pair.scheduler.runUntil(
                "the first copy is partly staged", () -> firstCopyId.get() != null, Duration.ofMinutes(1));
        pair.runJob(south, JobAction.TAKEOVER);
        pair.writeBytes(south, WRITE_BYTES);
        String smallId = standDownSouth();
        pair.scheduler.runFor(Duration.ofMinutes(1));

        // Between one and two reserves of available space, a staged copy neither continues nor is discarded.
        setFreeBytes(StorageOptions.SMALL.reservedBytes() * 5 / 2);
        pair.scheduler.runFor(Duration.ofSeconds(10));
        pair.link.setDropFilter(_ -> false);
        pair.scheduler.runFor(Duration.ofMinutes(5));

        assertThat(north.awaitDetail(GROUP_NAME).backups())
                .anyMatch(backup -> backup.id().equals(smallId));
    }

    @Test
    void countsNoAdoptedDataInLaterResync() {
        mirrorBranch();
        pair.link.setDropFilter(message -> switch (message) {
            case MirrorMessage.CustodyQuery query ->
                query.report().record().custody().isStandby();
            case MirrorMessage.CustodyAnswer answer ->
                answer.report().record().custody().isStandby();
            default -> message instanceof DeltaChunk;
        });
        completeJob(north, JobAction.RESYNC, JobTarget.NONE);
        north.forceTakeover(GROUP_NAME);
        pair.scheduler.runFor(Duration.ofSeconds(10));
        pair.runJob(south, JobAction.TAKEOVER);
        for (int passCount = 0; passCount < 12; passCount++) {
            pair.writeBytes(south, BRANCH_BYTES / 16);
            completeJob(south, JobAction.CREATE_BACKUP, JobTarget.describeRecoveryPoint(null, true));
        }
        setFreeBytes(BRANCH_BYTES / 2);

        completeJob(north, JobAction.RESYNC, JobTarget.NONE);

        pair.link.setDropFilter(_ -> false);
        pair.awaitMirrored(south, GROUP_NAME);
    }

    @Test
    void pausesSecondCopyDuringResync() {
        splitDuringCut();
        ModelDisk northDisk = fillDisk(north, GROUP_NAME);
        var copiedBytes = new AtomicLong();
        var copiedBytesDuringResync = new AtomicLong();
        pair.link.setDropFilter(message -> {
            if (message instanceof DeltaChunk chunk && chunk.delta().epoch() == 2) {
                copiedBytesDuringResync.set(copiedBytes.get());
            } else if (message instanceof DeltaChunk chunk) {
                copiedBytes.addAndGet(chunk.payload().getByteCount());
            }
            return false;
        });
        pair.link.healPartitions();

        String backupId = completeJob(north, JobAction.RESYNC, JobTarget.NONE).backupId();

        pair.awaitStatus(south, status -> status.backupCount() == 1);
        SplitFixture.checkContent(south, backupId, northDisk);
        assertThat(copiedBytesDuringResync).hasValueLessThan(BRANCH_BYTES / 8);
    }

    private ModelDisk splitDuringCut() {
        pair.cutLink();
        pair.runJob(south, JobAction.TAKEOVER);
        return fillDisk(south, GROUP_NAME);
    }

    private String standDownSouth() {
        pair.scheduler.runFor(Duration.ofSeconds(10));
        pair.runJob(north, JobAction.TAKEOVER);
        return completeJob(south, JobAction.RESYNC, JobTarget.NONE).backupId();
    }

    private void mirrorBranch() {
        splitDuringCut();
        pair.link.healPartitions();
        pair.awaitStatus(
                north,
                status -> status.peerBranch() != null && status.peerBranch().heldSnapshotTimeMillis() != null);
        pair.scheduler.runFor(Duration.ofSeconds(30));
    }

    private static ModelDisk fillDisk(Site site, String groupName) {
        var disk = new ModelDisk(site, groupName, null, new byte[BRANCH_BYTES]);
        for (int offset = 0; offset < BRANCH_BYTES; offset += WRITE_BYTES) {
            disk.writeDenseRange(offset, WRITE_BYTES);
        }
        return disk;
    }

    private void setFreeBytes(long byteCount) {
        for (SimulatedNode node : north.region().listNodes()) {
            node.getVolume().setCapacityBytes(node.getVolume().getAllocatedBytes() + byteCount);
        }
        pair.scheduler.runFor(Duration.ofSeconds(1));
    }
}
