package dev.custody.api;

import static java.util.Objects.requireNonNull;

import dev.custody.control.jobs.DryRunSpace;
import dev.custody.control.jobs.GroupProgress;
import dev.custody.control.jobs.Job;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.CommandResult;
import dev.custody.model.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Asks each unfinished group of a job what it would answer, without storing or changing anything. */
final class JobDryRun {
    private static final CommandResult NO_ANSWER = new CommandResult(
            Outcome.FAILED, null, "the group's primary did not answer; check `custody node list`", 0, null, null);

    /** A primary may wait 6 s for a handover, and then 15 s for the peer. */
    private static final Duration EVALUATION_TIMEOUT = Duration.ofSeconds(30);

    private final GroupCalls calls;

    JobDryRun(GroupCalls calls) {
        this.calls = calls;
    }

    /** Returns a finished copy of {@code job}. */
    Job evaluateJob(Job job) {
        List<Integer> groupIndexes = IntStream.range(0, job.groups().size())
                .filter(groupIndex -> !job.groups().get(groupIndex).isFinished())
                .boxed()
                .toList();
        Map<Integer, GroupReply.Status> statuses = calls.callGroups(
                groupIndexes, job::getGroupName, _ -> new GroupRequest.GetQuickStatus(), GroupCalls.COMMAND_TIMEOUT);
        Map<Integer, GroupReply.Command> replies = calls.callGroups(
                statuses.keySet(),
                job::getGroupName,
                groupIndex -> job.createCommand(
                        groupIndex, requireNonNull(statuses.get(groupIndex)).term(), true),
                EVALUATION_TIMEOUT);
        List<GroupProgress> groups = new ArrayList<>(job.groups());
        var space = new DryRunSpace();
        for (int groupIndex : groupIndexes) {
            GroupReply.Command reply = replies.get(groupIndex);
            groups.set(
                    groupIndex,
                    new GroupProgress(job.attempt(), 0, 0, false, reply == null ? NO_ANSWER : space.judgeRow(reply)));
        }
        return job.withGroups(groups);
    }
}
