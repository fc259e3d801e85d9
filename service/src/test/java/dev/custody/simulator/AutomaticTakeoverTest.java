package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.MirrorMessage;
import dev.custody.model.CustodyState;
import dev.custody.model.GroupSpec;
import dev.custody.model.JobAction;
import dev.custody.model.Protection;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AutomaticTakeoverTest {
    private static final Duration PERIOD = Duration.ofSeconds(30);

    private final PairFixture pair = new PairFixture();

    @Test
    void neverActsByDefault() {
        cutLinkFor(Duration.ofMinutes(10));

        assertThat(getSouthState()).isEqualTo(CustodyState.STANDBY);
    }

    @Test
    void takesOverAfterThePeriodAndNeverStandsThePeerDown() {
        pair.enableAutomaticTakeover(PERIOD);
        cutLinkFor(PERIOD.minusSeconds(1));
        assertThat(getSouthState()).isEqualTo(CustodyState.STANDBY);

        pair.scheduler.runFor(Duration.ofSeconds(15));
        assertThat(getSouthState()).isEqualTo(CustodyState.ACTIVE);

        pair.link.healPartitions();
        pair.scheduler.runFor(Duration.ofMinutes(2));
        assertThat(pair.north.awaitStatus(GROUP_NAME).protection()).isEqualTo(Protection.SPLIT);
    }

    @Test
    void neverActsInRegionThatKnowsOfItsReplacement() {
        pair.enableAutomaticTakeover(PERIOD);
        cutLinkFor(Duration.ofSeconds(1));
        pair.south.region().markReplaced();

        pair.scheduler.runFor(PERIOD.multipliedBy(3));

        assertThat(getSouthState()).isEqualTo(CustodyState.STANDBY);
    }

    @Test
    void staysArmedThroughAFailoverDuringTheCut() {
        pair.enableAutomaticTakeover(PERIOD);
        cutLinkFor(Duration.ofSeconds(10));
        pair.findPrimary(pair.south).crash();

        pair.scheduler.runFor(PERIOD.multipliedBy(2));

        assertThat(getSouthState()).isEqualTo(CustodyState.ACTIVE);
    }

    @Test
    void ignoresCutsShorterThanThePeriod() {
        pair.enableAutomaticTakeover(PERIOD);
        for (int cutCount = 0; cutCount < 10; cutCount++) {
            cutLinkFor(PERIOD.minusSeconds(5));
            pair.link.healPartitions();
            pair.scheduler.runFor(Duration.ofSeconds(5));
        }

        assertThat(getSouthState()).isEqualTo(CustodyState.STANDBY);
    }

    @ParameterizedTest
    @CsvSource({"PAUSE_MIRROR", "RELEASE"})
    void doesNotActAfterThePeerStoppedProtectingOnPurpose(JobAction action) {
        pair.enableAutomaticTakeover(PERIOD);
        pair.runJob(pair.north, action);
        pair.scheduler.runFor(Duration.ofSeconds(2));

        cutLinkFor(Duration.ofMinutes(5));

        assertThat(getSouthState()).isEqualTo(CustodyState.STANDBY);
    }

    @ParameterizedTest
    @CsvSource({"false, STANDBY", "true, ACTIVE"})
    void followsARemovalOfTheSettingThatIsNotMirroredYet(boolean isRestored, CustodyState expectedState) {
        GroupSpec originalSpec = pair.north.awaitDetail(GROUP_NAME).spec();
        pair.enableAutomaticTakeover(PERIOD);
        GroupSpec enabledSpec = pair.north.awaitDetail(GROUP_NAME).spec();
        pair.link.setDropFilter(message -> message instanceof MirrorMessage.DeltaChunk);
        pair.writeBytes(pair.north, 4096);
        BackupFixture.applySpec(pair.north, originalSpec);
        pair.scheduler.runFor(Duration.ofSeconds(2));
        if (isRestored) {
            BackupFixture.applySpec(pair.north, enabledSpec);
            pair.scheduler.runFor(Duration.ofSeconds(2));
        }
        assertThat(pair.south.awaitDetail(GROUP_NAME).spec()).isEqualTo(enabledSpec);

        cutLinkFor(Duration.ofSeconds(5));
        pair.findPrimary(pair.south).crash();
        pair.scheduler.runFor(PERIOD.multipliedBy(3));

        assertThat(getSouthState()).isEqualTo(expectedState);
    }

    @Test
    void doublesThePeriodAfterARecentTakeover() {
        takeOverAndFailBack();

        checkPeriodIsDoubled();
    }

    @Test
    void newGroupInheritsNoDoubledPeriodFromItsName() {
        takeOverAndFailBack();
        var creation =
                new GroupRequest.ApplySpec(pair.north.awaitDetail(GROUP_NAME).spec(), false);
        pair.runJob(pair.north, JobAction.DELETE_GROUP);
        pair.north.awaitReply(GROUP_NAME, creation);
        pair.awaitMirrored();
        pair.scheduler.runFor(Duration.ofSeconds(2));

        cutLinkFor(PERIOD.plusSeconds(14));

        assertThat(getSouthState()).isEqualTo(CustodyState.ACTIVE);
    }

    @Test
    void doublesThePeriodAcrossAForwardClockStep() {
        takeOverAndFailBack();
        pair.south.region().listNodes().forEach(node -> node.getProcess().loop().stepWallClock(Duration.ofDays(2)));

        checkPeriodIsDoubled();
    }

    @Test
    void doublesThePeriodAfterATakeoverOfThePeer() {
        splitAutomatically();

        checkNorthPeriodIsDoubledAfterResync();
    }

    @Test
    void doublesThePeriodAfterATakeoverOfThePeerThatALaterEpochHasReplaced() {
        pair.enableAutomaticTakeover(PERIOD);
        cutLinkFor(PERIOD.multipliedBy(2));
        long automaticEpoch = pair.south.awaitStatus(GROUP_NAME).epoch();
        pair.runJob(pair.south, JobAction.TAKEOVER);
        assertThat(pair.south.awaitStatus(GROUP_NAME).epoch()).isGreaterThan(automaticEpoch);
        pair.link.healPartitions();
        pair.awaitStatus(pair.north, status -> status.protection() == Protection.SPLIT);

        checkNorthPeriodIsDoubledAfterResync();
    }

    @Test
    void endsTheDoublingAfterADay() {
        takeOverAndFailBack();
        pair.scheduler.runFor(Duration.ofDays(1));

        cutLinkFor(PERIOD.plusSeconds(14));

        assertThat(getSouthState()).isEqualTo(CustodyState.ACTIVE);
    }

    private void splitAutomatically() {
        pair.enableAutomaticTakeover(PERIOD);
        cutLinkFor(PERIOD.multipliedBy(2));
        pair.link.healPartitions();
        pair.awaitStatus(pair.north, status -> status.protection() == Protection.SPLIT);
    }

    private void takeOverAndFailBack() {
        splitAutomatically();
        pair.runJob(pair.north, JobAction.TAKEOVER);
        pair.runJob(pair.south, JobAction.RESYNC);
        pair.awaitMirrored();
        pair.scheduler.runFor(Duration.ofSeconds(2));
    }

    private void checkPeriodIsDoubled() {
        cutLinkFor(PERIOD.multipliedBy(2).minusSeconds(1));
        assertThat(getSouthState()).isEqualTo(CustodyState.STANDBY);
        pair.scheduler.runFor(Duration.ofSeconds(15));
        assertThat(getSouthState()).isEqualTo(CustodyState.ACTIVE);
    }

    private void checkNorthPeriodIsDoubledAfterResync() {
        pair.runJob(pair.north, JobAction.RESYNC);
        pair.awaitMirrored(pair.south, GROUP_NAME);
        pair.scheduler.runFor(Duration.ofSeconds(2));

        cutLinkFor(PERIOD.multipliedBy(2).minusSeconds(1));
        assertThat(pair.north.awaitStatus(GROUP_NAME).state()).isEqualTo(CustodyState.STANDBY);
        pair.scheduler.runFor(Duration.ofSeconds(15));
        assertThat(pair.north.awaitStatus(GROUP_NAME).state()).isEqualTo(CustodyState.ACTIVE);
    }

    private void cutLinkFor(Duration duration) {
        pair.cutLink();
        pair.scheduler.runFor(duration);
    }

    private CustodyState getSouthState() {
        return pair.south.awaitStatus(GROUP_NAME).state();
    }
}
