package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Protection;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The peer stays reachable but receives no delta, so the age of one write grows past the RPO of 60 s. */
class WallClockTest {
    private static final Duration BACKWARD_STEP = Duration.ofHours(-1);
    private static final Duration OUTAGE = Duration.ofSeconds(70);

    private final PairFixture pair = new PairFixture();

    @BeforeEach
    void dropDeltas() {
        pair.link.setDropFilter(message -> message instanceof DeltaChunk);
    }

    @Test
    void measuresAgeAcrossBackwardStep() {
        pair.writeBytes(pair.north, BLOCK_BYTES);
        pair.findPrimary(pair.north).getProcess().loop().stepWallClock(BACKWARD_STEP);

        pair.scheduler.runFor(OUTAGE);
        checkAgeCoversOutage();
    }

    @Test
    void measuresAgeAfterFailoverToSlowerClock() {
        SimulatedNode primary = pair.findPrimary(pair.north);
        pair.north.region().listNodes().stream()
                .filter(node -> !node.equals(primary))
                .forEach(node -> node.getProcess().loop().stepWallClock(BACKWARD_STEP));
        pair.writeBytes(pair.north, BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(20));
        primary.crash();

        pair.scheduler.runFor(OUTAGE.minusSeconds(20));
        checkAgeCoversOutage();
    }

    @Test
    void reportsNoAgeAcrossBackwardStepAfterRestart() {
        pair.writeBytes(pair.north, BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(20));
        pair.restartRegion(pair.north, _ -> {});
        pair.scheduler.runFor(Duration.ofSeconds(5));
        pair.north.region().listNodes().forEach(node -> node.getProcess().loop().stepWallClock(BACKWARD_STEP));

        pair.scheduler.runFor(OUTAGE.minusSeconds(25));
        Status status = pair.north.awaitStatus(GROUP_NAME);
        assertThat(status.ageSeconds()).isNull();
        assertThat(status.protection()).isEqualTo(Protection.CATCHING_UP);
    }

    @Test
    void measuresAgeAfterThePreferredPrimaryRestartsWithASlowerClock() {
        SimulatedNode preferred = pair.findPrimary(pair.north);
        pair.writeBytes(pair.north, BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(20));
        preferred.crash();
        preferred.start();
        preferred.getProcess().loop().stepWallClock(BACKWARD_STEP);
        pair.scheduler.runFor(OUTAGE.minusSeconds(20));

        assertThat(pair.findPrimary(pair.north)).isEqualTo(preferred);
        checkAgeCoversOutage();
    }

    @Test
    void understatesNoAgeAfterTheRegionRestartsWithSlowerClocks() {
        pair.writeBytes(pair.north, BLOCK_BYTES);
        restartNorthWithSlowerClocks();

        Double ageSeconds = pair.north.awaitStatus(GROUP_NAME).ageSeconds();
        assertThat(ageSeconds == null || ageSeconds >= OUTAGE.toSeconds())
                .as("ageSeconds=%s", ageSeconds)
                .isTrue();
    }

    @Test
    void holdsWritesOfUnknownAgeUntilTheyAreMirrored() {
        pair.writeBytes(pair.north, BLOCK_BYTES);
        restartNorthWithSlowerClocks();

        CompletableFuture<Void> write = pair.startWrite(pair.north, BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(10));
        assertThat(write).isNotDone();
        assertThat(pair.north.awaitStatus(GROUP_NAME).protection()).isEqualTo(Protection.CATCHING_UP);

        pair.link.setDropFilter(_ -> false);
        pair.awaitWrite(write);
        pair.awaitMirrored();
    }

    @Test
    void takeoverUnderstatesNoAgeAfterTheSenderRestartsWithSlowerClocks() {
        pair.writeBytes(pair.north, BLOCK_BYTES);
        restartNorthWithSlowerClocks();
        pair.scheduler.runFor(Duration.ofSeconds(10));
        pair.cutLink();

        String message = pair.south
                .runJob(GROUP_NAME, JobAction.TAKEOVER, true, JobTarget.NONE)
                .message();

        assertThat(Double.parseDouble(message.replaceAll(".* ([0-9.]+) s earlier.*", "$1")))
                .isGreaterThanOrEqualTo((double) OUTAGE.toSeconds());
    }

    @Test
    void keepsTheAgeThroughARollingRestart() {
        pair.writeBytes(pair.north, BLOCK_BYTES);
        pair.scheduler.runFor(OUTAGE);
        for (SimulatedNode node : pair.north.region().listNodes()) {
            node.crash();
            node.start();
            node.getProcess().loop().stepWallClock(BACKWARD_STEP);
            pair.north.awaitFullReplication();
        }

        checkAgeCoversOutage();
    }

    private void restartNorthWithSlowerClocks() {
        pair.north.region().listNodes().forEach(SimulatedNode::crash);
        pair.scheduler.runFor(OUTAGE);
        for (SimulatedNode node : pair.north.region().listNodes()) {
            node.start();
            node.getProcess().loop().stepWallClock(BACKWARD_STEP);
        }
    }

    /** A follower learns of a commit a few milliseconds after the client, which the rounding allows for. */
    private void checkAgeCoversOutage() {
        Status status = pair.north.awaitStatus(GROUP_NAME);
        assertThat(Math.round(status.ageSeconds())).isGreaterThanOrEqualTo(OUTAGE.toSeconds());
        assertThat(status.protection()).isEqualTo(Protection.CATCHING_UP);
    }
}
