package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply.Diff;
import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.model.JobAction;
import dev.custody.model.Protection;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When the peer holds none of the region's snapshots, everything that the region stores has diverged. */
class DivergenceTest {
    private static final int STORED_BYTES = 3 * BLOCK_BYTES;

    private final PairFixture pair = new PairFixture();

    @Test
    void countsAllDataWhileStandbyIsReseeded() {
        writeAndMirror();
        pair.link.setDropFilter(message -> message instanceof DeltaChunk);

        pair.runJob(pair.south, JobAction.RESEED);

        checkAllDataDiverged(pair.awaitStatus(pair.north, status -> status.protection() == Protection.RESYNCING));
    }

    @Test
    void countsAllDataAfterStandbyIsRolledBack() {
        pair.south.region().listNodes().forEach(SimulatedNode::saveDisk);
        writeAndMirror();

        pair.restartRegion(pair.south, SimulatedNode::rollBackDisk);

        checkAllDataDiverged(
                pair.awaitStatus(pair.north, status -> status.protection() == Protection.NO_COMMON_SNAPSHOT));
    }

    @Test
    void countsAllDataAfterRolledBackRegionTakesOver() {
        pair.south.region().listNodes().forEach(SimulatedNode::saveDisk);
        writeAndMirror();
        pair.cutLink();
        pair.restartRegion(pair.south, SimulatedNode::rollBackDisk);
        pair.runJob(pair.south, JobAction.TAKEOVER);

        pair.link.healPartitions();

        checkAllDataDiverged(pair.awaitStatus(pair.north, status -> status.protection() == Protection.SPLIT));
    }

    @Test
    void countsOnlyNewDataAfterTakeoverDuringCut() {
        writeAndMirror();
        pair.cutLink();
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.writeBytes(pair.south, BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(5));

        Status status = pair.south.awaitStatus(GROUP_NAME);

        assertThat(status.divergedBytes()).isEqualTo(BLOCK_BYTES);
        assertThat(status.lagSeconds()).isNotNull();
    }

    private void writeAndMirror() {
        pair.writeBytes(pair.north, STORED_BYTES);
        pair.awaitMirrored();
    }

    private void checkAllDataDiverged(Status status) {
        assertThat(status.divergedBytes()).isEqualTo(STORED_BYTES);
        assertThat(status.forkSnapshot()).isNull();
        assertThat(status.lagSeconds()).isNull();
        assertThat(pair.north.awaitReply(GROUP_NAME, new GroupRequest.DiffWithFork()))
                .isEqualTo(new Diff(null, null, List.of(), null));
    }
}
