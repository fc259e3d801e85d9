package dev.custody.api;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.GroupFileValidator;
import dev.custody.api.model.GroupSelection;
import dev.custody.control.Region;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.CustodyState;
import dev.custody.model.JobAction;
import dev.custody.model.JobTarget;
import dev.custody.model.NameLists;
import dev.custody.model.Names;
import dev.custody.model.Placement;
import dev.custody.model.Protection;
import dev.custody.model.RecoveryPointStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Resolves names and selections to groups with their current status. */
final class GroupFinder {
    /** {@code status} is null if the group's primary did not answer. */
    record FoundGroup(Placement placement, GroupReply.@Nullable Status status) {
        String getName() {
            return placement.groupName();
        }

        /**
         * A refused creation leaves a placement at epoch 0 in both regions, and a standby's query one in a replacement. A
         * deleted group stays visible while it is flagged or its peer is active and unprotected, so that custody commands can resolve that.
         */
        boolean isAbsent() {
            if (status == null) {
                return false;
            }
            GroupReply.PeerStatus peer = status.peer();
            boolean isUncreated =
                    status.epoch() == 0 && (peer == null || peer.epoch() == 0 || peer.state() == CustodyState.STANDBY);
            boolean isUsedInPeer = followsActivePeer() && peer != null && peer.protection() != Protection.PROTECTED;
            return isUncreated || (status.deleted() && !status.splitBrainRisk() && !isUsedInPeer);
        }

        /** Also true if the state is unknown. */
        boolean mayHaveState(Predicate<CustodyState> condition) {
            return status == null || condition.test(status.state());
        }

        /** Returns whether the group holds custody without the flag, and the peer's record is on its way. */
        boolean isSplitUnknown() {
            return status != null
                    && status.state() != CustodyState.STANDBY
                    && !status.splitBrainRisk()
                    && (status.peer() == null
                            ? status.protection() == Protection.UNKNOWN
                            : status.peer().isRecordAwaited());
        }

        /** Like {@link #isSplitUnknown}, and also true during a cut, in which the peer may have taken over. */
        boolean mayBeSplitWithoutFlag() {
            return isSplitUnknown()
                    || (status != null
                            && status.state() != CustodyState.STANDBY
                            && !status.splitBrainRisk()
                            && (status.protection() == Protection.PEER_UNREACHABLE
                                    || (status.protection() == Protection.PAUSED && !reachesPeer())));
        }

        boolean reachesPeer() {
            return status != null && status.peer() != null && status.peer().reachable();
        }

        boolean followsActivePeer() {
            return status != null
                    && status.state() == CustodyState.STANDBY
                    && status.peer() != null
                    && status.peer().state() == CustodyState.ACTIVE;
        }

        GroupReply.Status requireStatus() {
            if (status == null) {
                throw ApiException.createUnavailable(getName());
            }
            return status;
        }
    }

    private record StatusQuery(GroupRequest<GroupReply.Status> request, Duration timeout) {}

    private static final StatusQuery LISTING = new StatusQuery(new GroupRequest.GetStatus(), GroupCalls.QUERY_TIMEOUT);

    /** Takes a time independent of the groups' divergence. */
    private static final StatusQuery JOB_SELECTION =
            new StatusQuery(new GroupRequest.GetQuickStatus(), GroupCalls.COMMAND_TIMEOUT);

    private static final String SPLIT_EXPLANATION =
            "split selects by this region's own flags, and it learns of the other region's takeover only while the link is up; ";

    private final Region region;
    private final GroupCalls calls;

    GroupFinder(Region region, GroupCalls calls) {
        this.region = region;
        this.calls = calls;
    }

    FoundGroup findGroup(String groupName, Duration timeout) {
        return selectGroups(
                        GroupSelection.selectNames(List.of(groupName)),
                        false,
                        new StatusQuery(new GroupRequest.GetStatus(), timeout))
                .getFirst();
    }

