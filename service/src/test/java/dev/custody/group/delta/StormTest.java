package dev.custody.group.delta;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.delta.StormModel.Prediction;
import dev.custody.group.delta.StormModel.Queueing;
import dev.custody.mirror.link.Precedence;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.DoubleSupplier;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All times are simulated, and all connections are new, as after a heal. */
class StormTest {
    private static final long MB = 1_000_000;
    private static final int FLOW_COUNT = 600;
    private static final Precedence RESYNC = Precedence.createUnprotected(5, true);

    private final Random random = new Random(1);

    @ParameterizedTest
    @EnumSource
    void completesSmallGroupsEarlyAndLargeGroupsAtNodeBound(Queueing queueing) {
        var model = new StormModel(32, 1200 * MB, queueing, () -> random.nextLong(80, 270) * MB);
        startStorm(model, 30_000 * MB);

        List<Double> seconds = model.runUntilDelivered();

        assertThat(seconds.get(FLOW_COUNT / 2)).as("median").isLessThan(3);
        assertThat(seconds.getLast()).isLessThan(1.1 * model.computeBoundSeconds() + 2);
    }

    @Test
    void keepsBusiestNodeBusyWhenItsGroupsAreNotLargest() {
        random.setSeed(3);
        var model = new StormModel(64, 1200 * MB, Queueing.FAIR, () -> random.nextLong(80, 270) * MB);
        startStorm(model, 30_000 * MB, 1);

        // An order by size alone takes 1.17 times the bound.
        assertThat(model.runUntilDelivered().getLast()).isLessThan(1.1 * model.computeBoundSeconds());
    }

    @Test
    void forecastsEndOfStormThatNodesLimit() {
        var model = new StormModel(32, 1200 * MB, Queueing.FAIR, () -> random.nextLong(80, 270) * MB);
        startStorm(model, 30_000 * MB);

        List<Double> errorRatios = model.recordPredictions(() -> {}).stream()
                .map(prediction -> Math.abs(prediction.forecastSeconds() / prediction.actualSeconds() - 1))
                .sorted()
                .toList();

        assertThat(errorRatios.get(errorRatios.size() / 2)).as("median").isLessThan(0.2);
    }

    @Test
    void boundsEndOfStormThatOneOverloadedNodeLimits() {
        var model = new StormModel(32, 1200 * MB, Queueing.FAIR, () -> random.nextLong(80, 270) * MB);
        startStorm(model, 10_000 * MB);

        List<Prediction> predictions =
                model.recordPredictions(() -> model.setReceiverRate(0, random.nextLong(5, 45) * MB));

        assertThat(predictions.stream().filter(Prediction::isCovered).count())
                .isGreaterThan(predictions.size() * 17L / 20);
    }

    @Test
    void givesNoRangeWhileTransferIsStalledBesideRunningOne() {
        var model = new StormModel(6, 1200 * MB, Queueing.FAIR, () -> 100 * MB);
        model.startFlow(2_000 * MB, 0, List.of(0, 1, 2), RESYNC);
        model.startFlow(100 * MB, 1, List.of(3, 4, 5), RESYNC);
        model.stallReceiver(5, Duration.ofSeconds(60));

        assertThat(model.recordPredictions(() -> {}))
                .hasSizeGreaterThan(50)
                .allMatch(prediction -> prediction.range() == null);
    }

    @Test
    void leavesLimitingNodesToResyncAndThenResumesBackgroundFlows() {
        double referenceSeconds = measureFlowSeconds(400 * MB, 1250 * MB, RESYNC, 16_000 * MB, 0);

        assertThat(measureFlowSeconds(400 * MB, 1250 * MB, RESYNC, 16_000 * MB, 60))
                .isLessThan(1.03 * referenceSeconds);
    }

