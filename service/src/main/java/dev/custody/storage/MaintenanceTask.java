package dev.custody.storage;

import static dev.custody.model.Blocks.BLOCK_BYTES;
import static dev.custody.model.Blocks.END_ADDRESS;

import dev.custody.model.Extent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A rewrite of consecutive runs of one layer, which leaves every layer's content unchanged. */
sealed interface MaintenanceTask {
    int MIN_COMPACTED_RUN_COUNT = 4;

    /** A run this large is worth a file of its own unless newer runs overwrite it. */
    long MIN_STANDALONE_RUN_BYTES = 8 << 20;

    List<Run> runs();

    /** Returns the most additional space that the task occupies at any moment, reading only indexes and checksums. */
    default long measurePeakBytes(StorageContext context) {
        Base base = this instanceof Fold fold ? fold.base() : Base.EMPTY;
        long blockCount = 0;
        long peakBlockCount = 0;
        for (MergeScan scan = new MergeScan(context, runs(), 0, END_ADDRESS); !scan.isFinished(); ) {
            for (Extent extent : scan.advance(context.options().runSegmentBlockCount(), Long.MAX_VALUE)
                    .extents()) {
                blockCount += (extent.zero() ? 0 : extent.countBlocks()) - base.countDataBlocks(context, extent);
                peakBlockCount = Math.max(peakBlockCount, blockCount);
            }
        }
        return peakBlockCount * BLOCK_BYTES;
    }

    /** Writes {@code runs} into the base. Both the live root and the durable one start with them. */
    record Fold(List<Run> runs, Base base, boolean baseCountCoversFiles) implements MaintenanceTask {}

    record Compaction(List<Run> runs) implements MaintenanceTask {}

    /**
     * Selects the runs from the oldest one that is no larger than all newer ones together. Sizes then at least double
     * with age, which keeps the file count logarithmic and the space near twice the distinct blocks.
     */
    static @Nullable Compaction planCompaction(List<Run> runs) {
        long newerBytes = Run.sumBytes(runs);
        for (int firstIndex = 0; firstIndex + MIN_COMPACTED_RUN_COUNT <= runs.size(); firstIndex++) {
            Run run = runs.get(firstIndex);
            long runBytes = run.fenceTablePosition();
            newerBytes -= runBytes;
            List<Run> newerRuns = runs.subList(firstIndex + 1, runs.size());
            if (runBytes <= newerBytes
                    && (runBytes < MIN_STANDALONE_RUN_BYTES
                            || newerRuns.stream().anyMatch(run::overlaps))) {
                return new Compaction(runs.subList(firstIndex, runs.size()));
            }
        }
        return null;
    }
}
