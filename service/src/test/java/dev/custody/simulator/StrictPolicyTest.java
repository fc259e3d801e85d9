package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.Attachment;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.model.CustodyState;
import dev.custody.model.GroupSpec;
import dev.custody.model.GroupSpec.RpoPolicy;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Names;
import dev.custody.model.Protection;
import dev.custody.model.WriteRestriction;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

final class StrictPolicyTest {
    enum Outage {
        CUT,
        TWO_STANDBY_NODES_DOWN,
        STANDBY_FULL,
        RESEED
    }

    private final PairFixture pair = new PairFixture();

    @BeforeEach
    void applyStrictPolicy() {
        applyPolicy(RpoPolicy.STRICT);
        pair.awaitMirrored();
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "RESEED")
    void holdsWritesUntilTheOutageEnds(Outage outage) {
        Runnable endOutage = startOutage(outage);
        exceedObjective(pair.north);

        assertHoldsWritesUntil(endOutage);
    }

    /** A reseeded standby lacks every write, so even the first one is held once the sender knows of the reseed. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdsWritesUntilAReseedEnds(boolean hasUnmirroredWrite) {
        if (hasUnmirroredWrite) {
            pair.writeBytes(pair.north, BLOCK_BYTES);
        }
        Runnable endOutage = startOutage(Outage.RESEED);
        pair.scheduler.runFor(Duration.ofSeconds(61));

        assertHoldsWritesUntil(endOutage);
    }

    private void assertHoldsWritesUntil(Runnable endOutage) {
        CompletableFuture<Void> write = startHeldWrite();

        endOutage.run();

        pair.awaitWrite(write);
        pair.awaitMirrored();
        assertThat(pair.north.awaitStatus(GROUP_NAME).writeRestriction()).isEqualTo(WriteRestriction.NONE);
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "STANDBY_FULL")
    void defaultPolicyKeepsWritingThroughTheOutage(Outage outage) {
        applyPolicy(RpoPolicy.ENFORCE);
        startOutage(outage);

        assertWritesPassObjective(pair.north);
    }

    /** A write that is admitted shortly before the hold could still be in progress when that begins. */
    @ParameterizedTest
    @ValueSource(ints = {52, 61})
    void admitsReadsButNoWritesWhileHeld(int ageSeconds) {
        Attachment attachment = BackupFixture.attachDisk(pair.north, GROUP_NAME, null);
        pair.cutLink();
        pair.writeBytes(pair.north, BLOCK_BYTES);
        pair.north.awaitReply(GROUP_NAME, new GroupRequest.AwaitAdmission(attachment, true));
        pair.scheduler.runFor(Duration.ofSeconds(ageSeconds));

        var admission = pair.north.region().callGroup(GROUP_NAME, new GroupRequest.AwaitAdmission(attachment, true));
        pair.north.awaitReply(GROUP_NAME, new GroupRequest.AwaitAdmission(attachment, false));
        pair.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(admission).isNotDone();
        pair.link.healPartitions();
        pair.north.awaitReply(GROUP_NAME, new GroupRequest.AwaitAdmission(attachment, true));
    }

