package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.CustodyState;
import dev.custody.model.GroupSpec.OnIsolation;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.WriteRestriction;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The witness is unreachable during a split, or after its resync. */
final class WitnessOutageTest {
    @Test
    void resyncedRegionTakesOverFromLostPeer() {
        var sites = new WitnessFixture(1, Duration.ofSeconds(10), OnIsolation.CONTINUE);
        PairFixture pair = sites.pair;
        sites.northWriter.stopWriting();
        sites.southWriter.stopWriting();
        sites.isolateNorth();
        pair.awaitStatus(pair.south, status -> status.state() == CustodyState.ACTIVE);
        pair.link.healPartitions();
        BackupFixture.completeJob(pair.north, JobAction.RESYNC, JobTarget.NONE);
        pair.awaitMirrored(pair.south, GROUP_NAME);
        sites.runFor(5);

        pair.south.region().listNodes().forEach(SimulatedNode::crash);
        sites.runFor(10);
        sites.witness.healPath("north");
        sites.runFor(60);

        assertThat(pair.north.awaitStatus(GROUP_NAME).state()).isEqualTo(CustodyState.ACTIVE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void automaticTakeoverKeepsWritesHeldWithoutWitness(boolean isRepeatedByOperator) {
        var sites = new WitnessFixture(1, Duration.ofSeconds(10), OnIsolation.HOLD);
        sites.isolateNorth();
        sites.pair.awaitStatus(sites.pair.south, status -> status.state() == CustodyState.ACTIVE);
        long takeoverMillis = sites.getTimeMillis();
        if (isRepeatedByOperator) {
            sites.pair.runJob(sites.pair.south, JobAction.TAKEOVER);
        }

        sites.witness.getLoop().kill();
        sites.pair.link.healPartitions();
        sites.runFor(30);

        assertThat(sites.northWriter.measureLongestGapMillis(takeoverMillis)).isGreaterThanOrEqualTo(30_000);
        assertThat(sites.pair.north.awaitStatus(GROUP_NAME).writeRestriction()).isEqualTo(WriteRestriction.ISOLATED);
    }

    @ParameterizedTest
    @CsvSource({"CONTINUE, 120, STANDBY", "CONTINUE, 20, ACTIVE", "HOLD, 120, STANDBY", "HOLD, 20, ACTIVE"})
    void takesOverAfterOutageOfWitnessAndLinkOnlyWithinTheLimit(
            OnIsolation onIsolation, int outageSeconds, CustodyState expectedState) {
        var sites = new WitnessFixture(1, Duration.ofSeconds(30), onIsolation);
        sites.isolateNorth();
        sites.witness.cutPath("south");
        sites.runFor(outageSeconds);

        sites.witness.healPath("south");
        sites.runFor(40);

        assertThat(sites.getSouthState()).isEqualTo(expectedState);
        if (expectedState == CustodyState.STANDBY) {
            assertThat(sites.pair.south.awaitStatus(GROUP_NAME).peer().takeoverLossSeconds())
                    .isGreaterThanOrEqualTo(outageSeconds);
        }
    }

    @Test
    void leavesTheTakeoverToAnOperatorAfterThePeerHasSuspendedItsHold() {
        var sites = new WitnessFixture(1, Duration.ofSeconds(30), OnIsolation.HOLD);
        sites.isolateNorth();
        sites.witness.cutPath("south");
        sites.runFor(15);
        sites.pair.runJob(sites.pair.north, JobAction.TAKEOVER);
        long resumeMillis = sites.getTimeMillis();
        sites.runFor(120);
        assertThat(sites.northWriter.measureLongestGapMillis(resumeMillis)).isLessThan(5_000);

        sites.witness.healPath("south");
        sites.runFor(40);

        assertThat(sites.getSouthState()).isEqualTo(CustodyState.STANDBY);
    }

    @ParameterizedTest
    @CsvSource({"200, STANDBY", "40, ACTIVE"})
    void takesOverFromIsolatedPeerAfterOutageOfStandbyGroupOnlyWithinTheLimit(
            int outageSeconds, CustodyState expectedState) {
        var sites = new WitnessFixture(1, Duration.ofSeconds(30), OnIsolation.CONTINUE);
        sites.southWriter.stopWriting();
        long isolationMillis = sites.getTimeMillis();
        sites.isolateNorth();
        sites.runFor(5);
        // The nodes keep the catalog and the witness, but the group has no quorum.
        sites.pair.south.region().getNetwork().setDropFilter(_ -> true);
        sites.runFor(outageSeconds);

        sites.pair.south.region().getNetwork().setDropFilter(_ -> false);
        sites.runFor(120);

        assertThat(sites.northWriter.measureLongestGapMillis(isolationMillis)).isLessThan(5_000);
        assertThat(sites.getSouthState()).isEqualTo(expectedState);
        if (expectedState == CustodyState.STANDBY) {
            assertThat(sites.pair.south.awaitStatus(GROUP_NAME).peer().takeoverLossSeconds())
                    .isGreaterThan(outageSeconds + 120);
            sites.pair.runJob(sites.pair.south, JobAction.TAKEOVER);
            assertThat(sites.getSouthState()).isEqualTo(CustodyState.ACTIVE);
        }
    }

    @Test
    void takesOverFromLostPeerAfterStandbyPrimaryFailsAtTheEndOfThePeriod() {
        var sites = new WitnessFixture(1, Duration.ofMinutes(4), OnIsolation.CONTINUE);
        sites.northWriter.stopWriting();
        sites.southWriter.stopWriting();
        sites.applyRpo(Duration.ofSeconds(5));
        sites.runFor(55);
        sites.pair.north.region().listNodes().forEach(SimulatedNode::crash);
        sites.runFor(230);
        assertThat(sites.getSouthState()).isEqualTo(CustodyState.STANDBY);

        sites.pair.findPrimary(sites.pair.south).crash();
        sites.runFor(270);

        assertThat(sites.getSouthState()).isEqualTo(CustodyState.ACTIVE);
    }

    /** The delays cover the interval at which an idle group is advanced. */
    @ParameterizedTest
    @ValueSource(ints = {10, 12, 14})
    void cutJustAfterAChangeOfTheWitnessHoldsNoIdleGroup(int idleSeconds) {
        var sites = new WitnessFixture(1, Duration.ofSeconds(30), OnIsolation.HOLD);
        sites.northWriter.stopWriting();
        sites.southWriter.stopWriting();
        sites.runFor(idleSeconds);
        sites.changeWitness(sites.pair.north, 2, WitnessFixture.SPARE_ADDRESS);
        sites.changeWitness(sites.pair.south, 2, WitnessFixture.SPARE_ADDRESS);
        sites.runFor(1);

        sites.pair.cutLink();
        sites.runFor(20);

        assertThat(sites.pair.north.awaitStatus(GROUP_NAME).writeRestriction()).isEqualTo(WriteRestriction.NONE);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void lossOfWitnessHoldsNoWriteAfterOperatorsTakeover(int takeoverCount) {
        var sites = new WitnessFixture(1, Duration.ofMinutes(10), OnIsolation.HOLD);
        for (int index = 0; index < takeoverCount; index++) {
            sites.pair.runJob(sites.pair.south, JobAction.TAKEOVER);
        }
        sites.runFor(12);
        long lossMillis = sites.getTimeMillis();

        sites.witness.getLoop().kill();
        sites.runFor(28);

        assertThat(sites.northWriter.measureLongestGapMillis(lossMillis)).isLessThan(1_000);
    }

    @Test
    void lossOfWitnessHoldsNoWriteAfterATakeoverInEachRegion() {
        var sites = new WitnessFixture(1, Duration.ofMinutes(10), OnIsolation.HOLD);
        sites.pair.runJob(sites.pair.south, JobAction.TAKEOVER);
        sites.pair.runJob(sites.pair.north, JobAction.TAKEOVER);
        sites.runFor(12);
        long lossMillis = sites.getTimeMillis();

        sites.witness.getLoop().kill();
        sites.runFor(28);

        assertThat(sites.northWriter.measureLongestGapMillis(lossMillis)).isLessThan(1_000);
        assertThat(sites.southWriter.measureLongestGapMillis(lossMillis)).isLessThan(1_000);
    }
}
