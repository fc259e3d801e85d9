package dev.custody.control.jobs;

import static java.util.Objects.requireNonNull;

import dev.custody.group.GroupClient;
import dev.custody.group.GroupReply;
import dev.custody.group.GroupRequest;
import dev.custody.model.CommandResult;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Drives one job. It alternates between writing the buffered answers to the job's log and reconciling its calls with
 * what the log then says. It acts on the log alone, so a write with an unknown outcome needs no special case.
 *
 * <p>A queued group is first asked for its term. While it has no primary it therefore stays queued, instead of being
 * dispatched in a term that is about to end. A command is sent once, after its dispatch is in the log; if the answer is
 * lost, the attempt is aborted.
 */
final class JobRunner {
    static final int WINDOW_SIZE = 512;

    /** A slower group leaves the window, so that unavailable groups cannot fill it. */
    private static final long WINDOW_TIMEOUT_MILLIS = 2_000;

    /** A command that times out is aborted, so this exceeds the time that a release takes to stop its servers. */
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(10);

    private static final Duration BATCH_DELAY = Duration.ofMillis(5);

    // Together these keep an event far below ZooKeeper's limit of 1 MB.
    private static final int MAX_BATCH_SIZE = 256;
    private static final int MAX_MESSAGE_LENGTH = 1_000;

    /** The controller's side of a runner. */
    interface Owner {
        /** Runs {@code operation} in the background, then one callback on the loop, unless the owner has stopped. */
        <T> void callStore(Function<JobStore, T> operation, Consumer<T> onSuccess, Runnable onFailure);

        void handleFencing();

        void removeRunner(String requestId);
    }

    private enum Phase {
        /** The next reconciliation makes the first call, or repeats one that failed. */
        IDLE,
        READING_TERM,
        TERM_KNOWN,
        COMMAND_SENT,
        ABORT_SENT,
        ANSWERED
    }

    /** The volatile state of one attempt for one group. */
    private static final class Task {
        final int attempt;
        final long startMillis;
        Phase phase = Phase.IDLE;
        boolean commandSent;
        long term;

        @Nullable
        CommandResult answer;

        @Nullable
        CompletableFuture<?> call;

        Task(int attempt, long startMillis) {
            this.attempt = attempt;
            this.startMillis = startMillis;
        }

        void cancelCall() {
            if (call != null) {
                call.cancel(false);
                call = null;
            }
        }
    }

    private final String requestId;
    private final int generation;
    private final Owner owner;
    private final GroupClient groupClient;
    private final EventLoop loop;
    private final Map<Integer, Task> tasks = new TreeMap<>();
    private @Nullable Job job;
    private boolean syncing;

    JobRunner(String requestId, int generation, Owner owner, GroupClient groupClient, EventLoop loop) {
        this.requestId = requestId;
        this.generation = generation;
        this.owner = owner;
        this.groupClient = groupClient;
        this.loop = loop;
    }

    /** Writes the buffered answers, if any, and reads what other nodes have appended. */
    void requestSync() {
        if (!syncing) {
            syncing = true;
            loop.schedule(BATCH_DELAY, this::syncWithStore);
        }
    }

    void cancelCalls() {
        tasks.values().forEach(Task::cancelCall);
    }

    private void syncWithStore() {
        Job knownJob = job;
        JobEvent.Progress progress = collectProgress();
        boolean writing =
                !progress.dispatches().isEmpty() || !progress.completions().isEmpty();
        owner.<Optional<Job>>callStore(
                store ->
                        writing && store.appendEvent(requireNonNull(knownJob), progress) == JobStore.AppendResult.FENCED
                                ? Optional.empty()
                                : Optional.of(requireNonNull(store.findJob(requestId))),
                storedJob -> storedJob.ifPresentOrElse(this::reconcile, owner::handleFencing),
                this::handleStoreFailure);
    }

    /** The terms may be outdated by the time that the store answers again. */
    private void handleStoreFailure() {
        tasks.values().removeIf(task -> task.phase == Phase.TERM_KNOWN);
        syncing = false;
    }

    private JobEvent.Progress collectProgress() {
        List<JobEvent.Dispatch> dispatches = new ArrayList<>();
        List<JobEvent.Completion> completions = new ArrayList<>();
        tasks.forEach((groupIndex, task) -> {
            if (task.phase == Phase.TERM_KNOWN && dispatches.size() < WINDOW_SIZE) {
                dispatches.add(new JobEvent.Dispatch(groupIndex, task.term));
            } else if (task.answer != null && completions.size() < MAX_BATCH_SIZE) {
                completions.add(new JobEvent.Completion(groupIndex, task.answer));
            }
        });
        return new JobEvent.Progress(generation, dispatches, completions);
    }

