package dev.custody.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.Random;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How many bytes the controller moves in regions of the target size, and that it stops moving them. */
class LoadBalancerTest {
    private static final long CAPACITY_BYTES = 94_000_000_000_000L;

    @ParameterizedTest
    @CsvSource({"64, 4000, 2", "160, 10000, 1"})
    void movesLittleMoreThanItMustAfterLossAndGrowth(int nodeCount, int groupCount, long seed) {
        var region = PlacementSimulation.createSkewedRegion(nodeCount, groupCount, seed);
        region.runUntilStable();
        assertBalanced(region);

        double lostBytes = (double) region.removeNode("n0");
        assertThat(region.runUntilStable() / lostBytes).isBetween(1.0, 1.3);
        assertBalanced(region);

        int addedCount = nodeCount / 4;
        region.addNodes(addedCount);
        double requiredBytes = region.sumStoredBytes() * (double) addedCount / (nodeCount - 1 + addedCount);
        assertThat(region.runUntilStable() / requiredBytes).isLessThanOrEqualTo(1.2);
        assertBalanced(region);
    }

    /** One node has six replicas and 9% free. Whichever node took one of them would be as full. */
    @Test
    void movesNoReplicaThatWouldFillItsTarget() {
        var region = new PlacementSimulation(
                4,
                4,
                CAPACITY_BYTES,
                DoubleStream.generate(() -> 14.3e12).limit(7).toArray());

        assertThat(region.runUntilStable()).isZero();
    }

    @Test
    void movesNothingUntilStormHasEnded() {
        var region = createEmptyRegion();
        var random = new Random(1);
        double[] weights = DoubleStream.generate(() -> Math.exp(2 * random.nextGaussian()))
                .limit(60)
                .toArray();
        double bytesPerWeight =
                CAPACITY_BYTES / 2.0 / 30 / DoubleStream.of(weights).sum();
        for (int second = 0; second < 30; second++) {
            for (int index = 0; index < weights.length; index++) {
                region.growGroup("g" + index, (long) (weights[index] * bytesPerWeight));
            }
            assertThat(region.planChanges(Duration.ofSeconds(1)))
                    .as("second=%d", second)
                    .isEmpty();
        }

        assertThat(region.planChanges(Duration.ofSeconds(59))).isEmpty();
        assertThat(region.planChanges(Duration.ofSeconds(1))).isNotEmpty();
    }

    @Test
    void relievesNodeThatFillsWhileRegionGrows() {
        var region = createEmptyRegion();
        region.growGroup("g0", CAPACITY_BYTES * 7 / 10);

        assertThat(region.planChanges(Duration.ofSeconds(1))).isNotEmpty();
    }

    private static PlacementSimulation createEmptyRegion() {
        var region = new PlacementSimulation(32, 32, CAPACITY_BYTES, new double[640]);
        region.runUntilStable();
        return region;
    }

    @Test
    void stopsMovingInRandomSmallRegions() {
        for (long seed = 0; seed < 100; seed++) {
            var random = new Random(seed);
            int nodeCount = random.nextInt(4, 10);
            int groupCount = random.nextInt(5, 30);
            double maxBytes = random.nextDouble(0.1, 1.8) * CAPACITY_BYTES * nodeCount / 3 / groupCount;
            var region = new PlacementSimulation(
                    nodeCount,
                    random.nextInt(1, 6),
                    CAPACITY_BYTES,
                    random.doubles(groupCount, 0, maxBytes).toArray());
            long storedBytes = region.sumStoredBytes();

            assertThat(region.runUntilStable()).as("seed=%d", seed).isLessThan(storedBytes);
            region.removeNode("n0");
            assertThat(region.runUntilStable()).as("seed=%d", seed).isLessThan(storedBytes);
            region.addNodes(2);
            assertThat(region.runUntilStable()).as("seed=%d", seed).isLessThan(storedBytes);
        }
    }

    @Test
    void relievesNodeWithOtherFilesAndRefillsItAfterTheirDeletion() {
        var region = new PlacementSimulation(
                6,
                6,
                CAPACITY_BYTES,
                DoubleStream.generate(() -> 1e12).limit(100).toArray());
        region.enableTemporaryFiles();
        region.runUntilStable();

        region.setOtherFileBytes("n0", CAPACITY_BYTES * 2 / 5);
        region.runUntilStable();
        assertThat(region.summarizeUsedFractions().getMin()).isBetween(0.2, 0.3);

        region.setOtherFileBytes("n0", 0);
        region.runUntilStable();
        assertBalanced(region);
    }

    @Test
    void stopsMovingBesideOtherFilesAndTemporaryFiles() {
        for (long seed = 0; seed < 300; seed++) {
            var random = new Random(seed);
            int nodeCount = random.nextInt(4, 10);
            int groupCount = random.nextInt(5, 30);
            double maxBytes = random.nextDouble(0.1, 1.4) * CAPACITY_BYTES * nodeCount / 3 / groupCount;
            var region = new PlacementSimulation(
                    nodeCount,
                    random.nextInt(1, 6),
                    CAPACITY_BYTES,
                    random.doubles(groupCount, 0, maxBytes).toArray());
            region.enableTemporaryFiles();
            region.setOtherFileBytes("n0", random.nextLong(CAPACITY_BYTES / 2));
            region.setOtherFileBytes("n1", random.nextLong(CAPACITY_BYTES / 2));

            assertThat(region.runUntilStable()).as("seed=%d", seed).isLessThan(region.sumStoredBytes());
        }
    }

    @Test
    void stopsMovingCopiesWithLargeUnreportedOverhead() {
        assertAll(LongStream.range(0, 300).mapToObj(seed -> () -> {
            var random = new Random(seed);
            int nodeCount = random.nextInt(4, 10);
            int groupCount = random.nextInt(5, 30);
            double maxBytes = random.nextDouble(0.1, 1.0) * CAPACITY_BYTES * nodeCount / 3 / groupCount;
            var region = new PlacementSimulation(
                    nodeCount,
                    random.nextInt(1, 6),
                    CAPACITY_BYTES,
                    random.doubles(groupCount, 0, maxBytes).toArray());
            for (int index = random.nextInt(3); index >= 0; index--) {
                region.setOverheadBytes("g" + index, random.nextLong(CAPACITY_BYTES / 20, CAPACITY_BYTES / 3));
            }
            assertThat(region.runUntilStable()).as("seed=%d", seed).isLessThan(2 * region.sumStoredBytes());
        }));
    }

    private static void assertBalanced(PlacementSimulation region) {
        DoubleSummaryStatistics fractions = region.summarizeUsedFractions();
        assertThat(fractions.getMax() - fractions.getAverage()).isLessThan(0.05);
        assertThat(fractions.getAverage() - fractions.getMin()).isLessThan(0.05);
    }
}
