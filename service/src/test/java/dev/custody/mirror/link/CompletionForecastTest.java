package dev.custody.mirror.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.custody.mirror.link.CompletionForecast.Transfer;
import dev.custody.mirror.link.ModelRegion.ModelFlow;
import dev.custody.model.Shards;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the forecast with what the production scheduler then does, for transfers that last seconds. */
class CompletionForecastTest {
    private static final long MB = 1_000_000;
    private static final int NODES_PER_REGION = 16;
    private static final int FLOW_COUNT = 600;

    /** Closer to the end, one bucket is a large part of the remaining time. */
    private static final double MIN_REMAINING_SECONDS = 5;

    private record Forecast(double timeSeconds, double remainingSeconds) {}

    @ParameterizedTest
    @CsvSource(textBlock = """
        # link in MB/s, one transfer in MB/s, storm in MB, sigma
        50,   1000, 2000,  2
        1250, 30,   75000, 1
        1250, 200,  30000, 2
        """)
    void isWithinFifthOnceFifthIsDone(long linkMegabytes, long flowMegabytes, long stormMegabytes, double sigma) {
        var region = new ModelRegion(NODES_PER_REGION, linkMegabytes * MB, linkMegabytes * MB);
        List<ModelFlow> flows = startFlows(region, stormMegabytes * MB, sigma, flowMegabytes * MB);

        assertThat(listErrorRatios(recordForecasts(region, flows), flows))
                .isNotEmpty()
                .allMatch(ratio -> ratio < 0.2);
    }

    @Test
    void followsSlowTransferThatFinishesAlone() {
        var region = new ModelRegion(NODES_PER_REGION, 100 * MB, 100 * MB);
        List<ModelFlow> flows = startFlows(region, 3000 * MB, 1.5, 15 * MB);
        Collections.max(flows, Comparator.comparingLong(flow -> flow.totalBytes)).sourceBytesPerSecond = 5 * MB;

        List<Forecast> forecasts = recordForecasts(region, flows);

        // A transfer's own rate shows only once the link has room for it.
        double tailStartSeconds = 3000 / 100 + 5;
        forecasts.removeIf(forecast -> forecast.timeSeconds() < tailStartSeconds);
        assertThat(listErrorRatios(forecasts, flows)).isNotEmpty().allMatch(ratio -> ratio < 0.2);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
        # remaining MB at 10 MB/s, writes in MB/s, expected seconds
        200,  2, 20
        900,  0, 90
        900,  2, 110
        9900, 3, 1407
        """)
    void addsDeltasUntilSnapshotIsRecentEnough(long remainingMegabytes, long writeMegabytes, double expectedSeconds) {
        var backlog = new DeltaBacklog(
                (100 + remainingMegabytes) * MB,
                remainingMegabytes * MB,
                10_000,
                10 * writeMegabytes * MB,
                50_000,
                false);
        var transfer = new Transfer(backlog, new RateHistory(Collections.nCopies(20, 5 * MB)), List.of());

        assertThat(CompletionForecast.predictSeconds(List.of(transfer), 5))
                .isCloseTo(expectedSeconds, withinPercentage(1));
    }

    @Test
    void ignoresPauseOfFailover() {
        List<Long> buckets = new ArrayList<>(Collections.nCopies(12, 5 * MB));
        var transfer = new Transfer(200 * MB, new RateHistory(buckets).addSilence(3_000));

        assertThat(CompletionForecast.predictSeconds(List.of(transfer), 9)).isBetween(19.9, 20.1);
    }

    @Test
    void ignoresTrickleOfWaitingTransferAmongShortOnes() {
        List<Transfer> transfers = new ArrayList<>();
        transfers.add(new Transfer(200 * MB, new RateHistory(Collections.nCopies(4, 2 * MB))));
        for (int index = 0; index < 4 * 8; index++) {
            transfers.add(
                    new Transfer(0, new RateHistory(List.of(MB)).addSilence(index % 4 * RateHistory.BUCKET_MILLIS)));
        }

        assertThat(CompletionForecast.predictSeconds(transfers, 2)).isBetween(9.9, 10.1);
    }

    @Test
    void predictsFromSparseChunksButNotFromNone() {
        var sparse = new Transfer(10 * MB, new RateHistory(List.of(MB)).addSilence(2_000));

        assertThat(CompletionForecast.predictSeconds(List.of(sparse), 10)).isBetween(99.0, 101.0);
        assertThat(CompletionForecast.predictSeconds(List.of(sparse), 1)).isNull();
    }

    private static List<ModelFlow> startFlows(
            ModelRegion region, long totalBytes, double sigma, long flowBytesPerSecond) {
        var random = new Random(1);
        double[] weights = DoubleStream.generate(() -> Math.exp(sigma * random.nextGaussian()))
                .limit(FLOW_COUNT)
                .toArray();
        double weightSum = DoubleStream.of(weights).sum();
        List<ModelFlow> flows = new ArrayList<>();
        for (double weight : weights) {
            ModelFlow flow = region.startFlow(
                    random.nextInt(NODES_PER_REGION * Shards.COUNT),
                    1 + (long) (totalBytes * weight / weightSum),
                    Precedence.createUnprotected(5, true));
            flow.sourceBytesPerSecond = flowBytesPerSecond;
            flows.add(flow);
        }
        return flows;
    }

    private static List<Forecast> recordForecasts(ModelRegion region, List<ModelFlow> flows) {
        long totalBytes = flows.stream().mapToLong(flow -> flow.totalBytes).sum();
        List<Forecast> forecasts = new ArrayList<>();
        for (int seconds = 1; !flows.stream().allMatch(ModelFlow::isDelivered); seconds++) {
            region.scheduler.runFor(Duration.ofSeconds(1));
            List<Transfer> transfers =
                    flows.stream().map(ModelFlow::describeTransfer).toList();
            long deliveredBytes = totalBytes
                    - transfers.stream().mapToLong(Transfer::getRemainingBytes).sum();
            if (5 * deliveredBytes >= totalBytes) {
                forecasts.add(new Forecast(
                        seconds, CompletionForecast.predictSeconds(transfers, Math.clamp(seconds / 2, 1, 30))));
            }
        }
        return forecasts;
    }

    private static List<Double> listErrorRatios(List<Forecast> forecasts, List<ModelFlow> flows) {
        double endSeconds =
                flows.stream().mapToDouble(flow -> flow.completionSeconds).max().orElseThrow();
        return forecasts.stream()
                .filter(forecast -> endSeconds - forecast.timeSeconds() >= MIN_REMAINING_SECONDS)
                .map(forecast -> Math.abs(forecast.remainingSeconds() / (endSeconds - forecast.timeSeconds()) - 1))
                .toList();
    }
}
