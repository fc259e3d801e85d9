package dev.custody.control.jobs;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.custody.model.CommandResult;
import dev.custody.model.Stored;
import java.util.List;

/** One entry of a job's append-only log. A {@code groupIndex} refers to {@link JobDefinition#groups}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
public sealed interface JobEvent {
    /** Written by the controller of {@code generation}, before it sends any command of {@code dispatches}. */
    @Stored("Progress")
    record Progress(
            @Stored("generation") int generation,
            @Stored("dispatches") List<Dispatch> dispatches,
            @Stored("completions") List<Completion> completions)
            implements JobEvent {}

    /** Queues the retryable groups again, as attempt number {@code attempt}. */
    @Stored("Retry")
    record Retry(@Stored("attempt") int attempt) implements JobEvent {}

    /** Cancels the queued groups, and has the controller abort the running ones. */
    @Stored("Cancel")
    record Cancel() implements JobEvent {}

    /** Gives the transfers of a resync one priority in place of their groups' own. */
    @Stored("SetPriority")
    record SetPriority(@Stored("priority") int priority) implements JobEvent {}

    record Dispatch(
            @Stored("groupIndex") int groupIndex,
            @Stored("term") long term) {}

    record Completion(
            @Stored("groupIndex") int groupIndex,
            @Stored("result") CommandResult result) {}
}
