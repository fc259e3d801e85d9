package dev.custody.mirror.link;

import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * The times between which a set of transfers is expected to end. A {@link CompletionForecast} assumes that the recent rate
 * holds. The range covers the measurable reasons why it may not: the remaining data compresses differently, the rate is
 * already changing, and the {@link MeasuredBounds} of the nodes are wider. journal/job-estimate.md has the constants' evidence.
 */
public record CompletionRange(double minSeconds, double likelySeconds, double maxSeconds) {
    /** The forecast's own error with incompressible data on a full link. */
    private static final double FORECAST_ERROR_FACTOR = 1.2;

    private static final double DEVIATION_COUNT = 1.5;

    /** A delta's beginning does not predict its end, so one group's cost is uncertain by this fraction of its saving. */
    private static final double MIN_DEVIATION_RATIO = 0.25;

    /** Beyond this difference between arrivals and commits, the commit rate shows a queue's change and no capacity. */
    private static final double MAX_QUEUE_CHANGE_RATIO = 0.5;

    /** Chunks on parallel connections overtake each other by a few times the minimum window, also in a steady state. */
    private static final long MIN_QUEUE_CHANGE_BYTES = 8 << 20;

    /** Keeps the ratios finite for data that compresses to nothing. */
    private static final double MIN_COST = 0.01;

    /**
     * One group's deltas.
     *
     * @param isResyncing whether its first delta is incomplete
     */
    public record Sample(CompletionForecast.Transfer transfer, Arrivals arrivals, boolean isResyncing) {}

    /** Returns null if the last {@code intervalSeconds} give no rate that can be extrapolated, or a transfer is stalled. */
    public static @Nullable CompletionRange predictRange(List<Sample> samples, int intervalSeconds) {
        List<CompletionForecast.Transfer> transfers =
                samples.stream().map(Sample::transfer).toList();
        RateHistory total = RateHistory.addHistories(
                transfers.stream().map(CompletionForecast.Transfer::history).toList());
        long committedBytes = total.countBytes(intervalSeconds);
        int newerSeconds = Math.ceilDiv(intervalSeconds, 2);
        double newerRateRatio =
                (double) total.countBytes(newerSeconds) / newerSeconds * intervalSeconds / committedBytes;
        Double seconds = CompletionForecast.predictSeconds(transfers, intervalSeconds);
        var bounds = new MeasuredBounds(transfers, intervalSeconds);
        double maxNodeSeconds = FORECAST_ERROR_FACTOR * bounds.computeMaxSeconds();
        if (seconds == null
                || Double.isInfinite(maxNodeSeconds)
                || transfers.stream().anyMatch(CompletionForecast.Transfer::isStalled)
                || newerRateRatio == 0
                || Math.abs(measureQueueChange(samples, intervalSeconds))
                        > Math.max(MIN_QUEUE_CHANGE_BYTES, MAX_QUEUE_CHANGE_RATIO * committedBytes)) {
            return null;
        }
        double meanCost = computeCost(samples, Arrivals::linkBytes, Arrivals::dataBytes, 1);
        double costShift =
                meanCost / computeCost(samples, Arrivals::recentLinkBytes, Arrivals::recentDataBytes, meanCost);
        double costFactor = estimateMaxCostFactor(samples, meanCost);
        double driftFactor = Math.max(newerRateRatio, 1 / newerRateRatio);
        // Costs scale the time only while the link is the limit, which is unknown, so the range includes both cases.
        double errorFactor = FORECAST_ERROR_FACTOR * driftFactor;
        double minFactor = Math.min(1 / errorFactor, costShift / costFactor / FORECAST_ERROR_FACTOR);
        double maxFactor =
                Math.max(errorFactor, costShift * Math.min(costFactor, 1 / meanCost) * FORECAST_ERROR_FACTOR);
        return new CompletionRange(
                Math.min(seconds * minFactor, bounds.computeMinSeconds()),
                // The geometric mean has the lowest worst relative error.
                seconds * Math.sqrt(minFactor * maxFactor),
                Math.max(seconds * maxFactor, maxNodeSeconds));
    }

    public CompletionRange subtractSeconds(double elapsedSeconds) {
        return new CompletionRange(
                Math.max(0, minSeconds - elapsedSeconds),
                Math.max(0, likelySeconds - elapsedSeconds),
                Math.max(0, maxSeconds - elapsedSeconds));
    }

    /** Returns by how many bytes the data that has arrived and not committed has grown. */
    private static double measureQueueChange(List<Sample> samples, int intervalSeconds) {
        return sumSamples(
                samples,
                sample -> sample.isResyncing()
                        ? (double) (sample.arrivals().recentDataBytes()
                                - sample.transfer().history().countBytes(intervalSeconds))
                        : 0);
    }

    /** A cost is the link bytes for each byte of data. The groups' costs are independent, so many groups average out. */
    private static double estimateMaxCostFactor(List<Sample> samples, double meanCost) {
        double variance = sumSamples(samples, sample -> {
                    double cost = computeCost(List.of(sample), Arrivals::linkBytes, Arrivals::dataBytes, meanCost);
                    return sample.arrivals().dataBytes() * (cost - meanCost) * (cost - meanCost);
                })
                / Math.max(1, sumSamples(samples, sample -> sample.arrivals().dataBytes()));
        double minDeviation = MIN_DEVIATION_RATIO
                * (1 - meanCost)
                * computeConcentration(
                        samples, sample -> (double) sample.arrivals().dataBytes());
        double remainingConcentration = computeConcentration(
                samples, sample -> (double) sample.transfer().getRemainingBytes());
        return 1 + DEVIATION_COUNT * Math.max(Math.sqrt(variance), minDeviation) * remainingConcentration / meanCost;
    }

    /** Returns the deviation of a weighted mean over that of one sample: 1 for one sample, and 0.1 for 100 equal ones. */
    private static double computeConcentration(List<Sample> samples, ToDoubleFunction<Sample> getWeight) {
        return Math.sqrt(sumSamples(samples, sample -> Math.pow(getWeight.applyAsDouble(sample), 2)))
                / Math.max(1, sumSamples(samples, getWeight));
    }

    private static double computeCost(
            List<Sample> samples,
            ToDoubleFunction<Arrivals> getLinkBytes,
            ToDoubleFunction<Arrivals> getDataBytes,
            double defaultCost) {
        double dataBytes = sumSamples(samples, sample -> getDataBytes.applyAsDouble(sample.arrivals()));
        double linkBytes = sumSamples(samples, sample -> getLinkBytes.applyAsDouble(sample.arrivals()));
        return dataBytes == 0 ? defaultCost : Math.clamp(linkBytes / dataBytes, MIN_COST, 1);
    }

    private static double sumSamples(List<Sample> samples, ToDoubleFunction<Sample> getValue) {
        return samples.stream().mapToDouble(getValue).sum();
    }
}
