package dev.custody.simulator;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.simulator.BackupFixture.completeJob;
import static dev.custody.simulator.PairFixture.GROUP_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** North has written data, and may have trimmed all of it but one block. */
final class TrimmedDataTest {
    private static final int WRITTEN_BYTES = 2 << 20;
    private static final int SCATTERED_RANGE_COUNT = 21_000;

    private final PairFixture pair = new PairFixture(1, 256 << 20);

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
}
