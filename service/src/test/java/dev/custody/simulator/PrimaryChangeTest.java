package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.model.GroupSpec;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.model.WriteRestriction;
import dev.custody.simulation.CatalogStore;
import dev.custody.simulation.NetworkFabric;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A dispatched attempt is interrupted by the failure of its primary, but not by a planned change. Neither inflates the lag. */
class PrimaryChangeTest {
    private static final UUID GROUP_ID = Names.deriveGroupId(GROUP_NAME);

    private final PairFixture pair = new PairFixture();
    private final Status statusAtDispatch = pair.north.awaitStatus(GROUP_NAME);

    @Test
    void attemptActsAfterHandovers() {
        handOverPrimary();
        handOverPrimary();

        assertThat(sendRelease()).isEqualTo(Outcome.DONE);
    }

    @Test
    void attemptIsInterruptedByFailoverBetweenHandovers() {
        handOverPrimary();
        SimulatedNode primary = pair.findPrimary(pair.north);
        primary.crash();
        pair.north.awaitStatus(GROUP_NAME);
        primary.start();
        pair.north.awaitFullReplication();
        handOverPrimary();

        assertThat(sendRelease()).isEqualTo(Outcome.INTERRUPTED);
    }

    /** The seed decides whether the follower deposes the primary before that removes it. */
    @Test
    void attemptActsAfterOneFollowerHasNotHeardThePrimary() {
        for (int seed = 1; seed <= 30; seed++) {
            var seededPair = new PairFixture(seed, GroupOracle.DISK_BYTES);
            Status status = seededPair.north.awaitStatus(GROUP_NAME);
            NetworkFabric network = seededPair.north.region().getNetwork();
            network.blockRoute(
                    seededPair.findPrimary(seededPair.north).getName(),
                    seededPair.listFollowers(seededPair.north).getFirst().getName());
            seededPair.scheduler.runFor(Duration.ofMillis(2_500));
            network.healPartitions();
            seededPair.north.awaitFullReplication();

            assertThat(sendRelease(seededPair, status))
                    .as("outcome for seed=%d", seed)
                    .isEqualTo(Outcome.DONE);
        }
    }

    @Test
    void newPrimaryReportsTheLagOfAHeldGroupWithinTheRpo() {
        pair.link.setDropFilter(DeltaChunk.class::isInstance);
        pair.writeBytes(pair.north, BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(55));
        pair.writeBytes(pair.north, BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(45));

        pair.findPrimary(pair.north).crash();

        assertThat(pair.north.awaitStatus(GROUP_NAME).lagSeconds()).isBetween(55.0, 60.0);
    }

    @Test
    void newPrimaryReportsTheLagOfWritesFromBeforeTheHold() {
        pair.cutLink();
        pair.writeBytes(pair.north, BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(100));
        pair.writeBytes(pair.north, BLOCK_BYTES);
        GroupSpec spec = pair.north.awaitDetail(GROUP_NAME).spec();
        var strictSpec = new GroupSpec(
                GROUP_NAME, 5, 60_000, GroupSpec.RpoPolicy.STRICT, spec.labels(), spec.servers(), null, true);
        pair.north.awaitReply(GROUP_NAME, new GroupRequest.ApplySpec(strictSpec, false));
        pair.scheduler.runFor(Duration.ofSeconds(50));
        assertThat(pair.north.awaitStatus(GROUP_NAME).writeRestriction()).isEqualTo(WriteRestriction.HELD);

        pair.findPrimary(pair.north).crash();

        assertThat(pair.north.awaitStatus(GROUP_NAME).lagSeconds()).isBetween(100.0, 105.0);
    }

    /** Changes the preferred primary, as the rebalancer does, and waits until that node serves. */
    private void handOverPrimary() {
        CatalogStore catalog = pair.north.region().getCatalog();
        List<String> replicas = new ArrayList<>(catalog.getPlacement(GROUP_ID).replicas());
        Collections.rotate(
                replicas, -replicas.indexOf(pair.findPrimary(pair.north).getName()) - 1);
        catalog.setReplicas(GROUP_ID, replicas);
        pair.scheduler.runUntil(
                "the primary is " + replicas.getFirst(),
                () -> pair.findPrimary(pair.north).getName().equals(replicas.getFirst()),
                Site.RECOVERY_TIMEOUT);
        pair.north.awaitStatus(GROUP_NAME);
    }

    private Outcome sendRelease() {
        return sendRelease(pair, statusAtDispatch);
    }

    private static Outcome sendRelease(PairFixture pair, Status statusAtDispatch) {
        var attempt = new GroupRequest.Attempt(
                "release",
                1,
                statusAtDispatch.term(),
                statusAtDispatch.epoch(),
                statusAtDispatch.requestRecordCount(),
                "operator",
                false);
        return pair.north
                .awaitReply(GROUP_NAME, new GroupRequest.Release(attempt))
                .result()
                .outcome();
    }
}
