package dev.custody.api;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.ApplyRequest;
import dev.custody.api.model.GroupDetail;
import dev.custody.api.model.GroupDiff;
import dev.custody.api.model.GroupHistory;
import dev.custody.api.model.GroupList;
import dev.custody.api.model.GroupView;
import dev.custody.control.Region;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Names;
import dev.custody.model.NodeId;
import dev.custody.model.Placement;
import dev.custody.model.SpecDifference;
import dev.custody.security.Role;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Applying, listing and inspecting groups. */
final class GroupRoutes {
    static final String APPLY_PATH = "/v1/groups/apply";

    private static final Duration DIFF_TIMEOUT = Duration.ofHours(1);

    private final Region region;
    private final GroupFinder finder;
    private final GroupCalls calls;

    GroupRoutes(Region region, GroupFinder finder, GroupCalls calls) {
        this.region = region;
        this.finder = finder;
        this.calls = calls;
    }

    List<Route> listRoutes() {
        GroupFileApplier applier = new GroupFileApplier(region, calls);
        return List.of(
                Route.createGet("/v1/groups", _ -> listAllGroups()),
                Route.createGet("/v1/drills", _ -> describeGroups(finder.listDrills(), null)),
                Route.createQuery(
                        "/v1/groups/query",
                        Role.VIEWER,
                        call -> describeGroups(finder.queryGroups(call), null),
                        "ignore_missing"),
                Route.createChange(
                        APPLY_PATH,
                        "apply_groups",
                        RepeatPolicy.RERUN_IF_LATEST,
                        call -> applier.applyFile(call.readBody(ApplyRequest.class), call.getFlag("dry_run"), call),
                        "dry_run",
                        "force",
                        "remove_disks"),
                Route.createGet("/v1/groups/{name}", call -> showGroup(call.getPathParameter("name"))),
                Route.createGet("/v1/groups/{name}/history", call -> showHistory(call.getPathParameter("name"))),
                Route.createGet("/v1/groups/{name}/diff", call -> diffGroup(call.getPathParameter("name"))));
    }

    private GroupList listAllGroups() {
        List<GroupFinder.FoundGroup> groups = finder.listGroupsWithDeleted();
        return describeGroups(
                groups.stream().filter(group -> !group.isAbsent()).toList(),
                GroupFinder.listThinnedDeletedNames(groups));
    }

    private GroupList describeGroups(List<GroupFinder.FoundGroup> groups, @Nullable List<String> thinnedDeletedNames) {
        return new GroupList(
                region.getName(),
                groups.stream().map(GroupRoutes::describeGroup).toList(),
                groups.stream()
                        .map(GroupFinder.FoundGroup::status)
                        .filter(Objects::nonNull)
                        .map(GroupReply.Status::linkBytesPerSecond)
                        .findFirst()
                        .orElse(null),
                thinnedDeletedNames);
    }

    private GroupDetail showGroup(String groupName) {
        GroupFinder.FoundGroup group = finder.findGroup(groupName, GroupCalls.QUERY_TIMEOUT);
        if (group.status() == null) {
            return new GroupDetail(region.getName(), describeGroup(group), null, List.of(), Map.of(), List.of());
        }
        GroupReply.Detail detail = calls.joinAllPages(new GroupRequest.GetDetail(null), calls.readDetail(groupName));
        return new GroupDetail(
                region.getName(),
                describeGroup(new GroupFinder.FoundGroup(group.placement(), detail.status())),
                detail.spec(),
                BackupFinder.describeBackups(detail, region.getName()),
                detail.backupStoredBytes(),
                detail.repairs());
    }

