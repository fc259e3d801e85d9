package dev.custody.group.delta;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.group.delta.StormModel.Queueing;
import java.util.List;
import java.util.Random;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** All times are simulated, and all connections are new, as after a heal. */
class StormTest {
    private static final long MB = 1_000_000;
    private static final int FLOW_COUNT = 600;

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
        model.startFlow(5_000 * MB, random);

        assertThat(model.runUntilDelivered().getLast()).isLessThan(1.1 * model.computeBoundSeconds() + 1.5);
    }

    private void startStorm(StormModel model, long totalBytes) {
        double[] weights = DoubleStream.generate(() -> Math.exp(2 * random.nextGaussian()))
                .limit(FLOW_COUNT)
                .sorted()
                .toArray();
        double weightSum = DoubleStream.of(weights).sum();
        for (double weight : weights) {
            model.startFlow(1 + (long) (weight / weightSum * totalBytes), random);
        }
    }
}
