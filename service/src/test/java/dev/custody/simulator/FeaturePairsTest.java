package dev.custody.simulator;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every feature against every other, every fault and a lost region. {@code -Dpairs.seedCount} runs more seeds of each. */
@Execution(ExecutionMode.CONCURRENT)
final class FeaturePairsTest {
    private static final int FIRST_SEED = Integer.getInteger("pairs.firstSeed", 0);
    private static final int SEED_COUNT = Integer.getInteger("pairs.seedCount", 1);
    /** These runs also draw the lost region, and whether it is replaced before the recovery. */
    private static final int PEER_LOSS_RUNS_PER_SEED = 4;

    static List<List<Feature>> listPairs() {
        return listOperations().stream()
                .flatMap(first -> Stream.of(Feature.values())
                        .filter(second -> second.compareTo(first) > 0)
                        .map(second -> List.of(first, second)))
                .toList();
    }

    static List<Feature> listOperations() {
        return Stream.of(Feature.values())
                .filter(feature -> feature.kind != Feature.Kind.FAULT)
                .toList();
    }

    @ParameterizedTest
    @MethodSource("listPairs")
    void keepsContentAndReportsTrueResults(List<Feature> pair) {
        runSeeds(pair, 1);
    }

    @ParameterizedTest
    @MethodSource("listOperations")
    void recoversFromLossOfEitherRegion(Feature operation) {
        runSeeds(List.of(operation), PEER_LOSS_RUNS_PER_SEED);
    }

    private static void runSeeds(List<Feature> features, int runsPerSeed) {
        for (int runIndex = FIRST_SEED * runsPerSeed; runIndex < (FIRST_SEED + SEED_COUNT) * runsPerSeed; runIndex++) {
            var run = new FeaturePairRun((long) features.toString().hashCode() + runIndex, features);
            try {
                run.run();
            } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError(
                        "features=%s, seed=%d: %s%n%s"
                                .formatted(
                                        features, runIndex / runsPerSeed, failure, String.join("\n", run.getTrace())),
                        failure);
            }
        }
    }
}
