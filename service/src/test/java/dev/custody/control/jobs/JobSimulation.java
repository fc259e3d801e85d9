package dev.custody.control.jobs;

import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.RegionPair;
import dev.custody.simulation.Scheduler;
import dev.custody.simulation.SimulatedEventLoop;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** One resync job with its store, its groups' primaries and any number of controllers, in virtual time. */
final class JobSimulation {
    static final String REQUEST_ID = "request-1";
    static final JobParameters PARAMETERS = new JobParameters(JobAction.RESYNC, false, "digest");

    record ControllerNode(SimulatedEventLoop loop, JobController controller) {}

    final Scheduler scheduler;
    final InMemoryJobStore store = new InMemoryJobStore();
    final JobSubmitter submitter = new JobSubmitter(store);
    final ModelPrimaries network;
    final List<ModelPrimaries.Primary> primaries;
    final JobDefinition definition;

    JobSimulation(long seed, int groupCount) {
        this(seed, groupCount, true);
    }

    JobSimulation(long seed, int groupCount, boolean mayRunServers) {
        scheduler = new Scheduler(seed);
        List<String> groupNames = IntStream.range(0, groupCount)
                .mapToObj(index -> "group-" + index)
                .toList();
        network = new ModelPrimaries(scheduler, groupNames, this::getJob);
        primaries = network.listPrimaries();
        definition = new JobDefinition(
                REQUEST_ID,
                PARAMETERS,
                "operator",
                0,
                groupNames.stream()
                        .map(name -> new JobDefinition.Group(
                                name, ModelPrimaries.INITIAL_EPOCH, 0, null, mayRunServers, null))
                        .toList());
    }

    ControllerNode startController() {
        SimulatedEventLoop loop = new SimulatedEventLoop(scheduler);
        JobController controller =
                new JobController(store, network, loop, () -> new RegionPair("north", "south", true));
        controller.startControlling();
        return new ControllerNode(loop, controller);
    }

    Job submitJob(Integer attempt) {
        return submitter.submitJob(REQUEST_ID, PARAMETERS, attempt, () -> definition);
    }

    Job getJob() {
        return store.getJob(REQUEST_ID);
    }

    List<Outcome> listOutcomes() {
        return getJob().groups().stream().map(GroupProgress::getOutcome).toList();
    }

    int countOutcome(Outcome outcome) {
        return Collections.frequency(listOutcomes(), outcome);
    }

    void runUntil(String description, BooleanSupplier condition) {
        scheduler.runUntil(description, condition, Duration.ofMinutes(30));
    }

    void finishJob() {
        runUntil("the job is finished", () -> getJob().isFinished());
    }

    /** A finished group's outcome must say whether it stood down, now and after all delayed messages. */
    void checkOutcomesAreTruthful() {
        Job job = getJob();
        for (ModelPrimaries.Primary primary : primaries) {
            GroupProgress group = job.groups().get(primary.groupIndex);
            if (group.getOutcome() != Outcome.RUNNING && primary.stoodDown != (group.getOutcome() == Outcome.DONE)) {
                throw new AssertionError("groupIndex=%d has stoodDown=%s, but %s"
                        .formatted(primary.groupIndex, primary.stoodDown, group));
            }
        }
    }
}
