package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Runs the simulator. {@code -Dsimulator.firstSeed=N -Dsimulator.seedCount=N} select other seeds. */
class SimulationTest {
    private static final long FIRST_SEED = Long.getLong("simulator.firstSeed", 0);
    private static final long SEED_COUNT = Long.getLong("simulator.seedCount", 300);
    private static final int MAX_REPORTED_FAILURES = 10;

    @Test
    void keepsPromisesUnderFaults() {
        runSeeds(Simulation::new);
    }

    @Test
    void holdsRecoveryPointUnderFaults() {
        runSeeds(RecoveryPointSimulation::new);
    }

    /** Guards against a workload that never reaches the bound, and so cannot find it violated. */
    @Test
    void reachesRecoveryPointBoundInMostSeeds() {
        LongStream boundSeeds = LongStream.range(0, 10).filter(seed -> {
            RecoveryPointSimulation simulation = new RecoveryPointSimulation(seed);
            simulation.run();
            return simulation.hasReachedBound();
        });

        assertThat(boundSeeds.count()).isGreaterThan(5);
    }

    @Test
    void replaysSeedExactly() {
        Simulation first = new Simulation(FIRST_SEED);
        Simulation second = new Simulation(FIRST_SEED);

        first.run();
        second.run();

        assertThat(second.getTrace()).isNotEmpty().isEqualTo(first.getTrace());
    }

    private static void runSeeds(LongFunction<SeededRun> factory) {
        List<AssertionError> failures = LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
                .parallel()
                .unordered()
                .mapToObj(seed -> findFailure(seed, factory.apply(seed)))
                .flatMap(Optional::stream)
                .limit(MAX_REPORTED_FAILURES)
                .toList();

        if (!failures.isEmpty()) {
            String summary = failures.stream()
                    .map(failure -> failure.getMessage().lines().findFirst().orElseThrow())
                    .collect(Collectors.joining("\n"));
            throw new AssertionError(summary, failures.getFirst());
        }
    }

    private static Optional<AssertionError> findFailure(long seed, SeededRun simulation) {
        try {
            simulation.run();
            return Optional.empty();
        } catch (RuntimeException | AssertionError failure) {
            String cause = failure.toString().replaceAll("\\s+", " ");
            return Optional.of(new AssertionError(
                    "seed=%d: %s%n%s".formatted(seed, cause, String.join("\n", simulation.getTrace())), failure));
        }
    }
}
