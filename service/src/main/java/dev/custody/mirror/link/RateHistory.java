package dev.custody.mirror.link;

import dev.custody.model.Wire;
import dev.custody.runtime.flow.RateEstimator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The bytes that arrived in consecutive periods of {@link #BUCKET_MILLIS}, newest first. Missing buckets are empty. */
public record RateHistory(@Wire(1) List<Long> buckets) {
    public static final long BUCKET_MILLIS = 500;
    public static final RateHistory EMPTY = new RateHistory(List.of());

    static final int BUCKETS_PER_SECOND = (int) (1000 / BUCKET_MILLIS);

    public RateHistory {
        buckets = List.copyOf(buckets);
    }

    public static RateHistory fromEstimator(RateEstimator estimator, long nowMillis) {
        return new RateHistory(estimator.sumBytesByPeriod(nowMillis, BUCKET_MILLIS));
    }

    public static RateHistory addHistories(List<RateHistory> histories) {
        long[] sums = new long
                [histories.stream()
                        .mapToInt(history -> history.buckets.size())
                        .max()
                        .orElse(0)];
        for (RateHistory history : histories) {
            for (int index = 0; index < history.buckets.size(); index++) {
                sums[index] += history.getBytes(index);
            }
        }
        return new RateHistory(LongStream.of(sums).boxed().toList());
    }

    /** Returns the history as it is {@code elapsedMillis} later, if nothing has arrived. */
    public RateHistory addSilence(long elapsedMillis) {
        if (buckets.isEmpty()) {
            return this;
        }
        List<Long> shifted = new ArrayList<>(Collections.nCopies((int) (elapsedMillis / BUCKET_MILLIS), 0L));
        shifted.addAll(buckets);
        return new RateHistory(shifted);
    }

    /**
     * Returns the median of the last {@code seconds}, which neither a slow start nor the pause of a failover lowers. If
     * most seconds are empty, as on a link that needs longer for one chunk, it returns their mean.
     */
    public long computeTypicalBytesPerSecond(int seconds) {
        long[] rates = streamRates(seconds).sorted().toArray();
        long median = rates[rates.length / 2];
        return median > 0 ? median : countBytes(seconds) / seconds;
    }

    /** Returns the highest mean of two consecutive seconds. One second would show the bursts in which chunks commit. */
    double computePeakBytesPerSecond() {
        return IntStream.range(0, buckets.size())
                        .mapToLong(start -> IntStream.range(start, start + 2 * BUCKETS_PER_SECOND)
                                .mapToLong(this::getBytes)
                                .sum())
                        .reduce(0, Math::max)
                / 2.0;
    }

    long countBytes(int seconds) {
        return IntStream.range(0, seconds * BUCKETS_PER_SECOND)
                .mapToLong(this::getBytes)
                .sum();
    }

    /** Returns the bytes of every period of one second within the last {@code seconds}. */
    LongStream streamRates(int seconds) {
        return IntStream.rangeClosed(0, (seconds - 1) * BUCKETS_PER_SECOND)
                .mapToLong(start -> IntStream.range(start, start + BUCKETS_PER_SECOND)
                        .mapToLong(this::getBytes)
                        .sum());
    }

    long getBytes(int index) {
        return index < buckets.size() ? buckets.get(index) : 0;
    }
}
