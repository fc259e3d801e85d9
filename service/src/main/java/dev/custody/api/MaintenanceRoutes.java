package dev.custody.api;

import static java.util.Objects.requireNonNullElse;

import dev.custody.api.model.ApiError;
import dev.custody.api.model.GroupRecoveryRequest;
import dev.custody.api.model.GroupRecoveryView;
import dev.custody.api.model.MissingReplica;
import dev.custody.api.model.NodeChangeView;
import dev.custody.api.model.RegionRecoveryRequest;
import dev.custody.api.model.RegionRecoveryView;
import dev.custody.api.model.RegionStopView;
import dev.custody.control.ChangeScope;
import dev.custody.control.Maintenance;
import dev.custody.control.Maintenance.NodeChange;
import dev.custody.control.NodeStatus;
import dev.custody.control.Region;
import dev.custody.model.NameLists;
import dev.custody.model.Names;
import dev.custody.model.Placement;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;

/** Draining, maintaining and removing nodes, recovering groups, and stopping and recovering the region. */
final class MaintenanceRoutes {

    private static final String DRY_RUN = "dry_run";
    private static final String FORCE = "force";
    private static final String DURATION_SECONDS = "duration_seconds";

    private final Region region;
    private final Maintenance maintenance;
    private final NodeMonitor monitor;

    MaintenanceRoutes(Region region, Maintenance maintenance, NodeMonitor monitor) {
        this.region = region;
        this.maintenance = maintenance;
        this.monitor = monitor;
    }

    List<Route> listRoutes() {
        return List.of(
                createNodeRoute(
                        "drain",
                        "drain_node",
                        (name, call) -> restrictToCall(call).setDraining(name, true, call.getFlag(DRY_RUN)),
                        DRY_RUN),
                createNodeRoute(
                        "undrain",
                        "undrain_node",
                        (name, call) -> restrictToCall(call).setDraining(name, false, call.getFlag(DRY_RUN)),
                        DRY_RUN),
                createNodeRoute(
                        "maintenance",
                        "start_maintenance",
                        (name, call) -> restrictToCall(call)
                                .setMaintenance(name, readMaintenanceDuration(call), call.getFlag(DRY_RUN)),
                        DRY_RUN,
                        DURATION_SECONDS),
                createNodeRoute(
                        "maintenance/cancel",
                        "cancel_maintenance",
                        (name, call) -> restrictToCall(call).setMaintenance(name, Duration.ZERO, call.getFlag(DRY_RUN)),
                        DRY_RUN),
                createNodeRoute(
                        "remove",
                        "remove_node",
                        (name, call) ->
                                restrictToCall(call).removeNode(name, call.getFlag(FORCE), call.getFlag(DRY_RUN)),
                        DRY_RUN,
                        FORCE),
                Route.createChange(
                        "/v1/groups/recover",
                        "recover_groups",
                        RepeatPolicy.REPLAY_RESPONSE,
                        this::recoverGroups,
                        DRY_RUN),
                Route.createChange(
                        "/v1/region/stop",
                        "stop_region",
                        RepeatPolicy.REPLAY_RESPONSE,
                        this::stopRegion,
                        DRY_RUN,
                        FORCE),
                // A node that waits for a ZooKeeper quorum is not ready.
                Route.createChange(
                                "/v1/region/recover",
                                "recover_region",
                                RepeatPolicy.UNRECORDED,
                                this::recoverRegion,
                                DRY_RUN)
                        .allowWhileStarting());
    }

    private Maintenance restrictToCall(ApiCall call) {
        return maintenance.restrictToChange(() -> call.beginChange(ChangeScope.REGION));
    }

    private static Duration readMaintenanceDuration(ApiCall call) {
        long maxSeconds = NodeChangeView.MAX_MAINTENANCE_DURATION.toSeconds();
        long seconds = call.getInteger(DURATION_SECONDS, 0, maxSeconds);
        if (seconds == 0) {
            throw ApiException.createInvalidRequest(
                    "%s: expected a whole number from 1 to %d".formatted(DURATION_SECONDS, maxSeconds));
        }
        return Duration.ofSeconds(seconds);
    }

    private static Route createNodeRoute(
            String pathSuffix,
            String action,
            BiFunction<String, ApiCall, NodeChange> operation,
            String... queryParameters) {
        return Route.createChange(
                "/v1/nodes/{node}/" + pathSuffix,
                action,
                RepeatPolicy.REPLAY_RESPONSE,
                call -> {
                    String name =
                            ApiException.validateInput(() -> Names.checkName("node", call.getPathParameter("node")));
                    call.checkEmptyBody();
                    boolean dryRun = call.getFlag(DRY_RUN);
                    NodeChange change = operation.apply(name, call);
                    return new NodeChangeView(dryRun, name, change.draining(), change.replicaCount(), change.message());
                },
                queryParameters);
    }

