package dev.custody.control.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.custody.control.RegionException;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class JobControllerTest {
    @Test
    void completesThousandsOfGroupsInBatchesThroughTheWindow() {
        JobSimulation simulation = new JobSimulation(1, 3_000);
        simulation.submitJob(1);
        simulation.startController();

        while (!simulation.getJob().isFinished()) {
            int eventCount = simulation.getJob().eventCount();
            simulation.runUntil("the log grows", () -> simulation.getJob().eventCount() > eventCount);
            assertThat(simulation.countOutcome(Outcome.RUNNING)).isLessThanOrEqualTo(JobRunner.WINDOW_SIZE);
        }

        assertThat(simulation.listOutcomes()).containsOnly(Outcome.DONE);
        assertThat(simulation.getJob().eventCount()).isLessThan(100);
    }

    @Test
    void slowStandDownsStayInTheWindow() {
        JobSimulation simulation = new JobSimulation(1, 2_000);
        dispatchWithDelayedCommands(simulation);

        simulation.scheduler.runFor(Duration.ofSeconds(9));

        assertThat(simulation.countOutcome(Outcome.QUEUED)).isEqualTo(2_000 - JobRunner.WINDOW_SIZE);
        simulation.finishJob();
        assertThat(simulation.listOutcomes()).containsOnly(Outcome.DONE);
    }

    @Test
    void enlargesWindowOnceGroupWithoutServersIsDone() {
        JobSimulation simulation = new JobSimulation(1, 6_000, false);
        dispatchWithDelayedCommands(simulation);
        simulation.network.commandDelay = Duration.ofSeconds(30);

        simulation.scheduler.runFor(Duration.ofSeconds(15));

        assertThat(simulation.countOutcome(Outcome.DONE)).isEqualTo(JobRunner.WINDOW_SIZE);
        assertThat(simulation.countOutcome(Outcome.RUNNING)).isEqualTo(JobRunner.LARGE_WINDOW_SIZE);
        simulation.network.commandDelay = Duration.ZERO;
        simulation.finishJob();
        assertThat(simulation.listOutcomes()).containsOnly(Outcome.DONE);
    }

    @Test
    void keepsUnavailableGroupsQueuedWithoutBlockingTheRest() {
        int unavailableCount = JobRunner.WINDOW_SIZE + 1;
        JobSimulation simulation = new JobSimulation(2, unavailableCount + 10);
        simulation.primaries.subList(0, unavailableCount).forEach(primary -> primary.available = false);
        simulation.submitJob(1);
        simulation.startController();

        simulation.runUntil("the available groups are done", () -> simulation.countOutcome(Outcome.DONE) == 10);
        assertThat(simulation.countOutcome(Outcome.QUEUED)).isEqualTo(unavailableCount);

        simulation.primaries.forEach(primary -> {
            primary.available = true;
            primary.term++;
        });
        simulation.finishJob();
        assertThat(simulation.listOutcomes()).containsOnly(Outcome.DONE);
    }

    @Test
    void newControllerInterruptsDispatchedGroupsAndContinuesWithQueuedOnes() {
        JobSimulation simulation = new JobSimulation(3, 2_000);
        JobSimulation.ControllerNode first = dispatchWithDelayedCommands(simulation);
        first.loop().kill();
        int dispatchedCount = simulation.countOutcome(Outcome.RUNNING);

        simulation.startController();
        simulation.finishJob();
        simulation.scheduler.runFor(Duration.ofMinutes(1));

        assertThat(simulation.countOutcome(Outcome.INTERRUPTED)).isEqualTo(dispatchedCount);
        assertThat(simulation.countOutcome(Outcome.DONE)).isEqualTo(2_000 - dispatchedCount);
        simulation.checkOutcomesAreTruthful();

        simulation.submitJob(2);
        simulation.finishJob();
        assertThat(simulation.listOutcomes()).containsOnly(Outcome.DONE);
    }

    @Test
    void cancelAbortsRunningGroupsAndIsFinal() {
        JobSimulation simulation = new JobSimulation(4, 1_000);
        dispatchWithDelayedCommands(simulation);
        simulation.primaries.getFirst().stoodDown = true;

        Job cancelled = simulation.submitter.cancelJob(simulation.getJob());
        assertThat(cancelled.groups().getFirst().getOutcome()).isEqualTo(Outcome.RUNNING);
        assertThat(cancelled.groups().getLast().getOutcome()).isEqualTo(Outcome.CANCELLED);
        simulation.finishJob();
        simulation.submitJob(null);
        simulation.scheduler.runFor(Duration.ofMinutes(1));

        assertThat(simulation.listOutcomes().getFirst()).isEqualTo(Outcome.DONE);
        assertThat(simulation.countOutcome(Outcome.CANCELLED)).isEqualTo(999);
        simulation.checkOutcomesAreTruthful();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cancelEndsRetriesOfRefusedGroup(boolean isRefusedFirst) {
        JobSimulation simulation = new JobSimulation(4, 1);
        ModelPrimaries.Primary primary = simulation.primaries.getFirst();
        primary.peerReachable = false;
        simulation.submitJob(1);
        simulation.startController();
        if (isRefusedFirst) {
            simulation.finishJob();
        } else {
            simulation.scheduler.runUntil(
                    "the dispatch", () -> simulation.countOutcome(Outcome.RUNNING) == 1, Duration.ofMinutes(1));
        }

        simulation.submitter.cancelJob(simulation.getJob());
        simulation.finishJob();
        primary.peerReachable = true;
        simulation.submitJob(2);
        simulation.finishJob();

        assertThat(simulation.listOutcomes()).containsExactly(Outcome.CANCELLED);
        assertThat(primary.stoodDown).isFalse();
    }

    @Test
    void retryPresentsThePeerTakeoverThatWasFirstSeen() {
        JobSimulation simulation = new JobSimulation(5, 1);
        ModelPrimaries.Primary primary = simulation.primaries.getFirst();
        primary.abortedAttempt = 1;
        simulation.submitJob(1);
        simulation.startController();
        simulation.finishJob();
        primary.peerReachable = false;
        simulation.submitJob(2);
        simulation.finishJob();

        primary.peerReachable = true;
        primary.peerTakeoverId = new UUID(0, 2);
        simulation.submitJob(3);
        simulation.finishJob();

        assertThat(simulation.getJob().groups().getFirst().result().reason()).isEqualTo(RefusalReason.EPOCH_CHANGED);
        assertThat(primary.commands)
                .extracting(command -> command.attempt().number())
                .containsExactly(1, 2, 3);
    }

    @Test
    void deposedControllerWritesNothing() {
        JobSimulation simulation = new JobSimulation(6, 10);
        JobSimulation.ControllerNode deposed = dispatchWithDelayedCommands(simulation);
        simulation.scheduler.runFor(Duration.ofSeconds(9));
        deposed.loop().pause();
        simulation.store.claimGeneration();
        simulation.scheduler.runFor(Duration.ofSeconds(2));
        Job jobBeforeResume = simulation.getJob();

        deposed.loop().resume();
        simulation.scheduler.runFor(Duration.ofMillis(200));
        deposed.controller().stopControlling();
        simulation.scheduler.runFor(Duration.ofMinutes(5));

        assertThat(simulation.primaries).allMatch(primary -> primary.stoodDown);
        assertThat(simulation.getJob()).isEqualTo(jobBeforeResume);
    }

    @Test
    void survivesControllerCrashAfterEveryStep() {
        int interruptedRunCount = 0;
        boolean crashedBeforeEnd = true;
        for (int stepCount = 0; crashedBeforeEnd; stepCount++) {
            JobSimulation simulation = new JobSimulation(7, 4);
            simulation.network.commandDelay = Duration.ofMillis(30);
            simulation.submitJob(1);
            JobSimulation.ControllerNode first = simulation.startController();
            AtomicInteger remainingSteps = new AtomicInteger(stepCount);
            simulation.runUntil("the crash", () -> remainingSteps.getAndDecrement() == 0);
            crashedBeforeEnd = !simulation.getJob().isFinished();
            first.loop().kill();
            List<Outcome> outcomesAtCrash = simulation.listOutcomes();

            simulation.startController();
            simulation.finishJob();
            simulation.scheduler.runFor(Duration.ofSeconds(1));

            simulation.checkOutcomesAreTruthful();
            for (int groupIndex = 0; groupIndex < outcomesAtCrash.size(); groupIndex++) {
                if (outcomesAtCrash.get(groupIndex) != Outcome.RUNNING) {
                    assertThat(simulation.listOutcomes().get(groupIndex))
                            .as("stepCount=%d", stepCount)
                            .isEqualTo(Outcome.DONE);
                }
            }
            interruptedRunCount += Math.min(1, simulation.countOutcome(Outcome.INTERRUPTED));
        }
        assertThat(interruptedRunCount).isPositive();
    }

    static LongStream listSeeds() {
        return LongStream.range(0, 200);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void reportsTruthfulOutcomesUnderRandomFaults(long seed) {
        JobSimulation simulation = new JobSimulation(seed, 20);
        RandomGenerator random = simulation.scheduler.getRandom();
        simulation.network.maxDelay = Duration.ofMillis(random.nextInt(1, 500));
        simulation.network.lossProbability = 0.1;
        simulation.primaries.forEach(primary -> primary.peerReachable = random.nextBoolean());
        simulation.submitJob(1);
        simulation.store.injectFailures(() -> random.nextInt(30) == 0);
        List<JobSimulation.ControllerNode> controllers = new ArrayList<>(List.of(simulation.startController()));

        for (int faultIndex = 0; faultIndex < 60; faultIndex++) {
            simulation.scheduler.tryRunUntil(
                    () -> {
                        simulation.checkOutcomesAreTruthful();
                        return false;
                    },
                    Duration.ofMillis(random.nextInt(400)));
            injectFault(simulation, controllers, random);
        }

        controllers.forEach(node -> node.loop().kill());
        simulation.store.injectFailures(() -> false);
        simulation.network.lossProbability = 0;
        simulation.primaries.forEach(primary -> primary.peerReachable = true);
        simulation.startController();
        simulation.finishJob();
        simulation.submitJob(null);
        simulation.finishJob();
        simulation.scheduler.runFor(Duration.ofSeconds(2));
        simulation.checkOutcomesAreTruthful();
        assertThat(simulation.listOutcomes()).isSubsetOf(Outcome.DONE, Outcome.CANCELLED);
    }

    private static void injectFault(
            JobSimulation simulation, List<JobSimulation.ControllerNode> controllers, RandomGenerator random) {
        JobSimulation.ControllerNode node = controllers.get(Math.max(0, controllers.size() - 1 - random.nextInt(2)));
        ModelPrimaries.Primary primary = simulation.primaries.get(random.nextInt(simulation.primaries.size()));
        try {
            switch (random.nextInt(10)) {
                case 0 -> node.loop().kill();
                case 1 -> node.loop().pause();
                case 2 -> node.loop().resume();
                case 3 -> node.controller().stopControlling();
                case 4, 5 -> controllers.add(simulation.startController());
                case 6 -> primary.term++;
                case 7 -> primary.peerReachable = true;
                default -> {
                    if (random.nextInt(20) == 0) {
                        simulation.submitter.cancelJob(simulation.getJob());
                    } else {
                        simulation.submitJob(null);
                    }
                }
            }
        } catch (RegionException injectedFailure) {
            assertThat(injectedFailure.getKind()).isEqualTo(RegionException.Kind.UNAVAILABLE);
        }
    }

    /** Fills the window with commands that reach their primaries after 10 s. Later commands are not delayed. */
    private static JobSimulation.ControllerNode dispatchWithDelayedCommands(JobSimulation simulation) {
        simulation.network.commandDelay = Duration.ofSeconds(10);
        simulation.submitJob(1);
        JobSimulation.ControllerNode node = simulation.startController();
        simulation.scheduler.runFor(Duration.ofMillis(500));
        simulation.network.commandDelay = Duration.ZERO;
        assertThat(simulation.countOutcome(Outcome.RUNNING))
                .isEqualTo(Math.min(JobRunner.WINDOW_SIZE, simulation.primaries.size()));
        return node;
    }
}
