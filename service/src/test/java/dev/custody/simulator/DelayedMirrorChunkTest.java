package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.mirror.MirrorMessage;
import dev.custody.mirror.MirrorMessage.DeltaChunk;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DelayedMirrorChunkTest {
    private static final Duration DUPLICATE_DELAY = Duration.ofMinutes(2);

    private final PairFixture pair = new PairFixture();

    /** Both sides stand down in turn, so south is again a standby at the base of north's abandoned delta. */
    @Test
    void standbyRefusesDeltaOfEarlierEpoch() {
        pair.writeBytes(pair.north, BLOCK_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(3));
        pair.link.setLateDuplicates(message -> message instanceof DeltaChunk, DUPLICATE_DELAY);
        pair.link.setDropFilter(message -> message instanceof MirrorMessage && !(message instanceof DeltaChunk));
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.scheduler.runFor(Duration.ofSeconds(10));
        pair.link.setDropFilter(message -> message instanceof DeltaChunk);
        pair.scheduler.runFor(Duration.ofSeconds(10));
        pair.runJob(pair.north, JobAction.RESYNC);
        pair.runJob(pair.north, JobAction.TAKEOVER);
        pair.runJob(pair.south, JobAction.RESYNC);
        assertThat(pair.south.awaitStatus(GROUP_NAME).state()).isEqualTo(CustodyState.STANDBY);

        pair.scheduler.runFor(DUPLICATE_DELAY);

        pair.runJob(pair.south, JobAction.TAKEOVER);
        assertThat(pair.south.readImage(GROUP_NAME, null)).isEqualTo(pair.north.readImage(GROUP_NAME, null));
    }
}
