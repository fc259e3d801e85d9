package dev.custody.control.jobs;

import static java.util.Objects.requireNonNull;

import dev.custody.group.GroupReply;
import dev.custody.group.GroupRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The immutable state of a job after the first {@code eventCount} events of its log.
 *
 * @param attempt 1, or the number of the last retry
 * @param groups in the order of {@link JobDefinition#groups}
 */
public record Job(
        JobDefinition definition,
        int eventCount,
        int attempt,
        List<GroupProgress> groups,
        @Nullable Priority priority) {
    /** {@code version} is the index of the event that set it. */
    public record Priority(int value, int version) {}

    public static Job createInitial(JobDefinition definition) {
        return new Job(
                definition,
                0,
                1,
                definition.groups().stream().map(GroupProgress::createInitial).toList(),
                null);
    }

    public String getRequestId() {
        return definition.requestId();
    }

    public String getGroupName(int groupIndex) {
        return definition.groups().get(groupIndex).name();
    }

    public boolean isFinished() {
        return groups.stream().allMatch(GroupProgress::isFinished);
    }

    public Job applyEvent(JobEvent event) {
        List<GroupProgress> updated = new ArrayList<>(groups);
        int nextAttempt = attempt;
        Priority nextPriority = priority;
        switch (event) {
            case JobEvent.SetPriority change -> nextPriority = new Priority(change.priority(), eventCount);
            case JobEvent.Progress progress -> applyProgress(progress, updated);
            case JobEvent.Cancel _ -> updated.replaceAll(GroupProgress::applyCancel);
            case JobEvent.Retry retry -> {
                nextAttempt = retry.attempt();
                updated.replaceAll(group -> group.applyRetry(retry.attempt()));
            }
        }
        return new Job(definition, eventCount + 1, nextAttempt, Collections.unmodifiableList(updated), nextPriority);
    }

    /** Creates the command for the group's current attempt, which carries the custody that the job has recorded. */
    public GroupRequest<GroupReply.Command> createCommand(int groupIndex, long term, boolean dryRun) {
        GroupProgress group = groups.get(groupIndex);
        JobDefinition.Group submitted = definition.groups().get(groupIndex);
        GroupRequest.Attempt current = new GroupRequest.Attempt(
                getRequestId(),
                group.attempt(),
                term,
                requireNonNull(submitted.epoch()),
                submitted.requestRecordCount(),
                definition.operator(),
                dryRun);
        return switch (definition.parameters().action()) {
            case TAKEOVER ->
                new GroupRequest.TakeOver(current, definition.parameters().force(), submitted.planned());
            case RELEASE -> new GroupRequest.Release(current);
            case RESYNC ->
                new GroupRequest.StandDown(current, group.result().peerTakeoverId(), false, submitted.planned());
            case RESEED -> new GroupRequest.StandDown(current, group.result().peerTakeoverId(), true);
            default ->
                new GroupRequest.Change(
                        current,
                        definition.parameters().action(),
                        definition.parameters().target());
        };
    }

    /** Returns null if the job has no priority of its own. */
    public GroupRequest.@Nullable PrioritizeResync createPriorityRequest() {
        return priority == null
                ? null
                : new GroupRequest.PrioritizeResync(getRequestId(), priority.value(), priority.version());
    }

    GroupRequest.AbortAttempt createAbort(int groupIndex) {
        return new GroupRequest.AbortAttempt(
                getRequestId(),
                definition.parameters().action(),
                groups.get(groupIndex).attempt(),
                definition.groups().get(groupIndex).requestRecordCount());
    }

    private static void applyProgress(JobEvent.Progress progress, List<GroupProgress> groups) {
        for (JobEvent.Dispatch dispatch : progress.dispatches()) {
            int groupIndex = dispatch.groupIndex();
            groups.set(groupIndex, groups.get(groupIndex).applyDispatch(progress.generation(), dispatch.term()));
        }
        for (JobEvent.Completion completion : progress.completions()) {
            int groupIndex = completion.groupIndex();
            groups.set(groupIndex, groups.get(groupIndex).applyCompletion(completion.result()));
        }
    }
}
