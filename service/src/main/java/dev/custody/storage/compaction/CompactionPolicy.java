package dev.custody.storage.compaction;

import dev.custody.storage.layer.Run;
import java.util.ArrayList;
import java.util.List;

/**
 * Selects the runs of a layer that are worth merging.
 *
 * @param minSliceBytes the size from which a run may be one of several that a compaction wrote
 */
record CompactionPolicy(long minSliceBytes) {
    /** A run this large is worth a file of its own unless newer runs overwrite it. */
    private static final long MIN_STANDALONE_RUN_BYTES = 8 << 20;

    /** A merge of such runs multiplies their size by more than this, so that a block is copied a few times at most. */
    private static final int STANDALONE_FAN_IN = 12;

    /** The most such runs that wait for a fold. Reads and each plan take longer with their count. */
    private static final int MAX_UNMERGED_RUN_COUNT = 256;

    /** Consecutive disjoint runs, from the one at {@code firstIndex}, that a merge would only write again as they are. */
    private record Series(int firstIndex, long startAddress, long endAddress, long byteCount) {
        boolean overlaps(Series other) {
            return startAddress < other.endAddress && other.startAddress < endAddress;
        }

        Series joinSeries(Series next) {
            return new Series(
                    firstIndex,
                    Math.min(startAddress, next.startAddress),
                    Math.max(endAddress, next.endAddress),
                    byteCount + next.byteCount);
        }
    }

    /**
     * Selects the runs from the oldest series that is no larger than all newer ones together, if that makes {@code
     * minCount} series. Sizes then at least double with age, which keeps the file count logarithmic and the space near
     * twice the distinct blocks.
     */
    List<Run> selectRuns(List<Run> runs, int minCount, long maxBytes) {
        List<Series> allSeries = listSeries(runs);
        long newerBytes = Run.sumBytes(runs);
        for (int index = 0; index + minCount <= allSeries.size(); index++) {
            Series series = allSeries.get(index);
            newerBytes -= series.byteCount();
            List<Series> newerSeries = allSeries.subList(index + 1, allSeries.size());
            boolean hasFanIn = newerSeries.size() >= MAX_UNMERGED_RUN_COUNT
                    && STANDALONE_FAN_IN * series.byteCount() <= newerBytes;
            boolean isWorthMerging =
                    hasFanIn || (series.byteCount() <= newerBytes && !isStandalone(series, newerSeries));
            if (isWorthMerging && series.byteCount() + newerBytes <= maxBytes) {
                return runs.subList(series.firstIndex(), runs.size());
            }
        }
        return List.of();
    }

    int countSeries(List<Run> runs) {
        return listSeries(runs).size();
    }

    private List<Series> listSeries(List<Run> runs) {
        List<Series> allSeries = new ArrayList<>();
        for (int index = 0; index < runs.size(); index++) {
            Run run = runs.get(index);
            Series series = new Series(index, run.startAddress(), run.endAddress(), run.countBytes());
            boolean continuesSeries = index > 0
                    && Math.max(runs.get(index - 1).countBytes(), run.countBytes()) >= minSliceBytes
                    && !allSeries.getLast().overlaps(series);
            allSeries.add(continuesSeries ? allSeries.removeLast().joinSeries(series) : series);
        }
        return allSeries;
    }

    private static boolean isStandalone(Series series, List<Series> newerSeries) {
        return series.byteCount() >= MIN_STANDALONE_RUN_BYTES
                && newerSeries.stream().noneMatch(series::overlaps);
    }
}
