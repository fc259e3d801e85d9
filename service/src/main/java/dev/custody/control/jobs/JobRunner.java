package dev.custody.control.jobs;

import static java.util.Objects.requireNonNull;

import dev.custody.group.rpc.GroupClient;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.CommandResult;
import dev.custody.model.FeatureLevels;
import dev.custody.model.JobAction;
import dev.custody.model.NameLists;
import dev.custody.model.Names;
import dev.custody.model.Outcome;
import dev.custody.model.RefusalReason;
import dev.custody.runtime.EventLoop;
import dev.custody.runtime.Failpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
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
 * <p>A queued group is first asked for its term, and for the end of any step in the peer that precedes it. While it has no primary it therefore stays queued, instead of being
 * dispatched in a term that is about to end. A command is sent once, after its dispatch is in the log; if the answer is
 * lost, the attempt is aborted.
 *
 * <p>In a job that stops servers, a group stays queued until its dependants have stopped theirs. If one of them is interrupted,
 * so is the group, and a repeated command stops both in order.
 */
final class JobRunner {
    static final int WINDOW_SIZE = 512;

    /** For jobs that stop no servers. Each window waits for a round trip and several syncs (journal/fleet.md). */
    static final int LARGE_WINDOW_SIZE = 4_096;

    /** A job has a row for each selected backup. Those in flight must all fit into their group's request table. */
    private static final int MAX_TASK_COUNT_PER_GROUP = 32;

    /** A queued group that has not given its term by then leaves the window, so that unavailable groups cannot fill it. */
    private static final long QUEUED_SLOT_MILLIS = 2_000;

    /** A dispatched group keeps its slot while it stops its servers, and loses it only if it seems stuck. */
    private static final long RUNNING_SLOT_MILLIS = 60_000;

    /** A dependant that takes longer, as one without a primary does, no longer delays the stop of its dependencies. */
    private static final long DEPENDANT_TIMEOUT_MILLIS = 300_000;

    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(10);

    /**
     * No limit bounds the time that servers take to stop. A command is resent to each new primary, which ends an
     * interrupted one, and an abort would need a primary too.
     */
    private static final Duration COMMAND_TIMEOUT = Duration.ofDays(3650);

    private static final Duration BATCH_DELAY = Duration.ofMillis(2);

    // Together these keep an event far below ZooKeeper's limit of 1 MB.
    private static final int MAX_BATCH_SIZE = 1_024;
    private static final int MAX_BATCH_MESSAGE_LENGTH = 200_000;
    private static final int MAX_MESSAGE_LENGTH = 1_000;

    /** The controller's side of a runner. */
    interface Owner {
        /** Runs {@code operation} in the background, then one callback on the loop, unless the owner has stopped. */
        <T> void callStore(Function<JobStore, T> operation, Consumer<T> onSuccess, Runnable onFailure);

        boolean hasFeatureLevel(int level);

        void handleFencing();

        void removeRunner(String requestId);
    }

    private enum Phase {
        /** The next reconciliation makes the first call, or repeats one that failed. */
        IDLE,
        READING_TERM,
        /** The term arrived after the group had left the window. */
        TERM_LATE,
        TERM_KNOWN,
        COMMAND_SENT,
        ABORT_SENT,
        /** The command has acted, and the servers that it starts are not ready yet. */
        AWAITING_SERVERS,
        ANSWERED
    }

    /** The volatile state of one attempt for one group. */
    private static final class Task {
        final int attempt;
        long startMillis;
        Phase phase = Phase.IDLE;
        boolean commandSent;
        long term;
        long requestRecordCount;

        /** The command's result, while its servers are awaited. */
        @Nullable
        CommandResult effect;

        @Nullable
        CommandResult answer;

        @Nullable
        CompletableFuture<?> call;

        Task(int attempt, long startMillis) {
            this.attempt = attempt;
            this.startMillis = startMillis;
        }

