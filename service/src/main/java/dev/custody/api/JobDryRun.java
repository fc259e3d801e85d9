package dev.custody.api;

import static java.util.Objects.requireNonNull;

import dev.custody.control.jobs.GroupProgress;
import dev.custody.control.jobs.Job;
import dev.custody.group.GroupReply;
import dev.custody.group.GroupRequest;
import dev.custody.model.CommandResult;
import dev.custody.model.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Asks each unfinished group of a job what it would answer, without storing or changing anything. */
final class JobDryRun {
    private static final CommandResult NO_ANSWER = new CommandResult(
            Outcome.FAILED, null, "the group's primary did not answer; check `custody node list`", 0, null, null);

    private final GroupCalls calls;

    JobDryRun(GroupCalls calls) {
        this.calls = calls;
    }

    /** Returns a finished copy of {@code job}. */
    Job evaluateJob(Job job) {
        Map<String, Integer> groupIndexes = new HashMap<>();
        for (int groupIndex = 0; groupIndex < job.groups().size(); groupIndex++) {
            if (!job.groups().get(groupIndex).isFinished()) {
                groupIndexes.put(job.getGroupName(groupIndex), groupIndex);
            }
        }
        Map<String, GroupReply.Status> statuses = calls.callGroups(
                groupIndexes.keySet(), _ -> new GroupRequest.GetQuickStatus(), GroupCalls.COMMAND_TIMEOUT);
        Map<String, GroupReply.Command> replies = calls.callGroups(
                statuses.keySet(),
                name -> job.createCommand(
                        requireNonNull(groupIndexes.get(name)),
                        requireNonNull(statuses.get(name)).term(),
                        true),
                GroupCalls.COMMAND_TIMEOUT);
        List<GroupProgress> groups = new ArrayList<>(job.groups());
        groupIndexes.forEach((name, groupIndex) -> {
            GroupReply.Command reply = replies.get(name);
            groups.set(
                    groupIndex,
                    new GroupProgress(job.attempt(), 0, 0, false, reply == null ? NO_ANSWER : reply.result()));
        });
        return job.withGroups(groups);
    }
}