    private GroupHistory showHistory(String groupName) {
        finder.findGroup(groupName, GroupCalls.COMMAND_TIMEOUT).requireStatus();
        GroupReply.Detail detail = calls.readDetail(groupName);
        List<GroupHistory.Event> events = new ArrayList<>();
        Deque<GroupReply.SpecChange> specChanges = new ArrayDeque<>(detail.specChanges());
        Comparator<GroupReply.HistoryEvent> order = Comparator.comparingLong(GroupReply.HistoryEvent::epoch)
                .thenComparingLong(GroupReply.HistoryEvent::timeMillis);
        // A merge keeps each list in its log order, which a sort by the primaries' clocks would not.
        for (GroupReply.HistoryEvent event : detail.history()) {
            while (!specChanges.isEmpty()
                    && order.compare(specChanges.getFirst().event(), event) < 0) {
                GroupReply.SpecChange change = specChanges.removeFirst();
                events.add(describeEvent(change.event(), change.detail()));
            }
            events.add(describeEvent(event, ""));
        }
        specChanges.forEach(change -> events.add(describeEvent(change.event(), change.detail())));
        return new GroupHistory(region.getName(), groupName, events);
    }

    private static GroupHistory.Event describeEvent(GroupReply.HistoryEvent event, String detail) {
        return new GroupHistory.Event(
                event.action(),
                event.epoch(),
                event.timeMillis(),
                JobKeys.formatRequestId(event.requestId()),
                event.operator(),
                SpecDifference.hideParameterValues(detail));
    }

    private GroupDiff diffGroup(String groupName) {
        if (Names.isDrillName(groupName)) {
            throw new ApiException(
                    ApiError.Code.REFUSED,
                    "group \"%s\" is a drill, which is never mirrored and has no fork to compare with"
                            .formatted(groupName));
        }
        // An unavailable group fails here, and not after the comparison's long timeout.
        finder.findGroup(groupName, GroupCalls.COMMAND_TIMEOUT).requireStatus();
        GroupReply.Diff diff = calls.callGroup(groupName, new GroupRequest.DiffWithFork(), DIFF_TIMEOUT);
        if (diff.error() != null) {
            throw new ApiException(
                    ApiError.Code.UNAVAILABLE,
                    "group \"%s\" cannot be compared with its fork snapshot: %s".formatted(groupName, diff.error()));
        }
        if (diff.originBackupId() != null) {
            throw new ApiException(
                    ApiError.Code.REFUSED,
                    "group \"%s\" cannot be compared until it has been copied from backup %s. Next: custody group show %s"
                            .formatted(groupName, diff.originBackupId(), groupName));
        }
        return new GroupDiff(
                region.getName(),
                groupName,
                diff.forkSnapshot(),
                diff.disks().stream()
                        .mapToLong(GroupReply.DiskDiff::divergedBytes)
                        .sum(),
                diff.disks().stream()
                        .mapToLong(GroupReply.DiskDiff::differingBytes)
                        .sum(),
                diff.disks().stream()
                        .map(disk -> new GroupDiff.Disk(disk.diskName(), disk.divergedBytes(), disk.differingBytes()))
                        .toList());
    }

    private static GroupView describeGroup(GroupFinder.FoundGroup group) {
        Placement placement = group.placement();
        return new GroupView(
                placement.groupName(),
                placement.primary() == null ? null : placement.primary().name(),
                placement.replicas(),
                placement.inSync().stream()
                        .filter(NodeId::namesBoot)
                        .map(NodeId::name)
                        .toList(),
                placement.term(),
                group.status() == null ? null : describeStatus(group.status()));
    }

    private static GroupView.Status describeStatus(GroupReply.Status status) {
        GroupReply.PeerStatus peer = status.peer();
        return new GroupView.Status(
                status.state(),
                status.epoch(),
                status.splitBrainRisk(),
                status.protection(),
                status.stall(),
                status.lagSeconds(),
                status.ageSeconds(),
                status.writeRestriction(),
                status.rpoSuspension(),
                status.divergedBytes(),
                status.divergedDataBytes(),
                status.remainingBytes(),
                status.forkSnapshot(),
                peer == null
                        ? null
                        : new GroupView.Peer(
                                peer.reachable(),
                                peer.state(),
                                peer.epoch(),
                                peer.protection(),
                                peer.takeoverLossSeconds()),
                status.priority(),
                status.labels(),
                status.runningServers(),
                status.serversNotRunning(),
                status.clientEntries(),
                status.forkTimeMillis(),
                status.lastWriteTimeMillis(),
                status.peerBranch(),
                status.storedBytes(),
                status.deleted(),
                status.recoveryPoints(),
                status.rates());
    }
}
