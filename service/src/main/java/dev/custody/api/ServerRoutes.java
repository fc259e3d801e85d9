package dev.custody.api;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.ServerChangeRequest;
import dev.custody.api.model.ServerChangeView;
import dev.custody.api.model.ServerList;
import dev.custody.control.ChangeScope;
import dev.custody.control.Region;
import dev.custody.group.rpc.GroupReply;
import dev.custody.group.rpc.GroupRequest;
import dev.custody.model.FeatureLevels;
import dev.custody.model.Names;
import dev.custody.model.Placement;
import dev.custody.model.RegionPair;
import dev.custody.model.ServerAction;
import dev.custody.model.ServerLogs;
import dev.custody.model.ServerStatus;
import dev.custody.security.Role;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Listing servers, and handing over, migrating or restarting one. */
record ServerRoutes(Region region, GroupFinder finder, GroupCalls calls) {
    private static final String DRY_RUN = "dry_run";
    private static final long MAX_INSTANCE_NUMBER = 999_999_999_999_999_999L;

    List<Route> listRoutes() {
        return List.of(
                Route.createGet("/v1/servers", this::listServers, "group"),
                Route.createQuery("/v1/groups/{name}/servers/{server}/logs", Role.OPERATOR, this::readLogs),
                Route.createChange(
                        "/v1/groups/{name}/servers/{server}",
                        "change_server",
                        RepeatPolicy.RERUN_AT_PINNED_VERSION,
                        this::changeServer,
                        DRY_RUN));
    }

    private ServerList listServers(ApiCall call) {
        String groupName = call.findQueryParameter("group");
        List<String> groupNames = groupName == null
                ? CallerScope.listPlacements(region).stream()
                        .map(Placement::groupName)
                        .sorted()
                        .toList()
                : List.of(finder.findGroup(groupName, GroupCalls.QUERY_TIMEOUT)
                        .placement()
                        .groupName());
        Map<String, GroupReply.Servers> replies = new TreeMap<>(
                calls.callGroups(groupNames, _ -> new GroupRequest.ListServers(), GroupCalls.QUERY_TIMEOUT));
        return new ServerList(
                region.getName(),
                replies.values().stream()
                        .flatMap(reply -> reply.servers().stream())
                        .toList(),
                groupNames.stream().filter(name -> !replies.containsKey(name)).toList());
    }

    private ServerChangeView changeServer(ApiCall call) {
        boolean dryRun = call.getFlag(DRY_RUN);
        call.setRequestSubject(() -> describeSubject(call));
        // A delayed request must not move a server to a node that has been drained since.
        call.checkNotSuperseded(ChangeScope.REGION);
        ServerChangeRequest request = readRequest(call);
        checkFeatureLevel(request);
        String groupName = findGroupName(call);
        String serverName = getServerName(call);
        long readLogIndex = call.pinVersion(() -> readServers(groupName).logIndex());
        call.beginChange(ChangeScope.createForServer(groupName));
        var change = new GroupRequest.ChangeServer(
                serverName,
                request.action(),
                request.toNode(),
                request.requestId(),
                readLogIndex,
                dryRun,
                request.instanceNumber(),
                request.ifDetached());
        String refusal =
                calls.callGroup(groupName, change, GroupCalls.COMMAND_TIMEOUT).refusal();
        if (refusal != null) {
            throw new ApiException(ApiError.Code.REFUSED, "server %s/%s: %s".formatted(groupName, serverName, refusal));
        }
        ServerStatus server = readServers(groupName).servers().stream()
                .filter(candidate -> candidate.name().equals(serverName))
                .findFirst()
                .orElseThrow(() -> ApiException.createUnavailable(groupName));
        return new ServerChangeView(dryRun, server);
    }

    /** One request ID may declare a handover and end it, and a drain uses its ID for every server that it moves. */
    private static String describeSubject(ApiCall call) {
        ServerAction action = readRequest(call).action();
        boolean endsHandover = action == ServerAction.COMPLETE_HANDOVER || action == ServerAction.CANCEL_HANDOVER;
        return "server %s/%s %s"
                .formatted(call.getPathParameter("name"), getServerName(call), endsHandover ? action : "move");
    }

    /** A viewer is refused, because a server's output can reveal its data. */
    private ServerLogs readLogs(ApiCall call) {
        String groupName = findGroupName(call);
        String serverName = getServerName(call);
        ServerLogs logs = calls.callGroup(
                        groupName, new GroupRequest.ReadServerLogs(serverName), GroupCalls.COMMAND_TIMEOUT)
                .logs();
        if (logs != null) {
            return logs;
        }
        String cause = readServers(groupName).servers().stream()
                .filter(server -> server.name().equals(serverName) && server.host() != null)
                .findFirst()
                .map(server -> "node %s did not supply its logs".formatted(server.host()))
                .orElse("region %s manages no such server".formatted(region.getName()));
        throw new ApiException(ApiError.Code.REFUSED, "server %s/%s: %s".formatted(groupName, serverName, cause));
    }

    private String findGroupName(ApiCall call) {
        return finder.findGroup(call.getPathParameter("name"), GroupCalls.COMMAND_TIMEOUT)
                .placement()
                .groupName();
    }

    private static String getServerName(ApiCall call) {
        return ApiException.validateInput(() -> Names.checkName("server", call.getPathParameter("server")));
    }

    private static ServerChangeRequest readRequest(ApiCall call) {
        ServerChangeRequest request = call.readBody(ServerChangeRequest.class);
        ApiCall.checkPresent("request_id", request.requestId());
        ApiCall.checkPresent("action", request.action());
        var _ = ApiException.validateInput(() -> Names.checkId("request", request.requestId()));
        if (request.action() == ServerAction.DECLARE_HANDOVER || request.action() == ServerAction.MIGRATE) {
            ApiCall.checkPresent("to_node", request.toNode());
        }
        Long instanceNumber = request.instanceNumber();
        if (instanceNumber != null
                && (request.action() != ServerAction.DECLARE_HANDOVER
                        || instanceNumber < 0
                        || instanceNumber > MAX_INSTANCE_NUMBER)) {
            throw ApiException.createInvalidRequest(
                    "instance_number=%d: expected up to 18 digits, and the action declare_handover"
                            .formatted(instanceNumber));
        }
        if (request.ifDetached()
                && request.action() != ServerAction.COMPLETE_HANDOVER
                && request.action() != ServerAction.CANCEL_HANDOVER) {
            throw ApiException.createInvalidRequest(
                    "if_detached applies only to complete_handover and cancel_handover");
        }
        String nodeName = request.toNode();
        if (nodeName != null) {
            var _ = ApiException.validateInput(() -> Names.checkName("node", nodeName));
        }
        return request;
    }

    /** A primary of release 0.4.0 would ignore both fields. */
    private void checkFeatureLevel(ServerChangeRequest request) {
        RegionPair pair = region.findRegionPair();
        if ((request.instanceNumber() != null || request.ifDetached())
                && pair != null
                && pair.featureLevel() < FeatureLevels.SECOND) {
            throw new ApiException(
                    ApiError.Code.REFUSED,
                    "instance_number and if_detached need release 0.5.0 on all nodes of both regions; see `custody status`");
        }
    }

    private GroupReply.Servers readServers(String groupName) {
        return calls.callGroup(groupName, new GroupRequest.ListServers(), GroupCalls.COMMAND_TIMEOUT);
    }
}
