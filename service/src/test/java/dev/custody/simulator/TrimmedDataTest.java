package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.BackupFixture.completeJob;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.mirror.MirrorMessage;
import dev.custody.model.CommandResult;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.RefusalReason;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** North has written more than south has room for, and may have trimmed all of it but one block. */
final class TrimmedDataTest {
    private static final int WRITTEN_BYTES = 2 << 20;
    private static final int SCATTERED_RANGE_COUNT = 21_000;

    private final PairFixture pair = new PairFixture(1, 256 << 20, false);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void countsRemainingDataAmongManyRanges(boolean trimsData) {
        pair.runJob(pair.south, JobAction.TAKEOVER);
        pair.writeBytes(pair.north, WRITTEN_BYTES);
        // The release's snapshot keeps the data in a layer of its own, so that no merge drops it.
        pair.north.operator().submitJob(JobAction.RELEASE, false, pair.north.awaitStatus(GROUP_NAME));
        pair.scheduler.runFor(Duration.ofSeconds(2));
        completeJob(pair.north, JobAction.TAKEOVER, JobTarget.NONE);
        trimDataIf(trimsData);
        trimScatteredBlocks();
        pair.runJob(pair.north, JobAction.TAKEOVER);

        assertThat(pair.north.awaitStatus(GROUP_NAME).divergedDataBytes())
                .isEqualTo(trimsData ? BLOCK_BYTES : WRITTEN_BYTES);
        checkStandDown(JobAction.RESYNC, trimsData);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void countsRemainingDataForReseedOfStandby(boolean trimsData) {
        pair.link.setDropFilter(message -> message instanceof MirrorMessage.DeltaChunk);
        pair.writeBytes(pair.north, WRITTEN_BYTES);
        pair.scheduler.runFor(Duration.ofSeconds(10));
        trimDataIf(trimsData);

        checkStandDown(JobAction.RESEED, trimsData);
    }

    private void trimDataIf(boolean trimsData) {
        if (trimsData) {
            pair.awaitWrite(pair.startWrite(pair.north, BLOCK_BYTES, WRITTEN_BYTES - BLOCK_BYTES, null));
        }
    }

    private void trimScatteredBlocks() {
        for (int rangeIndex = 0; rangeIndex < SCATTERED_RANGE_COUNT; rangeIndex++) {
            pair.awaitWrite(
                    pair.startWrite(pair.north, WRITTEN_BYTES + 2 * rangeIndex * BLOCK_BYTES, BLOCK_BYTES, null));
        }
    }

    private void checkStandDown(JobAction action, boolean isAccepted) {
        for (SimulatedNode node : pair.south.region().listNodes()) {
            node.getVolume().setCapacityBytes(node.getVolume().getAllocatedBytes() + WRITTEN_BYTES / 2);
        }
        pair.scheduler.runFor(Duration.ofSeconds(1));

        CommandResult result = pair.south.runJob(GROUP_NAME, action, false, JobTarget.NONE);

        assertThat(result.reason()).as("%s", result).isEqualTo(isAccepted ? null : RefusalReason.INSUFFICIENT_SPACE);
    }
}