    @Test
    void defaultPolicyHoldsWritesForAFullStandbyUntilMirroringIsPaused() {
        applyPolicy(RpoPolicy.ENFORCE);
        startOutage(Outage.STANDBY_FULL);
        exceedObjective(pair.north);

        CompletableFuture<Void> write = startHeldWrite();
        assertThat(pair.north.awaitStatus(GROUP_NAME).protection()).isEqualTo(Protection.STANDBY_FULL);

        pair.runJob(pair.north, JobAction.PAUSE_MIRROR);
        pair.awaitWrite(write);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fullStandbyWhosePrimaryFailsOrLosesTheLinkIsNoCut(boolean crashes) {
        applyPolicy(RpoPolicy.ENFORCE);
        startOutage(Outage.STANDBY_FULL);
        pair.writeBytes(pair.north, BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(5));
        SimulatedNode primary = pair.findPrimary(pair.south);
        if (crashes) {
            primary.crash();
        } else {
            pair.link.partitionNodes(
                    List.of(primary.getName()), pair.north.region().listNodeNames());
        }

        for (int second = 0; second < 90; second++) {
            pair.scheduler.runFor(Duration.ofSeconds(1));
            assertThat(pair.north.awaitStatus(PairFixture.GROUP_NAME).rpoSuspension())
                    .isNull();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void defaultPolicyHoldsWritesForAFullStandbyAfterAShortCut(boolean writesDuringCut) {
        applyPolicy(RpoPolicy.ENFORCE);
        startOutage(Outage.STANDBY_FULL);
        pair.scheduler.runFor(Duration.ofSeconds(5));
        pair.cutLink();
        if (writesDuringCut) {
            pair.writeBytes(pair.north, BLOCK_BYTES);
        }
        pair.scheduler.runFor(Duration.ofSeconds(30));
        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofSeconds(10));

        exceedObjective(pair.north);

        startHeldWrite();
    }

    @Test
    void defaultPolicyHoldsWritesForAFullStandbyThatLacksTheEpochAfterAShortCut() {
        applyPolicy(RpoPolicy.ENFORCE);
        startOutage(Outage.STANDBY_FULL);
        pair.scheduler.runFor(Duration.ofSeconds(5));
        pair.writeBytes(pair.north, BLOCK_BYTES);
        long initialEpoch = pair.north.awaitStatus(PairFixture.GROUP_NAME).epoch();
        pair.runJob(pair.north, JobAction.TAKEOVER);
        assertThat(pair.north.awaitStatus(PairFixture.GROUP_NAME).epoch()).isGreaterThan(initialEpoch);
        pair.scheduler.runFor(Duration.ofSeconds(5));
        pair.cutLink();
        pair.scheduler.runFor(Duration.ofSeconds(20));
        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofSeconds(10));

        exceedObjective(pair.north);

        startHeldWrite();
    }

    @Test
    void holdsWritesForAFullStandbyAfterATakeoverButNotDuringACut() {
        startOutage(Outage.STANDBY_FULL);
        pair.scheduler.runFor(Duration.ofSeconds(5));
        pair.writeBytes(pair.north, BLOCK_BYTES);
        pair.runJob(pair.north, JobAction.TAKEOVER);
        exceedObjective(pair.north);

        CompletableFuture<Void> write = startHeldWrite();

        pair.cutLink();
        pair.awaitWrite(write);
    }

    @ParameterizedTest
    @CsvSource({"STRICT, false", "STRICT, true", "ENFORCE, false", "ENFORCE, true"})
    void keepsHoldingWritesForAFullStandbyThroughATakeoverUntilACut(RpoPolicy policy, boolean releasesFirst) {
        applyPolicy(policy);
        startOutage(Outage.STANDBY_FULL);
        exceedObjective(pair.north);
        if (releasesFirst) {
            releaseGroup();
        }

        pair.runJob(pair.north, JobAction.TAKEOVER);
        CompletableFuture<Void> write = startHeldWrite();

        pair.cutLink();
        pair.awaitWrite(write);
    }

    @Test
    void defaultPolicyAcknowledgesNoHeldWriteAtAReleaseBesideAFullStandby() {
        applyPolicy(RpoPolicy.ENFORCE);
        Runnable endOutage = startOutage(Outage.STANDBY_FULL);
        exceedObjective(pair.north);
        CompletableFuture<Void> write = startHeldWrite();

        releaseGroup();
        assertThat(write).isNotDone();

        endOutage.run();
        pair.awaitWrite(write);
    }

    @Test
    void defaultPolicyKeepsHoldingWritesOfANewGroupThroughATakeover() {
        pair.link.setDropFilter(DeltaChunk.class::isInstance);
        pair.north.region().placeGroup("new");
        pair.north.awaitReply("new", new GroupRequest.ApplySpec(Deployment.createSpec("new", 60_000, false), false));
        pair.scheduler.runFor(Duration.ofSeconds(61));

        pair.north.runJob("new", JobAction.TAKEOVER, false, JobTarget.NONE);
        pair.scheduler.runFor(Duration.ofSeconds(10));

        assertThat(pair.north.awaitStatus("new").epoch()).isGreaterThan(1);
        assertThat(pair.north.awaitStatus("new").writeRestriction()).isEqualTo(WriteRestriction.HELD);
    }

    @Test
    void defaultPolicyHoldsWritesForAFullStandbyAfterARestartAndAShortCut() {
        applyPolicy(RpoPolicy.ENFORCE);
        startOutage(Outage.STANDBY_FULL);
        pair.scheduler.runFor(Duration.ofSeconds(5));
        pair.writeBytes(pair.north, BLOCK_BYTES);
        pair.restartRegion(pair.north, _ -> {});
        pair.cutLink();
        pair.north.clearAttachments(GROUP_NAME);
        pair.writeBytes(pair.north, BLOCK_BYTES);
        pair.link.healPartitions();

        pair.scheduler.runFor(Duration.ofSeconds(61));

        startHeldWrite();
    }

    @Test
    void defaultPolicyHoldsWritesForAFullStandbyAfterACutThatPassedTheObjective() {
        applyPolicy(RpoPolicy.ENFORCE);
        startOutage(Outage.STANDBY_FULL);
        pair.cutLink();
        exceedObjective(pair.north);
        pair.link.healPartitions();
        pair.awaitStatus(pair.north, status -> status.protection() == Protection.STANDBY_FULL);
        pair.scheduler.runFor(Duration.ofSeconds(11));

        startHeldWrite();
    }

    @Test
    void defaultPolicyHoldsWritesWhileARestoreInPlaceIsNotMirrored() {
        applyPolicy(RpoPolicy.ENFORCE);
        pair.awaitMirrored();
        String backupId = pair.south
                .runJob(GROUP_NAME, JobAction.RESEED, false, JobTarget.NONE)
                .backupId();
        pair.awaitMirrored();
        BackupFixture.completeJob(pair.south, JobAction.COPY_BACKUP, JobTarget.selectBackup(backupId));
        pair.link.setDropFilter(message -> message instanceof DeltaChunk);

        BackupFixture.completeJob(pair.north, JobAction.RESTORE_IN_PLACE, JobTarget.selectBackup(backupId));
        exceedObjective(pair.north);
        CompletableFuture<Void> write = startHeldWrite();

        pair.link.setDropFilter(_ -> false);
        pair.awaitWrite(write);
    }

    @ParameterizedTest
    @CsvSource({"ENFORCE, FAILOVER", "ENFORCE, RELEASE", "STRICT, FAILOVER"})
    void holdsWritesAfterAHandoverBeforeItsFirstDelta(RpoPolicy policy, JobAction action) {
        applyPolicy(policy);
        pair.awaitMirrored();
        pair.link.setDropFilter(
                message -> message instanceof DeltaChunk chunk && chunk.delta().epoch() == 2);
        pair.runJob(pair.north, action);
        if (action == JobAction.RELEASE) {
            pair.runJob(pair.south, JobAction.TAKEOVER);
        }
        exceedObjective(pair.south);

        CompletableFuture<Void> write = pair.startWrite(pair.south, BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofMinutes(1));
        assertThat(write).isNotDone();

        pair.link.setDropFilter(_ -> false);
        pair.awaitWrite(write);
    }

    @Test
    void holdsTheFirstWriteOnceTheStandbyIsKnownToLackItsSnapshot() {
        pair.scheduler.runFor(Duration.ofSeconds(1));
        pair.south.region().listNodes().forEach(SimulatedNode::saveDisk);
        pair.writeBytes(pair.north, BLOCK_BYTES);
        pair.awaitMirrored();
        pair.link.setDropFilter(message -> message instanceof DeltaChunk);
        pair.restartRegion(pair.south, SimulatedNode::rollBackDisk);
        pair.awaitStatus(pair.north, status -> status.lagSeconds() == null);

        CompletableFuture<Void> write = startHeldWrite();

        pair.link.setDropFilter(_ -> false);
        pair.runJob(pair.south, JobAction.RESEED);
        pair.awaitWrite(write);
    }

    @Test
    void holdsWritesAfterPrimaryChangeAndRegionRestart() {
        pair.cutLink();
        exceedObjective(pair.north);

        pair.findPrimary(pair.north).crash();
        pair.scheduler.runFor(Duration.ofSeconds(10));
        startHeldWrite();

        pair.restartRegion(pair.north, _ -> {});
        pair.north.clearAttachments(GROUP_NAME);
        startHeldWrite();
    }

    @Test
    void followsPolicyChangesDuringACut() {
        pair.cutLink();
        exceedObjective(pair.north);
        CompletableFuture<Void> write = startHeldWrite();

        applyPolicy(RpoPolicy.ENFORCE);
        pair.awaitWrite(write);

        applyPolicy(RpoPolicy.STRICT);
        startHeldWrite();
    }

    @Test
    void acknowledgesNoHeldWriteAtARelease() {
        pair.cutLink();
        exceedObjective(pair.north);
        CompletableFuture<Void> write = startHeldWrite();

        pair.runJob(pair.north, JobAction.RELEASE);
        pair.scheduler.runFor(Duration.ofSeconds(30));

        assertThat(write).isNotDone();
        assertThat(pair.north.awaitStatus(GROUP_NAME).writeRestriction()).isEqualTo(WriteRestriction.NONE);
    }

    @Test
    void defaultPolicyKeepsWritingWhileARestoredGroupIsSeeded() {
        applyPolicy(RpoPolicy.ENFORCE);
        pair.awaitMirrored();
        String backupId = pair.south
                .runJob(GROUP_NAME, JobAction.RESEED, false, JobTarget.NONE)
                .backupId();
        pair.awaitMirrored();
        pair.link.setDropFilter(DeltaChunk.class::isInstance);
        BackupFixture.completeJob(pair.south, JobAction.RESTORE_AS_GROUP, new JobTarget(backupId, "copy", false));
        pair.scheduler.runFor(Duration.ofSeconds(61));

        assertThat(pair.south.awaitStatus("copy").protection()).isEqualTo(Protection.SEEDING);
        assertThat(pair.south.awaitStatus("copy").writeRestriction()).isEqualTo(WriteRestriction.NONE);
    }

    @Test
    void defaultPolicyHoldsWritesOfANewGroupBeforeItsFirstDelta() {
        pair.link.setDropFilter(DeltaChunk.class::isInstance);
        pair.north.region().placeGroup("new");
        pair.north.awaitReply("new", new GroupRequest.ApplySpec(Deployment.createSpec("new", 60_000, false), false));
        pair.scheduler.runFor(Duration.ofSeconds(61));
        assertThat(pair.north.awaitStatus("new").writeRestriction()).isEqualTo(WriteRestriction.HELD);

        pair.link.setDropFilter(_ -> false);
        pair.awaitMirrored(pair.north, "new");
        assertThat(pair.north.awaitStatus("new").writeRestriction()).isEqualTo(WriteRestriction.NONE);
    }

    @Test
    void defaultPolicyHoldsWritesOfANewGroupThatPrecedeItsContactWithAFullStandby() {
        Runnable endOutage = startOutage(Outage.STANDBY_FULL);
        pair.scheduler.runFor(Duration.ofSeconds(5));
        pair.cutLink();
        pair.north.region().placeGroup("new");
        pair.north.awaitReply("new", new GroupRequest.ApplySpec(Deployment.createSpec("new", 60_000, false), false));
        assertThat(new ModelDisk(pair.north, "new", null, new byte[BLOCK_BYTES]).tryWrite())
                .isNull();
        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofSeconds(61));

        assertThat(pair.north.awaitStatus("new").writeRestriction()).isEqualTo(WriteRestriction.HELD);
        assertThat(pair.north.awaitStatus("new").protection()).isEqualTo(Protection.STANDBY_FULL);

        endOutage.run();
        pair.awaitMirrored(pair.north, "new");
        assertThat(pair.north.awaitStatus("new").writeRestriction()).isEqualTo(WriteRestriction.NONE);
    }

