package dev.custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.model.JobAction;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs the simulator. {@code -Dsimulator.firstSeed=N -Dsimulator.seedCount=N} select other seeds. */
class SimulationTest {
    private static final long FIRST_SEED = Long.getLong("simulator.firstSeed", 0);
    private static final long SEED_COUNT = Long.getLong("simulator.seedCount", 300);
    private static final int SEEDS_PER_COMPLETION = 30;
    private static final int MAX_REPORTED_FAILURES = 10;

    @Test
    void keepsPromisesUnderFaults() {
        runSeeds(Simulation::new, SEED_COUNT);
    }

    @Test
    void holdsRecoveryPointUnderFaults() {
        runSeeds(RecoveryPointSimulation::new, SEED_COUNT);
    }

    @ParameterizedTest
    @EnumSource(names = {"FULL_NODE", "STRICT"})
    void holdsRecoveryPointUnderFurtherFaults(RecoveryPointSimulation.Variant variant) {
        runSeeds(seed -> new RecoveryPointSimulation(seed, variant), Math.ceilDiv(SEED_COUNT, 6));
    }

    /**
     * A seed of this scenario takes twice as long. To guard against a schedule whose operations are all refused, each must
     * complete in one of every {@link #SEEDS_PER_COMPLETION} seeds on average. One that is near that rate gets as many seeds again.
     */
    @Test
    void keepsPromisesThroughRestoresDrillsAndDeletions() {
        long seedCount = Math.ceilDiv(SEED_COUNT, 2);
        Queue<String> completions = new ConcurrentLinkedQueue<>();
        runSeeds(seed -> recordCompletions(new OperationsSimulation(seed), completions), seedCount);
        if (!listRareOperations(completions, seedCount).isEmpty()) {
            runSeeds(
                    seed -> recordCompletions(new OperationsSimulation(seed), completions),
                    FIRST_SEED + seedCount,
                    seedCount);
            assertThat(listRareOperations(completions, 2 * seedCount)).isEmpty();
        }
    }

    @Test
    void keepsPromisesWhilePeerBranchesFlow() {
        runSeeds(BranchSimulation::new, Math.ceilDiv(SEED_COUNT, 5));
    }

    @Test
    void keepsScheduledPointsUnderFaults() {
        runSeeds(ScheduledPointSimulation::new, Math.ceilDiv(SEED_COUNT, 5));
    }

    @Test
    void keepsRemovedAndCopiedDisksThroughSplits() {
        runSeeds(DiskLifecycleSimulation::new, Math.ceilDiv(SEED_COUNT, 10));
    }

    /** Guards against a schedule whose changes are all refused. */
    @Test
    void removesAndCopiesDisksInSomeSeed() {
        assertThat(LongStream.range(0, 10)
                        .mapToObj(DiskLifecycleSimulation::new)
                        .peek(SeededRun::run)
                        .anyMatch(DiskLifecycleSimulation::hasRemovedAndCopiedDisks))
                .isTrue();
    }

    @Test
    void keepsOneWriterPerDiskThroughServerMoves() {
        runSeeds(ServerMoveSimulation::new, Math.ceilDiv(SEED_COUNT, 3));
    }

    @Test
    void fencesOneSideOfEachHandover() {
        runSeeds(HandoverSimulation::new, Math.ceilDiv(SEED_COUNT, 5));
    }

    @Test
    void keepsOneRunningMachineThroughMigrations() {
        runSeeds(MigrationSimulation::new, Math.ceilDiv(SEED_COUNT, 5));
    }

    @Test
    void losesNothingToReadErrorsThatEnd() {
        runSeeds(ReadErrorSimulation::new, Math.ceilDiv(SEED_COUNT, 5));
    }

    @Test
    void repairsExactVersionsUnderWrites() {
        runSeeds(DamageSimulation::new, Math.ceilDiv(SEED_COUNT, 5));
    }

    @Test
    void rejectsLateWritesThroughReconnections() {
        runSeeds(ReconnectionSimulation::new, Math.ceilDiv(SEED_COUNT, 3));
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
        checkReplay(Simulation::new);
        checkReplay(OperationsSimulation::new);
    }

    private static void checkReplay(LongFunction<SeededRun> factory) {
        SeededRun first = factory.apply(FIRST_SEED);
        SeededRun second = factory.apply(FIRST_SEED);

        first.run();
        second.run();

        assertThat(second.getTrace()).isNotEmpty().isEqualTo(first.getTrace());
    }

    /** {@code completions} gets each operation that the run has completed, once. */
    private static SeededRun recordCompletions(OperationsSimulation simulation, Queue<String> completions) {
        return new SeededRun() {
            @Override
            public void run() {
                simulation.run();
                completions.addAll(Set.copyOf(simulation.listCompletedActions()));
            }

            @Override
            public List<String> getTrace() {
                return simulation.getTrace();
            }
        };
    }

    private static List<String> listRareOperations(Queue<String> completions, long seedCount) {
        return Stream.concat(
                        Stream.of("PLANNED_RESYNC", "AUTOMATIC_TAKEOVER", "REFUSED_STALE_WRITE", "REFUSED_NAME_REUSE"),
                        Stream.of(JobAction.values()).map(JobAction::name))
                .filter(operation -> Collections.frequency(completions, operation) < seedCount / SEEDS_PER_COMPLETION)
                .toList();
    }

    private static void runSeeds(LongFunction<SeededRun> factory, long seedCount) {
        runSeeds(factory, FIRST_SEED, seedCount);
    }

    private static void runSeeds(LongFunction<SeededRun> factory, long firstSeed, long seedCount) {
        List<AssertionError> failures = LongStream.range(firstSeed, firstSeed + seedCount)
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
