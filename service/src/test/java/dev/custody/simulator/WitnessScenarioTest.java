package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.MirrorMessage;
import dev.custody.model.CustodyState;
import dev.custody.model.GroupSpec.OnIsolation;
import dev.custody.model.JobAction;
import dev.custody.model.Protection;
import dev.custody.model.RegionPair;
import dev.custody.model.WriteRestriction;
import dev.custody.witness.RegionWitness;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

final class WitnessScenarioTest {
    private static final Duration PERIOD = Duration.ofSeconds(30);

    /** Shorter than a lease, so that only the leases delay a takeover. */
    private static final Duration SHORT_PERIOD = Duration.ofSeconds(2);

    private static final long MAX_UNHELD_GAP_MILLIS = 1_000;

    private WitnessFixture sites;
    private PairFixture pair;
    private long startMillis;

    @ParameterizedTest
    @EnumSource
    void cutOrFlappingLinkCausesNoTakeoverAndHoldsNoWrite(OnIsolation onIsolation) {
        startSites(PERIOD, onIsolation);
        for (int cutSeconds : new int[] {90, 5, 45, 20, 70}) {
            pair.cutLink();
            sites.runFor(cutSeconds);
            pair.link.healPartitions();
            sites.runFor(15);
        }

        checkUndisturbed();
        assertThat(sites.witness.getRecord().revocations()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void takesOverWithinTenSecondsOfThePeriodAfterAPowerLoss(OnIsolation onIsolation) {
        startSites(PERIOD, onIsolation);
        pair.north.region().listNodes().forEach(SimulatedNode::crash);
        sites.runFor(45);

        assertThat(sites.southWriter.getFirstAcknowledgedMillis() - startMillis).isBetween(30_000L, 40_000L);
    }

    @Test
    void takesOverFromARegionWhoseDisksAllHang() {
        startSites(PERIOD, OnIsolation.HOLD);
        pair.north
                .region()
                .listNodes()
                .forEach(node -> node.getProcess().store().hangDisk());
        sites.runFor(90);

        assertThat(sites.getSouthState()).isEqualTo(CustodyState.ACTIVE);
        sites.checkSingleWriter();
    }

    @Test
    void oneHungDiskDuringACutCausesNoTakeover() {
        startSites(PERIOD, OnIsolation.HOLD);
        pair.cutLink();
        pair.findPrimary(pair.north).getProcess().store().hangDisk();
        sites.runFor(90);

        assertThat(sites.witness.getRecord().revocations()).isEmpty();
    }

    @Test
    void primaryThatAloneLosesTheWitnessHandsOverDuringACut() {
        startSites(PERIOD, OnIsolation.HOLD);
        SimulatedNode firstPrimary = pair.findPrimary(pair.north);
        pair.north.region().getWitnessStore().cutPath(firstPrimary.getName());
        sites.runFor(20);
        assertThat(pair.findPrimary(pair.north)).isSameAs(firstPrimary);

        pair.cutLink();
        sites.runFor(15);
        long term = getNorthTerm();
        startMillis = sites.getTimeMillis();
        sites.runFor(90);

        checkUndisturbed();
        assertThat(getNorthTerm()).isEqualTo(term);
    }

    @Test
    void standbyWhosePrimaryAloneLosesTheWitnessTakesOver() {
        startSites(PERIOD, OnIsolation.HOLD);
        pair.south
                .region()
                .getWitnessStore()
                .cutPath(pair.findPrimary(pair.south).getName());
        pair.north.region().listNodes().forEach(SimulatedNode::crash);
        sites.runFor(60);

        assertThat(sites.getSouthState()).isEqualTo(CustodyState.ACTIVE);
    }

    @Test
    void outageOfTheWitnessDuringACutMovesNoPrimary() {
        startSites(PERIOD, OnIsolation.HOLD);
        long term = getNorthTerm();
        pair.cutLink();
        for (int outageSeconds : new int[] {4, 9, 12, 30}) {
            sites.runFor(20);
            sites.witness.getLoop().kill();
            sites.runFor(outageSeconds);
            sites.witness.restartProcess();
        }
        sites.runFor(20);

        assertThat(getNorthTerm()).isEqualTo(term);
    }

    private long getNorthTerm() {
        return pair.north.region().getCatalog().listPlacements().getFirst().term();
    }

    @Test
    void loneSurvivorNeedsNoWitness() {
        takeOverFromIsolatedNorth();
        long lossMillis = sites.getTimeMillis();
        sites.witness.getLoop().kill();
        sites.runFor(40);

        assertThat(sites.southWriter.measureLongestGapMillis(lossMillis)).isLessThan(MAX_UNHELD_GAP_MILLIS);
    }

    @Test
    void isolatedRegionContinuesByDefault() {
        startSites(PERIOD, OnIsolation.CONTINUE);
        sites.isolateNorth();
        sites.runFor(50);

        assertThat(sites.getSouthState()).isEqualTo(CustodyState.ACTIVE);
        assertThat(sites.northWriter.measureLongestGapMillis(startMillis)).isLessThan(MAX_UNHELD_GAP_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void revokedRegionHoldsAfterEveryPathHeals(boolean wipesWitness) {
        takeOverFromIsolatedNorth();
        if (wipesWitness) {
            sites.witness.cutPath("south");
            sites.witness.wipeDisk();
            sites.witness.restartProcess();
        }
        sites.witness.healPath("north");
        sites.runFor(20);
        sites.witness.healPath("south");
        sites.runFor(20);
        pair.link.healPartitions();
        sites.runFor(30);

        sites.checkSingleWriter();
        assertThat(pair.north.awaitStatus(GROUP_NAME).protection()).isEqualTo(Protection.SPLIT);
        assertThat(getNorthRestriction()).isEqualTo(WriteRestriction.ISOLATED);
    }

    @Test
    void standDownFailsHeldWritesAndHoldAppliesToTheSurvivor() {
        takeOverFromIsolatedNorth();
        CompletableFuture<Void> heldWrite = pair.startWrite(pair.north, 4096);
        sites.witness.healPath("north");
        pair.link.healPartitions();
        pair.awaitStatus(pair.north, status -> status.protection() == Protection.SPLIT);
        assertThat(heldWrite).isNotDone();

        pair.runJob(pair.north, JobAction.RESYNC);
        pair.awaitStatus(pair.south, status -> status.protection() == Protection.PROTECTED);
        assertThat(heldWrite).isCompletedExceptionally();
        sites.checkSingleWriter();

        pair.cutLink();
        sites.witness.cutPath("south");
        sites.runFor(15);
        assertThat(pair.south.awaitStatus(GROUP_NAME).writeRestriction()).isEqualTo(WriteRestriction.ISOLATED);
    }

    @Test
    void reseedFailsHeldWrites() {
        takeOverFromIsolatedNorth();
        CompletableFuture<Void> heldWrite = pair.startWrite(pair.north, 4096);
        sites.witness.healPath("north");
        pair.link.healPartitions();
        pair.awaitStatus(pair.north, status -> status.protection() == Protection.SPLIT);

        pair.runJob(pair.north, JobAction.RESEED);

        pair.awaitStatus(pair.south, status -> status.protection() == Protection.PROTECTED);
        assertThat(heldWrite).isCompletedExceptionally();
        sites.checkSingleWriter();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leavesTheTakeoverToAnOperatorAfterALongCut(boolean restartsSouth) {
        startSites(PERIOD, OnIsolation.HOLD);
        pair.cutLink();
        sites.runFor(120);
        assertThat(pair.south.awaitStatus(GROUP_NAME).peer().takeoverLossSeconds())
                .isNull();

        sites.witness.cutPath("north");
        if (restartsSouth) {
            pair.restartRegion(pair.south, _ -> {});
        }
        sites.runFor(90);

        assertThat(sites.getSouthState()).isEqualTo(CustodyState.STANDBY);
        assertThat(pair.south.awaitStatus(GROUP_NAME).peer().takeoverLossSeconds())
                .isBetween(120.0, 145.0);
        // No revocation holds north's writes once it reaches the witness again.
        sites.witness.healPath("north");
        sites.runFor(5);
        checkNorthWrites();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void takesOverAnIdleGroupWithAShortRpo(boolean losesStandbyPrimary) {
        startSites(Duration.ofSeconds(5), OnIsolation.CONTINUE);
        sites.northWriter.stopWriting();
        sites.applyRpo(Duration.ofSeconds(5));
        sites.runFor(200);

        if (losesStandbyPrimary) {
            pair.findPrimary(pair.south).crash();
        }
        pair.north.region().listNodes().forEach(SimulatedNode::crash);
        sites.runFor(40);

        assertThat(sites.getSouthState()).isEqualTo(CustodyState.ACTIVE);
    }

    @Test
    void onlyTheSideThatWasTakenOverDependsOnThePeersWitnessTerms() {
        startSites(PERIOD, OnIsolation.HOLD);

        pair.runJob(pair.south, JobAction.TAKEOVER);

        assertThat(pair.awaitStatus(pair.north, status -> status.protection() == Protection.SPLIT)
                        .peer()
                        .needsWriteLease())
                .isTrue();
        assertThat(pair.south.awaitStatus(GROUP_NAME).peer().needsWriteLease()).isFalse();
    }

    @Test
    void operatorsTakeoverReleasesHeldWrites() {
        startSites(PERIOD, OnIsolation.HOLD);
        sites.isolateNorth();
        sites.runFor(15);
        assertThat(getNorthRestriction()).isEqualTo(WriteRestriction.ISOLATED);

        pair.runJob(pair.north, JobAction.TAKEOVER);

        checkNorthWrites();
    }

    @Test
    void plannedFailoverKeepsTheHold() {
        startSites(PERIOD, OnIsolation.HOLD);
        pair.link.setDropFilter(message -> message instanceof MirrorMessage.DeltaChunk chunk
                && chunk.delta().epoch() > 1);
        pair.north.operator().submitJob(JobAction.FAILOVER, true, pair.north.awaitStatus(GROUP_NAME));
        pair.awaitStatus(pair.south, status -> status.state() == CustodyState.ACTIVE);
        pair.cutLink();
        sites.witness.cutPath("south");
        sites.runFor(15);

        assertThat(pair.south.awaitStatus(GROUP_NAME).writeRestriction()).isEqualTo(WriteRestriction.ISOLATED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostWitnessStopsNothing(boolean returnsEmpty) {
        startSites(PERIOD, OnIsolation.HOLD);
        sites.witness.getLoop().kill();
        sites.runFor(60);
        if (returnsEmpty) {
            sites.witness.wipeDisk();
        }
        sites.witness.restartProcess();
        sites.runFor(5);
        pair.cutLink();
        sites.runFor(60);

        checkUndisturbed();
    }

    @Test
    void asksTheStandbyForNoLeaseWhileTheWitnessAnswers() {
        startSites(PERIOD, OnIsolation.HOLD);
        var leaseRequestCount = new AtomicInteger();
        pair.link.setMessageTransform(message -> {
            leaseRequestCount.addAndGet(message instanceof MirrorMessage.LeaseRequest ? 1 : 0);
            return message;
        });
        long requestCount = sites.witness.getRequestCount();
        sites.runFor(60);

        assertThat(leaseRequestCount).hasValue(0);
        assertThat(sites.witness.getRequestCount() - requestCount).isLessThanOrEqualTo(6 * 60);
    }

    @Test
    void witnessThatWasPausedOrCutOffRevokesNothing() {
        startSites(PERIOD, OnIsolation.CONTINUE);
        pair.cutLink();
        sites.witness.cutPath("north");
        sites.witness.cutPath("south");
        sites.runFor(60);
        sites.witness.healPath("south");
        sites.runFor(6);
        sites.witness.healPath("north");
        sites.runFor(30);

        checkUndisturbed();
    }

    @Test
    void takeoverAwaitsTheLeaseThatAnEarlierPrimaryGranted() {
        startSites(SHORT_PERIOD, OnIsolation.HOLD);
        sites.witness.cutPath("north");
        sites.runFor(20);
        pair.cutLink();
        pair.findPrimary(pair.south).crash();
        sites.runFor(40);

        assertThat(sites.getSouthState()).isEqualTo(CustodyState.ACTIVE);
        sites.checkSingleWriter();
    }

    @Test
    void takesOverFromAPeerWhoseMessagesStillArrive() {
        startSites(PERIOD, OnIsolation.HOLD);
        sites.witness.cutPath("north");
        sites.runFor(20);
        for (String southNode : pair.south.region().listNodeNames()) {
            pair.north.region().listNodeNames().forEach(northNode -> pair.link.dropMessages(southNode, northNode));
        }
        sites.runFor(60);

        assertThat(sites.getSouthState()).isEqualTo(CustodyState.ACTIVE);
        sites.checkSingleWriter();
    }

    @Test
    void resumesOnceTheStandbyHasWaivedAnUnusedRevocation() {
        startSites(SHORT_PERIOD, OnIsolation.HOLD);
        sites.isolateNorth();
        pair.scheduler.runUntil(
                "north is revoked", () -> sites.witness.getRecord().revokedRegion() != null, Site.RECOVERY_TIMEOUT);
        sites.witness.cutPath("south");
        sites.witness.healPath("north");
        sites.runFor(20);
        assertThat(getNorthRestriction()).isEqualTo(WriteRestriction.ISOLATED);

        sites.witness.healPath("south");
        pair.link.healPartitions();
        sites.runFor(15);
        startMillis = sites.getTimeMillis();
        pair.cutLink();
        sites.runFor(40);

        checkUndisturbed();
        assertThat(sites.witness.getRecord().revokedRegion()).isNull();
    }

    /** The witness cannot tell whether north has written until the reset, so all that time counts as lost. */
    @ParameterizedTest
    @CsvSource({"40, ACTIVE", "90, STANDBY"})
    void restartedWitnessAllowsATakeoverFromALostRegionOnlyAfterAReset(int outageSeconds, CustodyState expectedState) {
        startSites(PERIOD, OnIsolation.HOLD);
        pair.north.region().listNodes().forEach(SimulatedNode::crash);
        sites.witness.restartProcess();
        sites.runFor(outageSeconds);
        assertThat(sites.getSouthState()).isEqualTo(CustodyState.STANDBY);

        pair.south.region().getWitnessStore().updateEntry(RegionWitness::allowReset);
        sites.runFor(10);

        assertThat(sites.getSouthState()).isEqualTo(expectedState);
        if (expectedState == CustodyState.STANDBY) {
            sites.runFor(10);
            assertThat(pair.south.awaitStatus(GROUP_NAME).peer().takeoverLossSeconds())
                    .isGreaterThanOrEqualTo(outageSeconds);
        }
    }

    @Test
    void replacesTheWitnessWithoutHoldingAWrite() {
        startSites(PERIOD, OnIsolation.HOLD);
        sites.changeWitness(pair.north, 2, WitnessFixture.SPARE_ADDRESS);
        sites.runFor(20);
        sites.changeWitness(pair.south, 2, WitnessFixture.SPARE_ADDRESS);
        sites.runFor(10);
        sites.witness.getLoop().kill();
        pair.cutLink();
        sites.runFor(60);
        checkUndisturbed();

        sites.spare.cutPath("north");
        sites.runFor(20);
        assertThat(sites.getSouthState()).isEqualTo(CustodyState.ACTIVE);
        sites.checkSingleWriter();
    }

    @Test
    void removalThatThePeerHasNotLoggedAllowsNoTakeover() {
        startSites(SHORT_PERIOD, OnIsolation.HOLD);
        pair.link.setDropFilter(message -> switch (message) {
            case MirrorMessage.CustodyQuery query ->
                query.report().record().witnessTerms().settingsVersion() == 2;
            case MirrorMessage.CustodyAnswer answer ->
                answer.report().record().witnessTerms().settingsVersion() == 2;
            default -> false;
        });
        sites.changeWitness(pair.south, 2, null);
        sites.runFor(6);
        pair.cutLink();
        sites.runFor(60);

        checkUndisturbed();
    }

    @Test
    void holdLastsUntilTheStandbyHasTheSpecWithoutIt() {
        startSites(PERIOD, OnIsolation.HOLD);
        sites.isolateNorth();
        sites.applySpec(PERIOD, OnIsolation.CONTINUE);
        sites.runFor(50);

        assertThat(sites.getSouthState()).isEqualTo(CustodyState.ACTIVE);
        sites.checkSingleWriter();
    }

    @Test
    void failsOverAndBackUnderStandbyLeasesAlone() {
        startSites(PERIOD, OnIsolation.HOLD);
        sites.witness.getLoop().kill();
        sites.runFor(15);

        pair.north.operator().submitJob(JobAction.FAILOVER, true, pair.north.awaitStatus(GROUP_NAME));
        pair.north.awaitJobs();
        sites.runFor(20);
        assertThat(sites.southWriter.measureLongestGapMillis(sites.southWriter.getFirstAcknowledgedMillis()))
                .isLessThan(MAX_UNHELD_GAP_MILLIS);

        pair.south.operator().submitJob(JobAction.FAILOVER, true, pair.south.awaitStatus(GROUP_NAME));
        pair.south.awaitJobs();
        sites.runFor(3);
        checkNorthWrites();
    }

    @Test
    void recreatedGroupHoldsAsItsOwnSpecSays() {
        startSites(PERIOD, OnIsolation.HOLD);
        var creation =
                new GroupRequest.ApplySpec(pair.north.awaitDetail(GROUP_NAME).spec(), false);
        sites.northWriter.stopWriting();
        sites.runFor(1);
        pair.runJob(pair.north, JobAction.DELETE_GROUP);
        pair.north.awaitReply(GROUP_NAME, creation);
        pair.awaitMirrored();
        sites.runFor(2);
        sites.isolateNorth();
        sites.runFor(15);

        assertThat(pair.north.awaitStatus(GROUP_NAME).deleted()).isFalse();
        assertThat(getNorthRestriction()).isEqualTo(WriteRestriction.ISOLATED);
    }

    @Test
    void emptyReplacementOfTheStandbyHoldsNoWrite() {
        startSites(PERIOD, OnIsolation.HOLD);
        pair.south.region().listNodes().forEach(SimulatedNode::crash);
        sites.runFor(15);
        Site.create(pair.scheduler, new RegionPair("south", "north", false), pair.link, List.of(), _ -> {});
        pair.awaitStatus(pair.north, status -> status.peer().reachable());
        sites.runFor(30);

        assertThat(sites.northWriter.measureLongestGapMillis(startMillis)).isLessThan(MAX_UNHELD_GAP_MILLIS);
    }

    @Test
    void targetOfAFailoverUsesTheWitnessBeforeTheSourceHasSeenTheTakeover() {
        startSites(PERIOD, OnIsolation.HOLD);
        pair.link.setDropFilter(message -> switch (message) {
            case MirrorMessage.CustodyQuery query ->
                query.report().record().custody().epoch() > 1;
            case MirrorMessage.CustodyAnswer answer ->
                answer.report().record().custody().epoch() > 1;
            default -> false;
        });
        pair.north.operator().submitJob(JobAction.FAILOVER, true, pair.north.awaitStatus(GROUP_NAME));
        pair.awaitStatus(pair.south, status -> status.state() == CustodyState.ACTIVE);
        pair.cutLink();
        long cutMillis = sites.getTimeMillis();
        sites.runFor(30);

        assertThat(pair.north.awaitStatus(GROUP_NAME).state()).isEqualTo(CustodyState.RELEASED);
        assertThat(sites.southWriter.measureLongestGapMillis(cutMillis)).isLessThan(MAX_UNHELD_GAP_MILLIS);
    }

    private void startSites(Duration period, OnIsolation onIsolation) {
        sites = new WitnessFixture(1, period, onIsolation);
        pair = sites.pair;
        startMillis = sites.getTimeMillis();
    }

    private void takeOverFromIsolatedNorth() {
        startSites(PERIOD, OnIsolation.HOLD);
        sites.isolateNorth();
        sites.runFor(45);
        assertThat(sites.southWriter.listAcknowledgements()).isNotEmpty();
        sites.checkSingleWriter();
    }

    private void checkUndisturbed() {
        assertThat(sites.getSouthState()).isEqualTo(CustodyState.STANDBY);
        assertThat(sites.northWriter.measureLongestGapMillis(startMillis)).isLessThan(MAX_UNHELD_GAP_MILLIS);
    }

    private void checkNorthWrites() {
        long resumeMillis = sites.getTimeMillis();
        sites.runFor(5);
        assertThat(sites.northWriter.measureLongestGapMillis(resumeMillis)).isLessThan(MAX_UNHELD_GAP_MILLIS);
    }

    private WriteRestriction getNorthRestriction() {
        return pair.north.awaitStatus(GROUP_NAME).writeRestriction();
    }
}
