package dev.custody.lab.scenarios;

import static dev.custody.lab.local.LocalCluster.NORTH;
import static dev.custody.lab.local.LocalCluster.SOUTH;

import dev.custody.api.model.JobRequest;
import dev.custody.api.model.JobView;
import dev.custody.cli.client.ApiClient;
import dev.custody.model.CustodyState;
import dev.custody.model.Outcome;
import dev.custody.runtime.Failpoint;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Submits a resync to north, holds its first group at a step, and kills nodes there. */
final class ResyncCrash {
    private final Scenario scenario;
    private final ManagedGroup group;
    private final JobRequest request;
    private final String controller;
    private final String initialPrimary;
    private final String source;

    ResyncCrash(Scenario scenario, ManagedGroup group, JobRequest request) {
        this.scenario = scenario;
        this.group = group;
        this.request = request;
        controller = scenario.getApi(NORTH).getStatus().controller();
        initialPrimary = scenario.getPrimary(NORTH, ManagedGroup.NAME);
        source = scenario.getPrimary(SOUTH, ManagedGroup.NAME);
    }

    /** Returns the groups that were queued at the kill. A thread at the step continues if its node survives. */
    Set<String> killAtStep(ResyncStep step, CrashedResyncIT.Victim victim) throws IOException {
        ApiClient controllerApi = scenario.createNodeApi(controller);
        CompletableFuture<JobView> submission;
        Set<String> queuedNames;
        List<String> victimNames;
        try (var stopHold = step == ResyncStep.DURING_SERVER_STOP ? group.holdStop() : null;
                var stepHold = step.holdStep(
                        scenario, controller, new ResyncStep.Target(ManagedGroup.NAME, request.requestId()));
                var queueHold = holdQueue()) {
            submission =
                    CompletableFuture.supplyAsync(() -> controllerApi.submitJob(request), Thread::startVirtualThread);
            if (step == ResyncStep.BEFORE_RESULT_RECORD || step == ResyncStep.AFTER_RESULT_RECORD) {
                // These steps need the job's next record, so the queue moves again once there is a result to write.
                scenario.waitForStatuses(
                        NORTH, List.of(ManagedGroup.NAME), status -> status.state() == CustodyState.STANDBY);
                queueHold.close();
            }
            String primary = initialPrimary;
            if (stepHold == null) {
                stopHold.waitUntilStopping();
            } else {
                String heldNode = stepHold.waitForHit();
                primary = step.getRole() == ResyncStep.Role.PRIMARY ? heldNode : primary;
            }
            victimNames = switch (victim) {
                case CONTROLLER -> List.of(controller);
                case PRIMARY -> List.of(primary);
                case REGION -> scenario.listNodeNames(NORTH);
                case SOURCE -> List.of(source);
            };
            queuedNames = listQueuedGroups();
            scenario.getLocalCluster().killNodes(victimNames);
        }
        if (victimNames.contains(controller)) {
            // The response is lost unless it came before the kill.
            submission.exceptionally(_ -> null).join();
        } else {
            submission.join();
        }
        return queuedNames;
    }

    /**
     * Suspends the controller's next write to the job after it has sent the first group's command. Otherwise the queue
     * would be empty before that group reached its later steps.
     */
    private FailpointHold holdQueue() throws IOException {
        return new FailpointHold(
                scenario.getLocalCluster(),
                List.of(controller),
                Failpoint.BEFORE_RECORD_DURING_FIRST_GROUP,
                request.requestId(),
                0);
    }

    /** Before the job's record, every group is still waiting. */
    private Set<String> listQueuedGroups() {
        return scenario.getApi(NORTH)
                .findJob(request.requestId())
                .map(job -> job.results().stream()
                        .filter(result -> result.outcome() == Outcome.QUEUED)
                        .map(JobView.Result::group)
                        .collect(Collectors.toSet()))
                .orElse(Set.copyOf(request.groups().names()));
    }
}
