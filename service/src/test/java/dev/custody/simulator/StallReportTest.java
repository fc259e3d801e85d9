package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.mirror.MirrorMessage;
import dev.custody.model.JobAction;
import dev.custody.model.Protection;
import dev.custody.model.Stall;
import dev.custody.replication.ReplicationMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StallReportTest {
    private final PairFixture pair = new PairFixture();

    /** The leases continue, as they do when a follower's disk hangs, so the primary still answers. */
    @Test
    void reportsGroupThatCannotCommit() {
        pair.north
                .region()
                .getNetwork()
                .setDropFilter(message -> message instanceof ReplicationMessage.ReplicationBatch);
        CompletableFuture<Void> write = pair.startWrite(pair.north, BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(8));
        assertThat(findStall(pair.north)).isNull();

        pair.scheduler.runFor(Duration.ofSeconds(12));
        assertThat(findStall(pair.north).kind()).isEqualTo(Stall.Kind.COMMIT);
        assertThat(findStall(pair.north).seconds()).isBetween(18.0, 21.0);

        pair.north.region().getNetwork().setDropFilter(_ -> false);
        pair.awaitWrite(write);
        assertThat(findStall(pair.north)).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsResyncWhoseStandbyLosesTwoNodes(boolean crashes) {
        pair.cutLink();
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.writeBytes(pair.south, 64 * BLOCK_BYTES);
        pair.link.setDropFilter(message -> message instanceof MirrorMessage.DeltaChunk);
        pair.link.healPartitions();
        pair.awaitStatus(pair.north, status -> status.protection() == Protection.SPLIT);
        pair.scheduler.runFor(Duration.ofSeconds(30));
        assertThat(findStall(pair.south)).isNull();
        pair.runJob(pair.north, JobAction.RESYNC);
        pair.awaitStatus(pair.south, status -> status.remainingBytes() > 0);

        List<SimulatedNode> followers = new ArrayList<>(pair.north.region().listNodes());
        followers.remove(pair.findPrimary(pair.north));
        followers.forEach(
                crashes
                        ? SimulatedNode::crash
                        : node -> node.getProcess().loop().pause());
        pair.link.setDropFilter(_ -> false);
        pair.scheduler.runFor(Duration.ofSeconds(30));
        assertThat(findStall(pair.south).kind()).isEqualTo(Stall.Kind.TRANSFER);

        followers.forEach(
                crashes
                        ? SimulatedNode::start
                        : node -> node.getProcess().loop().resume());
        pair.awaitMirrored(pair.south, GROUP_NAME);
        assertThat(findStall(pair.south)).isNull();
    }

    @Test
    void reportsNothingForIdleGroupDuringCut() {
        pair.cutLink();
        pair.scheduler.runFor(Duration.ofSeconds(60));

        assertThat(findStall(pair.north)).isNull();
        assertThat(findStall(pair.south)).isNull();
    }

    private static Stall findStall(Site site) {
        return site.awaitStatus(GROUP_NAME).stall();
    }
}
