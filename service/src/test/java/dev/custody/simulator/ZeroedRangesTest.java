package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.rpc.GroupReply.Status;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.simulation.InMemoryVolume;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** North survives a split after it has filled a disk in an unmirrored snapshot, zeroed it, and written one block. */
final class ZeroedRangesTest {
    private static final int DISK_BYTES = 2 << 20;

    private final PairFixture pair = new PairFixture(1, DISK_BYTES);

    @BeforeEach
    void splitAfterZeroing() {
        pair.link.setDropFilter(message -> message instanceof DeltaChunk);
        pair.writeBytes(pair.north, DISK_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(10));
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.awaitWrite(pair.startWrite(pair.north, 0, DISK_BYTES, null));
        pair.writeBytes(pair.north, BLOCK_BYTES);
        pair.awaitStatus(pair.north, Status::splitBrainRisk);
        pair.runJob(pair.north, JobAction.TAKEOVER);
    }

    @Test
    void countsZeroesAsDivergedButNotAsData() {
        Status status = pair.north.awaitStatus(GROUP_NAME);

        assertThat(status.divergedBytes()).isEqualTo(DISK_BYTES);
        assertThat(status.divergedDataBytes()).isEqualTo(BLOCK_BYTES);
    }

    @Test
    void requiresSpaceOnlyForTheData() {
        for (SimulatedNode node : pair.south.region().listNodes()) {
            InMemoryVolume volume = node.getVolume();
            volume.setCapacityBytes(volume.getAllocatedBytes() + DISK_BYTES / 2);
        }
        pair.scheduler.runFor(Duration.ofSeconds(1));

        startResync();

        assertThat(pair.south.awaitStatus(GROUP_NAME).state()).isEqualTo(CustodyState.STANDBY);
    }

    @Test
    void schedulesTheDeltaByItsData() {
        startResync();

        assertThat(pair.north.awaitStatus(GROUP_NAME).remainingBytes()).isEqualTo(BLOCK_BYTES);
    }

    private void startResync() {
        pair.south.operator().submitJob(JobAction.RESYNC, false, pair.south.awaitStatus(GROUP_NAME));
        pair.scheduler.runFor(Duration.ofSeconds(5));
    }
}
