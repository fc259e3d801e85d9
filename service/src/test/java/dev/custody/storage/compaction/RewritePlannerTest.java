package dev.custody.storage.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.storage.Layers;
import dev.custody.storage.layer.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RewritePlannerTest {
    private static final long RUN_BLOCK_COUNT = 32_768;

    /** A layer above the fork of a retained backup is never folded, and a staged delta only once it is complete. */
    @ParameterizedTest
    @CsvSource({"true, 48", "false, 320"})
    void keepsFewRunsForTebibyteOfSequentialWrites(boolean hasBackup, int runCountLimit) {
        int writtenRunCount = 8192;
        List<Run> runs = new ArrayList<>();
        long copiedBlockCount = 0;
        for (long index = 0; index < writtenRunCount; index++) {
            runs.add(createRun(index * RUN_BLOCK_COUNT, (index + 1) * RUN_BLOCK_COUNT));
            List<Run> inputs =
                    RewritePlanner.selectCompactedRuns(runs, RewritePlanner.MIN_COMPACTED_RUN_COUNT, hasBackup);
            if (!inputs.isEmpty()) {
                Run output = createRun(
                        inputs.getFirst().startAddress(), inputs.getLast().endAddress());
                copiedBlockCount += output.changes().dataBlockCount();
                inputs.clear();
                runs.add(output);
            }
            assertThat(runs).hasSizeLessThan(runCountLimit);
        }

        assertThat(copiedBlockCount).isLessThanOrEqualTo(3L * writtenRunCount * RUN_BLOCK_COUNT);
    }

    @Test
    void leavesDisjointRunsForTheFold() {
        List<Run> runs = LongStream.range(0, 100)
                .mapToObj(index -> createRun(index * RUN_BLOCK_COUNT, (index + 1) * RUN_BLOCK_COUNT))
                .toList();

        assertThat(RewritePlanner.selectCompactedRuns(runs, RewritePlanner.MIN_COMPACTED_RUN_COUNT, false))
                .isEmpty();
    }

    private static Run createRun(long startAddress, long endAddress) {
        long blockCount = endAddress - startAddress;
        var changes = new Layers.ChangeEstimate(blockCount, blockCount, 0);
        return new Run(startAddress + "-" + endAddress, startAddress, endAddress, 1, 0, changes, null);
    }
}
