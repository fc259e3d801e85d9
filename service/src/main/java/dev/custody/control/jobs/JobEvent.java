package dev.custody.control.jobs;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.custody.model.CommandResult;
import java.util.List;

/** One entry of a job's append-only log. A {@code groupIndex} refers to {@link JobDefinition#groups}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
public sealed interface JobEvent {
    /** Written by the controller of {@code generation}, before it sends any command of {@code dispatches}. */
    record Progress(int generation, List<Dispatch> dispatches, List<Completion> completions) implements JobEvent {}

    /** Queues the retryable groups again, as attempt number {@code attempt}. */
    record Retry(int attempt) implements JobEvent {}

    /** Cancels the queued groups, and has the controller abort the running ones. */
    record Cancel() implements JobEvent {}

    /** Gives the transfers of a resync one priority in place of their groups' own. */
    record SetPriority(int priority) implements JobEvent {}

    record Dispatch(int groupIndex, long term) {}

    record Completion(int groupIndex, CommandResult result) {}
}
