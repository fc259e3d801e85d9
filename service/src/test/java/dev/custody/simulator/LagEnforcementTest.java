package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.model.JobAction;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The peer stays reachable but receives no delta, until one write has been unmirrored for longer than the RPO. */
class LagEnforcementTest {
    private final PairFixture pair = new PairFixture();

    @BeforeEach
    void exceedObjective() {
        pair.link.setDropFilter(message -> message instanceof DeltaChunk);
        pair.writeBytes(pair.north, BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(61));
    }

    @Test
    void holdsWriteUntilDeltasArrive() {
        CompletableFuture<Void> write = startHeldWrite();
        pair.link.setDropFilter(_ -> false);
        pair.awaitWrite(write);
    }

    @Test
    void holdsWriteUntilLinkIsCut() {
        CompletableFuture<Void> write = startHeldWrite();
        pair.cutLink();
        pair.awaitWrite(write);
    }

    @Test
    void holdsWriteUntilGroupSplits() {
        CompletableFuture<Void> write = startHeldWrite();
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.awaitWrite(write);
    }

    @Test
    void holdsWriteAfterFailoverToSlowerClock() {
        pair.north.region().listNodes().forEach(node -> node.getProcess().loop().stepWallClock(Duration.ofHours(-1)));
        pair.findPrimary(pair.north).crash();
        pair.scheduler.runFor(Duration.ofSeconds(10));
        startHeldWrite();
    }

    @Test
    void holdsWriteAfterRegionRestarts() {
        pair.restartRegion(pair.north, _ -> {});
        startHeldWrite();
    }

    @Test
    void holdsWriteWhileStandbyFailsOver() {
        pair.findPrimary(pair.south).crash();
        startHeldWrite();
    }

    @Test
    void holdsWriteAfterEpochIsRaised() {
        pair.runJob(pair.north, JobAction.TAKEOVER);
        startHeldWrite();
    }

    @Test
    void holdsWriteAfterRegionIsPaused() {
        pair.north.region().listNodes().forEach(node -> node.getProcess().loop().pause());
        pair.scheduler.runFor(Duration.ofSeconds(20));
        pair.north.region().listNodes().forEach(node -> node.getProcess().loop().resume());
        startHeldWrite();
    }

    private CompletableFuture<Void> startHeldWrite() {
        CompletableFuture<Void> write = pair.startWrite(pair.north, BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(40));
        assertThat(write).isNotDone();
        return write;
    }
}