    List<FoundGroup> listGroupsWithDeleted() {
        return filterGroups(GroupSelection.ALL, true, LISTING, _ -> true);
    }

    static List<String> listThinnedDeletedNames(List<FoundGroup> groups) {
        return groups.stream()
                .filter(group -> group.isAbsent() && hasThinnedPoints(group.requireStatus()))
                .map(FoundGroup::getName)
                .toList();
    }

    private static boolean hasThinnedPoints(GroupReply.Status status) {
        return status.recoveryPoints() != null
                && status.recoveryPoints().condition() == RecoveryPointStatus.Condition.THINNED;
    }

    /** Serves a query whose body is a selection. */
    List<FoundGroup> queryGroups(ApiCall call) {
        return selectGroups(call.readBody(GroupSelection.class), call.getFlag("ignore_missing"));
    }

    List<FoundGroup> selectGroups(GroupSelection selection, boolean ignoreMissing) {
        return selectGroups(selection, ignoreMissing, LISTING);
    }

    List<FoundGroup> listDrills() {
        return selectDrills(GroupSelection.ALL, LISTING);
    }

    /**
     * Returns the matches sorted by name. An unavailable group counts as a match, so that it is never silently omitted. A
     * drill matches only by name.
     */
    private List<FoundGroup> selectGroups(GroupSelection selection, boolean ignoreMissing, StatusQuery query) {
        return filterGroups(selection, ignoreMissing, query, group -> !group.isAbsent());
    }

    /** Includes deleted groups, because their backups stay. */
    List<FoundGroup> selectBackupOwners(GroupSelection selection, boolean ignoreMissing) {
        return filterGroups(selection, ignoreMissing, LISTING, _ -> true);
    }

    List<FoundGroup> selectBackupOwnersForJob(GroupSelection selection) {
        return filterGroups(selection, true, JOB_SELECTION, _ -> true);
    }

    /** Returns the running drills of the selected groups. A drill's own name selects it too. */
    private List<FoundGroup> selectDrills(GroupSelection selection, StatusQuery query) {
        checkSelection(selection);
        Set<String> drillNames = selection.names().stream()
                .map(name -> Names.isDrillName(name) ? name : Names.formatDrillName(name))
                .collect(Collectors.toSet());
        List<Placement> placements = CallerScope.listPlacements(region).stream()
                .filter(placement -> drillNames.isEmpty()
                        ? Names.isDrillName(placement.groupName())
                        : drillNames.contains(placement.groupName()))
                .toList();
        return readMatches(placements, selection, query)
                .filter(group -> group.mayHaveState(state -> state == CustodyState.ACTIVE))
                .toList();
    }

    /**
     * Returns the groups of a new job. An action that belongs to one role skips the groups in which this region has the
     * other, so that a client sends one selection to both regions. Such a job may be empty, and then keeps a retry
     * from acting here after the roles have changed.
     */
    List<FoundGroup> selectForAction(JobAction action, JobTarget target, GroupSelection selection) {
        return switch (action.getGroups(target)) {
            case EXISTING -> selectGroups(selection, false, JOB_SELECTION);
            case NOT_FOLLOWING ->
                selectGroups(selection, false, JOB_SELECTION).stream()
                        .filter(group -> !group.followsActivePeer())
                        .toList();
            case BACKUP_OWNERS -> filterGroups(selection, false, JOB_SELECTION, _ -> true);
            case ANY -> selectBackupOwnersForJob(selection);
            case NOT_STANDBY -> selectByState(selection, state -> state != CustodyState.STANDBY);
            case ACTIVE -> selectByState(selection, state -> state == CustodyState.ACTIVE);
            case STANDBY -> selectByState(selection, state -> state == CustodyState.STANDBY);
            case DRILLS -> selectDrills(selection, JOB_SELECTION);
        };
    }