    private GroupRecoveryView recoverGroups(ApiCall call) {
        boolean dryRun = call.getFlag(DRY_RUN);
        GroupRecoveryRequest request = call.readBody(GroupRecoveryRequest.class);
        checkNames("groups", "group", request.groups());
        checkNames("lost_nodes", "node", request.lostNodes());
        if (request.lostNodes().isEmpty()
                && (request.groups().isEmpty()
                        || request.groups().stream().anyMatch(name -> region.findPlacement(name) != null))) {
            throw ApiException.createInvalidRequest(
                    "lost_nodes: expected at least one node, unless all groups are unlisted ones");
        }
        for (String name : request.groups()) {
            if (region.findPlacement(name) == null && !maintenance.isUnlistedGroup(name)) {
                throw new ApiException(
                        ApiError.Code.UNKNOWN_GROUP,
                        "group \"%s\" is unknown in region %s".formatted(name, region.getName()));
            }
        }
        List<String> groupNames = request.groups().isEmpty()
                ? region.listPlacements().stream().map(Placement::groupName).toList()
                : request.groups().stream().distinct().toList();
        return new GroupRecoveryView(
                dryRun,
                restrictToCall(call)
                        .recoverGroups(
                                groupNames,
                                Set.copyOf(request.lostNodes()),
                                request.acceptDataLoss(),
                                request.confirmedRisks(),
                                dryRun)
                        .stream()
                        .map(result -> new GroupRecoveryView.Result(
                                result.group(), result.outcome(), result.risksDataLoss(), result.message()))
                        .toList(),
                groupNames.isEmpty()
                        && restrictToCall(call).allowGroupCreation(Set.copyOf(request.lostNodes()), dryRun));
    }

    private RegionStopView stopRegion(ApiCall call) {
        call.checkEmptyBody();
        boolean dryRun = call.getFlag(DRY_RUN);
        List<String> nodeNames = region.listNodes().stream()
                .filter(NodeStatus::live)
                .map(NodeStatus::name)
                .toList();
        if (dryRun) {
            checkReplicasInSync(call);
        } else if (hasOrderedStop(call)) {
            call.markRepeated();
        } else {
            checkReplicasInSync(call);
            restrictToCall(call).stopRegion();
        }
        return new RegionStopView(
                dryRun,
                nodeNames,
                "the %d running nodes of region %s exit. Servers that still run there wait for their disks, and the other region takes over the groups that have auto_takeover"
                        .formatted(nodeNames.size(), region.getName()));
    }

    /** An earlier attempt's node can fail between the order and the record of its response. */
    private boolean hasOrderedStop(ApiCall call) {
        call.beginChange(ChangeScope.REGION);
        long version = maintenance.readStopOrderVersion();
        return call.pinVersion(() -> version) != version;
    }

    private void checkReplicasInSync(ApiCall call) {
        List<String> groupNames = monitor.probeMissingReplicas().stream()
                .map(MissingReplica::group)
                .toList();
        if (!call.getFlag(FORCE) && !groupNames.isEmpty()) {
            throw new ApiException(
                    ApiError.Code.REFUSED,
                    "groups %s have fewer than three copies in sync, and may lose data if a machine does not return; wait until `custody status` shows no missing replica, or pass --force"
                            .formatted(NameLists.abbreviateNames(groupNames)));
        }
    }

    private RegionRecoveryView recoverRegion(ApiCall call) {
        boolean dryRun = call.getFlag(DRY_RUN);
        RegionRecoveryRequest request = call.readBody(RegionRecoveryRequest.class);
        checkNames("lost_members", "node", request.lostMembers());
        List<String> statedNodes = requireNonNullElse(request.nodes(), List.of());
        checkNames("nodes", "node", statedNodes);
        if (statedNodes.size() > RegionRoutes.MAX_NODE_COUNT) {
            throw ApiException.createInvalidRequest(
                    "nodes: expected at most %d names".formatted(RegionRoutes.MAX_NODE_COUNT));
        }
        if (!region.getName().equals(request.region())) {
            throw ApiException.createInvalidRequest(
                    "region=%s, but this node belongs to region %s".formatted(request.region(), region.getName()));
        }
        Maintenance.RegionRecoveryResult result = maintenance.recoverRegion(
                call.getRequestId(),
                request.lostMembers(),
                statedNodes,
                request.confirmedRisk(),
                dryRun,
                call.getAuditRecorder());
        return new RegionRecoveryView(dryRun, result.lostMembers(), result.message());
    }

    private static void checkNames(String field, String kind, List<String> names) {
        ApiCall.checkPresent(field, names);
        names.forEach(name -> ApiException.validateInput(() -> Names.checkName(field + ": " + kind, name)));
    }
}
