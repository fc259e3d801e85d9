package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.peer.PathMessage;
import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.MirrorMessage;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.mirror.link.LinkMessage.CreditGrant;
import dev.custody.mirror.link.LinkStatus;
import dev.custody.model.GroupSpec;
import dev.custody.model.GroupSpec.RpoPolicy;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.Protection;
import dev.custody.model.SuspensionReason;
import dev.custody.model.WriteRestriction;
import dev.custody.replication.ReplicationMessage.ReplicationBatch;
import dev.custody.simulation.CatalogStore;
import dev.custody.storage.StorageOptions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The RPO is held unless the status names a suspension. */
final class RpoSuspensionTest {
    private final PairFixture pair = new PairFixture();
    private final GroupSpec spec = pair.north.awaitDetail(GROUP_NAME).spec();

    @ParameterizedTest
    @EnumSource(names = {"CUT", "SPLIT", "PAUSE", "RESEED"})
    void namesTheReasonUntilTheGroupHasCaughtUp(SuspensionReason reason) {
        pair.link.setDropFilter(DeltaChunk.class::isInstance);
        pair.writeBytes(pair.north, BLOCK_BYTES);
        Runnable endCause = startCause(reason);
        pair.scheduler.runFor(Duration.ofSeconds(61));
        assertThat(pair.north.awaitStatus(GROUP_NAME).rpoSuspension()).isEqualTo(reason);

        endCause.run();
        pair.restartRegion(pair.north, _ -> {});
        pair.writeBytes(pair.north, BLOCK_BYTES);
        assertThat(pair.north.awaitStatus(GROUP_NAME).rpoSuspension()).isEqualTo(reason);

        pair.link.setDropFilter(_ -> false);
        Status status = pair.awaitStatus(pair.north, current -> current.protection() == Protection.PROTECTED);
        assertThat(status.rpoSuspension()).isNull();
        pair.link.setDropFilter(DeltaChunk.class::isInstance);
        assertHoldsWritesAtRpo(pair.north);
    }

    @ParameterizedTest
    @EnumSource(names = {"CUT", "SPLIT", "PAUSE", "RESEED"})
    void holdsWritesOnceAFullStandbyBlocksTheCatchUp(SuspensionReason reason) {
        startCatchUp(reason);

        pair.south
                .region()
                .listNodes()
                .forEach(node -> node.getVolume().setMaxFreeBytes(StorageOptions.SMALL.reservedBytes()));
        pair.scheduler.runFor(Duration.ofSeconds(20));

        assertHoldsWritesUntilAPause();
    }

    @Test
    void holdsWritesOnceAStandbyThatIsFullMostOfTheTimeBlocksTheCatchUp() {
        startCatchUp(SuspensionReason.CUT);
        List<SimulatedNode> nodes = pair.south.region().listNodes();

        for (int round = 0; round < 6; round++) {
            nodes.forEach(node -> node.getVolume().setMaxFreeBytes(StorageOptions.SMALL.reservedBytes()));
            pair.scheduler.runFor(Duration.ofSeconds(5));
            nodes.forEach(node -> node.getVolume().setMaxFreeBytes(1L << 30));
            pair.scheduler.runFor(Duration.ofSeconds(2));
        }

        assertHoldsWritesUntilAPause();
    }

    @Test
    void holdsWritesOnceLostLargePacketsBlockTheCatchUp() {
        startCatchUp(SuspensionReason.CUT);

        for (String sender : pair.north.region().listNodeNames()) {
            pair.south.region().listNodeNames().forEach(receiver -> pair.link.dropBulkMessages(sender, receiver));
        }
        pair.link.setDropFilter(_ -> false);
        pair.scheduler.runFor(Duration.ofSeconds(55));

        assertHoldsWritesUntilAPause();
    }

