package dev.custody.control.jobs;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.CommandResult;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.Names;
import dev.custody.model.PlannedCustody;
import dev.custody.model.Reprotection;
import dev.custody.runtime.Failpoint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The immutable state of a job after the first {@code eventCount} events of its log.
 *
 * @param attempt 1, or the number of the last retry
 * @param groups in the order of {@link JobDefinition#groups}
 * @param unprotectedGroups by index, the groups that have stood down and are not recorded as protected; each is
 *     {@code UNKNOWN} or {@code SUPERSEDED}
 * @param retryOperators by attempt, who asked for each retry that names its operator
 */
public record Job(
        JobDefinition definition,
        int eventCount,
        int attempt,
        List<GroupProgress> groups,
        JobPriorities priorities,
        Map<Integer, Reprotection> unprotectedGroups,
        Map<Integer, String> retryOperators) {
    public static Job createInitial(JobDefinition definition) {
        return new Job(
                definition,
                0,
                1,
                definition.groups().stream().map(GroupProgress::createInitial).toList(),
                JobPriorities.NEVER_SET,
                Map.of(),
                Map.of());
    }

    public String getRequestId() {
        return definition.requestId();
    }

    public String getGroupRequestId() {
        return definition.getGroupRequestId();
    }

    public String getKey() {
        return definition.getKey();
    }

    public String getGroupName(int groupIndex) {
        return definition.groups().get(groupIndex).name();
    }

    /** Returns the backup that a row acts on. A restore in place has none, because its result names the backup that it makes. */
    public @Nullable String findTargetBackup(int groupIndex) {
        return definition.parameters().action() == JobAction.RESTORE_IN_PLACE
                ? null
                : resolveTarget(groupIndex).backupId();
    }

    private JobTarget resolveTarget(int groupIndex) {
        String backupId = definition.groups().get(groupIndex).backupId();
        JobTarget target = definition.parameters().target();
        return backupId == null ? target : target.withBackup(backupId);
    }

    /** A group acts once for each request ID, so each of its rows after the first has an ID of its own. */
    public String formatRowRequestId(int groupIndex) {
        return groupIndex > 0 && getGroupName(groupIndex).equals(getGroupName(groupIndex - 1))
                ? Names.formatRowRequestId(getGroupRequestId(), groupIndex)
                : getGroupRequestId();
    }

    public boolean isFinished() {
        return groups.stream().allMatch(GroupProgress::isFinished);
    }

    /** Returns whether the controller has nothing left to do: no command to run and no protection to wait for. */
    public boolean isIdle() {
        return isFinished() && unprotectedGroups.values().stream().allMatch(Reprotection::isFinal);
    }

    /** Returns the indexes of the groups whose protection is still awaited. */
    public List<Integer> listAwaitedGroups() {
        return unprotectedGroups.entrySet().stream()
                .filter(entry -> !entry.getValue().isFinal())
                .map(Map.Entry::getKey)
                .toList();
    }

    public Job withGroups(List<GroupProgress> newGroups) {
        return new Job(definition, eventCount, attempt, newGroups, priorities, unprotectedGroups, retryOperators);
    }

    public Job withUnprotectedGroups(Map<Integer, Reprotection> newUnprotectedGroups) {
        return new Job(definition, eventCount, attempt, groups, priorities, newUnprotectedGroups, retryOperators);
    }

    public Job applyEvent(JobEvent event) {
        List<GroupProgress> updated = new ArrayList<>(groups);
        int nextAttempt = attempt;
        JobPriorities nextPriorities = priorities;
        Map<Integer, Reprotection> unprotected = new TreeMap<>(unprotectedGroups);
        Map<Integer, String> operators = new TreeMap<>(retryOperators);
        switch (event) {
            case JobEvent.SetPriority change -> nextPriorities = priorities.applyChange(change, eventCount);
            case JobEvent.EndReprotection end -> {
                end.protectedIndexes().forEach(unprotected::remove);
                end.supersededIndexes().forEach(groupIndex -> unprotected.replace(groupIndex, Reprotection.SUPERSEDED));
            }
            case JobEvent.Progress progress -> applyProgress(progress, updated, unprotected);
            case JobEvent.Cancel cancel -> updated.replaceAll(group -> group.applyCancel(cancel.endsRetries()));
            case JobEvent.Retry retry -> {
                nextAttempt = retry.attempt();
                if (retry.operator() != null) {
                    operators.put(nextAttempt, retry.operator());
                }
                updated.replaceAll(group -> group.applyRetry(retry.attempt()));
            }
        }
        return new Job(
                definition,
                eventCount + 1,
                nextAttempt,
                Collections.unmodifiableList(updated),
                nextPriorities,
                Collections.unmodifiableMap(unprotected),
                Collections.unmodifiableMap(operators));
    }

    /** Creates the command for the group's current attempt, which carries the custody that the job has recorded. */
    public GroupRequest<GroupReply.Command> createCommand(int groupIndex, long term, boolean dryRun) {
        Failpoint.AFTER_DISPATCH_RECORD.notifyHandler(getGroupName(groupIndex));
        GroupProgress group = groups.get(groupIndex);
        JobDefinition.Group submitted = definition.groups().get(groupIndex);
        GroupRequest.Attempt current = createAttempt(groupIndex, term, dryRun);
        JobAction action = definition.parameters().action();
        boolean force = definition.parameters().force();
        UUID peerTakeoverId = group.result().peerTakeoverId();
        return switch (action) {
            case TAKEOVER -> new GroupRequest.TakeOver(current, force, submitted.planned());
            case RELEASE -> new GroupRequest.Release(current);
            case RESYNC, RESEED ->
                new GroupRequest.StandDown(
                        current,
                        peerTakeoverId,
                        action == JobAction.RESEED,
                        submitted.planned(),
                        submitted.peerEpoch(),
                        definition.submitTimeMillis(),
                        submitted.requestRecordCount());
            default ->
                new GroupRequest.Change(
                        current, action, resolveTarget(groupIndex), force, submitted.confirmedMessage());
        };
    }

    /** Creates the request whose answer makes a queued row ready for its dispatch. */
    GroupRequest<GroupReply.Status> createTermQuery(int groupIndex) {
        JobTarget target = definition.parameters().target();
        return describePeerStep(groupIndex).isEmpty()
                ? new GroupRequest.GetQuickStatus()
                : new GroupRequest.AwaitPeerStep(
                        createAttempt(groupIndex, 0, false),
                        definition.groups().get(groupIndex).planned(),
                        target.backupId());
    }

    /** Names the step in the peer region that precedes the row's command. It is empty if there is none. */
    public String describePeerStep(int groupIndex) {
        PlannedCustody planned = definition.groups().get(groupIndex).planned();
        if (planned != null && planned.peerTakeoverRequestId() != null) {
            return "follows the plan's takeover in the other region";
        }
        return definition.parameters().target().backupInPeer() ? "follows the backup's copy from the other region" : "";
    }

    private GroupRequest.Attempt createAttempt(int groupIndex, long term, boolean dryRun) {
        JobDefinition.Group submitted = definition.groups().get(groupIndex);
        return new GroupRequest.Attempt(
                formatRowRequestId(groupIndex),
                groups.get(groupIndex).attempt(),
                term,
                requireNonNull(submitted.epoch()),
                getRequestRecordCount(groupIndex),
                retryOperators.getOrDefault(groups.get(groupIndex).attempt(), definition.operator()),
                dryRun,
                submitted.jobDependencies());
    }

    /** A row is dispatched only while no earlier attempt has acted or still can, so the group need not remember those. */
    private long getRequestRecordCount(int groupIndex) {
        return requireNonNullElse(
                groups.get(groupIndex).requestRecordCount(),
                definition.groups().get(groupIndex).requestRecordCount());
    }

    public GroupRequest.PrioritizeResync createPriorityRequest(int groupIndex) {
        return new GroupRequest.PrioritizeResync(
                getGroupRequestId(), priorities.findPriority(groupIndex), priorities.version());
    }

    GroupRequest.AwaitServers createServerWait(int groupIndex, CommandResult result) {
        return new GroupRequest.AwaitServers(
                formatRowRequestId(groupIndex),
                definition.parameters().action(),
                definition.parameters().target(),
                result);
    }

    GroupRequest.AbortAttempt createAbort(int groupIndex) {
        return new GroupRequest.AbortAttempt(
                formatRowRequestId(groupIndex),
                definition.parameters().action(),
                groups.get(groupIndex).attempt(),
                getRequestRecordCount(groupIndex),
                definition.parameters().target(),
                retryOperators.getOrDefault(groups.get(groupIndex).attempt(), definition.operator()),
                groups.get(groupIndex).cancelRequested());
    }

    private static void applyProgress(
            JobEvent.Progress progress, List<GroupProgress> groups, Map<Integer, Reprotection> unprotected) {
        for (JobEvent.Dispatch dispatch : progress.dispatches()) {
            int groupIndex = dispatch.groupIndex();
            groups.set(groupIndex, groups.get(groupIndex).applyDispatch(progress.generation(), dispatch));
        }
        for (JobEvent.Completion effect : requireNonNullElse(progress.effects(), List.<JobEvent.Completion>of())) {
            groups.set(effect.groupIndex(), groups.get(effect.groupIndex()).applyEffect(effect.result()));
        }
        for (JobEvent.Completion completion : progress.completions()) {
            int groupIndex = completion.groupIndex();
            groups.set(groupIndex, groups.get(groupIndex).applyCompletion(completion.result()));
            if (completion.awaitsProtection()) {
                unprotected.put(groupIndex, Reprotection.UNKNOWN);
            }
        }
    }
}
