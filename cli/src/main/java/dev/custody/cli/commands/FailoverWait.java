package dev.custody.cli.commands;

import dev.custody.api.model.JobView;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.Output;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.Deadline;
import dev.custody.cli.client.GroupCondition;
import dev.custody.cli.client.GroupWaiter;
import dev.custody.cli.client.MergedGroup;
import dev.custody.model.CustodyState;
import dev.custody.model.NameLists;
import dev.custody.model.Protection;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Waits until the groups that a failover has moved are protected again. Both regions hold the final snapshot once a
 * group is done, so no later event makes a repeated request fail.
 *
 * @param previouslyDoneNames the groups that the request had moved before this command
 */
record FailoverWait(ClusterClient cluster, Output output, Set<String> previouslyDoneNames)
        implements JobCommand.FollowUp {
    /** The states that a group passes by itself after a failover. */
    private static final Set<Protection> TRANSIENT_STATES =
            Set.of(Protection.CATCHING_UP, Protection.RESYNCING, Protection.UNKNOWN);

    @Override
    public int awaitEffect(JobView job, Deadline deadline) {
        List<String> groupNames = new JobReport(job).listDoneNames();
        if (groupNames.isEmpty()) {
            return ExitCode.DONE;
        }
        ProgressPrinter progress = new ProgressPrinter(output);
        Predicate<MergedGroup> isSuperseded = group -> hasLaterTakeover(group, job.region());
        List<MergedGroup> groups = new GroupWaiter(cluster, deadline, output::printWarning)
                .awaitChangedGroups(
                        groupNames,
                        isSuperseded.or(this::isComplete),
                        current -> progress.printProgress(GroupTable.formatSummary(current)));
        output.printProgress("%s after %s"
                .formatted(
                        GroupTable.formatSummary(groups),
                        Formats.formatSeconds(deadline.getElapsed().toMillis() / 1000.0)));
        List<MergedGroup> incompleteGroups =
                groups.stream().filter(group -> !isComplete(group)).toList();
        List<String> supersededNames = incompleteGroups.stream()
                .filter(isSuperseded)
                .map(MergedGroup::name)
                .toList();
        if (!supersededNames.isEmpty()) {
            output.printWarning("%s took over %s again after this request; a new split needs a new request ID"
                    .formatted(job.region(), NameLists.abbreviateNames(supersededNames)));
        }
        if (supersededNames.size() < incompleteGroups.size()) {
            throw new CommandException(
                    ExitCode.INCOMPLETE,
                    "timeout with %s not protected yet; the transfer continues. To follow it: custody group wait GROUPS --for protected"
                            .formatted(Formats.formatCount(incompleteGroups.size() - supersededNames.size(), "group")));
        }
        return previouslyDoneNames.containsAll(supersededNames) ? ExitCode.DONE : ExitCode.INCOMPLETE;
    }

    private boolean isComplete(MergedGroup group) {
        return GroupCondition.PROTECTED.isMetBy(group)
                || group.hasBeenDeleted()
                || (previouslyDoneNames.contains(group.name()) && !TRANSIENT_STATES.contains(group.protection()));
    }

    /** Waiting for such a group would never end. */
    private static boolean hasLaterTakeover(MergedGroup group, String sourceRegion) {
        MergedGroup.Side side = group.regions().get(sourceRegion);
        return side != null && side.state() != CustodyState.STANDBY;
    }
}
