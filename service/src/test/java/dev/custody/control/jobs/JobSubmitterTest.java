package dev.custody.control.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.custody.custody.Refusal;
import dev.custody.group.primary.CommandResults;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.group.state.GroupCommand;
import dev.custody.group.state.GroupState;
import dev.custody.group.state.ServerStops;
import dev.custody.model.CommandResult;
import dev.custody.model.JobAction;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import dev.custody.model.ServerStopText;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobSubmitterTest {
    private final JobSimulation simulation = new JobSimulation(1, 2);

    @ParameterizedTest
    @CsvSource(textBlock = """
            # action, force, selectionDigest
            TAKEOVER, false, digest
            RESYNC,   true,  digest
            RESYNC,   false, other
            """)
    void refusesKnownRequestIdWithOtherParameters(JobAction action, boolean force, String selectionDigest) {
        Job job = simulation.submitJob(1);
        JobParameters parameters = new JobParameters(action, force, selectionDigest);

        assertThatThrownBy(() -> simulation.submitter.submitJob(
                        JobSimulation.REQUEST_ID, parameters, null, () -> simulation.definition))
                .isInstanceOf(RequestIdConflictException.class);
        assertThat(simulation.getJob()).isEqualTo(job);
    }

    @Test
    void joinsJobThatAppearsWhileTheSelectionIsResolved() {
        Job job = simulation.submitter.submitJob(JobSimulation.REQUEST_ID, JobSimulation.PARAMETERS, 1, () -> {
            simulation.submitJob(1);
            throw new IllegalArgumentException("no group is split any more");
        });

        assertThat(job.definition()).isEqualTo(simulation.definition);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            # outcome,   reason,           expectedOutcome
            INTERRUPTED, ,                 QUEUED
            REFUSED,     PEER_UNREACHABLE, QUEUED
            REFUSED,     NO_NEWER_CUSTODY, REFUSED
            REFUSED,     EPOCH_CHANGED,    REFUSED
            FAILED,      ,                 FAILED
            DONE,        ,                 DONE
            """)
    void retriesOnlyInterruptedAndPeerUnreachableGroups(
            Outcome outcome, RefusalReason reason, Outcome expectedOutcome) {
        simulation.submitJob(1);
        completeFirstGroup(outcome, reason);

        assertThat(simulation.submitJob(2).groups().getFirst().getOutcome()).isEqualTo(expectedOutcome);
    }

    @Test
    void cancellationAfterAnInterruptedAttemptDoesNotDenyItsStop() {
        simulation.submitJob(1);
        GroupProgress interrupted =
                completeFirstGroup(Outcome.INTERRUPTED, null).groups().getFirst();

        assertThat(List.of(interrupted, interrupted.applyRetry(2)))
                .allSatisfy(group -> assertThat(group.applyCancel(true).result().message())
                        .contains("servers that it had begun to stop restart"));
    }

    @Test
    void cancellationKeepsTheNamesOfKilledServers() {
        GroupProgress running =
                simulation.submitJob(1).groups().getFirst().applyDispatch(0, new JobEvent.Dispatch(0, 1));
        var state = new GroupState();
        state.apply(
                1,
                new GroupCommand.StopInstances(
                        Map.of(
                                new UUID(0, 1), new ServerStops.Stop("north-1", "app", List.of("request"), false),
                                new UUID(0, 2), new ServerStops.Stop("north-1", "db", List.of("request"), true)),
                        0),
                null);
        CommandResult answer = CommandResults.createInterrupted("request", 3, state.getServerStops());

        assertThat(List.of(
                        running.applyCancel(true).applyCompletion(answer),
                        running.applyCompletion(answer).applyCancel(true)))
                .allSatisfy(group -> assertThat(group.result().message())
                        .startsWith("cancelled")
                        .contains(ServerStopText.STOPPING_PREFIX + "app")
                        .endsWith(": db"));
    }

    @Test
    void resendingAnAttemptIsNoRetry() {
        simulation.submitJob(1);
        for (int attempt = 1; attempt <= 3; attempt++) {
            simulation.submitJob(attempt);
            Job interrupted = completeFirstGroup(Outcome.INTERRUPTED, null);

            assertThat(simulation.submitJob(attempt)).isEqualTo(interrupted);
            assertThat(interrupted.attempt()).isEqualTo(attempt);
        }
    }

    @Test
    void concurrentRetriesStartOneAttempt() {
        simulation.submitJob(1);
        completeFirstGroup(Outcome.INTERRUPTED, null);
        AtomicInteger operationCount = new AtomicInteger();
        simulation.store.injectFailures(() -> {
            // Between this retry's read and its append, another retry starts attempt 2, which is interrupted too.
            if (operationCount.incrementAndGet() == 2) {
                simulation.submitJob(null);
                completeFirstGroup(Outcome.INTERRUPTED, null);
            }
            return false;
        });

        Job job = simulation.submitJob(null);

        assertThat(job.attempt()).isEqualTo(2);
        assertThat(job.groups().getFirst().getOutcome()).isEqualTo(Outcome.INTERRUPTED);
    }

    private Job completeFirstGroup(Outcome outcome, RefusalReason reason) {
        CommandResult result = new CommandResult(outcome, reason, "", 3, null, null);
        simulation.store.appendEvent(
                simulation.getJob(),
                new JobEvent.Progress(
                        0, List.of(new JobEvent.Dispatch(0, 1)), List.of(new JobEvent.Completion(0, result, false))));
        return simulation.getJob();
    }

    @Test
    void sendsEachAttemptInTheNameOfItsOperator() {
        var store = new InMemoryJobStore();
        var parameters = new JobParameters(JobAction.RELEASE, false, "");
        var definition =
                new JobDefinition("retried", parameters, "alice", 1, List.of(new JobDefinition.Group("orders", 1L, 0)));
        store.createJob(definition);
        CommandResult refusal = CommandResults.createRefused(new Refusal(RefusalReason.PEER_UNREACHABLE, ""), 1, null);
        store.appendEvent(
                store.findJob("retried"),
                new JobEvent.Progress(
                        store.claimGeneration(),
                        List.of(new JobEvent.Dispatch(0, 1)),
                        List.of(new JobEvent.Completion(0, refusal, false))));

        Job job = new JobSubmitter(store, _ -> null, "bob").submitJob("retried", parameters, null, () -> definition);

        assertThat(job.createCommand(0, 1, false))
                .isInstanceOfSatisfying(
                        GroupRequest.Release.class,
                        release -> assertThat(release.attempt().operator()).isEqualTo("bob"));
    }
}
