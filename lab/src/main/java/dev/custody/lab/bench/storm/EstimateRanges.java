package dev.custody.lab.bench.storm;

import dev.custody.lab.bench.Distribution;
import dev.custody.lab.bench.storm.EstimateSampler.Progress;
import dev.custody.lab.bench.storm.workload.StormGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * How the job's ranges of remaining time compare with the time until its last group was protected.
 *
 * @param rangeCount the samples that had a range
 * @param coveringCount the ranges that held the actual time
 * @param medianWidthRatio of a range's upper end to its lower end
 * @param maxMissRatio the largest factor between the actual time and a range that missed it; 1 if none did
 */
record EstimateRanges(
        int sampleCount, int rangeCount, int coveringCount, double medianWidthRatio, double maxMissRatio) {
    /** Closer to the end, the sampling error alone would be a large part of the remaining time. */
    private static final double MIN_ESTIMATED_SECONDS = 5;

    record Comparison(Progress progress, double actualSeconds) {}

    static List<Comparison> listComparisons(List<StormGroup> groups, TimedResync resync) {
        Map<String, Long> endNanosByRegion = groups.stream()
                .collect(Collectors.toMap(
                        StormGroup::getLoserRegion,
                        group -> resync.getSample(group).protectedNanos(),
                        Math::max));
        return resync.estimates().stream()
                .map(estimate -> new Comparison(
                        estimate.progress(),
                        StormClock.toSeconds(Objects.requireNonNull(endNanosByRegion.get(estimate.region()))
                                - estimate.answerNanos())))
                .filter(comparison -> comparison.actualSeconds() >= MIN_ESTIMATED_SECONDS)
                .toList();
    }

    /** Returns the relative errors of the likely times, or null if the job gave none. */
    static @Nullable Distribution measureErrors(List<Comparison> comparisons) {
        return StormScore.summarizeIfPresent(comparisons.stream()
                .mapMultiToDouble((comparison, errors) -> {
                    Double seconds = comparison.progress().remainingSeconds();
                    if (seconds != null) {
                        errors.accept(Math.abs(seconds / comparison.actualSeconds() - 1));
                    }
                })
                .toArray());
    }

    /** Returns null if the job gave no range. */
    static @Nullable EstimateRanges summarizeRanges(List<Comparison> comparisons) {
        List<Double> widthRatios = new ArrayList<>();
        int coveringCount = 0;
        double maxMissRatio = 1;
        for (Comparison comparison : comparisons) {
            Double minSeconds = comparison.progress().minRemainingSeconds();
            Double maxSeconds = comparison.progress().maxRemainingSeconds();
            if (minSeconds != null && maxSeconds != null) {
                // A range can end at 0, and JSON has no infinity.
                widthRatios.add(maxSeconds / Math.max(1, minSeconds));
                double missRatio = Math.max(
                        minSeconds / comparison.actualSeconds(), comparison.actualSeconds() / Math.max(1, maxSeconds));
                coveringCount += missRatio <= 1 ? 1 : 0;
                maxMissRatio = Math.max(maxMissRatio, missRatio);
            }
        }
        if (widthRatios.isEmpty()) {
            return null;
        }
        Distribution widths = Distribution.summarizeValues(widthRatios.stream().mapToDouble(Double::doubleValue));
        return new EstimateRanges(comparisons.size(), widthRatios.size(), coveringCount, widths.p50(), maxMissRatio);
    }
}
