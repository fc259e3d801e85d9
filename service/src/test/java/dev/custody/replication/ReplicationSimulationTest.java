package dev.custody.replication;

import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Runs {@link FaultScenario}, {@link RecoveryScenario} and {@link CatalogRollbackScenario}. {@code -Dsimulation.firstSeed} and {@code -Dsimulation.seedCount} select the seeds. */
@ExtendWith(SilentLogging.class)
class ReplicationSimulationTest {
    private static final long FIRST_SEED = Long.getLong("simulation.firstSeed", 0);
    private static final long SEED_COUNT = Long.getLong("simulation.seedCount", 48);

    @Test
    void losesNoCommittedEntryAndServesNoStaleReadUnderFaults() {
        runSeeds(FaultScenario::new);
    }

    @Test
    void keepsTheSamePromisesWhenGracefulShutdownsOverlapTheFaults() {
        runSeeds(seed -> new FaultScenario(seed).enableShutdowns());
    }

    @Test
    void keepsTheSamePromisesWhenVolumesAreFull() {
        runSeeds(seed -> new FaultScenario(seed).enableFullVolumes());
    }

    @Test
    void keepsTheSamePromisesForBulkEntries() {
        runSeeds(seed -> new FaultScenario(seed).enableBulkEntries());
    }

    @Test
    void keepsTheSamePromisesForSharedPayloadsAndSlowMembers() {
        runSeeds(seed -> new FaultScenario(seed).enableBulkEntries().enableSharedPayloads());
    }

    @Test
    void losesOnlyWhatRecoveriesAnnounceAndKeepsTheCopiesThatTheyPassOver() {
        runEachSeed(seed -> new RecoveryScenario(seed).runScenario());
    }

    @Test
    void keepsTheCopiesOfHistoriesThatTheCatalogHasForgotten() {
        runEachSeed(seed -> new CatalogRollbackScenario(seed).runScenario());
    }

    private static void runSeeds(LongFunction<FaultScenario> createScenario) {
        runEachSeed(seed -> createScenario.apply(seed).runScenario());
    }

    private static void runEachSeed(LongConsumer runScenario) {
        assertAll(LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
                .parallel()
                .mapToObj(seed -> () -> assertDoesNotThrow(() -> runScenario.accept(seed), "seed=" + seed)));
    }

    @Test
    void replaysSeedExactly() {
        assertEquals(new FaultScenario(FIRST_SEED).runScenario(), new FaultScenario(FIRST_SEED).runScenario());
    }
}
