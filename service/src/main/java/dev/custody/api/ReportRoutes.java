package dev.custody.api;

import dev.custody.api.model.GroupSelection;
import dev.custody.api.model.RpoHistoryList;
import dev.custody.api.model.TimelineList;
import dev.custody.control.Region;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.Names;
import dev.custody.model.Placement;
import dev.custody.security.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One region's records for the reports, which the client merges with the other region's. */
record ReportRoutes(Region region, GroupFinder finder, GroupCalls calls) {
    private static final String SINCE = "since_millis";
    private static final String REQUEST_ID = "request_id";
    private static final int MAX_REQUEST_ID_LENGTH = 256;

    List<Route> listRoutes() {
        return List.of(
                Route.createQuery("/v1/reports/rpo", Role.VIEWER, this::listHistories, SINCE, "ignore_missing"),
                Route.createGet("/v1/reports/rto", this::listTimelines, REQUEST_ID));
    }

    private RpoHistoryList listHistories(ApiCall call) {
        var request = new GroupRequest.GetRpoHistory(call.getInteger(SINCE, 0, Long.MAX_VALUE));
        GroupSelection selection = call.readBody(GroupSelection.class);
        boolean ignoresMissing = call.getFlag("ignore_missing");
        // A deleted group keeps its record, like its backups.
        List<GroupFinder.FoundGroup> groups = finder.selectBackupOwners(selection, ignoresMissing);
        List<String> names =
                groups.stream().map(GroupFinder.FoundGroup::getName).toList();
        long timeMillis = System.currentTimeMillis();
        Map<String, GroupReply.RpoRecord> replies = calls.callGroups(names, _ -> request, GroupCalls.QUERY_TIMEOUT);
        List<RpoHistoryList.Entry> entries = new ArrayList<>();
        for (GroupFinder.FoundGroup group : groups) {
            GroupReply.RpoRecord reply = replies.get(group.getName());
            if (reply != null
                    && !(group.isAbsent()
                            && reply.history().recorded().isEmpty()
                            && reply.formerGroups().isEmpty())) {
                entries.add(describeRecord(group, reply));
            }
        }
        return new RpoHistoryList(region.getName(), timeMillis, entries, listUnanswered(names, replies));
    }

    private static RpoHistoryList.Entry describeRecord(GroupFinder.FoundGroup group, GroupReply.RpoRecord record) {
        GroupReply.Status status = group.status();
        return new RpoHistoryList.Entry(
                group.getName(),
                status == null ? null : status.rpoMillis(),
                record.history(),
                record.incarnation(),
                status == null ? null : status.labels(),
                record.formerGroups().stream()
                        .map(former -> new RpoHistoryList.FormerGroup(
                                former.incarnation(),
                                former.hasKnownLabels() ? former.labels() : null,
                                former.history()))
                        .toList());
    }

    /** An automatic takeover has no job that lists its groups, so all are asked. */
    private TimelineList listTimelines(ApiCall call) {
        String requestId = call.findQueryParameter(REQUEST_ID);
        if (requestId == null || requestId.isEmpty() || requestId.length() > MAX_REQUEST_ID_LENGTH) {
            throw ApiException.createInvalidRequest(
                    "request_id: expected 1 to %d characters".formatted(MAX_REQUEST_ID_LENGTH));
        }
        List<String> names = CallerScope.listPlacements(region).stream()
                .map(Placement::groupName)
                .sorted()
                .toList();
        Map<String, GroupReply.Timeline> replies = new TreeMap<>(
                calls.callGroups(names, _ -> new GroupRequest.FindTimeline(requestId), GroupCalls.QUERY_TIMEOUT));
        List<TimelineList.Entry> entries = new ArrayList<>();
        replies.forEach((name, reply) -> {
            if (reply.timeline() != null) {
                String shownId = JobKeys.formatRequestId(reply.timeline().requestId());
                if (shownId.equals(requestId)
                        || Names.parseJobRequestId(shownId).equals(requestId)) {
                    entries.add(new TimelineList.Entry(name, reply.timeline().withRequestId(shownId)));
                }
            }
        });
        return new TimelineList(region.getName(), entries, listUnanswered(names, replies));
    }

    private static List<String> listUnanswered(List<String> names, Map<String, ?> replies) {
        return names.stream().filter(name -> !replies.containsKey(name)).toList();
    }
}
