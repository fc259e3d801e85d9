package dev.custody.control.jobs;

import static java.util.Objects.requireNonNull;

import dev.custody.control.ChangeScope;
import dev.custody.control.RegionException;
import dev.custody.model.Reprotection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Submits, retries and cancels jobs on any node. It only writes to the store, where the controller finds the work. */
public final class JobSubmitter {
    private static final int MAX_APPEND_COUNT = 200;

    private final JobStore store;
    private final Function<ChangeScope, @Nullable Integer> beginChange;
    private final @Nullable String retryOperator;

    public JobSubmitter(JobStore store) {
        this(store, _ -> null);
    }

    /**
     * @param beginChange counts the request as a change if it has not been counted, throws if it is superseded, and returns the count on which the
     *     next write is conditional, or null. A submission calls it only after the slow resolution of its definition
     */
    public JobSubmitter(JobStore store, Function<ChangeScope, @Nullable Integer> beginChange) {
        this(store, beginChange, null);
    }

    /** {@code retryOperator} is stored with each retry, and must be null below feature level 2. */
    public JobSubmitter(
            JobStore store, Function<ChangeScope, @Nullable Integer> beginChange, @Nullable String retryOperator) {
        this.retryOperator = retryOperator;
        this.store = store;
        this.beginChange = beginChange;
    }

    /**
     * Creates the job, or joins the one that has {@code requestId}.
     *
     * @param attempt a retry happens only if it exceeds the job's attempt; null stands for the next attempt
     * @param resolveDefinition called only for a new job, so a known one keeps its groups and epochs
     */
    public Job submitJob(
            String requestId,
            JobParameters parameters,
            @Nullable Integer attempt,
            Supplier<JobDefinition> resolveDefinition) {
        Job job = findMatchingJob(requestId, parameters);
        if (job == null) {
            return createJob(requestId, parameters, resolveDefinition);
        }
        // Fixed before the first append, so that of two concurrent retries the loser finds its attempt started.
        int requestedAttempt = attempt == null ? job.attempt() + 1 : attempt;
        return appendWhile(
                job,
                new JobEvent.Retry(requestedAttempt, retryOperator),
                current -> current.attempt() < requestedAttempt
                        && current.groups().stream().anyMatch(GroupProgress::isRetryable));
    }

    /** Raises the job's attempt even if no group is retryable, because a client derives the next attempt of a plan's takeover from it. */
    public Job raiseAttempt(Job job, int attempt) {
        return appendWhile(job, new JobEvent.Retry(attempt, retryOperator), current -> current.attempt() < attempt);
    }

    /** Returns the state in which a submission would leave the job, and stores nothing. */
    public Job previewJob(String requestId, JobParameters parameters, Supplier<JobDefinition> resolveDefinition) {
        Job job = findMatchingJob(requestId, parameters);
        return job == null
                ? Job.createInitial(resolveDefinition.get())
                : job.applyEvent(new JobEvent.Retry(job.attempt() + 1));
    }

    /** Does not cancel an attempt that has begun since {@code job} was read. */
    public Job cancelJob(Job job) {
        return appendWhile(
                job,
                new JobEvent.Cancel(true),
                current -> current.attempt() == job.attempt()
                        && current.groups().stream()
                                .anyMatch(group ->
                                        group.isRetryable() || (!group.isFinished() && !group.cancelRequested())));
    }

    /** Does nothing once a priority has been set, so that a resent submission does not undo a later change. */
    public Job setInitialPriority(Job job, int priority) {
        return appendWhile(
                job,
                new JobEvent.SetPriority(priority, null),
                current -> !current.priorities().wasEverSet());
    }

    /** Fails if the priorities have changed since {@code job} was read, because that change may be the later one. */
    public Job setPriority(Job job, JobEvent.SetPriority change) {
        Job changed = appendWhile(
                job,
                change,
                current -> current.priorities().equals(job.priorities())
                        && current.priorities().isChangedBy(change));
        if (changed.priorities().isChangedBy(change)) {
            throw new RegionException(
                    RegionException.Kind.UNAVAILABLE,
                    "another request changed the priorities of job \"%s\" meanwhile; send the request again"
                            .formatted(job.getRequestId()),
                    null);
        }
        return changed;
    }