    /** Includes deleted groups, whose rows are refused like any other whose custody has changed. */
    List<FoundGroup> selectPlannedGroups(GroupSelection selection) {
        return filterGroups(selection, false, JOB_SELECTION, _ -> true);
    }

    private List<FoundGroup> selectByState(GroupSelection selection, Predicate<CustodyState> condition) {
        return filterGroups(
                selection, true, JOB_SELECTION, group -> !group.isAbsent() && group.mayHaveState(condition));
    }

    private List<FoundGroup> filterGroups(
            GroupSelection selection, boolean ignoreMissing, StatusQuery query, Predicate<FoundGroup> exists) {
        checkSelection(selection);
        List<Placement> placements = selection.names().isEmpty()
                ? CallerScope.listPlacements(region).stream()
                        .filter(placement -> !Names.isDrillName(placement.groupName()))
                        .toList()
                : new TreeSet<>(selection.names())
                        .stream()
                                .map(region::findPlacement)
                                .filter(Objects::nonNull)
                                .toList();
        List<FoundGroup> groups = readMatches(placements, GroupSelection.ALL, query)
                .filter(exists)
                .toList();
        if (!ignoreMissing) {
            checkNamesFound(selection.names(), groups);
        }
        List<FoundGroup> matches =
                groups.stream().filter(group -> mayMatch(selection, group)).toList();
        if (!ignoreMissing) {
            checkHasMatches(matches, selection);
        }
        return selection.split() && query.equals(JOB_SELECTION) ? selectSplitGroupsForJob(groups, selection) : matches;
    }

    /** A job reports a group without a status as failed, and does not change it. */
    private static List<FoundGroup> selectSplitGroupsForJob(List<FoundGroup> groups, GroupSelection selection) {
        return groups.stream()
                .map(group -> group.mayBeSplitWithoutFlag()
                                && selection.matchesGroup(
                                        true, group.requireStatus().labels())
                        ? new FoundGroup(group.placement(), null)
                        : group)
                .filter(group -> mayMatch(selection, group))
                .toList();
    }

    private Stream<FoundGroup> readMatches(List<Placement> placements, GroupSelection selection, StatusQuery query) {
        Map<String, GroupReply.Status> statuses = calls.callGroups(
                placements.stream().map(Placement::groupName).toList(), _ -> query.request(), query.timeout());
        return placements.stream()
                .map(placement -> new FoundGroup(placement, statuses.get(placement.groupName())))
                .filter(group -> mayMatch(selection, group));
    }

    private void checkHasMatches(List<FoundGroup> matches, GroupSelection selection) {
        if (matches.isEmpty()) {
            throw new ApiException(
                    ApiError.Code.EMPTY_SELECTION,
                    "no group in region %s matches the selection (selector=%s, split=%s)%s; %ssee `custody group list`"
                            .formatted(
                                    region.getName(),
                                    selection.selector(),
                                    selection.split(),
                                    selection.formatSelectorHint(),
                                    selection.split() ? SPLIT_EXPLANATION : ""));
        }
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
        selection.names().forEach(CallerScope::checkGroup);
        selection
                .selector()
                .forEach((key, value) -> ApiCall.checkPresent("the value of selector key \"" + key + "\"", value));
    }

    private void checkNamesFound(List<String> groupNames, List<FoundGroup> groups) {
        Set<String> unknownNames = new TreeSet<>(groupNames);
        groups.forEach(group -> unknownNames.remove(group.getName()));
        if (!unknownNames.isEmpty()) {
            throw new ApiException(
                    ApiError.Code.UNKNOWN_GROUP,
                    "unknown group in region %s: %s; see `custody group list`"
                            .formatted(region.getName(), NameLists.abbreviateNames(List.copyOf(unknownNames))));
        }
    }

    private static boolean mayMatch(GroupSelection selection, FoundGroup group) {
        GroupReply.Status status = group.status();
        return status == null
                || selection.matchesGroup(status.splitBrainRisk() || group.isSplitUnknown(), status.labels());
    }
}
