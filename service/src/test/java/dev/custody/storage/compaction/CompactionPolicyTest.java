package dev.custody.storage.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.storage.Layers;
import dev.custody.storage.layer.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CompactionPolicyTest {
    private static final long RUN_BLOCK_COUNT = 32_768;
    private static final CompactionPolicy POLICY = new CompactionPolicy(Long.MAX_VALUE);

    /** A layer above the fork of a split is not folded, and a staged delta only once it is complete. */
    @Test
    void keepsFewRunsForTebibyteOfSequentialWrites() {
        int writtenRunCount = 8192;
        List<Run> runs = new ArrayList<>();
        long copiedBlockCount = 0;
        for (long index = 0; index < writtenRunCount; index++) {
            runs.add(createRun(index * RUN_BLOCK_COUNT, (index + 1) * RUN_BLOCK_COUNT));
            List<Run> inputs = POLICY.selectRuns(runs, RewritePlanner.MIN_COMPACTED_RUN_COUNT, Long.MAX_VALUE);
            if (!inputs.isEmpty()) {
                Run output = createRun(
                        inputs.getFirst().startAddress(), inputs.getLast().endAddress());
                copiedBlockCount += output.changes().dataBlockCount();
                inputs.clear();
                runs.add(output);
            }
            assertThat(runs).hasSizeLessThan(320);
        }

        assertThat(copiedBlockCount).isLessThanOrEqualTo(3L * writtenRunCount * RUN_BLOCK_COUNT);
    }

    @Test
    void leavesDisjointRunsForTheFold() {
        List<Run> runs = LongStream.range(0, 100)
                .mapToObj(index -> createRun(index * RUN_BLOCK_COUNT, (index + 1) * RUN_BLOCK_COUNT))
                .toList();

        assertThat(POLICY.selectRuns(runs, RewritePlanner.MIN_COMPACTED_RUN_COUNT, Long.MAX_VALUE))
                .isEmpty();
    }

    @Test
    void countsSlicesOfOneCompactionAsOneRun() {
        var policy = new CompactionPolicy(createRun(0, RUN_BLOCK_COUNT).countBytes());
        List<Run> runs = new ArrayList<>();
        LongStream.range(0, 10)
                .forEach(index -> runs.add(createRun(index * RUN_BLOCK_COUNT, (index + 1) * RUN_BLOCK_COUNT)));
        runs.add(createRun(1, 2));

        assertThat(policy.countSeries(runs)).isEqualTo(2);
        assertThat(policy.selectRuns(runs, 2, Long.MAX_VALUE)).isEmpty();
    }

    private static Run createRun(long startAddress, long endAddress) {
        long blockCount = endAddress - startAddress;
        var changes = new Layers.ChangeEstimate(blockCount, blockCount, 0);
        return new Run(startAddress + "-" + endAddress, startAddress, endAddress, 1, 0, changes, null, 0, null);
    }
}