    @Test
    void holdsNoWriteOfACatchUpForAShortShortageOfSpace() {
        startCatchUp(SuspensionReason.CUT);
        var writer = new TimedWriter(pair.scheduler, pair.north);
        long startMillis = pair.scheduler.getTimeMillis();

        pair.south
                .region()
                .listNodes()
                .forEach(node -> node.getVolume().setMaxFreeBytes(StorageOptions.SMALL.reservedBytes()));
        pair.awaitStatus(pair.north, status -> status.protection() == Protection.STANDBY_FULL);
        pair.scheduler.runFor(Duration.ofSeconds(3));
        pair.south.region().listNodes().forEach(node -> node.getVolume().setMaxFreeBytes(1L << 30));
        pair.scheduler.runFor(Duration.ofMinutes(2));

        assertThat(writer.measureLongestGapMillis(startMillis)).isLessThan(1_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdsNoWriteOfAHealedSplitThatAwaitsItsOperator(boolean isPeerFull) {
        pair.cutLink();
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.writeBytes(pair.south, BLOCK_BYTES);
        if (isPeerFull) {
            fillStandby(false);
        }
        pair.link.healPartitions();
        List<TimedWriter> writers = (isPeerFull ? Stream.of(pair.north) : Stream.of(pair.north, pair.south))
                .map(site -> new TimedWriter(pair.scheduler, site))
                .toList();
        long startMillis = pair.scheduler.getTimeMillis();

        pair.scheduler.runFor(Duration.ofMinutes(3));

        assertThat(pair.north.awaitStatus(GROUP_NAME).rpoSuspension()).isEqualTo(SuspensionReason.SPLIT);
        assertThat(writers)
                .allSatisfy(writer ->
                        assertThat(writer.measureLongestGapMillis(startMillis)).isLessThan(1_000));
    }

    @ParameterizedTest
    @ValueSource(ints = {BLOCK_BYTES, 1 << 20})
    void holdsNoWriteWhenTheStandbyRegionIsLost(int unmirroredBytes) {
        pair.link.setDropFilter(DeltaChunk.class::isInstance);
        pair.writeBytes(pair.north, unmirroredBytes);
        pair.scheduler.runFor(Duration.ofSeconds(50));
        var writer = new TimedWriter(pair.scheduler, pair.north);
        long startMillis = pair.scheduler.getTimeMillis();

        pair.south.region().listNodes().forEach(SimulatedNode::crash);
        pair.scheduler.runFor(Duration.ofMinutes(3));

        assertThat(writer.measureLongestGapMillis(startMillis)).isLessThan(1_000);
    }

    /** The link delivers nothing for a while, as when it becomes slow behind a queue of the region's own chunks. */
    @ParameterizedTest
    @ValueSource(ints = {1, 45})
    void defersACutThatItsOwnChunksExplainUnlessThatHoldsWrites(int unmirroredSeconds) {
        pair.link.setDropFilter(DeltaChunk.class::isInstance);
        pair.north
                .region()
                .getNetwork()
                .setMessageTransform(message -> message instanceof CreditGrant grant
                        ? new CreditGrant(
                                grant.limitBytes(),
                                grant.chunkBytes(),
                                grant.criticalBytes(),
                                new LinkStatus(0, true, 40, 40, 2 << 20, false),
                                grant.resources())
                        : message);
        var writer = new TimedWriter(pair.scheduler, pair.north);
        pair.scheduler.runFor(Duration.ofSeconds(unmirroredSeconds));
        long startMillis = pair.scheduler.getTimeMillis();

        pair.cutLink();
        pair.scheduler.runFor(Duration.ofSeconds(12));

        assertThat(pair.north.awaitStatus(GROUP_NAME).rpoSuspension())
                .isEqualTo(unmirroredSeconds == 1 ? null : SuspensionReason.CUT);
        pair.scheduler.runFor(Duration.ofSeconds(25));
        assertThat(pair.north.awaitStatus(GROUP_NAME).rpoSuspension()).isEqualTo(SuspensionReason.CUT);
        assertThat(writer.measureLongestGapMillis(startMillis)).isLessThan(1_000);
    }

    /** The cause has lasted beyond the RPO and has ended. No chunk arrives. */
    private void startCatchUp(SuspensionReason reason) {
        pair.link.setDropFilter(DeltaChunk.class::isInstance);
        pair.writeBytes(pair.north, BLOCK_BYTES);
        Runnable endCause = startCause(reason);
        pair.scheduler.runFor(Duration.ofSeconds(61));
        endCause.run();
        byte[] block = new byte[BLOCK_BYTES];
        pair.scheduler.getRandom().nextBytes(block);
        pair.awaitWrite(pair.startWrite(pair.north, 1 << 19, block));
        assertThat(pair.north.awaitStatus(GROUP_NAME).rpoSuspension()).isEqualTo(reason);
    }

    private void assertHoldsWritesUntilAPause() {
        CompletableFuture<Void> write = pair.startWrite(pair.north, BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofMinutes(1));
        assertThat(write).isNotDone();
        assertThat(pair.north.awaitStatus(GROUP_NAME).rpoSuspension()).isNull();

        pair.runJob(pair.north, JobAction.PAUSE_MIRROR);
        pair.awaitWrite(write);
    }

    /** Returns the action that ends the cause. */
    private Runnable startCause(SuspensionReason reason) {
        return switch (reason) {
            case CUT -> {
                pair.cutLink();
                yield pair.link::healPartitions;
            }
            case PAUSE -> {
                pair.runJob(pair.north, JobAction.PAUSE_MIRROR);
                yield () -> pair.runJob(pair.north, JobAction.RESUME_MIRROR);
            }
            case SPLIT -> {
                pair.runJob(pair.south, JobAction.TAKEOVER);
                pair.awaitStatus(pair.north, Status::splitBrainRisk);
                pair.runJob(pair.north, JobAction.TAKEOVER);
                yield () -> pair.runJob(pair.south, JobAction.RESYNC);
            }
            default -> {
                pair.runJob(pair.south, JobAction.RESEED);
                yield () -> {};
            }
        };
    }

    @ParameterizedTest
    @EnumSource(names = {"CUT", "PAUSE"})
    void changeToEnforceHoldsWritesOfAGroupThatIsBehindAfterTheCause(SuspensionReason reason) {
        applyPolicy(pair.north, RpoPolicy.REPORT);
        pair.link.setDropFilter(DeltaChunk.class::isInstance);
        pair.writeBytes(pair.north, BLOCK_BYTES);
        Runnable endCause = startCause(reason);
        pair.scheduler.runFor(Duration.ofSeconds(61));
        endCause.run();
        pair.scheduler.runFor(Duration.ofSeconds(10));

        applyPolicy(pair.north, RpoPolicy.ENFORCE);

        assertHoldsWritesUntilAPause();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdsWritesOfAGroupThatItsStandbyCannotPlaceUnlessThatHasNoQuorum(boolean hasQuorum) {
        CatalogStore catalog = pair.south.region().getCatalog();
        catalog.setPlacementRequestHandler(_ -> {});
        pair.south.region().listNodeNames().forEach(name -> catalog.setConnected(name, hasQuorum));
        var newSpec = new GroupSpec("new", 5, 60_000, RpoPolicy.ENFORCE, spec.labels(), spec.servers(), null, true);
        pair.north.region().placeGroup(newSpec.name());
        pair.north.awaitReply(newSpec.name(), new GroupRequest.ApplySpec(newSpec, false));
        new ModelDisk(pair.north, newSpec.name(), null, new byte[1 << 20]).writeDenseRange(0, BLOCK_BYTES);

        pair.scheduler.runFor(Duration.ofMinutes(3));

        Status status = pair.north.awaitStatus(newSpec.name());
        assertThat(status.rpoSuspension()).isEqualTo(hasQuorum ? null : SuspensionReason.CUT);
        assertThat(status.writeRestriction()).isEqualTo(hasQuorum ? WriteRestriction.HELD : WriteRestriction.NONE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void endsTheSuspensionOfACutOnlyIfTheStandbyCannotPlaceTheGroup(boolean placesGroup) {
        if (!placesGroup) {
            pair.south.region().getCatalog().setPlacementRequestHandler(_ -> {});
        }
        pair.cutLink();
        pair.link.setDropFilter(DeltaChunk.class::isInstance);
        var newSpec = new GroupSpec("new", 5, 60_000, RpoPolicy.ENFORCE, spec.labels(), spec.servers(), null, true);
        pair.north.region().placeGroup(newSpec.name());
        pair.north.awaitReply(newSpec.name(), new GroupRequest.ApplySpec(newSpec, false));
        new ModelDisk(pair.north, newSpec.name(), null, new byte[1 << 20]).writeDenseRange(0, BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(70));

        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofSeconds(45));

        Status status = pair.north.awaitStatus(newSpec.name());
        assertThat(status.rpoSuspension()).isEqualTo(placesGroup ? SuspensionReason.CUT : null);
        assertThat(status.writeRestriction() == WriteRestriction.HELD).isNotEqualTo(placesGroup);
    }

    @Test
    void strictGroupInheritsNoPauseFromItsName() {
        applyPolicy(pair.north, RpoPolicy.STRICT);
        pair.runJob(pair.north, JobAction.PAUSE_MIRROR);
        pair.runJob(pair.north, JobAction.DELETE_GROUP);
        pair.cutLink();

        applyPolicy(pair.north, RpoPolicy.STRICT);

        assertHoldsWritesAtRpo(pair.north);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdsWritesUnderANameThatWasReusedDuringAShortCut(boolean isInOtherRegion) {
        Site site = isInOtherRegion ? pair.south : pair.north;
        pair.runJob(pair.north, JobAction.DELETE_GROUP);
        pair.link.setDropFilter(DeltaChunk.class::isInstance);
        pair.cutLink();
        pair.scheduler.runFor(Duration.ofSeconds(8));

        applyPolicy(site, RpoPolicy.ENFORCE);
        pair.scheduler.runFor(Duration.ofSeconds(3));
        pair.link.healPartitions();

        assertHoldsWritesAtRpo(site);
    }

    @Test
    void holdsWritesAfterASecondTakeoverThatPrecedesTheEndOfAHandover() {
        pair.runJob(pair.north, JobAction.RELEASE);
        pair.link.setDropFilter(MirrorMessage.class::isInstance);
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.runJob(pair.south, JobAction.TAKEOVER);

        pair.link.setDropFilter(DeltaChunk.class::isInstance);

        assertHoldsWritesAtRpo(pair.south);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdsWritesWhileOnlyThePrimaryLacksTheLink(boolean hasObservations) {
        // Without LinkAnswer, the primary cannot hand its role over.
        pair.north
                .region()
                .getNetwork()
                .setDropFilter(message -> message instanceof PathMessage.LinkAnswer
                        || (!hasObservations && message instanceof PathMessage));

        pair.link.partitionNodes(
                List.of(pair.findPrimary(pair.north).getName()),
                pair.south.region().listNodeNames());

        assertHoldsWritesAtRpo(pair.north);
    }

    @Test
    void holdsWritesWhileAStandbyWithAQuorumAnswersNoQuery() {
        pair.link.setDropFilter(MirrorMessage.class::isInstance);

        assertHoldsWritesAtRpo(pair.north);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdsWritesOfANewGroupWhoseStandbyIsFull(boolean isReserveUsed) {
        fillStandby(isReserveUsed);
        var newSpec = new GroupSpec("new", 5, 60_000, RpoPolicy.ENFORCE, spec.labels(), spec.servers(), null, true);
        pair.north.region().placeGroup(newSpec.name());
        pair.north.awaitReply(newSpec.name(), new GroupRequest.ApplySpec(newSpec, false));
        new ModelDisk(pair.north, newSpec.name(), null, new byte[1 << 20]).writeDenseRange(0, BLOCK_BYTES);

        pair.scheduler.runFor(Duration.ofMinutes(3));

        Status status = pair.north.awaitStatus(newSpec.name());
        assertThat(status.rpoSuspension()).isNull();
        assertThat(status.writeRestriction()).isEqualTo(WriteRestriction.HELD);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdsWritesAfterAFailoverInAFullStandby(boolean isReserveUsed) {
        fillStandby(isReserveUsed);
        pair.findPrimary(pair.south).crash();

        assertHoldsWritesAtRpo(pair.north);
    }

    /** The volumes fill while their logs are long, so the stores have a backlog that they may lack the space to clear. */
    private void fillStandby(boolean isReserveUsed) {
        for (int index = 0; index < 40; index++) {
            pair.writeBytes(pair.north, 8 * BLOCK_BYTES);
            pair.scheduler.runFor(Duration.ofMillis(100));
        }
        long freeBytes = isReserveUsed ? 0 : StorageOptions.SMALL.reservedBytes();
        pair.south.region().listNodes().forEach(node -> node.getVolume().setMaxFreeBytes(freeBytes));
        pair.scheduler.runFor(Duration.ofSeconds(5));
    }

    /** The dropped batches stand for entries with blocks, for which a full follower withholds its credit. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdsWritesWhileANewStandbyPrimaryCannotCommitOnlyIfItIsFull(boolean isFull) {
        if (isFull) {
            fillStandby(true);
        }
        pair.south.region().getNetwork().setDropFilter(ReplicationBatch.class::isInstance);
        pair.findPrimary(pair.south).crash();

        if (isFull) {
            assertHoldsWritesAtRpo(pair.north);
        } else {
            pair.awaitStatus(pair.north, status -> status.rpoSuspension() == SuspensionReason.CUT);
        }
    }

    private void applyPolicy(Site site, RpoPolicy policy) {
        var request = new GroupRequest.ApplySpec(Deployment.replacePolicy(spec, policy), false);
        assertThat(site.awaitReply(GROUP_NAME, request).result().outcome()).isEqualTo(Outcome.DONE);
    }

    private void assertHoldsWritesAtRpo(Site site) {
        pair.writeBytes(site, BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(61));
        CompletableFuture<Void> write = pair.startWrite(site, BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofMinutes(2));

        assertThat(write).isNotDone();
        assertThat(site.awaitStatus(GROUP_NAME).writeRestriction()).isEqualTo(WriteRestriction.HELD);
        assertThat(site.awaitStatus(GROUP_NAME).rpoSuspension()).isNull();
    }
}
