package dev.custody.control.jobs;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.custody.model.CommandResult;
import dev.custody.model.Stored;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One entry of a job's append-only log. A {@code groupIndex} refers to {@link JobDefinition#groups}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
public sealed interface JobEvent {
    /**
     * Written by the controller of {@code generation}, before it sends any command of {@code dispatches}.
     *
     * @param effects the results of commands that have acted, and still wait for their servers; null below feature level 2
     */
    @Stored("Progress")
    record Progress(
            @Stored("generation") int generation,
            @Stored("dispatches") List<Dispatch> dispatches,
            @Stored("completions") List<Completion> completions,
            @Stored("effects") @Nullable List<Completion> effects)
            implements JobEvent {
        public Progress(int generation, List<Dispatch> dispatches, List<Completion> completions) {
            this(generation, dispatches, completions, null);
        }
    }

    /**
     * Queues the retryable groups again, as attempt number {@code attempt}.
     *
     * @param operator who asked for it; null below feature level 2, where it stands for the job's submitter
     */
    @Stored("Retry")
    record Retry(
            @Stored("attempt") int attempt,
            @Stored("operator") @Nullable String operator) implements JobEvent {
        public Retry(int attempt) {
            this(attempt, null);
        }
    }

    /**
     * Cancels the queued groups, and has the controller abort the running ones.
     *
     * @param endsRetries cancels the retryable groups too; false in the logs of 0.2.0, where a retry may follow
     */
    @Stored("Cancel")
    record Cancel(@Stored("endsRetries") boolean endsRetries) implements JobEvent {}

    /**
     * Changes the link priority of a resync's transfers.
     *
     * @param priority null to reset it
     * @param groupIndexes null for the whole job
     */
    @Stored("SetPriority")
    record SetPriority(
            @Stored("priority") @Nullable Integer priority,
            @Stored("groupIndexes") @Nullable List<Integer> groupIndexes)
            implements JobEvent {}

    /** Ends the wait of groups that have stood down. */
    @Stored("EndReprotection")
    record EndReprotection(
            @Stored("protectedIndexes") List<Integer> protectedIndexes,
            @Stored("supersededIndexes") List<Integer> supersededIndexes)
            implements JobEvent {}

    /** {@code requestRecordCount} is that of the status that gave {@code term}, and null below feature level 2. */
    record Dispatch(
            @Stored("groupIndex") int groupIndex,
            @Stored("term") long term,
            @Stored("requestRecordCount") @Nullable Long requestRecordCount) {
        public Dispatch(int groupIndex, long term) {
            this(groupIndex, term, null);
        }
    }

    /** {@code awaitsProtection} is true if an {@link EndReprotection} is to follow for the group. */
    record Completion(
            @Stored("groupIndex") int groupIndex,
            @Stored("result") CommandResult result,
            @Stored("awaitsProtection") boolean awaitsProtection) {}
}
