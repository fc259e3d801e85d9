package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Forces a path of the simulator's operator that random faults reach in very few seeds. */
class FaultInjectorTest {
    private static final String GROUP_NAME = "orders";
    private static final long RPO_MILLIS = 6_000;

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3})
    void clientWritesAgainAfterRecoveryThatAcceptsLoss(long seed) {
        var deployment = new Deployment(seed, List.of(new GroupOracle(GROUP_NAME, RPO_MILLIS)));
        Site north = deployment.north;
        deployment.applySpec(north, Deployment.createSpec(GROUP_NAME, RPO_MILLIS, false));
        deployment.resolveGroup(GROUP_NAME);
        north.awaitFullReplication();
        List<SimulatedNode> nodes = north.region().listNodes();
        nodes.forEach(SimulatedNode::crash);
        nodes.subList(0, 2).forEach(SimulatedNode::wipeDisk);
        nodes.forEach(SimulatedNode::start);
        Version beforeRecovery = north.clients().get(GROUP_NAME).getAcknowledged();

        north.faults()
                .recoverGroup(
                        north.region().getCatalog().listPlacements().getFirst(),
                        Set.of(nodes.get(0).getName(), nodes.get(1).getName()));
        deployment.stopFaults();
        deployment.scheduler.runFor(Duration.ofSeconds(10));

        assertThat(north.operator().listJobs())
                .anyMatch(job -> RegionRecord.getAction(job) == JobAction.CLEAR_ATTACHMENTS
                        && RegionRecord.getResult(job).outcome() == Outcome.DONE);
        Version afterRecovery = north.awaitVerifiedDisks(GROUP_NAME);
        assertThat(afterRecovery).isNotEqualTo(beforeRecovery).matches(version -> version.includes(beforeRecovery));
        north.operator().checkResults(north.awaitDetail(GROUP_NAME));
    }
}