        boolean holdsSlot(GroupProgress group, long nowMillis) {
            long slotMillis = group.getOutcome() == Outcome.RUNNING ? RUNNING_SLOT_MILLIS : QUEUED_SLOT_MILLIS;
            return phase == Phase.TERM_KNOWN
                    || (phase != Phase.AWAITING_SERVERS && nowMillis - startMillis < slotMillis);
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
    private final ReprotectionPoller poller;
    private @Nullable Job job;
    private @Nullable JobOrder order;
    private boolean syncing;

    JobRunner(String requestId, int generation, Owner owner, GroupClient groupClient, EventLoop loop) {
        this.requestId = requestId;
        this.generation = generation;
        this.owner = owner;
        this.groupClient = groupClient;
        this.loop = loop;
        poller = new ReprotectionPoller(groupClient, loop);
    }

    /** Writes the buffered answers, if any, and reads what other nodes have appended. */
    void requestSync() {
        Failpoint.AFTER_JOB_RECORD.notifyHandler(requestId);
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
        JobEvent event = knownJob == null ? null : collectEvent(knownJob);
        owner.<Optional<Job>>callStore(
                store -> event != null
                                && store.appendEvent(requireNonNull(knownJob), event) == JobStore.AppendResult.FENCED
                        ? Optional.empty()
                        : Optional.ofNullable(store.findJob(requestId)),
                storedJob -> storedJob.ifPresentOrElse(this::reconcile, owner::handleFencing),
                this::handleStoreFailure);
    }

    /** The terms may be outdated by the time that the store answers again. */
    private void handleStoreFailure() {
        tasks.values().removeIf(task -> task.phase == Phase.TERM_KNOWN || task.phase == Phase.TERM_LATE);
        syncing = false;
    }

    private @Nullable JobEvent collectEvent(Job knownJob) {
        JobEvent.Progress progress = collectProgress(knownJob);
        return progress.dispatches().isEmpty() && progress.completions().isEmpty() && progress.effects() == null
                ? poller.collectAnswers(knownJob)
                : progress;
    }

    private JobEvent.Progress collectProgress(Job knownJob) {
        JobAction action = knownJob.definition().parameters().action();
        List<JobEvent.Dispatch> dispatches = new ArrayList<>();
        List<JobEvent.Completion> completions = new ArrayList<>();
        List<JobEvent.Completion> effects = new ArrayList<>();
        boolean hasSecondLevel = owner.hasFeatureLevel(FeatureLevels.SECOND);
        int messageLength = 0;
        for (Map.Entry<Integer, Task> entry : tasks.entrySet()) {
            Task task = entry.getValue();
            if (task.phase == Phase.TERM_KNOWN && dispatches.size() < MAX_BATCH_SIZE) {
                dispatches.add(new JobEvent.Dispatch(
                        entry.getKey(), task.term, hasSecondLevel ? task.requestRecordCount : null));
            } else if (task.answer != null
                    && completions.size() < MAX_BATCH_SIZE
                    && messageLength < MAX_BATCH_MESSAGE_LENGTH) {
                boolean awaitsProtection = action.isStandDown() && task.answer.outcome() == Outcome.DONE;
                completions.add(new JobEvent.Completion(
                        entry.getKey(),
                        knownJob.groups().get(entry.getKey()).resolveAnswer(task.answer),
                        awaitsProtection));
                messageLength += task.answer.message().length();
            } else if (task.effect != null
                    && hasUnloggedEffect(knownJob, entry.getKey())
                    && effects.size() < MAX_BATCH_SIZE
                    && messageLength < MAX_BATCH_MESSAGE_LENGTH) {
                effects.add(new JobEvent.Completion(entry.getKey(), task.effect, false));
                messageLength += task.effect.message().length();
            }
        }
        return new JobEvent.Progress(generation, dispatches, completions, effects.isEmpty() ? null : effects);
    }

    /** Servers can take longer to start than the group remembers the request, and a new controller would then have no result. */
    private boolean hasUnloggedEffect(Job knownJob, int groupIndex) {
        return requireNonNull(tasks.get(groupIndex)).effect != null
                && knownJob.groups().get(groupIndex).effect() == null
                && owner.hasFeatureLevel(FeatureLevels.SECOND);
    }

    private void reconcile(Job storedJob) {
        if (storedJob.groups().stream().anyMatch(group -> group.generation() > generation)) {
            owner.handleFencing();
            return;
        }
        job = storedJob;
        removeEndedTasks(storedJob);
        if (storedJob.isIdle()) {
            // Since syncing stays set, this runner never acts again.
            owner.removeRunner(requestId);
            return;
        }
        advanceGroups(storedJob);
        poller.pollIfDue(storedJob);
        syncing = false;
        if (tasks.values().stream().anyMatch(task -> task.phase == Phase.TERM_KNOWN || task.phase == Phase.ANSWERED)
                || tasks.keySet().stream().anyMatch(groupIndex -> hasUnloggedEffect(storedJob, groupIndex))) {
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
        long freeSlotCount = countFreeSlots(storedJob, nowMillis);
        Map<String, Integer> taskCountsByName = new HashMap<>();
        tasks.keySet()
                .forEach(groupIndex -> taskCountsByName.merge(storedJob.getGroupName(groupIndex), 1, Integer::sum));
        for (int groupIndex = 0; groupIndex < storedJob.groups().size(); groupIndex++) {
            GroupProgress group = storedJob.groups().get(groupIndex);
            if (group.isFinished()) {
                continue;
            }
            Task task = tasks.get(groupIndex);
            if (task == null || task.phase == Phase.TERM_LATE) {
                if (group.getOutcome() == Outcome.QUEUED
                        && (freeSlotCount <= 0 || awaitsDependant(storedJob, groupIndex, nowMillis))) {
                    tasks.remove(groupIndex);
                    continue;
                }
                if (task == null
                        && taskCountsByName.merge(storedJob.getGroupName(groupIndex), 1, Integer::sum)
                                > MAX_TASK_COUNT_PER_GROUP
                        && group.getOutcome() == Outcome.QUEUED) {
                    continue;
                }
                task = assignSlot(groupIndex, group, nowMillis);

                freeSlotCount--;
            }
            advanceTask(storedJob, groupIndex, task);
        }
    }

    private JobOrder getOrder(Job storedJob) {
        if (order == null) {
            order = new JobOrder(storedJob.definition());
        }
        return order;
    }

    private List<Integer> listDependants(Job storedJob, int groupIndex) {
        return getOrder(storedJob).listDependants(storedJob.getGroupName(groupIndex));
    }

    /** A dependant without a task waits for a slot or for its own dependants, which both end. */
    private boolean awaitsDependant(Job storedJob, int groupIndex, long nowMillis) {
        return listDependants(storedJob, groupIndex).stream().anyMatch(dependantIndex -> {
            Task task = tasks.get(dependantIndex);
            return findResult(storedJob, dependantIndex) == null
                    && (task == null || task.phase != Phase.AWAITING_SERVERS)
                    && !hasTimedOut(task, nowMillis);
        });
    }

    private boolean hasInterruptedDependant(Job storedJob, int groupIndex) {
        return listDependants(storedJob, groupIndex).stream()
                .map(dependantIndex -> findResult(storedJob, dependantIndex))
                .anyMatch(result -> result != null && result.outcome() == Outcome.INTERRUPTED);
    }

    private static boolean hasTimedOut(@Nullable Task task, long nowMillis) {
        return task != null
                && task.phase != Phase.AWAITING_SERVERS
                && nowMillis - task.startMillis >= DEPENDANT_TIMEOUT_MILLIS;
    }

    private @Nullable CommandResult findResult(Job storedJob, int groupIndex) {
        GroupProgress group = storedJob.groups().get(groupIndex);
        Task task = tasks.get(groupIndex);
        return group.isFinished() ? group.result() : task == null ? null : task.answer;
    }

    private String describeUnstoppedDependants(Job storedJob, int groupIndex) {
        List<String> names = listDependants(storedJob, groupIndex).stream()
                .filter(dependantIndex -> {
                    CommandResult result = findResult(storedJob, dependantIndex);
                    return result == null
                            ? hasTimedOut(tasks.get(dependantIndex), loop.getMonotonicMillis())
                            : result.outcome() != Outcome.DONE && result.reason() != RefusalReason.SERVERS_NOT_RUNNING;
                })
                .map(storedJob::getGroupName)
                .toList();
        return names.isEmpty()
                ? ""
                : "; it went ahead of dependants that were not done: " + NameLists.abbreviateNames(names);
    }

    private long countFreeSlots(Job storedJob, long nowMillis) {
        return computeWindowSize(storedJob)
                - tasks.entrySet().stream()
                        .filter(entry ->
                                entry.getValue().holdsSlot(storedJob.groups().get(entry.getKey()), nowMillis))
                        .count();
    }

    /** Until a group is done, the peer region may be unreachable, and the others stay queued where a cancel is cheap. */
    private int computeWindowSize(Job storedJob) {
        // Each stopped dependant is down until the last of its dependencies has moved.
        if (getOrder(storedJob).hasDependencies()
                && tasks.values().stream().anyMatch(task -> task.phase == Phase.AWAITING_SERVERS)) {
            return LARGE_WINDOW_SIZE;
        }
        boolean isLarge = storedJob.definition().parameters().action() == JobAction.TAKEOVER
                || (storedJob.definition().groups().stream().noneMatch(JobDefinition.Group::mayRunServers)
                        && storedJob.groups().stream().anyMatch(group -> group.getOutcome() == Outcome.DONE));
        return isLarge ? LARGE_WINDOW_SIZE : WINDOW_SIZE;
    }

    private Task assignSlot(int groupIndex, GroupProgress group, long nowMillis) {
        Task task = tasks.computeIfAbsent(groupIndex, _ -> new Task(group.attempt(), nowMillis));
        if (task.phase == Phase.TERM_LATE) {
            task.phase = Phase.TERM_KNOWN;
            task.startMillis = nowMillis;
        }
        return task;
    }

    private void advanceTask(Job storedJob, int groupIndex, Task task) {
        GroupProgress group = storedJob.groups().get(groupIndex);
        String groupName = storedJob.getGroupName(groupIndex);
        if (task.phase == Phase.ANSWERED || task.phase == Phase.ABORT_SENT || task.phase == Phase.AWAITING_SERVERS) {
            return;
        }
        if (group.getOutcome() == Outcome.QUEUED) {
            if (task.phase == Phase.IDLE) {
                callGroup(groupName, task, Phase.READING_TERM, storedJob.createTermQuery(groupIndex), status -> {
                    task.term = status.term();
                    task.requestRecordCount = status.requestRecordCount();
                    task.phase = loop.getMonotonicMillis() - task.startMillis < QUEUED_SLOT_MILLIS
                            ? Phase.TERM_KNOWN
                            : Phase.TERM_LATE;
                });
            }
        } else if (group.effect() != null) {
            awaitServers(storedJob, groupIndex, task, group.effect());
        } else if (group.generation() < generation
                || group.cancelRequested()
                || (task.commandSent ? task.phase == Phase.IDLE : hasInterruptedDependant(storedJob, groupIndex))) {
            callGroup(
                    groupName,
                    task,
                    Phase.ABORT_SENT,
                    storedJob.createAbort(groupIndex),
                    reply -> handleReply(storedJob, groupIndex, task, reply));
        } else if (!task.commandSent) {
            task.commandSent = true;
            callGroup(
                    groupName,
                    task,
                    Phase.COMMAND_SENT,
                    storedJob.createCommand(groupIndex, group.term(), false),
                    reply -> handleReply(storedJob, groupIndex, task, reply));
        }
    }

    private void handleReply(Job storedJob, int groupIndex, Task task, GroupReply.Command reply) {
        if (reply.awaitsServers()) {
            awaitServers(storedJob, groupIndex, task, reply.result());
        } else {
            recordAnswer(groupIndex, task, reply.result());
        }
    }

    private void awaitServers(Job storedJob, int groupIndex, Task task, CommandResult effect) {
        task.effect = effect.withMessage(abbreviateMessage(effect.message()));
        callGroup(
                storedJob.getGroupName(groupIndex),
                task,
                Phase.AWAITING_SERVERS,
                storedJob.createServerWait(groupIndex, effect),
                reply -> recordAnswer(groupIndex, task, reply.result()));
    }

    @SuppressWarnings("ReferenceEquality") // A reply counts only if its call is still the task's current one.
    private <R extends GroupReply> void callGroup(
            String groupName, Task task, Phase phase, GroupRequest<R> request, Consumer<R> onReply) {
        task.cancelCall();
        task.phase = phase;
        CompletableFuture<R> call = groupClient.call(
                Names.deriveGroupId(groupName), request, phase == Phase.COMMAND_SENT ? COMMAND_TIMEOUT : CALL_TIMEOUT);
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

    private static String abbreviateMessage(String message) {
        return message.length() <= MAX_MESSAGE_LENGTH ? message : message.substring(0, MAX_MESSAGE_LENGTH) + "...";
    }

    private void recordAnswer(int groupIndex, Task task, CommandResult result) {
        String message = abbreviateMessage(result.message());
        task.answer = result.withMessage(
                result.outcome() == Outcome.DONE
                        ? message + describeUnstoppedDependants(requireNonNull(job), groupIndex)
                        : message);
        task.phase = Phase.ANSWERED;
    }
}