    @Test
    void sendsProtectedDeltaBeforeBackgroundFlowsOnFullLink() {
        Precedence precedence = Precedence.createProtected(60_000);
        double referenceSeconds = measureFlowSeconds(400 * MB, 50 * MB, precedence, 300 * MB, 0);

        assertThat(measureFlowSeconds(400 * MB, 50 * MB, precedence, 300 * MB, 60))
                .isLessThan(1.05 * referenceSeconds);
    }

    /** The delay is the same for any size, so it is a cost of the start and not a share of the nodes' rates. */
    @ParameterizedTest
    @ValueSource(longs = {300 * MB, 1200 * MB, 4800 * MB})
    void leavesLimitingNodesToLongProtectedDelta(long byteCount) {
        Precedence precedence = Precedence.createProtected(60_000);
        double referenceSeconds = measureFlowSeconds(400 * MB, 1250 * MB, precedence, byteCount, 0);

        assertThat(measureFlowSeconds(400 * MB, 1250 * MB, precedence, byteCount, 60))
                .isLessThan(referenceSeconds + 2);
    }

    @Test
    void losesOnlyDurationOfStandbyStalls() {
        var model = new StormModel(3, 200 * MB, Queueing.FAIR, () -> 1000 * MB);
        startStorm(model, 2_000 * MB);
        Duration stall = Duration.ofSeconds(2);
        for (int stallIndex = 0; stallIndex < 2; stallIndex++) {
            model.runFor(stall.plusMillis(500));
            IntStream.range(0, 3).forEach(nodeIndex -> model.stallReceiver(nodeIndex, stall));
        }

        assertThat(model.runUntilDelivered().getLast())
                .isLessThan(model.computeBoundSeconds() + 2.0 * stall.toSeconds() + 0.5);
    }

    @Test
    void keepsQueueShortOnLinkBelowConfiguredRate() {
        var model = new StormModel(3, 50 * MB, Queueing.FIFO, () -> 400 * MB);
        startStorm(model, 2_000 * MB);

        assertThat(model.runUntilDelivered().getLast()).isLessThan(model.computeBoundSeconds() + 1);
        assertThat(model.computeMeanLinkQueueSeconds()).isLessThan(0.08);
    }

    @ParameterizedTest
    @EnumSource
    void fillsLinkWithOneTransferAfterSlowStart(Queueing queueing) {
        var model = new StormModel(3, 1250 * MB, queueing, () -> 3000 * MB);
        model.startFlow(5_000 * MB, random, RESYNC);

        assertThat(model.runUntilDelivered().getLast()).isLessThan(1.1 * model.computeBoundSeconds() + 1.5);
    }

    /** Times a flow that starts 5 s after {@code backgroundFlowCount} others. */
    static double measureFlowSeconds(
            long nodeRate, long linkRate, Precedence precedence, long byteCount, int backgroundFlowCount) {
        var model = new StormModel(3, linkRate, Queueing.FIFO, () -> nodeRate);
        var placementRandom = new Random(2);
        for (int flowIndex = 0; flowIndex < backgroundFlowCount; flowIndex++) {
            model.startFlow(100 * MB, placementRandom, Precedence.BACKGROUND);
        }
        model.runFor(Duration.ofSeconds(5));
        DoubleSupplier flowSeconds = model.startFlow(byteCount, new Random(1), precedence);
        model.runUntilDelivered();
        return flowSeconds.getAsDouble();
    }

    private void startStorm(StormModel model, long totalBytes) {
        startStorm(model, totalBytes, 2);
    }

    private void startStorm(StormModel model, long totalBytes, double sigma) {
        double[] weights = DoubleStream.generate(() -> Math.exp(sigma * random.nextGaussian()))
                .limit(FLOW_COUNT)
                .sorted()
                .toArray();
        double weightSum = DoubleStream.of(weights).sum();
        for (double weight : weights) {
            model.startFlow(1 + (long) (weight / weightSum * totalBytes), random, RESYNC);
        }
    }
}
