package dev.custody.mirror.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.custody.mirror.link.CompletionForecast.Transfer;
import dev.custody.mirror.link.CompletionRange.Sample;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompletionRangeTest {
    private static final long MB = 1_000_000;
    private static final int INTERVAL_SECONDS = 10;
    private static final long LINK_BYTES_PER_SECOND = 10 * MB;

    @Test
    void isNarrowForIncompressibleDataAtSteadyRate() {
        CompletionRange range = predictRange(List.of(createRunningSample(1000 * MB, 1)));

        assertThat(range.likelySeconds()).isCloseTo(100, withinPercentage(1));
        assertThat(range.maxSeconds() / range.minSeconds()).isLessThan(1.5);
    }

    @Test
    void coversLogThatFollowsEditedPages() {
        CompletionRange range = predictRange(List.of(createRunningSample(1000 * MB, 0.02)));

        assertThat(1000.0 * MB * 0.4 / LINK_BYTES_PER_SECOND).isBetween(range.minSeconds(), range.maxSeconds());
    }

    /** The forecast alone is 9 times too low, or 2.3 times too high. */
    @ParameterizedTest
    @CsvSource({"0.05", "1"})
    void coversMixWhateverKindIsRunning(double runningCost) {
        var random = new Random(1);
        double[] costs = {0.05, 0.25, 1};
        List<Sample> samples = new ArrayList<>(List.of(createRunningSample(0, runningCost)));
        double remainingLinkBytes = 0;
        for (int groupIndex = 0; groupIndex < 300; groupIndex++) {
            long linkBytes = (long) (100 * MB * costs[random.nextInt(costs.length)]);
            samples.add(new Sample(new Transfer(0, RateHistory.EMPTY), new Arrivals(100 * MB, linkBytes, 0, 0), false));
            samples.add(new Sample(new Transfer(100 * MB, RateHistory.EMPTY), Arrivals.NONE, true));
            remainingLinkBytes += 100 * MB * costs[random.nextInt(costs.length)];
        }

        CompletionRange range = predictRange(samples);

        assertThat(remainingLinkBytes / LINK_BYTES_PER_SECOND).isBetween(range.minSeconds(), range.maxSeconds());
    }

    @Test
    void widensWhileRateChanges() {
        List<Long> buckets = Stream.of(2 * MB, 6 * MB)
                .flatMap(byteCount -> Collections.nCopies(INTERVAL_SECONDS, byteCount).stream())
                .toList();
        var arrivals = new Arrivals(80 * MB, 80 * MB, 80 * MB, 80 * MB);

        CompletionRange range =
                predictRange(List.of(new Sample(new Transfer(1200 * MB, new RateHistory(buckets)), arrivals, true)));

        assertThat(List.of(100.0, 300.0))
                .allSatisfy(seconds -> assertThat(seconds).isBetween(range.minSeconds(), range.maxSeconds()));
    }

    @Test
    void isAbsentWhileEarlierArrivalsCommit() {
        Sample steady = createRunningSample(1000 * MB, 1);
        var draining = new Sample(steady.transfer(), new Arrivals(500 * MB, 500 * MB, 10 * MB, 10 * MB), true);

        assertThat(predictRange(List.of(draining))).isNull();
    }

    @Test
    void isAbsentAfterHalfAnIntervalWithoutCommits() {
        RateHistory history = createRunningSample(0, 1).transfer().history().addSilence(5_000);
        var arrivals = new Arrivals(100 * MB, 100 * MB, 50 * MB, 50 * MB);

        assertThat(predictRange(List.of(new Sample(new Transfer(1000 * MB, history), arrivals, true))))
                .isNull();
    }

    @Test
    void coversSlowTransferBesideFastOneOnSameNodes() {
        assertThat(predictRange(List.of(
                                createNodeLimitedSample(1000 * MB, 50 * MB), createNodeLimitedSample(200 * MB, MB)))
                        .maxSeconds())
                .isBetween(100.0, 150.0);
    }

    @Test
    void coversTransferThatHasJustResumed() {
        var history = new RateHistory(Collections.nCopies(4, 10 * MB));
        var sample =
                new Sample(new Transfer(200 * MB, history), new Arrivals(40 * MB, 40 * MB, 40 * MB, 40 * MB), true);

        assertThat(predictRange(List.of(sample)).minSeconds()).isLessThanOrEqualTo(10);
    }

    private static Sample createNodeLimitedSample(long remainingBytes, long bucketBytes) {
        int bucketCount = INTERVAL_SECONDS * RateHistory.BUCKETS_PER_SECOND;
        long dataBytes = bucketCount * bucketBytes;
        return new Sample(
                new Transfer(
                        DeltaBacklog.createWithoutWrites(remainingBytes, true),
                        new RateHistory(Collections.nCopies(bucketCount, bucketBytes)),
                        List.of("a", "b", "c")),
                new Arrivals(dataBytes, dataBytes, dataBytes, dataBytes),
                true);
    }

    private static CompletionRange predictRange(List<Sample> samples) {
        return CompletionRange.predictRange(samples, INTERVAL_SECONDS);
    }

    /** Returns a transfer that has had the whole link for the interval, at {@code cost} link bytes for each byte. */
    private static Sample createRunningSample(long remainingBytes, double cost) {
        long linkBytes = LINK_BYTES_PER_SECOND * INTERVAL_SECONDS;
        long dataBytes = (long) (linkBytes / cost);
        int bucketCount = INTERVAL_SECONDS * RateHistory.BUCKETS_PER_SECOND;
        return new Sample(
                new Transfer(
                        remainingBytes, new RateHistory(Collections.nCopies(bucketCount, dataBytes / bucketCount))),
                new Arrivals(dataBytes, linkBytes, dataBytes, linkBytes),
                true);
    }
}