    @ParameterizedTest
    @EnumSource(names = {"PAUSE_MIRROR", "TAKEOVER"})
    void staysSuspendedUntilProtectedAgain(JobAction action) {
        pair.cutLink();
        exceedObjective(pair.north);
        CompletableFuture<Void> write = startHeldWrite();

        pair.runJob(pair.north, action);
        pair.awaitWrite(write);
        pair.runJob(pair.north, JobAction.RESUME_MIRROR);
        pair.restartRegion(pair.north, _ -> {});
        pair.north.clearAttachments(GROUP_NAME);
        assertWritesPassObjective(pair.north);

        pair.link.healPartitions();
        pair.awaitMirrored();
        pair.cutLink();
        exceedObjective(pair.north);
        startHeldWrite();
    }

    @Test
    void takeoverSuspendsEachRegionOnceItKnowsOfIt() {
        pair.cutLink();
        exceedObjective(pair.north);

        pair.runJob(pair.south, JobAction.TAKEOVER);
        assertWritesPassObjective(pair.south);
        CompletableFuture<Void> write = startHeldWrite();

        pair.link.healPartitions();
        pair.awaitWrite(write);
    }

    @Test
    void neverHoldsTheWritesOfADrill() {
        pair.runJob(pair.south, JobAction.START_DRILL);
        var disk = new ModelDisk(pair.south, Names.formatDrillName(GROUP_NAME), null, new byte[BLOCK_BYTES]);
        assertThat(disk.tryWrite()).isNull();

        pair.scheduler.runFor(Duration.ofSeconds(61));

        assertThat(disk.tryWrite()).isNull();
    }