    /**
     * Logs the final answers in {@code observed}, a copy of {@code job} with the groups' present states. Returns the job
     * with those states, except where its log has an earlier final answer.
     */
    public Job recordReprotection(Job job, Job observed) {
        Job current = job;
        for (int appendCount = 0; appendCount < MAX_APPEND_COUNT; appendCount++) {
            List<Integer> protectedIndexes = new ArrayList<>();
            List<Integer> supersededIndexes = new ArrayList<>();
            Map<Integer, Reprotection> unprotected = new TreeMap<>(current.unprotectedGroups());
            Set<Integer> askedIndexes = Set.copyOf(job.listAwaitedGroups());
            for (int groupIndex : current.listAwaitedGroups()) {
                if (!askedIndexes.contains(groupIndex)) {
                    continue;
                }
                Reprotection answer = observed.unprotectedGroups().get(groupIndex);
                if (answer == null) {
                    protectedIndexes.add(groupIndex);
                } else if (answer == Reprotection.SUPERSEDED) {
                    supersededIndexes.add(groupIndex);
                } else {
                    unprotected.put(groupIndex, answer);
                }
            }
            if (protectedIndexes.isEmpty() && supersededIndexes.isEmpty()) {
                return current.withUnprotectedGroups(unprotected);
            }
            var event = new JobEvent.EndReprotection(protectedIndexes, supersededIndexes);
            current = store.appendEvent(current, event) == JobStore.AppendResult.APPENDED
                    ? current.applyEvent(event)
                    : requireNonNull(
                            findMatchingJob(job.getKey(), job.definition().parameters()));
        }
        throw createContentionError(job);
    }

    private Job createJob(String requestId, JobParameters parameters, Supplier<JobDefinition> resolveDefinition) {
        try {
            JobDefinition definition = resolveOrFenceCopies(requestId, resolveDefinition);
            for (int writeCount = 0; writeCount < MAX_APPEND_COUNT; writeCount++) {
                store.createJob(definition, beginChange.apply(deriveScope(definition)));
                Job job = findMatchingJob(requestId, parameters);
                if (job != null) {
                    return job;
                }
            }
            throw createContentionError(Job.createInitial(definition));
        } catch (RuntimeException exception) {
            // A concurrent submission may have created the job, and its stand-downs may have emptied the selection.
            Job concurrentJob = findMatchingJob(requestId, parameters);
            if (concurrentJob == null) {
                throw exception;
            }
            return concurrentJob;
        }
    }

    /** A submission that fails supersedes its own copies, which could select groups later. */
    private JobDefinition resolveOrFenceCopies(String requestId, Supplier<JobDefinition> resolveDefinition) {
        try {
            return resolveDefinition.get();
        } catch (RuntimeException exception) {
            var _ = beginChange.apply(ChangeScope.createForJobId(requestId));
            throw exception;
        }
    }

    private static ChangeScope deriveScope(JobDefinition definition) {
        return ChangeScope.createForJob(
                definition.requestId(),
                definition.parameters().action(),
                Stream.concat(
                        definition.groups().stream().map(JobDefinition.Group::name),
                        Stream.ofNullable(definition.parameters().target().newGroup())));
    }

    /** Throws if {@code requestId} belongs to a job with other parameters, or to a deleted one. */
    public @Nullable Job findMatchingJob(String requestId, JobParameters parameters) {
        Job job = store.findJob(requestId);
        if (job == null && store.hasExpired(requestId)) {
            throw new RequestIdConflictException(requestId);
        }
        if (job != null && !job.definition().parameters().isRepeatedBy(parameters)) {
            throw new RequestIdConflictException(job.definition());
        }
        return job;
    }

    private Job appendWhile(Job job, JobEvent event, Predicate<Job> isNeeded) {
        Job current = job;
        for (int appendCount = 0; appendCount < MAX_APPEND_COUNT; appendCount++) {
            Integer changeCount = beginChange.apply(deriveScope(job.definition()));
            if (!isNeeded.test(current)) {
                return current;
            }
            if (store.appendEvent(current, event, changeCount) == JobStore.AppendResult.APPENDED) {
                return current.applyEvent(event);
            }
            current = requireNonNull(
                    findMatchingJob(job.getKey(), job.definition().parameters()));
        }
        throw createContentionError(job);
    }

    private static RegionException createContentionError(Job job) {
        return new RegionException(
                RegionException.Kind.UNAVAILABLE,
                "job \"%s\" changed during each of %d updates; send the request again"
                        .formatted(job.getRequestId(), MAX_APPEND_COUNT),
                null);
    }
}
