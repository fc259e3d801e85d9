package dev.custody.api;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.GroupFileValidator;
import dev.custody.api.model.GroupSelection;
import dev.custody.control.Region;
import dev.custody.group.GroupReply;
import dev.custody.group.GroupRequest;
import dev.custody.model.NameLists;
import dev.custody.model.Names;
import dev.custody.model.Placement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Resolves names and selections to groups with their current status. */
final class GroupFinder {
    /** {@code status} is null if the group's primary did not answer. */
    record FoundGroup(Placement placement, GroupReply.@Nullable Status status) {
        String getName() {
            return placement.groupName();
        }

        GroupReply.Status requireStatus() {
            if (status == null) {
                throw ApiException.createUnavailable(getName());
            }
            return status;
        }
    }

    private final Region region;
    private final GroupCalls calls;

    GroupFinder(Region region, GroupCalls calls) {
        this.region = region;
        this.calls = calls;
    }

    FoundGroup findGroup(String groupName, Duration timeout) {
        return selectGroups(
                        GroupSelection.selectNames(List.of(groupName)), false, timeout, new GroupRequest.GetStatus())
                .getFirst();
    }

    List<FoundGroup> listAllGroups() {
        return selectGroups(GroupSelection.ALL, true, GroupCalls.QUERY_TIMEOUT, new GroupRequest.GetStatus());
    }

    /** Serves a query whose body is a selection. */
    List<FoundGroup> queryGroups(ApiCall call) {
        return selectGroups(
                call.readBody(GroupSelection.class),
                call.getFlag("ignore_missing"),
                GroupCalls.QUERY_TIMEOUT,
                new GroupRequest.GetStatus());
    }

    /** Resolves the selection of a job, in time independent of the groups' divergence. */
    List<FoundGroup> selectJobGroups(GroupSelection selection) {
        return selectGroups(selection, false, GroupCalls.COMMAND_TIMEOUT, new GroupRequest.GetQuickStatus());
    }

    /** Returns the matches sorted by name. An unavailable group counts as a match, so that it is never silently omitted. */
    private List<FoundGroup> selectGroups(
            GroupSelection selection,
            boolean ignoreMissing,
            Duration timeout,
            GroupRequest<GroupReply.Status> request) {
        checkSelection(selection);
        List<Placement> placements = selection.names().isEmpty()
                ? region.listPlacements()
                : findPlacements(selection.names(), ignoreMissing);
        Map<String, GroupReply.Status> statuses =
                calls.callGroups(placements.stream().map(Placement::groupName).toList(), _ -> request, timeout);
        List<FoundGroup> matches = placements.stream()
                .map(placement -> new FoundGroup(placement, statuses.get(placement.groupName())))
                .filter(group -> group.status() == null || matchesStatus(selection, group.status()))
                .toList();
        if (matches.isEmpty() && !ignoreMissing) {
            throw new ApiException(
                    ApiError.Code.EMPTY_SELECTION,
                    "no group in region %s matches the selection (selector=%s, split=%s); see `custody group list`"
                            .formatted(region.getName(), selection.selector(), selection.split()));
        }
        return matches;
    }

    static void checkSelection(GroupSelection selection) {
        boolean hasCriteria =
                !selection.names().isEmpty() || !selection.selector().isEmpty() || selection.split();
        if (hasCriteria == selection.all()) {
            throw ApiException.createInvalidRequest(
                    "a group selection needs either all, or at least one of names, selector and split");
        }
        if (selection.names().size() > GroupFileValidator.MAX_GROUP_COUNT) {
            throw ApiException.createInvalidRequest("names: %d entries exceed the limit of %d"
                    .formatted(selection.names().size(), GroupFileValidator.MAX_GROUP_COUNT));
        }
        selection.names().forEach(name -> ApiException.validateInput(() -> Names.checkName("group", name)));
        selection
                .selector()
                .forEach((key, value) -> ApiCall.checkPresent("the value of selector key \"" + key + "\"", value));
    }

    private List<Placement> findPlacements(List<String> groupNames, boolean ignoreMissing) {
        List<Placement> placements = new ArrayList<>();
        List<String> unknownNames = new ArrayList<>();
        for (String groupName : new TreeSet<>(groupNames)) {
            Placement placement = region.findPlacement(groupName);
            if (placement == null) {
                unknownNames.add(groupName);
            } else {
                placements.add(placement);
            }
        }
        if (!unknownNames.isEmpty() && !ignoreMissing) {
            throw new ApiException(
                    ApiError.Code.UNKNOWN_GROUP,
                    "unknown group in region %s: %s; see `custody group list`"
                            .formatted(region.getName(), NameLists.abbreviateNames(unknownNames)));
        }
        return placements;
    }

    private static boolean matchesStatus(GroupSelection selection, GroupReply.Status status) {
        return selection.matchesGroup(status.splitBrainRisk(), status.labels());
    }
}
