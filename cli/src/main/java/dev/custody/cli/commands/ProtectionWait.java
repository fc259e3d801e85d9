package dev.custody.cli.commands;

import static dev.custody.cli.commands.Formats.formatCount;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.JobView;
import dev.custody.cli.CommandException;
import dev.custody.cli.ExitCode;
import dev.custody.cli.Output;
import dev.custody.cli.client.ApiClient;
import dev.custody.cli.client.ApiException;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.Deadline;
import dev.custody.cli.client.GroupCondition;
import dev.custody.cli.client.GroupWaiter;
import dev.custody.cli.client.MergedGroup;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.model.NameLists;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Waits until the groups that a request has made standby in some region are protected again.
 *
 * @param jobRegions the regions that run the request
 * @param getStandbyRegion returns, for a group's name, the region that the request makes its standby
 */
record ProtectionWait(
        ClusterClient cluster,
        Output output,
        String requestId,
        List<ApiClient> jobRegions,
        Function<String, @Nullable String> getStandbyRegion) {
    /** Call it before submitting: a request that has already succeeded reports that, whatever has happened since. */
    JobCommand.FollowUp createFollowUp() {
        Set<String> previouslyDoneNames = jobRegions.stream()
                .flatMap(region -> region.findJob(requestId).stream())
                .flatMap(job -> listDoneNames(job).stream())
                .collect(toSet());
        return (job, deadline) -> awaitProtection(job, previouslyDoneNames, deadline);
    }

    private int awaitProtection(JobView job, Set<String> previouslyDoneNames, Deadline deadline) {
        List<String> groupNames = listDoneNames(job);
        if (groupNames.isEmpty()) {
            return ExitCode.DONE;
        }
        ProgressPrinter progress = new ProgressPrinter(output);
        List<MergedGroup> groups = new GroupWaiter(cluster, deadline, output::printWarning)
                .awaitGroups(
                        GroupSelection.selectNames(groupNames),
                        group -> GroupCondition.PROTECTED.isMetBy(group) || hasLaterTakeover(group),
                        current -> progress.printProgress(GroupTable.formatSummary(current), () -> readTransfers(job)));
        output.printProgress("%s after %s"
                .formatted(
                        GroupTable.formatSummary(groups),
                        Formats.formatSeconds(deadline.getElapsed().toMillis() / 1000.0)));
        return checkProtection(groups, previouslyDoneNames);
    }

    private String readTransfers(JobView job) {
        return job.action() == JobAction.FAILOVER
                ? ""
                : jobRegions.stream().map(this::readTransfersTo).collect(joining());
    }

    /** Protection is judged in the surviving region, so the wait goes on while the losing one does not answer. */
    private String readTransfersTo(ApiClient region) {
        try {
            return "; " + (jobRegions.size() > 1 ? "to " + region.getRegionName() + ": " : "")
                    + TransferReport.formatSummary(region.getJobProgress(requestId));
        } catch (ApiException _) {
            return "; no progress from " + region.getRegionName();
        }
    }

    private int checkProtection(List<MergedGroup> groups, Set<String> previouslyDoneNames) {
        List<MergedGroup> unprotectedGroups = groups.stream()
                .filter(group -> !GroupCondition.PROTECTED.isMetBy(group))
                .toList();
        List<String> supersededNames = unprotectedGroups.stream()
                .filter(this::hasLaterTakeover)
                .map(MergedGroup::name)
                .toList();
        if (!supersededNames.isEmpty()) {
            output.printWarning("%s took over %s again after this request; a new split needs a new request ID"
                    .formatted(
                            supersededNames.stream()
                                    .map(getStandbyRegion)
                                    .distinct()
                                    .collect(joining(" or ")),
                            NameLists.abbreviateNames(supersededNames)));
        }
        if (supersededNames.size() < unprotectedGroups.size()) {
            throw new CommandException(
                    ExitCode.INCOMPLETE,
                    "timeout with %s not protected yet; the transfer continues. To follow it: custody group wait GROUPS --for protected"
                            .formatted(formatCount(unprotectedGroups.size() - supersededNames.size(), "group")));
        }
        return previouslyDoneNames.containsAll(supersededNames) ? ExitCode.DONE : ExitCode.INCOMPLETE;
    }

    /** The request is complete for such a group, and waiting would never end. */
    private boolean hasLaterTakeover(MergedGroup group) {
        MergedGroup.Side side = group.regions().get(getStandbyRegion.apply(group.name()));
        return side != null && side.state() != CustodyState.STANDBY;
    }

    private static List<String> listDoneNames(JobView job) {
        return new JobReport(job)
                .listDoneResults().stream().map(JobView.Result::group).toList();
    }
}
