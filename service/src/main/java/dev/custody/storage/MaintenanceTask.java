package dev.custody.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A rewrite of consecutive runs of one layer, which leaves every layer's content unchanged. */
sealed interface MaintenanceTask {
    int MIN_COMPACTED_RUN_COUNT = 4;

    /** A run this large is worth a file of its own unless newer runs overwrite it. */
    long MIN_STANDALONE_RUN_BYTES = 8 << 20;

    List<Run> runs();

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