    /** Returns the action that ends the outage. */
    private Runnable startOutage(Outage outage) {
        var nodes = pair.south.region().listNodes();
        return switch (outage) {
            case CUT -> {
                pair.cutLink();
                yield pair.link::healPartitions;
            }
            case TWO_STANDBY_NODES_DOWN -> {
                nodes.subList(0, 2).forEach(SimulatedNode::crash);
                yield () -> nodes.subList(0, 2).forEach(SimulatedNode::start);
            }
            case STANDBY_FULL -> {
                nodes.forEach(SimulatedNode::fillVolume);
                yield () -> nodes.forEach(SimulatedNode::freeVolume);
            }
            case RESEED -> {
                pair.link.setDropFilter(message -> message instanceof DeltaChunk);
                pair.south.operator().submitJob(JobAction.RESEED, false, pair.south.awaitStatus(GROUP_NAME));
                yield () -> pair.link.setDropFilter(_ -> false);
            }
        };
    }

    private void applyPolicy(RpoPolicy policy) {
        GroupSpec spec = pair.north.awaitDetail(GROUP_NAME).spec();
        pair.north.awaitReply(GROUP_NAME, new GroupRequest.ApplySpec(Deployment.replacePolicy(spec, policy), false));
    }

    /** Does not wait for the job, which needs the final snapshot to arrive. */
    private void releaseGroup() {
        pair.north.operator().submitJob(JobAction.RELEASE, false, pair.north.awaitStatus(GROUP_NAME));
        pair.awaitStatus(pair.north, status -> status.state() == CustodyState.RELEASED);
        pair.scheduler.runFor(Duration.ofSeconds(30));
    }

    private void exceedObjective(Site site) {
        pair.writeBytes(site, BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(61));
    }

    private void assertWritesPassObjective(Site site) {
        exceedObjective(site);
        pair.writeBytes(site, BLOCK_BYTES);
        assertThat(site.awaitStatus(GROUP_NAME).writeRestriction()).isEqualTo(WriteRestriction.NONE);
    }

    private CompletableFuture<Void> startHeldWrite() {
        CompletableFuture<Void> write = pair.startWrite(pair.north, BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofMinutes(3));
        assertThat(write).isNotDone();
        assertThat(pair.north.awaitStatus(GROUP_NAME).writeRestriction()).isEqualTo(WriteRestriction.HELD);
        return write;
    }
}
