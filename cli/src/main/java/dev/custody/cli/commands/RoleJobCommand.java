package dev.custody.cli.commands;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.GroupView;
import dev.custody.api.model.JobView;
import dev.custody.cli.client.ApiException;
import dev.custody.cli.client.ClusterClient;
import dev.custody.cli.client.JobRunner;
import dev.custody.cli.client.RegionResponses;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.NameLists;
import dev.custody.model.Names;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;

/** A command whose action belongs to one role. Both regions get the job, and each takes the groups where it has that role. */
abstract class RoleJobCommand extends JobCommand {
    @Mixin
    SelectionOptions selectionOptions;

    /** The named groups may all belong to the region that answers. */
    @Override
    boolean checksSilentRegions() {
        return true;
    }

    /**
     * Previews the job first, so that a name that neither region takes changes nothing.
     *
     * @param role completes "group G has no ..."
     * @param confirmationVerb null if the action needs no confirmation
     */
    final int runInBothRegions(
            ClusterClient cluster, JobAction action, JobTarget target, String role, @Nullable String confirmationVerb) {
        JobRunner.Order order = createOrder(action, selectionOptions.requireSelection(), isForced(), target);
        RegionResponses<JobView> previews;
        try {
            previews = cluster.queryRegions(
                    region -> new JobRunner(region, getDeadline(), output::printWarning).submitJob(order.asDryRun()));
        } catch (ApiException exception) {
            return reportConflict(cluster.listRegions(), order, exception);
        }
        List<String> groupNames = previews.responses().values().stream()
                .flatMap(job -> job.results().stream())
                .map(JobView.Result::group)
                .distinct()
                .toList();
        List<String> unmatchedNames = listUnmatchedNames(order.groups(), groupNames);
        // A named group that the answering region takes needs nothing from the other, unless it may be split.
        boolean mayMissGroups = order.groups().names().isEmpty()
                || !unmatchedNames.isEmpty()
                || (!previews.failures().isEmpty()
                        && mayHaveOtherSide(cluster.restrictToAnsweredRegions(previews), order));
        previews.failures().values().forEach(mayMissGroups ? this::reportSilence : output::printWarning);
        checkMatches(cluster.restrictToAnsweredRegions(previews), order.groups(), unmatchedNames, role);
        if (groupNames.isEmpty()) {
            throw new ApiException(
                    ApiError.Code.EMPTY_SELECTION,
                    "no selected group has a %s in %s"
                                    .formatted(
                                            role,
                                            String.join(
                                                    " or ", previews.responses().keySet()))
                            + order.groups().formatSelectorHint());
        }
        if (changeOptions.hasExplicitRequestId()) {
            MovedRequestCheck.checkRoleJob(
                    cluster,
                    order,
                    previews.responses(),
                    (region, dryRun) -> submitJobs(List.of(region), dryRun, getDeadline(), true));
        }
        Collection<JobView> jobs = previews.responses().values();
        reviewPreviews(jobs);
        checkPreviews(jobs);
        JobRunner.Order confirmedOrder = order;
        if (confirmationVerb != null) {
            // The second dry run must not carry the messages, so that a region refuses only the groups that differ.
            confirmedOrder = restrictOrder(
                    confirmPreviews(
                            order, jobs, "%s %s?".formatted(confirmationVerb, NameLists.abbreviateNames(groupNames))),
                    jobs);
            if (!changeOptions.confirmed && !changeOptions.dryRun) {
                checkPreviews(jobs);
            }
        }
        return runJobs(cluster.restrictToAnsweredRegions(previews).listRegions(), confirmedOrder, FollowUp.NONE);
    }

    /** Runs before the prompt and after its answer, and may throw. */
    void checkPreviews(Collection<JobView> previews) {}

    /** Receives each region's dry run before the confirmation, and may throw. */
    void reviewPreviews(Collection<JobView> previews) {}

    /** Returns the order that is sent once {@code previews} are confirmed. */
    JobRunner.Order restrictOrder(JobRunner.Order order, Collection<JobView> previews) {
        return order;
    }

    boolean isForced() {
        return false;
    }

    /** During a cut no flag shows the other region's takeover. A remedy for a lost region still succeeds then. */
    private static boolean mayHaveOtherSide(ClusterClient cluster, JobRunner.Order order) {
        boolean dependsOnCustody = order.action() != JobAction.PAUSE_MIRROR
                && switch (order.action().getGroups(order.target())) {
                    case ACTIVE, NOT_STANDBY -> true;
                    default -> false;
                };
        return cluster
                .queryGroups(GroupSelection.selectNames(order.groups().names()))
                .source()
                .responses()
                .values()
                .stream()
                .flatMap(list -> list.groups().stream())
                .map(GroupView::status)
                .anyMatch(status -> status != null
                        && (status.splitBrainRisk() || (dependsOnCustody && RestoreSide.mayBeSuperseded(status))));
    }

    private static List<String> listUnmatchedNames(GroupSelection selection, List<String> groupNames) {
        Set<String> matchedNames = new HashSet<>(groupNames);
        return selection.names().stream()
                .filter(name -> !matchedNames.contains(name) && !matchedNames.contains(Names.formatDrillName(name)))
                .toList();
    }

    /** A name may go unmatched only because its group exists and fails the selection's other criteria. */
    private static void checkMatches(
            ClusterClient cluster, GroupSelection selection, List<String> unmatchedNames, String role) {
        List<String> missingNames = unmatchedNames;
        if (!unmatchedNames.isEmpty()
                && (selection.split() || !selection.selector().isEmpty())) {
            cluster.selectGroups(GroupSelection.selectNames(unmatchedNames));
            // The job resolves --split by one region's flags, and a listing by those of both.
            missingNames = selection.split()
                    ? List.of()
                    : cluster.queryGroups(new GroupSelection(unmatchedNames, selection.selector(), false, false))
                            .listCertainNames();
        }
        if (!missingNames.isEmpty()) {
            throw new ApiException(
                    ApiError.Code.UNKNOWN_GROUP,
                    "group %s does not exist, or has no %s in %s, so nothing was changed; see `custody group list`"
                            .formatted(
                                    NameLists.abbreviateNames(missingNames),
                                    role,
                                    String.join(" or ", cluster.listRegionNames())));
        }
    }
}
