package dev.custody.cli.commands;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.JobView;
import dev.custody.cli.ExitCode;
import dev.custody.cli.client.ApiException;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.JobRunner;
import dev.custody.cli.client.RegionResponses;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.NameLists;
import dev.custody.model.Names;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;

/** A command whose action belongs to one role. Both regions get the job, and each takes the groups where it has that role. */
abstract class RoleJobCommand extends JobCommand {
    @Mixin
    SelectionOptions selectionOptions;

    /**
     * Previews the job first, so that a name that neither region takes changes nothing.
     *
     * @param role completes "group G has no ..."
     * @param confirmationVerb null if the action needs no confirmation
     */
    final int runInBothRegions(
            ClusterClient cluster, JobAction action, JobTarget target, String role, @Nullable String confirmationVerb) {
        JobRunner.Order order = createOrder(action, selectionOptions.requireSelection(), false, target);
        RegionResponses<JobView> previews;
        try {
            previews = reportFailures(cluster.queryRegions(
                    region -> new JobRunner(region, getDeadline(), output::printWarning).submitJob(order.asDryRun())));
        } catch (ApiException exception) {
            return reportConflict(cluster.listRegions(), order, exception);
        }
        List<String> groupNames = previews.responses().values().stream()
                .flatMap(job -> job.results().stream())
                .map(JobView.Result::group)
                .distinct()
                .toList();
        checkMatches(order.groups(), groupNames, previews, role);
        if (confirmationVerb != null) {
            confirmChange("%s %s?".formatted(confirmationVerb, NameLists.abbreviateNames(groupNames)));
        }
        int exitCode = runJobs(
                previews.responses().keySet().stream().map(cluster::getRegion).toList(), order, FollowUp.NONE);
        boolean mayHaveMissedGroups =
                !previews.failures().isEmpty() && order.groups().names().isEmpty();
        return exitCode == ExitCode.DONE && mayHaveMissedGroups ? ExitCode.INCOMPLETE : exitCode;
    }

    private static void checkMatches(
            GroupSelection selection, List<String> groupNames, RegionResponses<JobView> previews, String role) {
        Set<String> matchedNames = new HashSet<>(groupNames);
        boolean hasFilter = selection.split() || !selection.selector().isEmpty();
        List<String> missingNames = selection.names().stream()
                .filter(name -> !hasFilter
                        && !matchedNames.contains(name)
                        && !matchedNames.contains(Names.formatDrillName(name)))
                .toList();
        String regionNames = String.join(" or ", previews.responses().keySet());
        if (!missingNames.isEmpty()) {
            throw new ApiException(
                    ApiError.Code.UNKNOWN_GROUP,
                    "group %s has no %s in %s, so nothing was changed; see `custody group list`"
                            .formatted(NameLists.abbreviateNames(missingNames), role, regionNames));
        }
        if (groupNames.isEmpty()) {
            throw new ApiException(
                    ApiError.Code.EMPTY_SELECTION, "no selected group has a %s in %s".formatted(role, regionNames));
        }
    }
}