    private void reconcile(Job storedJob) {
        if (storedJob.groups().stream().anyMatch(group -> group.generation() > generation)) {
            owner.handleFencing();
            return;
        }
        job = storedJob;
        removeEndedTasks(storedJob);
        if (storedJob.isFinished()) {
            // Since syncing stays set, this runner never acts again.
            owner.removeRunner(requestId);
            return;
        }
        advanceGroups(storedJob);
        syncing = false;
        if (tasks.values().stream().anyMatch(task -> task.phase == Phase.TERM_KNOWN || task.phase == Phase.ANSWERED)) {
            requestSync();
        }
    }

    private void removeEndedTasks(Job storedJob) {
        for (int groupIndex : List.copyOf(tasks.keySet())) {
            GroupProgress group = storedJob.groups().get(groupIndex);
            if (group.isFinished() || group.attempt() != requireNonNull(tasks.get(groupIndex)).attempt) {
                requireNonNull(tasks.remove(groupIndex)).cancelCall();
            }
        }
    }

    private void advanceGroups(Job storedJob) {
        long nowMillis = loop.getMonotonicMillis();
        long freeSlotCount = WINDOW_SIZE
                - tasks.values().stream()
                        .filter(task -> nowMillis - task.startMillis < WINDOW_TIMEOUT_MILLIS)
                        .count();
        for (int groupIndex = 0; groupIndex < storedJob.groups().size(); groupIndex++) {
            GroupProgress group = storedJob.groups().get(groupIndex);
            Task task = tasks.get(groupIndex);
            if (task == null
                    && (group.getOutcome() == Outcome.RUNNING
                            || (group.getOutcome() == Outcome.QUEUED && freeSlotCount > 0))) {
                task = new Task(group.attempt(), nowMillis);
                tasks.put(groupIndex, task);
                freeSlotCount--;
            }
            if (task != null) {
                advanceTask(storedJob, groupIndex, task);
            }
        }
    }

    private void advanceTask(Job storedJob, int groupIndex, Task task) {
        GroupProgress group = storedJob.groups().get(groupIndex);
        String groupName = storedJob.getGroupName(groupIndex);
        if (task.phase == Phase.ANSWERED || task.phase == Phase.ABORT_SENT) {
            return;
        }
        if (group.getOutcome() == Outcome.QUEUED) {
            if (task.phase == Phase.IDLE) {
                callGroup(groupName, task, Phase.READING_TERM, new GroupRequest.GetQuickStatus(), status -> {
                    task.term = status.term();
                    task.phase = Phase.TERM_KNOWN;
                });
            }
        } else if (group.generation() < generation
                || group.cancelRequested()
                || (task.commandSent && task.phase == Phase.IDLE)) {
            callGroup(
                    groupName,
                    task,
                    Phase.ABORT_SENT,
                    storedJob.createAbort(groupIndex),
                    reply -> recordAnswer(task, reply.result()));
        } else if (!task.commandSent) {
            task.commandSent = true;
            callGroup(
                    groupName,
                    task,
                    Phase.COMMAND_SENT,
                    storedJob.createCommand(groupIndex, group.term(), false),
                    reply -> recordAnswer(task, reply.result()));
        }
    }

    @SuppressWarnings("ReferenceEquality") // A reply counts only if its call is still the task's current one.
    private <R extends GroupReply> void callGroup(
            String groupName, Task task, Phase phase, GroupRequest<R> request, Consumer<R> onReply) {
        task.cancelCall();
        task.phase = phase;
        CompletableFuture<R> call = groupClient.call(Names.deriveGroupId(groupName), request, CALL_TIMEOUT);
        task.call = call;
        call.whenCompleteAsync(
                (reply, failure) -> {
                    if (task.call != call) {
                        return;
                    }
                    task.call = null;
                    if (failure == null) {
                        onReply.accept(reply);
                        requestSync();
                    } else {
                        task.phase = Phase.IDLE;
                    }
                },
                loop);
    }

    private static void recordAnswer(Task task, CommandResult result) {
        String message = result.message().length() <= MAX_MESSAGE_LENGTH
                ? result.message()
                : result.message().substring(0, MAX_MESSAGE_LENGTH) + "...";
        task.answer = new CommandResult(
                result.outcome(), result.reason(), message, result.epoch(), result.peerTakeoverId(), result.backupId());
        task.phase = Phase.ANSWERED;
    }
}
