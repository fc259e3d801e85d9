package dev.custody.simulator;

import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.CustodyState;
import dev.custody.model.GroupSpec.OnIsolation;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The witness is unreachable during a split, or after its resync. */
final class WitnessOutageTest {
    @Test
    @ExpectedToFail(
            value = "only the revoked region's own request ends its revocation, and only while it reaches its peer",
            withExceptions = AssertionError.class)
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

    @Test
    @ExpectedToFail(
            value = "only the witness and a standby grant a lease, and an active peer does not",
            withExceptions = AssertionError.class)
    void lossOfWitnessHoldsNoWriteAfterOperatorsTakeover() {
        var sites = new WitnessFixture(1, Duration.ofMinutes(10), OnIsolation.HOLD);
        sites.pair.runJob(sites.pair.south, JobAction.TAKEOVER);
        sites.runFor(12);
        long lossMillis = sites.getTimeMillis();

        sites.witness.getLoop().kill();
        sites.runFor(28);

        assertThat(sites.northWriter.measureLongestGapMillis(lossMillis)).isLessThan(1_000);
    }
}
